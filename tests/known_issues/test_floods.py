"""More submissions than a coordinator has room for."""

import contextlib
import re
import socket
from collections import Counter
from urllib.parse import urlsplit

import pytest

from harness.known_issues import scene

# A coordinator says 429 to 1,000 submissions at once and 100 a second. These are too many at any rate above 112.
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/promises-flood-gets-503.md")
def test_a_flood_is_refused_with_429(new_cluster, tables):
    with scene(), contextlib.ExitStack() as stack:
        url = urlsplit(new_cluster(tables).add_coordinator(max_running_adhoc=0, max_queued=1).url)
        connections = []
        for number in range(CONNECTIONS):
            connections.append(stack.enter_context(socket.create_connection((url.hostname, url.port), 300)))
            connections[-1].sendall(pipeline(f"q{number}"))
        answers = "".join(stack.enter_context(connection.makefile()).read() for connection in connections)
        statuses = Counter(map(int, re.findall(r"HTTP/1\.1 (\d+)", answers)))
        assert statuses[429], statuses
    assert not statuses[503], statuses
