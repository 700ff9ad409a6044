"""Real HAProxy with deploy/haproxy.cfg, between stock clients and three stable coordinators."""

import contextlib
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import requests

import holdfast
from harness import wait_until
from harness.cluster.security import Security
from harness.services.gateway import Answer, Gateway
from harness.services.haproxy import HAProxy
from harness.trino.clients import Server

SQL = "SELECT o_orderkey FROM orders WHERE o_orderkey <= 4000 ORDER BY 1"


@pytest.mark.parametrize("kind", ["python", "jdbc", "ours"])
def test_a_client_reads_on_when_a_coordinator_goes_silent_under_its_request(
    new_cluster, tpch, tpch_oracle, tmp_path, kind
):
    """It never answers that request, and no client's own timeout ends within the test: only the balancer can help."""
    cluster = new_cluster(tpch, coordinator={"page_rows": 50}).start(1, 1)
    doors, silent, over = [cluster.add_coordinator(stable=True) for _ in range(3)], threading.Event(), threading.Event()

    def say_nothing(_) -> None:
        over.wait()

    def go_silent(request) -> None:
        gateways[0].on(".", say_nothing, float("inf"))
        silent.set()
        say_nothing(request)

    def read(url: str) -> list:
        if kind == "python":
            return Server(url).python(request_timeout=3600).cursor().execute(SQL).fetchall()
        if kind == "ours":
            return holdfast.connect(url).cursor().execute(SQL).fetchall()
        lines = subprocess.run(Server(url).jdbc("query", SQL), capture_output=True, text=True, check=True).stdout
        return [[int(line)] for line in lines.splitlines()]

    with contextlib.ExitStack() as stack:
        gateways = [stack.enter_context(Gateway(door.url)) for door in doors]
        balancer = stack.enter_context(HAProxy(tmp_path, [gateway.url for gateway in gateways]))
        pool = stack.enter_context(ThreadPoolExecutor(1))
        stack.callback(over.set)
        gateways[0].on(r"^GET /v1/(statement/\w+|queries/.*/pages)/\d", go_silent)

        rows = pool.submit(read, balancer.url).result(300)

        assert silent.is_set() and balancer.states()[0] == "DOWN"
    tpch_oracle.check(SQL, [tuple(row) for row in rows])


class LateBody:
    """One byte, which reaches the balancer well after its request's head."""

    def __len__(self) -> int:
        return 1

    def __iter__(self):
        time.sleep(0.1)
        yield b"x"


def test_only_requests_that_are_safe_to_repeat_are_repeated(tmp_path):
    safe = ["GET /v1/queries/q/pages/0", "DELETE /v1/queries/q", "POST /v1/statement", "GET /v1/statement/q/start"]
    unsafe = ["PUT /v1/queries/q", "POST /v1/notice", "GET /oauth2/callback"]
    with Gateway("http://127.0.0.1:9") as coordinators:
        coordinators.on(".", lambda _: Answer(200), float("inf"))
        with HAProxy(tmp_path, [coordinators.url] * 3) as balancer:

            def fate(request: str, first_answer: Answer | None) -> tuple[int, int]:
                """The client's status, and how often a coordinator has got the request."""
                (method, path), before = request.split(), len(coordinators.seen)
                coordinators.on(f"^{request} ", lambda _: first_answer)
                body = LateBody() if method in ("POST", "PUT") else None
                status = requests.request(method, balancer.url + path, data=body).status_code
                return status, sum(str(it).startswith(f"{request} ") for it in coordinators.seen[before:])

            assert [fate(request, None) for request in safe] == [(200, 2)] * len(safe)
            assert [fate(request, None) for request in unsafe] == [(502, 1)] * len(unsafe)
            # A coordinator's own 503 is for the client, with its Retry-After.
            assert [fate(request, Answer(503)) for request in safe] == [(503, 1)] * len(safe)

            coordinators.on("^GET /v1/ready", lambda _: None, float("inf"))
            wait_until(lambda: balancer.states() == ["DOWN"] * 3, "all checks to fail")
            assert fate(unsafe[0], Answer(201)) == (201, 1)


def test_with_tls_on_both_sides_and_a_coordinator_that_is_frozen(new_cluster, tpch, tmp_path):
    security = Security(tmp_path / "security", "IP:127.0.0.1,DNS:nodes.example")
    cluster = new_cluster(tpch, **security.cluster_options(stable=True)).start(3, 1, **security.client_options())
    (pem := tmp_path / "front.pem").write_text(
        "".join(security.settings[it].read_text() for it in ("tls_cert", "tls_key"))
    )
    tls = {"TLS_PEM": str(pem), "TLS_CA": security.ca_file, "TLS_NAME": "nodes.example"}
    with HAProxy(tmp_path, cluster.urls(), tls) as balancer:
        cluster.coordinators[0].freeze()
        command = Server(balancer.url, security).jdbc("query", "SELECT count(*) FROM nation")
        assert subprocess.run(command, capture_output=True, text=True, timeout=300).stdout == "25\n"
        wait_until(lambda: balancer.states() == ["DOWN", "UP", "UP"], "it to be taken out")
