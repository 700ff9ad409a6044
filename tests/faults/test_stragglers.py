"""A worker whose reads get nowhere loses its tasks to the others, and each row still counts once."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import Oracle, wait_until

SQL = "SELECT x % 7 AS k, count(*), sum(x % 1000) FROM t GROUP BY 1 ORDER BY 1"


@pytest.mark.parametrize("then", ["nothing", "it-wakes", "a-thief-dies"])
def test_tasks_are_stolen_from_a_worker_that_is_starved_of_bytes(
    then, tmp_path, new_cluster, s3, services, proxy, history
):
    (tmp_path / "tables/t").mkdir(parents=True)
    # Each file is a task, and is large enough to be worth stealing.
    for number in range(12):
        values = np.random.default_rng(number).integers(1 << 62, size=750_000)
        pq.write_table(pa.table({"x": values}), tmp_path / f"tables/t/{number}.parquet", use_dictionary=False)
    tables = s3.upload(tmp_path / "tables")
    cluster = new_cluster(tables, **services, coordinator={"split_bytes": "6MiB"}).start(workers=2)
    cluster.env["worker"] = proxy.env
    cluster.add_worker()
    cluster.wait_ready()
    client, coordinator = cluster.client(history=history), cluster.coordinators[0]

    proxy.hold(".parquet")
    query = client.submit(SQL)["id"]
    wait_until(lambda: coordinator.events("task_stolen"), "a task to be stolen")
    if then == "it-wakes":
        proxy.release()
    elif then == "a-thief-dies":
        cluster.workers[0].kill()
    Oracle(tmp_path / "tables").check(SQL, client.result(query))
