"""Statements by which one user ends a coordinator, or keeps others' queries from running."""

import contextlib
import resource
import select
import socket
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import pytest
import requests

from harness.known_issues import scene


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/security-pruning-shows-in-metrics.md")
def test_no_result_tells_whether_a_hidden_row_lies_in_a_range(cluster_with_users, security, write_table, tmp_path):
    """By the number of its pages, which unlike its time does not depend on the machine."""
    with scene():
        write_table("pay", "SELECT IF(range = 9999, 'us', 'eu') region, range salary FROM range(10000)")
        (access := tmp_path / "access.toml").write_text("rule = [{ catalog = 'w', allow = ['read'] }]")
        settings = {"access": access, "catalog": f"w=warehouse:{tmp_path}/warehouse", "single_task_bytes": 1000}
        cluster = cluster_with_users(coordinator=settings)
        root, bob = (cluster.client(token=security.tokens[name]) for name in ("root", "bob"))
        root.query("CREATE VIEW w.default.v AS SELECT region, salary FROM pay WHERE region = 'eu'")

        def pages(salary: int) -> int:
            result = bob.query(
                f"SELECT salary FROM w.default.v WHERE salary > {salary} UNION ALL SELECT 1 UNION ALL SELECT 2"
            )
            assert sorted(result.rows) == [(1,), (2,)]
            return result.pages

        beyond_all, beyond_the_visible = pages(9999), pages(9998)

    assert beyond_all == beyond_the_visible


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/security-session-limits-beneath-a-view.md")
def test_a_sessions_limit_on_scans_holds_for_a_query_on_a_view(cluster_with_users, security, write_table, tmp_path):
    def ending(client) -> str:
        query = client.submit("SELECT sum(id) FROM w.default.v", limits={"query_max_scan_physical_bytes": "1B"})
        return client.wait_ended(query["id"])["state"]

    with scene():
        write_table("pay", "SELECT range id FROM range(100000)")
        (access := tmp_path / "access.toml").write_text("rule = [{ table = 'pay', allow = [] }, { allow = ['read'] }]")
        cluster = cluster_with_users(coordinator={"access": access, "catalog": f"w=warehouse:{tmp_path}/warehouse"})
        root, bob = (cluster.client(token=security.tokens[name]) for name in ("root", "bob"))
        root.query("CREATE VIEW w.default.v AS SELECT id FROM pay WHERE id % 2 = 0")
        assert ending(root) == "failed"

    assert ending(bob) == "failed"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/security-waiting-requests-hold-logs.md")
def test_requests_that_wait_for_room_do_not_fill_the_memory_with_their_logs(new_cluster, tables, small_machines):
    """The logs take 1.6 GB together, and the unread pages 240 MB."""
    with scene():
        cluster = new_cluster(tables, coordinator={"log_cache_bytes": "16MiB"}).start(1, 1)
        url, machines = urlsplit(cluster.urls()[0]), small_machines(cluster)

        def run(page_bytes: int, comment_bytes: int) -> str:
            client = cluster.client()
            sql = f"SELECT rpad('', {page_bytes} + value, 'x') FROM range(1) -- {'x' * comment_bytes}"
            query = client.submit(sql)["id"]
            assert client.wait_ended(query)["state"] == "complete"
            return query

        with ThreadPoolExecutor(4) as threads:
            queries = list(threads.map(lambda _: run(20_000, 4_000_000), range(400)))
        large = run(60_000_000, 0)
        assert not machines.outgrown()

    with contextlib.ExitStack() as stack:

        def ask(query: str) -> socket.socket:
            connection = stack.enter_context(socket.create_connection((url.hostname, url.port), timeout=60))
            head = f"GET /v1/queries/{query}/pages/0 HTTP/1.1\r\nHost: {url.netloc}\r\n"
            connection.sendall(f"{head}Accept: application/vnd.apache.arrow.stream\r\n\r\n".encode())
            return connection

        with scene():
            # Four of these fill the user's allowance. Further ones wait for 10 s, and so do all behind them.
            assert [ask(large).recv(12) for _ in range(4)] == [b"HTTP/1.1 200"] * 4
            assert not machines.outgrown()
        with contextlib.suppress(ConnectionError):
            asked = [(ask(large), ask(query))[1] for query in queries]
            for connection in asked:
                connection.recv(1)
    assert not machines.outgrown()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/security-strangers-fill-the-backlog.md")
def test_a_user_does_not_wait_behind_the_silent_connections_of_a_stranger(new_cluster, tables, tmp_path):
    """A stranger is evicted after a second, so a user who is answered before any eviction has not waited for one."""
    with scene(), contextlib.ExitStack() as stack:
        (tmp_path / "users").write_text(f"[[user]]\nname = 'ann'\ntoken_sha256 = '{'0' * 64}'")
        options = {"coordinator": {"users": tmp_path / "users"}, "env": {"HOLDFAST_CLUSTER_SECRET": "x" * 32}}
        coordinator = new_cluster(tables, **options).add_coordinator()
        address = ("127.0.0.1", urlsplit(coordinator.url).port)
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
        coordinator.freeze()
        hang_ups = select.poll()
        for _ in range(3000):
            stranger = stack.enter_context(socket.socket())
            stranger.setblocking(False)
            stranger.connect_ex(address)
            hang_ups.register(stranger, select.POLLRDHUP)
        coordinator.thaw()
        assert requests.get(f"{coordinator.url}/v1/health", timeout=120).ok
        evicted = len(hang_ups.poll(0))
    assert evicted == 0
