"""Memory that requests for pages take at once."""

import contextlib
import socket
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit


def test_requests_that_wait_for_room_do_not_fill_the_memory_with_their_logs(new_cluster, tables, small_machines):
    """The logs take 1.6 GB together, and the unread pages 30 MB. `--memory` is what a node finds on such a machine."""
    cluster = new_cluster(tables, coordinator={"memory": "1GiB"}).start(1, 1)
    url, machines = urlsplit(cluster.urls()[0]), small_machines(cluster)

    def run(page_bytes: int, comment_bytes: int) -> str:
        client = cluster.client()
        sql = f"SELECT rpad('', {page_bytes} + value, 'x') FROM range(1) -- {'x' * comment_bytes}"
        query = client.submit(sql)["id"]
        assert client.wait_ended(query)["state"] == "complete"
        return query

    with ThreadPoolExecutor(4) as threads:
        queries = list(threads.map(lambda _: run(20_000, 4_000_000), range(400)))
    large = run(7_500_000, 0)
    assert not machines.outgrown()

    with contextlib.ExitStack() as stack:

        def ask(query: str) -> socket.socket:
            connection = stack.enter_context(socket.create_connection((url.hostname, url.port), timeout=60))
            head = f"GET /v1/queries/{query}/pages/0 HTTP/1.1\r\nHost: {url.netloc}\r\n"
            connection.sendall(f"{head}Accept: application/vnd.apache.arrow.stream\r\n\r\n".encode())
            return connection

        # Four of these fill the user's allowance. Further ones wait for 10 s, and so do all behind them.
        assert [ask(large).recv(12) for _ in range(4)] == [b"HTTP/1.1 200"] * 4
        assert not machines.outgrown()
        with contextlib.suppress(ConnectionError):
            asked = [(ask(large), ask(query))[1] for query in queries]
            for connection in asked:
                connection.recv(1)
    assert not machines.outgrown()
