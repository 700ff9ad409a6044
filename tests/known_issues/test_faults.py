"""Some scans are not shared, and some faults are blamed on the wrong party or on none."""

import contextlib
import random

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import Oracle, paths, wait_until
from harness.known_issues import Submission, happens, scene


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/security-query-has-its-owners-killed.md")
def test_a_query_that_has_its_owners_killed_does_not_end_them_all(new_cluster, tables):
    """In this build a coordinator ends without a word when it runs a query of that name.

    The query is endless, or a task that one owner had launched could complete it under the next.
    """
    sql = "SELECT count(*) FROM generate_series(1, 1000000000000) WHERE value % 7 = 9"
    with scene():
        cluster = new_cluster(tables, binary=paths.SABOTAGE_BINARY).start(5, 1)
        query = Submission(cluster.urls()[0], sql, id="kill-running-owner")
        query.wait()

    def has_ended() -> bool:
        with contextlib.suppress(Exception):
            return cluster.client(patience=1).status(query.id)["error"] is not None
        return False

    wait_until(lambda: not cluster.coordinators or has_ended(), "the query or the last coordinator to end")
    assert cluster.coordinators
