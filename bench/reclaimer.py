"""Plays the cloud provider for the nodes on this machine: starts them, takes them away, and replaces them."""

from __future__ import annotations

import contextlib
import random
import threading
import time
from collections.abc import Callable, Iterable
from dataclasses import asdict, replace
from typing import TYPE_CHECKING, Self

from .churn import SLOW_SHARE, Fault

# The machines of a large fleet lack the packages that the harness imports.
if TYPE_CHECKING:
    from harness import Node

# Long after every peer has declared a vanished node dead, its frozen process need not hold memory any more.
BURIAL_SECONDS = 60
CRAWL_PERIOD_SECONDS = 0.05

Slot = tuple[str, int]


class Reclaimer:
    """`start_node` gets a role and a slot number. `played` lists what was done, at seconds since `start`."""

    def __init__(
        self, start_node: Callable[[str, int], Node], slots: Iterable[Slot], burial_seconds: float = BURIAL_SECONDS
    ):
        self._start_node, self._burial_seconds = start_node, burial_seconds
        self.nodes = {slot: start_node(*slot) for slot in slots}
        self.played: list[dict] = []
        self.start = time.time()
        self._stopped = threading.Event()
        self._threads: list[threading.Thread] = []
        self._busy = {slot: threading.Lock() for slot in self.nodes}

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._stopped.set()
        for thread in self._threads:
            thread.join()

    def play(self, faults: Iterable[Fault]) -> None:
        """Returns at once. Faults about other machines' slots are ignored."""
        for fault in faults:
            if (fault.role, fault.slot) in self.nodes:
                self.spawn(self._inflict, fault)

    def spawn(self, work: Callable, *arguments: object) -> None:
        """Runs work that waits only through `pause`, and so ends when we do."""

        def run() -> None:
            with contextlib.suppress(InterruptedError):
                work(*arguments)

        thread = threading.Thread(target=run)
        thread.start()
        self._threads.append(thread)

    def pause(self, seconds: float) -> None:
        if self._stopped.wait(max(seconds, 0)):
            raise InterruptedError

    def workers_up(self) -> int:
        return sum(node.alive for (role, _), node in self.nodes.items() if role == "worker")

    def _inflict(self, fault: Fault) -> None:
        self.pause(self.start + fault.at - time.time())
        slot = (fault.role, fault.slot)
        with self._busy[slot]:
            node = self.nodes[slot]
            self.played.append(asdict(replace(fault, at=time.time() - self.start)) | {"node": node.id})
            if fault.kind in ("freeze", "cut"):
                self._silence(node, fault)
                return
            if fault.kind == "crawl":
                self._crawl(node, time.time() + fault.seconds)
                return
            self._take(node, fault)
            self.pause(fault.refill)
            self.nodes[slot] = self._start_node(*slot)
        self.pause(self._burial_seconds)
        node.kill()

    def _take(self, node: Node, fault: Fault) -> None:
        if fault.kind == "notice":
            deadline = time.time() + fault.seconds * fault.honoured
            # A node that cannot be told goes all the same.
            with contextlib.suppress(OSError):
                node.notice(int(fault.seconds))
            self.pause(deadline - time.time())
            node.kill()
        else:
            node.vanish()

    def _crawl(self, node: Node, until: float) -> None:
        """It runs and rests in turn, as under a container's quota."""
        while time.time() < until:
            self.pause(CRAWL_PERIOD_SECONDS * SLOW_SHARE)
            node.freeze()
            time.sleep(CRAWL_PERIOD_SECONDS * (1 - SLOW_SHARE))
            node.thaw()

    def _silence(self, node: Node, fault: Fault) -> None:
        """A cut needs the node to have a host of its own. Without one it is a freeze."""
        if fault.kind == "cut" and node.host:
            others = [other.host.address for other in self.nodes.values() if other is not node]
            node.host.ignore(random.Random(fault.at).sample(others, (len(others) + 1) // 2))
            undo = node.host.hear_all
        else:
            node.freeze()
            undo = node.thaw
        try:
            self.pause(fault.seconds)
        finally:
            undo()
