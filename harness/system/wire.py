"""Plain HTTP with kept connections. A load generator needs less overhead per request than `requests` has."""

import http.client
import json
import ssl
from collections import defaultdict, deque
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any
from urllib.parse import urlsplit


class NoAnswer(OSError):
    """The request may or may not have had its effect."""


@dataclass(frozen=True)
class Response:
    status: int
    headers: Mapping[str, str]
    body: bytes

    def json(self) -> Any:
        return json.loads(self.body)


class Connections:
    """Safe to share between threads."""

    def __init__(self, token: str | None = None, ca_file: str | None = None):
        self._headers = {"Authorization": f"Bearer {token}"} if token else {}
        self._tls = ssl.create_default_context(cafile=ca_file) if ca_file else None
        self._idle: dict[str, deque[http.client.HTTPConnection]] = defaultdict(deque)

    def request(
        self,
        method: str,
        url: str,
        path: str,
        body: Any = None,
        headers: Mapping[str, str] | None = None,
        timeout: float = 10,
    ) -> Response:
        """Sends `body` as JSON unless it is bytes."""
        headers = {**self._headers, "Content-Type": "application/json", **(headers or {})}
        payload = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        while True:
            connection = self._take(url)
            was_idle = connection.sock is not None
            try:
                connection.timeout = timeout
                if was_idle:
                    connection.sock.settimeout(timeout)
                connection.request(method, path, payload, headers)
                answer = connection.getresponse()
                response = Response(answer.status, answer.headers, answer.read())
            except (OSError, http.client.HTTPException) as error:
                connection.close()
                if was_idle and isinstance(error, ConnectionError):
                    continue
                raise NoAnswer(f"{method} {url}{path}: {error!r}") from error
            self._idle[url].append(connection)
            return response

    def _take(self, url: str) -> http.client.HTTPConnection:
        try:
            return self._idle[url].pop()
        except IndexError:
            parts = urlsplit(url)
            if parts.scheme == "https":
                return http.client.HTTPSConnection(parts.netloc, context=self._tls)
            return http.client.HTTPConnection(parts.netloc)


def answers(url: str, path: str) -> bool:
    """Whether a GET succeeds."""
    try:
        return Connections().request("GET", url, path, timeout=3).status == 200
    except NoAnswer:
        return False
