"""Mangled requests and hostile SQL get a clear error, and every node lives.

The mutations are seeded. HARNESS_FUZZ_SEED and HARNESS_FUZZ_ROUNDS choose others, and more.
"""

import contextlib
import json
import os
import random
import re
import socket
import struct
import threading
from collections.abc import Iterator
from urllib.parse import urlsplit

import pytest

from harness import Client, Cluster, QueryFailed, tpc
from harness.cluster import DISTRIBUTE
from harness.system.process import memory_bytes
from harness.system.wire import Connections, Response

SEED = int(os.environ.get("HARNESS_FUZZ_SEED", 1))
ROUNDS = int(os.environ.get("HARNESS_FUZZ_ROUNDS", 2000))
SPLICES = [
    b"\0",
    b"\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01",
    b"\r\n",
    b"'",
    b'"',
    b"?",
    b"(",
    b")",
    b",",
    b"%",
    b"../",
]
SPLICES += [b"-1", b"18446744073709551616", b"1e999", b"[" * 300, b"/*", b"\\", "\u202e\U0001f980".encode(), b"\xc3"]


def mangle(rng: random.Random, data: bytes) -> bytes:
    for _ in range(rng.randint(1, 3)):
        start = rng.randint(0, len(data))
        end = start + rng.choice([0, 0, 1, 1, 2, 8, len(data)])
        pieces = [b"", rng.randbytes(1), rng.randbytes(6), rng.choice(SPLICES), data[start:end] * 3]
        data = data[:start] + rng.choice(pieces) + data[end:]
    return data


def kill_the_greedy(cluster: Cluster, done: threading.Event) -> None:
    """Does what the kernel would on a machine of 4 GiB, and spares this one."""
    while not done.wait(0.05):
        for node in cluster.nodes:
            with contextlib.suppress(OSError, KeyError):
                if memory_bytes(node.pid) > 4 << 30:
                    node.kill()


@pytest.fixture
def cluster(new_cluster, tpch, tpch_oracle) -> Iterator[Cluster]:
    """Open to all, so that the mutations reach the decoders. Afterwards it must be whole, and answer correctly."""
    cluster = new_cluster(tpch, coordinator=DISTRIBUTE | {"allowed_hosts": "*"}, worker={"allowed_hosts": "*"})
    cluster.start(workers=2)
    cluster.client().query("SELECT * FROM nation", id="q", page_rows=5)
    done = threading.Event()
    threading.Thread(target=kill_the_greedy, args=(cluster, done), daemon=True).start()
    yield cluster
    done.set()
    assert [node for node in cluster.nodes if not node.alive] == [], [node.process.tail(3) for node in cluster.nodes]
    sql = tpc.queries("tpch")["q03"]
    tpch_oracle.check(sql, cluster.client().query(sql))
    for node in cluster.nodes:
        assert "panicked" not in node.process.log.read_text(errors="replace"), node.process.tail()


def exchange(url: str, data: bytes, after_upgrade: bytes = b"") -> bytes:
    """Sends raw bytes, says that there are no more, and reads until the node hangs up."""
    parts, answer = urlsplit(url), b""
    with socket.create_connection((parts.hostname, parts.port), 120) as stream, contextlib.suppress(ConnectionError):
        stream.sendall(data)
        if after_upgrade:
            answer = stream.recv(1 << 16)
            stream.sendall(after_upgrade)
        with contextlib.suppress(OSError):
            stream.shutdown(socket.SHUT_WR)
        while chunk := stream.recv(1 << 16):
            answer += chunk
    return answer


