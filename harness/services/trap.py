"""An HTTP proxy that stops one chosen request, either before its server has seen it or after."""

import contextlib
import http.client
import re
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Self
from urllib.parse import urlsplit


class Catch:
    """The next request whose method and path match. If it is stopped `before`, it reaches the server on `release`."""

    def __init__(self, pattern: str, when: str):
        self.pattern, self.when = re.compile(pattern), when
        self.caught, self._released, self._done = threading.Event(), threading.Event(), threading.Event()
        self._answers = True

    def wait(self) -> None:
        assert self.caught.wait(120), f"no request matched {self.pattern}"

    def release(self, *, answer: bool = True) -> None:
        """Returns once the server has dealt with it. Without `answer`, its sender's connection just ends."""
        self._answers = answer
        self._released.set()
        assert self._done.wait(120)


class Trap:
    def __init__(self, upstream: str):
        self.upstream, self.down = urlsplit(upstream).netloc, False
        self._catch: Catch | None = None
        self._lock = threading.Lock()
        self._server = ThreadingHTTPServer(("127.0.0.1", 0), _Handler)
        self._server.trap = self
        self.url = f"http://127.0.0.1:{self._server.server_port}"

    def __enter__(self) -> Self:
        threading.Thread(target=self._server.serve_forever, daemon=True).start()
        return self

    def __exit__(self, *_: object) -> None:
        self._server.shutdown()
        self._server.server_close()

    def catch(self, pattern: str, when: str) -> Catch:
        self._catch = Catch(pattern, when)
        return self._catch

    def _take(self, request: str) -> Catch | None:
        with self._lock:
            catch = self._catch if self._catch and self._catch.pattern.search(request) else None
            self._catch = None if catch else self._catch
        return catch


class _Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def handle(self) -> None:
        with contextlib.suppress(OSError):
            super().handle()

    def log_message(self, *_: object) -> None:
        pass

    def relay(self) -> None:
        trap: Trap = self.server.trap
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if trap.down:
            return self.send_error(503)
        catch = trap._take(f"{self.command} {self.path}")
        self._stop(catch, "before")
        with contextlib.closing(http.client.HTTPConnection(trap.upstream)) as upstream:
            upstream.request(self.command, self.path, body, dict(self.headers))
            response = upstream.getresponse()
            content = response.read()
        self._stop(catch, "after")
        if catch:
            catch._done.set()
            if not catch._answers:
                self.close_connection = True
                return
        self.send_response_only(response.status)
        for name, value in response.getheaders():
            if name.lower() not in ("transfer-encoding", "connection"):
                self.send_header(name, value)
        if response.getheader("Content-Length") is None:
            self.send_header("Content-Length", len(content))
        self.end_headers()
        self.wfile.write(content)

    def _stop(self, catch: Catch | None, when: str) -> None:
        if catch and catch.when == when:
            catch.caught.set()
            catch._released.wait()

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = relay
