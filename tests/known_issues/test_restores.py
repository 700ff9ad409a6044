"""Requests to the store that a restore should have saved."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import Oracle
from harness.cluster import DISTRIBUTE, NO_OVERLAP
from harness.known_issues import scene


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="journal/bugs/faults-readers-overtake-restores.md")
def test_a_few_readers_do_not_each_ask_the_store_for_every_small_output(new_cluster, tables, s3, services, proxy):
    with scene():
        sql = "SELECT count(*), max(n) FROM (SELECT k, count(*) AS n FROM facts GROUP BY k)"
        (tables / "facts").mkdir()
        for name, rows in {"first": 400_000, "last": 1000}.items():
            keys = pa.table({"k": [row * 7919 % 200_003 for row in range(rows)]})
            pq.write_table(keys, tables / "facts" / f"{name}.parquet", row_group_size=1000)
        settings = {"durability": "write-through", "split_bytes": "4KiB", "partition_bytes": "1MiB"}
        cluster = new_cluster(
            s3.upload(tables),
            **services,
            worker_env=proxy.env,
            coordinator=DISTRIBUTE | NO_OVERLAP | settings,
            worker={"cores": 4},
        ).start(1, 1)
        client = cluster.client()
        proxy.hold("/facts/last.parquet")
        query = client.submit(sql)["id"]
        client.wait_for(query, lambda status: status["stats"]["tasks_finished"] >= 390)
        before = proxy.count("GET")

        cluster.workers[0].kill()
        proxy.release()
        cluster.add_worker()

        Oracle(tables).check(sql, client.result(query))
        assert 2 <= client.profile(query).stages[1]["tasks"] < 64
    # Direct reads would take two requests for each output and reader.
    assert proxy.count("GET") - before < 2 * 400