def lacks_some_of_its_body(request: bytes) -> bool:
    """Whether its body is shorter than its length says, or is in chunks that break off."""
    head, body = re.split(rb"\r?\n\r?\n", request.lstrip(), maxsplit=1)
    if not re.search(rb"(?im)^transfer-encoding:", head):
        length = re.search(rb"(?im)^content-length:\s*(\d+)", head)
        return bool(length) and len(body) < int(length[1])
    while (line := re.match(rb"([0-9a-fA-F]+)\r\n", body)) and (size := int(line[1], 16)):
        if not body[line.end() + size :].startswith(b"\r\n"):
            return True
        body = body[line.end() + size + 2 :]
    return not re.match(rb"0+\r\n\r\n", body)


def assert_clear(response: Response, sent: object) -> None:
    assert response.status < 500, (sent, response.body)
    if response.status >= 400:
        assert response.json()["error"].keys() == {"code", "message", "retryable"}, sent
        assert len(response.body) < 8192, sent


def test_mangled_http(cluster):
    rng, head = random.Random(SEED), b" HTTP/1.1\r\nHost: a\r\nAuthorization: Basic YTpi\r\n"
    seeds = [
        b"GET /v1/queries/q/pages/0" + head + b"Accept: application/vnd.apache.arrow.stream\r\n\r\n",
        b"GET /v1/queries?limit=5" + head + b"\r\n",
        b"GET /v1/statement/q/1" + head + b"X-Forwarded-Host: b\r\nX-Trino-Session: page_rows=1\r\n\r\n",
        b"GET /console/main.js" + head + b"\r\n",
        b"PUT /v1/queries/r" + head + b'Content-Length: 18\r\n\r\n{"sql":"SELECT 1"}',
        b"POST /v1/queries/q/ack" + head + b'Transfer-Encoding: chunked\r\n\r\na\r\n{"page":1}\r\n0\r\n\r\n',
    ]
    for _ in range(ROUNDS):
        sent = mangle(rng, rng.choice(seeds))
        node = rng.choice(cluster.nodes)
        answer = exchange(node.url, sent)
        is_sent_on = node.role == "worker" and answer.startswith(b"HTTP/1.1 503") and b"ask a coordinator" in answer
        is_unread = answer.startswith(b"HTTP/1.1 503") and b"the body was cut short" in answer
        assert is_sent_on or (is_unread and lacks_some_of_its_body(sent)) or not answer.startswith(b"HTTP/1.1 5"), sent


def test_mangled_bodies(cluster):
    rng, connections = random.Random(SEED), Connections()
    submission = {"sql": "SELECT n_name, 1.5 * n_nationkey FROM nation LIMIT 3", "class": "adhoc", "page_rows": 10}
    for round in range(ROUNDS):
        seeds = [("PUT", f"/v1/queries/f{round}", submission), ("POST", "/v1/queries/q/ack", {"page": 1})]
        method, path, body = rng.choice(seeds)
        sent = mangle(rng, json.dumps(body).encode())
        assert_clear(connections.request(method, cluster.urls()[0], path, sent, timeout=120), sent)


def test_mangled_trino_statements_and_sessions(cluster):
    rng, connections = random.Random(SEED), Connections()
    seeds = [
        "EXECUTE IMMEDIATE 'SELECT ?, ''é'',\n?' USING DECIMAL '1.5', ARRAY[TIMESTAMP '2024-01-01 00:00:00 UTC']",
        "EXECUTE s USING 'a/%', 2",
        "PREPARE t FROM SELECT ?",
        "DESCRIBE OUTPUT s",
        "DESCRIBE INPUT s",
        'DEALLOCATE PREPARE "s"',
        "SET SESSION query_class = 'dashboard'",
        "USE holdfast.default",
    ]
    session = {
        "X-Trino-Prepared-Statement": b"s=SELECT+*+FROM+nation+WHERE+n_name+LIKE+%3F+ESCAPE+%27%2F%27+LIMIT+%3F",
        "X-Trino-Session": b"page_rows=7, query_class=adhoc",
    }
    for _ in range(ROUNDS):
        body, headers = rng.choice(seeds).encode(), dict(session)
        if name := rng.choice([*session, None, None, None]):
            headers[name] = bytes(byte for byte in mangle(rng, session[name]) if byte >= 32 and byte != 127)
        else:
            body = mangle(rng, body)
        response = connections.request("POST", cluster.urls()[0], "/v1/statement", body, headers, timeout=120)
        assert_clear(response, (body, headers))
        if response.status == 200:
            assert response.json().get("error", {}).get("errorType", "USER_ERROR") == "USER_ERROR", (body, headers)


