"""Restores spare the store the requests of each reader."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import Oracle, wait_until
from harness.cluster import DISTRIBUTE, NO_OVERLAP

SQL = "SELECT count(*), max(n) FROM (SELECT k, count(*) AS n FROM facts GROUP BY k)"
OUTPUTS = 400


@pytest.fixture
def scan(new_cluster, tables, s3, services, proxy):
    """Starts a scan on one worker, which makes all of its small outputs but the last."""

    def start(**settings):
        (tables / "facts").mkdir()
        for name, rows in {"first": OUTPUTS * 1000, "last": 1000}.items():
            keys = pa.table({"k": [row * 7919 % 200_003 for row in range(rows)]})
            pq.write_table(keys, tables / "facts" / f"{name}.parquet", row_group_size=1000)
        settings |= DISTRIBUTE | NO_OVERLAP | {"split_bytes": "4KiB", "partition_bytes": "1MiB"}
        places = {**services, "worker_env": proxy.env}
        cluster = new_cluster(s3.upload(tables), **places, coordinator=settings, worker={"cores": 4}).start(1, 1)
        proxy.hold("/facts/last.parquet")
        query = cluster.client().submit(SQL)["id"]
        cluster.client().wait_for(query, lambda status: status["stats"]["tasks_finished"] >= OUTPUTS)
        return cluster, query

    return start


def test_a_few_readers_do_not_each_ask_the_store_for_every_small_output(scan, tables, proxy):
    cluster, query = scan(durability="write-through")
    client, (owner,) = cluster.client(), cluster.coordinators
    # The restores of ten outputs are still under way when the readers start.
    late = [f"/s0-t{task}-" for task in range(OUTPUTS - 10, OUTPUTS)]
    proxy.hold("/facts/last.parquet", *late)

    cluster.workers[0].kill()
    cluster.add_worker()
    wait_until(lambda: owner.events("output_restored") >= OUTPUTS - len(late), "all other restores")
    proxy.hold(*late)
    wait_until(lambda: client.profile(query).where(stage=1), "the readers")
    wait_until(lambda: cluster.workers[0].metric("running_attempts") > 1, "the readers to start")
    # However often the held restores have been repeated by now, each needs at most one more request.
    before = proxy.count("GET")
    proxy.release()

    Oracle(tables).check(SQL, client.result(query))
    assert 2 <= client.profile(query).stages[1]["tasks"] < 64
    # Direct reads would take two requests for each output and reader.
    assert proxy.count("GET") - before < 2 * len(late)


def test_the_outputs_of_a_bundle_are_restored_with_one_request(scan, tables, proxy):
    cluster, query = scan()
    (owner,), (holder,) = cluster.coordinators, cluster.workers
    holder.notice(60)
    wait_until(lambda: holder.metric("saves_total") >= OUTPUTS, "the drain to save all")
    before = proxy.count("GET")

    cluster.add_worker()
    wait_until(lambda: owner.events("output_restored") >= OUTPUTS, "all restores")
    assert proxy.count("GET") - before < OUTPUTS / 2

    holder.kill()
    proxy.release()
    Oracle(tables).check(SQL, cluster.client().result(query))
