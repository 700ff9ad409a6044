"""Some scans are not shared, and some faults are blamed on the wrong party or on none."""

import random

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import Oracle
from harness.known_issues import happens, scene


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="journal/bugs/faults-small-row-groups-not-shared.md")
def test_scans_of_small_row_groups_are_shared_when_the_store_is_the_limit(new_cluster, tables, s3, services, proxy):
    """tests/faults/test_shared_scans.py has the same with large row groups. Whether they meet is a matter of timing."""
    days, rows_a_day, draw = 64, 4096, random.Random(1)
    shapes = [
        "SELECT count(*), sum(amount) FROM sales WHERE day BETWEEN {} AND {}",
        "SELECT day, max(amount) FROM sales WHERE day BETWEEN {} AND {} GROUP BY day",
        "SELECT sum(amount) FROM sales JOIN shops USING (shop) WHERE day BETWEEN {} AND {} AND kind < 3 GROUP BY kind",
    ]

    def has_riders_after_a_crowd() -> bool:
        sqls = [shape.format(draw.randrange(16), draw.randrange(48, days)) for shape in shapes * 12]
        queries = {client.submit(sql, query_class="dashboard")["id"]: sql for sql in sqls}
        with scene():
            for query, sql in queries.items():
                oracle.check(sql, client.result(query).rows)
        return cluster.coordinators[0].events("rider_launched") > 0

    with scene():
        rows = range(days * rows_a_day)
        sales = {"day": [row // rows_a_day for row in rows], "shop": [row % 50 for row in rows]}
        sales["amount"] = [draw.getrandbits(40) for _ in rows]
        shops = {"shop": range(50), "kind": [shop % 7 for shop in range(50)]}
        for name, columns in {"sales": sales, "shops": shops}.items():
            (tables / name).mkdir()
            pq.write_table(pa.table(columns), tables / name / "0.parquet", row_group_size=rows_a_day)
        worker = {"cache_memory": "1MiB", "cache_disk": 0, "cores": 1}
        settings = {"coordinator": {"single_task_bytes": "256KiB"}, "worker": worker}
        cluster = new_cluster(s3.upload(tables), **services, worker_env=proxy.env, **settings).start(1, 3)
        client, oracle = cluster.client(), Oracle(tables)
        proxy.set(bytes_per_s=4e6)

    assert happens(has_riders_after_a_crowd, 15)