def test_mangled_calls_between_nodes(cluster):
    """Requests for outputs, calls between coordinators, and the frames of a link."""
    rng, connections, [coordinator] = random.Random(SEED), Connections(), cluster.coordinators
    version = cluster.engine_version()
    seeds = [
        (cluster.workers[0].url, "/internal/outputs", b"\x01q\x01\x00\x00\x01\x00\x00\x04\x00\x00\x10\x10"),
        (cluster.workers[0].url, f"/internal/{version}/columns", b"\x02\x01\x00\x00\x01\x00\x01"),
        (coordinator.url, f"/internal/{version}/view", b"\x01q"),
        (coordinator.url, f"/internal/{version}/changed", b"\x01q"),
        (coordinator.url, f"/internal/{version}/submit", b"\x01a\x01\x01z\x08SELECT 1\x00\x00"),
    ]
    headers = f"Connection: upgrade\r\nUpgrade: holdfast/{version}\r\nHoldfast-Node: w-1"
    upgrade = f"GET /internal/link HTTP/1.1\r\n{headers}\r\n\r\n".encode()
    hello = b"\x01\x00\x00\x01\x01\x12http://127.0.0.1:1\x01p\x01\x01"
    reports = [b"\x01\x01\x01\x00\x00\x00\x00\x00", b"\x01\x01\x02\x10", b"\x01\x01\x04\x01\x01\x01q\x00\x00"]
    for _ in range(ROUNDS):
        url, path, body = rng.choice(seeds)
        sent = mangle(rng, body)
        assert_clear(connections.request("POST", url, path, sent, {"Holdfast-Addressee": coordinator.id}, 120), sent)
        messages = rng.choice([[mangle(rng, hello)], [hello, mangle(rng, rng.choice(reports))]])
        frames = b"".join(struct.pack(">I", len(message)) + message for message in messages)
        sent = rng.choice([frames, mangle(rng, frames)]) + b"\0"
        assert exchange(coordinator.url, upgrade, sent).startswith(b"HTTP/1.1 101")
    assert "w-0001" in cluster.client().nodes(), "no Hello was understood: the seeds are out of date"


def nest(opening: str, core: str, closing: str, depth: int) -> str:
    return opening * depth + core + closing * depth


def doubling(count: int, step: str) -> str:
    """Each CTE uses the one before twice."""
    steps = (f"t{n + 1} AS ({step.format(t=f't{n}')})" for n in range(count))
    return f"WITH t0 AS (SELECT n_nationkey AS x FROM nation), {', '.join(steps)} SELECT count(x) FROM t{count}"


