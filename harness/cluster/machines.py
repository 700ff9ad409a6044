"""Machines with little memory, whose kernel ends a node that outgrows them."""

import contextlib
import threading
from pathlib import Path
from typing import Self

from ..system.process import memory_bytes
from .nodes import Cluster, Node


def peak_bytes(pid: int) -> int:
    """The most that a process ever had, with that of its present children. 0 once it is gone."""
    total = 0
    with contextlib.suppress(OSError, KeyError):
        total += memory_bytes(pid, "VmHWM")
        for listing in Path(f"/proc/{pid}/task").glob("*/children"):
            total += sum(peak_bytes(int(child)) for child in listing.read_text().split())
    return total


class SmallMachines:
    """Kills each node of the cluster, later ones too, as soon as it has had more than `limit_bytes`."""

    def __init__(self, cluster: Cluster, limit_bytes: int):
        self._cluster, self._limit_bytes = cluster, limit_bytes
        self._outgrown: set[Node] = set()
        self._lock, self._closed = threading.Lock(), threading.Event()
        self._watcher = threading.Thread(target=self._watch, daemon=True)

    def __enter__(self) -> Self:
        self._watcher.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._closed.set()
        self._watcher.join()

    def outgrown(self) -> list[Node]:
        """Those that it has killed. It looks once more, so the answer does not depend on when it last did."""
        with self._lock:
            for node in list(self._cluster.nodes):
                if node.alive and peak_bytes(node.pid) > self._limit_bytes:
                    self._outgrown.add(node)
                    node.kill()
            return list(self._outgrown)

    def _watch(self) -> None:
        while not self._closed.wait(0.02):
            self.outgrown()
