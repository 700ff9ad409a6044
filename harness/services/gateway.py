"""An HTTP proxy that does to each request whatever a test says: it may lose it, repeat it, keep it, or answer it."""

import contextlib
import http.client
import json
import re
import threading
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field, replace
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Self
from urllib.parse import urlsplit


@dataclass
class Answer:
    status: int
    body: bytes = b""
    headers: list[tuple[str, str]] = field(default_factory=list)

    @classmethod
    def of_catalog(cls, status: int, kind: str) -> Self:
        """An error as an Iceberg REST catalog words it."""
        return cls(status, json.dumps({"error": {"message": "no", "type": kind, "code": status}}).encode())


@dataclass
class Request:
    upstream: str
    method: str
    path: str
    headers: dict[str, str]
    body: bytes

    def __str__(self) -> str:
        return f"{self.method} {self.path} {self.body.decode(errors='replace')}"

    @property
    def signature(self) -> str | None:
        """That of a request to S3. It covers the method, the path, the conditions, the body and the time."""
        return next((value for value in self.headers.values() if value.startswith("AWS4-HMAC")), None)

    def forward(self) -> Answer:
        """It can be called at any time, and more than once."""
        with contextlib.closing(http.client.HTTPConnection(self.upstream, timeout=120)) as upstream:
            upstream.request(self.method, self.path, self.body, self.headers)
            response = upstream.getresponse()
            return Answer(response.status, response.read(), response.getheaders())


# Without an answer, the sender's connection ends.
Action = Callable[[Request], Answer | None]


class Gateway:
    """With a `key_lifetime`, such as PT30M, it says in `/v1/config` that its catalog has idempotency keys."""

    def __init__(self, upstream: str, key_lifetime: str | None = None):
        self.key_lifetime = key_lifetime
        self.upstream = urlsplit(upstream).netloc
        self.seen: list[Request] = []
        self._rules: list[list] = []
        self._ignored: set[str] = set()
        self._dropped: dict[str, Callable[[], bool]] = {}
        self._lock = threading.Lock()
        self._server = _Server(("127.0.0.1", 0), _Handler)
        self._server.gateway = self
        self.url = f"http://127.0.0.1:{self._server.server_port}"

    def __enter__(self) -> Self:
        threading.Thread(target=self._server.serve_forever, daemon=True).start()
        return self

    def __exit__(self, *_: object) -> None:
        self._server.shutdown()
        self._server.server_close()

    def on(
        self, pattern: str, action: Action, times: float = 1, *, drop_copies_while: Callable[[], bool] | None = None
    ) -> None:
        """For the next requests whose "METHOD PATH BODY" matches. The latest rule goes first.

        A node sends a stalled request to S3 again, with the same signature. No rule sees the copies that are dropped.
        """
        with self._lock:
            self._rules.insert(0, [re.compile(pattern), action, times, drop_copies_while])

    def clear(self) -> None:
        with self._lock:
            self._rules.clear()
            self.seen.clear()

    def ignore(self, words: Iterable[str]) -> None:
        """From now on a request with one of these is passed on, and no rule sees it."""
        with self._lock:
            self._ignored.update(words)

    def _action_for(self, request: Request) -> Action:
        with self._lock:
            if self._dropped.get(request.signature or "", bool)():
                return lambda _: None
            if self._ignored and any(map(str(request).__contains__, self._ignored)):
                return Request.forward
            self.seen.append(request)
            for rule in self._rules:
                if rule[2] > 0 and rule[0].search(str(request)):
                    rule[2] -= 1
                    if rule[3] and request.signature:
                        self._dropped[request.signature] = rule[3]
                    return rule[1]
        return Request.forward


class _Server(ThreadingHTTPServer):
    request_queue_size = 256


class _Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def handle(self) -> None:
        with contextlib.suppress(OSError):
            super().handle()

    def log_message(self, *_: object) -> None:
        pass

    def relay(self) -> None:
        gateway: Gateway = self.server.gateway
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        request = Request(gateway.upstream, self.command, self.path, dict(self.headers), body)
        if (answer := gateway._action_for(request)(request)) is None:
            self.close_connection = True
            return
        if gateway.key_lifetime and answer.status == 200 and urlsplit(self.path).path.endswith("/v1/config"):
            config = json.loads(answer.body) | {"idempotency-key-lifetime": gateway.key_lifetime}
            answer = replace(answer, body=json.dumps(config).encode())
        self.send_response_only(answer.status)
        length = len(answer.body)
        for name, value in answer.headers:
            if name.lower() not in ("transfer-encoding", "connection", "content-length"):
                self.send_header(name, value)
            elif (self.command, name.lower()) == ("HEAD", "content-length"):
                length = value
        self.send_header("Content-Length", length)
        self.end_headers()
        self.wfile.write(answer.body)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = relay
