"""What the expected failures in tests/known_issues share. Its README says how they are written."""

import contextlib
import http.client
import json
import select
import time
import uuid
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from .clients.client import Client, QueryFailed
from .system.process import wait_until


class NoScene(Exception):
    """A test did not get as far as its bug."""


@contextlib.contextmanager
def scene() -> Iterator[None]:
    """An assertion that fails in here is a real failure, and not the expected one."""
    try:
        yield
    except AssertionError as error:
        raise NoScene(str(error)) from error


def outcome(client: Client, sql: str, **options: Any) -> list[tuple] | str:
    """The rows, or the code of the error."""
    try:
        return client.query(sql, **options).rows
    except QueryFailed as failure:
        return failure.code


def happens(probe: Callable[[], Any], seconds: float) -> bool:
    """Whether `probe` comes true in that time."""
    try:
        return bool(wait_until(probe, timeout=seconds))
    except TimeoutError:
        return False


def is_computing(pid: int) -> bool:
    """Whether some thread wants a core for most of half a second. A busy machine does not hide that."""
    looks, running = 25, []
    for _ in range(looks):
        for stat in Path(f"/proc/{pid}/task").glob("*/stat"):
            with contextlib.suppress(OSError):
                running += [stat] * stat.read_text().rpartition(") ")[2].startswith("R")
        time.sleep(0.02)
    return any(running.count(stat) > 0.7 * looks for stat in set(running))


class Submission:
    """One request, which is sent at once and never repeated. Its answer can be awaited later, or never."""

    def __init__(self, url: str, sql: str, *, token: str | None = None, id: str | None = None, **fields: Any):
        self.id = id or uuid.uuid4().hex
        self.status: int | None = None
        self.code: str | None = None
        self._connection = http.client.HTTPConnection(urlsplit(url).netloc, timeout=120)
        headers = {"Authorization": f"Bearer {token}"} if token else {}
        try:
            self._connection.request("PUT", f"/v1/queries/{self.id}", json.dumps({"sql": sql, **fields}), headers)
        except ConnectionError:
            self.status = 0

    def wait(self, seconds: float = 120) -> int | None:
        """The HTTP status: 0 if the connection ended without one, and None if there is none yet."""
        if self.status is None:
            poll = select.poll()
            poll.register(self._connection.sock, select.POLLIN)
            if poll.poll(seconds * 1000):
                self._read()
        return self.status

    def _read(self) -> None:
        with contextlib.closing(self._connection):
            try:
                response = self._connection.getresponse()
                self.code = (json.load(response).get("error") or {}).get("code")
                self.status = response.status
            except ConnectionError:
                self.status = 0
