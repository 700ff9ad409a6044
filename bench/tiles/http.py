"""An asynchronous HTTP client that is cheap enough to send thousands of requests a second from one process."""

import asyncio
import json
import random
import re
import time
from collections import defaultdict
from collections.abc import Callable
from typing import Any, NamedTuple, cast

TIMEOUT_S = 30
IDLE_S = 5
MOST_IDLE = 500


class Reply(NamedTuple):
    """The status is 0 if there was no answer. Only then is `port` set, to the one that was asked."""

    status: int = 0
    body: Any = None
    retry_after: int = 0
    port: int = 0


class _Connection(asyncio.Protocol):
    reply: asyncio.Future[Reply] | None = None
    idle_since = 0.0

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport, self._received = cast(asyncio.Transport, transport), b""

    def data_received(self, data: bytes) -> None:
        self._received += data
        head, found, body = self._received.partition(b"\r\n\r\n")
        if not found or len(body) < _number(b"content-length", head):
            return
        if b"transfer-encoding: chunked" in head:
            if not body.endswith(b"0\r\n\r\n"):
                return
            # JSON has no bare line ends, so sizes and chunks alternate.
            body = b"".join(body.split(b"\r\n")[1::2])
        self._received = b""
        document = json.loads(body) if body.startswith(b"{") else None
        self._answer(Reply(int(head[9:12]), document, _number(b"retry-after", head)))

    def connection_lost(self, _: Exception | None) -> None:
        self._answer(Reply())

    def _answer(self, reply: Reply) -> None:
        if self.reply and not self.reply.done():
            self.reply.set_result(reply)


def _number(header: bytes, head: bytes) -> int:
    found = re.search(header + rb": (\d+)", head)
    return int(found[1]) if found else 0


class Balancer:
    """Sends each request to any of the ports that `ports` gives, like a load balancer without stickiness."""

    def __init__(self, ports: Callable[[], list[int]], host: str = "127.0.0.1"):
        self._ports, self._host = ports, host
        self._idle: dict[int, list[_Connection]] = defaultdict(list)

    async def request(self, method: str, path: str, body: str = "", headers: str = "") -> Reply:
        port, loop = random.choice(self._ports()), asyncio.get_running_loop()
        try:
            link = await self._connect(port)
        except OSError:
            return Reply(port=port)
        link.reply, timer = loop.create_future(), loop.call_later(TIMEOUT_S, link.transport.abort)
        head = f"{method} {path} HTTP/1.1\r\nHost: {self._host}:{port}\r\n{headers}Content-Length: {len(body)}\r\n\r\n"
        link.transport.write((head + body).encode())
        reply = await link.reply
        timer.cancel()
        link.idle_since = time.monotonic()
        if len(self._idle[port]) < MOST_IDLE:
            self._idle[port].append(link)
        else:
            link.transport.abort()
        return reply if reply.status else Reply(port=port)

    async def _connect(self, port: int) -> _Connection:
        while self._idle[port]:
            link = self._idle[port].pop()
            if not link.transport.is_closing() and time.monotonic() < link.idle_since + IDLE_S:
                return link
            link.transport.abort()
        connecting = asyncio.get_running_loop().create_connection(_Connection, self._host, port)
        _, link = await asyncio.wait_for(connecting, TIMEOUT_S)
        if link.transport.is_closing():
            raise ConnectionResetError
        return link

    def close(self) -> None:
        for links in self._idle.values():
            for link in links:
                link.transport.abort()
