"""How a client finds coordinators that come and go. It learns of a death only as a real one would: late."""

import contextlib
import random
import threading
from collections.abc import Sequence
from typing import Self

from harness.system.wire import Connections


class Directory:
    def __init__(self, known: Sequence[str], *, discover: bool = True, **credentials: str):
        self._known, self._found = list(known), list(known)
        self._connections = Connections(**credentials)
        self._discover = discover
        self._stopped = threading.Event()

    def __enter__(self) -> Self:
        if self._discover:
            self._refresh()
            threading.Thread(target=self._follow, daemon=True).start()
        return self

    def __exit__(self, *_: object) -> None:
        self._stopped.set()

    def urls(self) -> list[str]:
        return self._found

    def _follow(self) -> None:
        while not self._stopped.wait(1):
            self._refresh()

    def _refresh(self) -> None:
        with contextlib.suppress(OSError):
            response = self._connections.request("GET", random.choice(self._known), "/v1/coordinators", timeout=2)
            if response.status == 200:
                self._found = [entry["url"] for entry in response.json()["coordinators"]] or self._known
