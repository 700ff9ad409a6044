"""A TCP relay on loopback that can delay or hold what passes through it."""

import contextlib
import queue
import random
import socket
import threading
import time
from collections.abc import Callable
from typing import Self


class Relay:
    """Connect to `endpoint` in place of `target`. Each reply is `delay` seconds late, and nothing passes while held."""

    def __init__(self, target: str, address: tuple[str, int] = ("127.0.0.1", 0)):
        host, port = target.split(":")
        self._target = (host, int(port))
        self._listener = socket.create_server(address)
        self._sockets = [self._listener]
        self._flowing = threading.Event()
        self.endpoint = f"{address[0]}:{self._listener.getsockname()[1]}"
        self.delay = 0.0
        # The mean of a further, exponentially distributed delay. Replies still keep their order.
        self.jitter = 0.0
        # Each runs once, before the first request that has those bytes goes on.
        self.before: dict[bytes, Callable[[], object]] = {}
        # If this is set, it collects all that is sent to the target.
        self.sent: bytearray | None = None

    def __enter__(self) -> Self:
        self.release()
        _in_background(self._accept)
        return self

    def __exit__(self, *_: object) -> None:
        self.release()
        for each in self._sockets:
            with contextlib.suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)
            each.close()

    def hold(self) -> None:
        self._flowing.clear()

    def release(self) -> None:
        self._flowing.set()

    def _accept(self) -> None:
        while True:
            client = self._listener.accept()[0]
            try:
                self._connect(client)
            except OSError:
                # The target may be back in time for the next client.
                client.close()

    def _connect(self, client: socket.socket) -> None:
        server = socket.create_connection(self._target)
        self._sockets += [client, server]
        for source, sink in (client, server), (server, client):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            under_way = queue.SimpleQueue()
            _in_background(self._read, source, under_way, source is server)
            _in_background(self._write, sink, under_way)

    def _read(self, source: socket.socket, under_way: queue.SimpleQueue, is_reply: bool) -> None:
        try:
            while data := source.recv(1 << 16):
                for mark in [mark for mark in self.before if mark in data and not is_reply]:
                    self.before.pop(mark)()
                if self.sent is not None and not is_reply:
                    self.sent.extend(data)
                delay = self.delay + self.jitter * random.expovariate(1)
                under_way.put((time.monotonic() + delay * is_reply, data))
        finally:
            under_way.put(None)

    def _write(self, sink: socket.socket, under_way: queue.SimpleQueue) -> None:
        for due, data in iter(under_way.get, None):
            time.sleep(max(0, due - time.monotonic()))
            self._flowing.wait()
            sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)


def _in_background(work, *arguments) -> None:
    def until_closed() -> None:
        with contextlib.suppress(OSError):
            work(*arguments)

    threading.Thread(target=until_closed, daemon=True).start()