HOSTILE = {
    "brackets": lambda n: "SELECT " + nest("(", "1", ")", n),
    "subqueries": lambda n: nest("SELECT * FROM (", "SELECT 1", ")", n),
    "scalar subqueries": lambda n: "SELECT " + nest("(SELECT ", "n_name FROM nation LIMIT 1", ")", n),
    "calls": lambda n: "SELECT " + nest("upper(", "n_name", ")", n) + " FROM nation",
    "cases": lambda n: "SELECT " + nest("CASE WHEN n_nationkey = 1 THEN 1 ELSE ", "0", " END", n) + " FROM nation",
    "arrays": lambda n: "SELECT " + nest("[", "1", "]", n),
    "array types": lambda n: "SELECT CAST(NULL AS INT" + "[]" * n + ")",
    "negations": lambda n: "SELECT " + "NOT " * n + "true",
    "sums": lambda n: "SELECT n_nationkey" + " + n_regionkey" * n + " FROM nation",
    "alternatives": lambda n: "SELECT 1 FROM nation WHERE " + " OR ".join(f"n_name > '{i}'" for i in range(n)),
    "casts": lambda n: "SELECT n_nationkey" + "::int::varchar" * n + " FROM nation",
    "in list": lambda n: f"SELECT count(*) FROM orders WHERE o_orderkey IN ({','.join(map(str, range(n)))})",
    "unions": lambda n: " UNION ALL ".join(["SELECT 1"] * n),
    "columns": lambda n: "SELECT " + ",".join(map(str, range(n))),
    "string": lambda n: f"SELECT length('{'x' * n * 40}')",
    "name": lambda n: f"SELECT {'x' * n * 40} FROM nation",
    "number": lambda n: "SELECT " + "9" * n * 40,
    "pattern": lambda n: f"SELECT count(*) FROM nation WHERE n_name ~ '{nest('(', 'a*', ')*', n)}'",
    "doubling plans": lambda n: doubling(n // 2, "SELECT x FROM {t} UNION ALL SELECT x FROM {t}"),
    "doubling expressions": lambda n: doubling(n // 2, "SELECT x + x AS x FROM {t} WHERE x < 1"),
    "cube": lambda n: f"SELECT 1 FROM nation GROUP BY CUBE({','.join(f'n_nationkey + {i}' for i in range(n))})",
    "repeat": lambda n: f"SELECT repeat('x', {n * 10**9})",
    "padding": lambda n: f"SELECT lpad(n_name, {n * 10**9}, 'x') FROM nation",
    "series": lambda n: f"SELECT range({n * 10**10})",
    "nested hex": lambda n: "SELECT length(" + nest("encode(", "'x'", ", 'hex')", n) + ")",
    "nested replace": lambda n: "SELECT length(" + nest("replace(", "'a'", ", 'a', 'aaa')", n) + ")",
    "nested formats": lambda n: "SELECT " + nest("replace(to_char(current_date, ", "'%A'", "), 'a', '%A%A')", n // 3),
    "nested separators": lambda n: "SELECT " + nest("array_to_string(range(100), ", "'x'", ")", n // 9),
    "nested concat_ws": lambda n: "SELECT " + nest("concat_ws(", "'x'", ", 1, 2, 3, 4)", n),
    "conditions": lambda n: "SELECT " + nest("CASE WHEN ", "n_name", " IS NULL THEN 1 END", n // 3) + " FROM nation",
    "doubling conditions": lambda n: doubling(n // 2, "SELECT nvl2(x, NULL, 1) AS x FROM {t}"),
    "windows": lambda n: (
        "SELECT " + "".join(f"rank() OVER (ORDER BY {i} + x), " for i in range(n // 25)) + "x FROM (SELECT 1 x)"
    ),
    "fixed size": lambda n: f"SELECT CAST(NULL AS INT[{n * 10**4}]) IS NULL",
    "fixed size by name": lambda n: f"SELECT arrow_cast(NULL, 'FixedSizeBinary({n * 10**4})') FROM nation",
    "centroids": lambda n: f"SELECT approx_percentile_cont(n_nationkey, 0.5, {n * 10**12}) FROM nation",
    "array repeat": lambda n: f"SELECT array_repeat(n_nationkey, {n * 10**10}) FROM nation",
}


@pytest.mark.parametrize("shape", HOSTILE)
def test_hostile_sql(cluster, shape):
    """Each is answered, or refused for what it is. None is an internal error, which would invite a retry."""
    client = Client(cluster.urls(), patience=120)
    for size in (90, 400, 100_000):
        try:
            client.query(HOSTILE[shape](size))
        except QueryFailed as error:
            assert not error.retryable or error.code == "OUT_OF_MEMORY", (size, error.code, error.message[:300])
            assert len(error.message) < 4096
