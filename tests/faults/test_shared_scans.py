"""Queries that wait for a slow store fetch their common bytes once, whatever becomes of the one that fetches it."""

import random

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import Oracle, wait_until

NO_CACHES = {"cache_memory": "1MiB", "cache_disk": 0}
DAYS, ROWS_A_DAY = 32, 32768
SQLS = [
    "SELECT count(*), sum(amount) FROM sales WHERE day BETWEEN {} AND {}",
    "SELECT day, max(amount) FROM sales WHERE day BETWEEN {} AND {} GROUP BY day",
    "SELECT sum(amount) FROM sales JOIN shops USING (shop) WHERE day BETWEEN {} AND {} AND kind < 3 GROUP BY kind",
]


class Crowd:
    def __init__(self, cluster, oracle: Oracle):
        self.cluster, self.client, self._oracle, self._draw = cluster, cluster.client(), oracle, random.Random(1)

    def submit(self) -> dict[str, str]:
        """Each has days of its own, which are most of the table."""
        sqls = [sql.format(self._draw.randrange(8), self._draw.randrange(24, DAYS)) for sql in SQLS * 8]
        return {self.client.submit(sql, query_class="dashboard")["id"]: sql for sql in sqls}

    def check(self, queries: dict[str, str]) -> None:
        for query, sql in queries.items():
            self._oracle.check(sql, self.client.result(query).rows)

    def riders(self) -> float:
        return self.cluster.coordinators[0].events("rider_launched")


@pytest.fixture
def crowd(tmp_path, new_cluster, s3, services, proxy) -> Crowd:
    """On a store that has been the limit."""
    draw, rows = random.Random(0), range(DAYS * ROWS_A_DAY)
    sales = {"day": [row // ROWS_A_DAY for row in rows], "shop": [row % 50 for row in rows]}
    sales["amount"] = [draw.getrandbits(40) for _ in rows]
    shops = {"shop": range(50), "kind": [shop % 7 for shop in range(50)]}
    for name, columns in {"sales": sales, "shops": shops}.items():
        (tmp_path / "tables" / name).mkdir(parents=True)
        pq.write_table(pa.table(columns), tmp_path / "tables" / name / "0.parquet", row_group_size=ROWS_A_DAY)
    settings = {"coordinator": {"single_task_bytes": "1MiB"}, "worker": NO_CACHES | {"cores": 1}}
    cluster = new_cluster(s3.upload(tmp_path / "tables"), **services, worker_env=proxy.env, **settings).start(1, 3)
    crowd = Crowd(cluster, Oracle(tmp_path / "tables"))
    proxy.set(bytes_per_s=15e6)
    wait_until(lambda: crowd.check(crowd.submit()) or crowd.riders(), "scans to be shared", 120)
    return crowd


@pytest.mark.repeats_work
def test_a_crowd_fetches_far_less_than_it_scans_and_nothing_is_kept_for_the_next_query(crowd, proxy):
    def fetched_part(queries: dict[str, str], before: int) -> float:
        crowd.check(queries)
        scanned = sum(crowd.client.wait_ended(query)["stats"]["scanned_bytes"] for query in queries)
        return (proxy.count("bytes_carried") - before) / scanned

    before = proxy.count("bytes_carried")
    assert fetched_part(crowd.submit(), before) < 0.7
    before, sql = proxy.count("bytes_carried"), SQLS[0].format(0, DAYS)
    assert fetched_part({crowd.client.submit(sql)["id"]: sql}, before) > 0.5


@pytest.mark.repeats_work
def test_riders_outlast_their_worker_and_the_queries_that_they_joined(crowd):
    before, queries = crowd.riders(), crowd.submit()
    wait_until(lambda: crowd.riders() > before, "riders")
    crowd.cluster.workers[0].vanish()
    for query in list(queries)[:8]:
        crowd.client.cancel(query)
        del queries[query]
    crowd.check(queries)
