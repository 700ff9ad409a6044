"""What a client is told of a submission, and how many queries it becomes."""

import contextlib
import http.client
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import trino

from harness import wait_until
from harness.known_issues import Submission, happens, scene
from harness.services.gateway import Answer, Gateway
from harness.system.relay import Relay


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/promises-429-after-503.md")
def test_a_read_that_got_503_does_not_get_429_next(new_cluster, iceberg_rest):
    with scene(), Gateway(iceberg_rest.url) as catalog:
        settings = {"catalog": f"lake={catalog.url}", "max_queued": 2, "max_running_adhoc": 1}
        [url] = new_cluster(None, coordinator=settings).start(1, 0).urls()
        catalog.on("", lambda _: Answer(503), float("inf"))
        assert Submission(url, "SHOW SCHEMAS FROM lake", id="read").wait() == 503
        catalog.clear()
        assert [Submission(url, f"SELECT {n}").wait() for n in range(8)][-1] == 429
        repeated = Submission(url, "SHOW SCHEMAS FROM lake", id="read").wait()
    assert repeated != 429


# Whether a read counts as quick depends on the machine, so this one is not strict.
@pytest.mark.xfail(raises=AssertionError, reason="journal/bugs/promises-quick-read-accepted-twice.md")
def test_one_quick_read_is_one_query_though_etcd_answers_late(new_cluster, tables, write_table, etcd):
    def count(least: int) -> list:
        return trino.dbapi.connect(url, user="ann").cursor().execute(sql.format(least)).fetchall()

    def accepted() -> list:
        listed = cluster.client().request("GET", "/v1/queries").json().get("queries", [])
        return [query for query in listed if query["sql"] == sql.format(777)]

    sql = "SELECT count(*) FROM t WHERE n > {}"
    with scene(), Relay(etcd.members[0].endpoint) as relay, ThreadPoolExecutor() as pool:
        write_table("t", "SELECT i AS n FROM range(1000) r(i)")
        ledger = f"etcd://{relay.endpoint}/{etcd.new_url().rpartition('/')[2]}"
        [url] = (cluster := new_cluster(tables, ledger=ledger).start(1, 1)).urls()
        for least in range(30):
            count(least)
        time.sleep(8)
        relay.delay, answer = 6, pool.submit(count, 777)
        time.sleep(1)
        relay.delay = 0
        assert answer.result() == [[222]]
        queries = wait_until(accepted, "the query to be listed")
    assert len(queries) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/clients-long-prepared-statement.md")
def test_a_long_statement_is_prepared(new_cluster, tables):
    def has_seven(count: int) -> list | None:
        cursor = trino.dbapi.connect(url, user="ann", legacy_prepared_statements=True).cursor()
        with contextlib.suppress(trino.exceptions.Error):
            return cursor.execute(f"SELECT 7 IN ({','.join('?' * count)})", list(range(count))).fetchall()

    with scene():
        [url] = new_cluster(tables).start(1, 1).urls()
        assert has_seven(5000) == [[True]]
    assert has_seven(12_000) == [[True]]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/clients-drain-cuts-a-page.md")
def test_a_coordinator_with_a_long_notice_finishes_sending_a_page(new_cluster, tables):
    with scene():
        [coordinator] = (cluster := new_cluster(tables).start(1, 1)).coordinators
        cluster.client().query("SELECT lpad('', 1000 + n, chr(1)) FROM UNNEST(sequence(1, 2000)) t(n)", id="q")
        connection = http.client.HTTPConnection(coordinator.url.removeprefix("http://"))
        connection.request("GET", "/v1/queries/q/pages/0")
        answer, received = connection.getresponse(), 0
        assert (length := answer.length) > 8_000_000, "more than the kernel holds"
        coordinator.notice(120)
        happens(lambda: not coordinator.alive, 60)
        with contextlib.suppress(OSError), contextlib.closing(connection):
            while part := answer.read(1 << 20):
                received += len(part)
    assert received == length
