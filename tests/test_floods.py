"""More submissions than a coordinator has room for."""

import contextlib
import re
import socket
from collections import Counter
from urllib.parse import urlsplit

from harness.known_issues import Submission
from harness.services.gateway import Answer, Gateway

CONNECTIONS, SUBMISSIONS_EACH = 100, 100
BODY = '{"sql": "SELECT value FROM range(10)"}'


def pipeline(prefix: str) -> bytes:
    """Submissions that are sent in one piece, so that a slow client does not slow the flood."""
    options = ["keep-alive"] * (SUBMISSIONS_EACH - 1) + ["close"]
    return "".join(
        f"PUT /v1/queries/{prefix}-{number} HTTP/1.1\r\nHost: localhost\r\nConnection: {option}\r\n"
        f"Content-Length: {len(BODY)}\r\n\r\n{BODY}"
        for number, option in enumerate(options)
    ).encode()


def test_a_flood_is_refused_with_429(new_cluster, tables):
    with contextlib.ExitStack() as stack:
        url = urlsplit(new_cluster(tables).add_coordinator(max_running_adhoc=0, max_queued=1).url)
        connections = []
        for number in range(CONNECTIONS):
            connections.append(stack.enter_context(socket.create_connection((url.hostname, url.port), 300)))
            connections[-1].sendall(pipeline(f"q{number}"))
        answers = "".join(stack.enter_context(connection.makefile()).read() for connection in connections)
        statuses = Counter(map(int, re.findall(r"HTTP/1\.1 (\d+)", answers)))
    assert statuses[429] and statuses[429] + statuses[201] == CONNECTIONS * SUBMISSIONS_EACH, statuses


def test_a_read_that_got_503_does_not_get_429_next(new_cluster, iceberg_rest):
    with Gateway(iceberg_rest.url) as catalog:
        settings = {"catalog": f"lake={catalog.url}", "max_queued": 2, "max_running_adhoc": 1}
        [url] = new_cluster(None, coordinator=settings).start(1, 0).urls()
        catalog.on("", lambda _: Answer(503), float("inf"))
        assert Submission(url, "SHOW SCHEMAS FROM lake", id="read").wait() == 503
        catalog.clear()
        assert [Submission(url, f"SELECT {n}").wait() for n in range(8)][-1] == 429
        repeated = Submission(url, "SHOW SCHEMAS FROM lake", id="read").wait()
    assert repeated == 503
