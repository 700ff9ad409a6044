"""A store or a catalog that fails in part, and one user's live queries, hold up what they have nothing to do with."""

import random
import secrets
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import Client, Oracle, wait_until
from harness.known_issues import Submission, happens, scene
from harness.services.s3 import s3_env
from harness.services.trap import Trap

MIB = 1 << 20


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/faults-05-full-store-starves-takeovers.md")
def test_ended_queries_that_wait_for_a_full_store_hold_up_no_takeover(new_cluster, tables, write_table, s3, proxy):
    def is_taken_over(seconds: float) -> bool:
        owner = cluster.add_coordinator()
        query = Client([owner.url]).submit("SELECT count(*) FROM t WHERE id % 2 = 0")["id"]
        owner.kill()
        return happens(lambda: client.status(query)["owner"] != owner.id, seconds)

    with scene():
        write_table("t", "SELECT i AS id, md5(i::varchar) AS s FROM range(1000) t(i)")
        cluster = new_cluster(tables, store=s3.new_url(), env=proxy.env).start(1, 0)
        client = cluster.client()
        proxy.set(full=True)
        assert is_taken_over(120)
        worker = cluster.add_worker()
        # What is left of each is too large for the ledger, so it cannot be retired.
        with ThreadPoolExecutor(4) as pool:
            results = pool.map(lambda _: client.query("SELECT s FROM t WHERE id < 250"), range(160))
            assert [len(result.rows) for result in results] == [250] * 160
        worker.kill()
        # A successor tries again for all of them at once, as their owner would after 15 s.
        cluster.coordinators[0].kill()
        before = proxy.count("refused_writes")
        cluster.add_coordinator()
        wait_until(lambda: proxy.count("refused_writes") > before + 200, "it to try")

    assert is_taken_over(12)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/faults-09-live-queries-fill-the-ledger.md")
def test_the_later_records_of_live_queries_count_against_a_users_share(new_cluster, tables, write_table):
    def ledger_bytes_with(literal_bytes: int) -> int:
        cluster = new_cluster(tables, coordinator={"user_ledger_bytes": MIB, "single_task_bytes": 1}).start(1, 1)
        inner = "SELECT id, s FROM t"
        # Each grouping is by another key, and so is a stage of its own.
        for _ in range(6):
            key = f"if(id % 5000 = 4999, '{secrets.token_hex(literal_bytes)}', reverse(s))"
            inner = f"SELECT min(id) + 1 id, k s FROM (SELECT id, {key} k FROM ({inner})) GROUP BY k"
        sql = f"SELECT a.s, n FROM ({inner}) a CROSS JOIN UNNEST(sequence(1, 400)) u(n)"
        for number in range(8):
            sent = Submission(cluster.urls()[0], sql, limits={"result_max_unread_size": "1kB"})
            assert sent.wait() == 201 or (sent.status == 429 and number > 0)
            if sent.status == 201:
                cluster.client().wait_for(sent.id, lambda status: status["stats"]["tasks"] > 7, "its later stages")
        return sum(path.stat().st_size for keys in ("live", "log") for path in cluster.folder.glob(f"ledger/{keys}/*"))

    with scene():
        write_table("t", "SELECT i AS id, md5(i::varchar) AS s FROM range(3000) t(i)", 1000)
        assert ledger_bytes_with(10) < MIB
        taken = ledger_bytes_with(90_000)

    assert taken < 1.5 * MIB


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/faults-16-unreadable-record.md")
def test_a_query_whose_large_record_cannot_be_read_keeps_its_status_and_can_be_cancelled(new_cluster, tables):
    with scene():
        cluster = new_cluster(tables).start(1, 0)
        client = cluster.client()
        query = client.submit(f"SELECT 1 -- {secrets.token_hex(200_000)}")["id"]
        cluster.coordinators[0].kill()
        records = list((cluster.folder / "store" / "records" / query).iterdir())
        assert records
        # A link to itself gives an error other than "not found", as an archived object or a lost key does.
        for path in records:
            path.unlink()
            path.symlink_to(path)
        cluster.add_coordinator()
        assert client.cancel(client.submit("SELECT 1")["id"])["state"] == "cancelled"

    assert happens(lambda: client.request("GET", f"/v1/queries/{query}").status == 200, 5)
    assert client.cancel(query)["state"] in ("cancelled", "failed")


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/faults-15-one-catalog-blocks-planning.md")
def test_submissions_for_a_catalog_that_is_down_hold_up_no_other_of_their_user(new_cluster, tables, write_table):
    with Trap("http://127.0.0.1:9") as bucket:
        with scene():
            write_table("t", "SELECT 1 AS a")
            bucket.down = True
            settings = {"catalog": "far=s3://lake/far", "planning_threads": 2}
            url = new_cluster(tables, coordinator=settings, env=s3_env(bucket.url)).start(1, 1).urls()[0]
            assert Submission(url, "SELECT a FROM t").wait() == 201
            stuck = [Submission(url, "SELECT a FROM far.default.t") for _ in range(60)]
            assert wait_until(lambda: [sent.status for sent in stuck if sent.wait(0)], "an answer")[0] in (429, 503)

        assert Submission(url, "SELECT a FROM t").wait(8) == 201
