"""Who runs where. Without cores of its own, a survivor would inherit a dead worker's share and churn would be free."""

import contextlib
import os
from collections.abc import Iterator

_AVAILABLE = sorted(os.sched_getaffinity(0))


class Cores:
    """Workers take the first cores. If there are too few they share, and `describe` says so."""

    def __init__(self, workers: int, each: int):
        self._workers, self._each = workers, each
        self.fleet = _AVAILABLE[: workers * each]
        # For coordinators, services and clients.
        self.spare = _AVAILABLE[workers * each :] or _AVAILABLE

    def of_worker(self, slot: int) -> list[int]:
        return [_AVAILABLE[(slot * self._each + n) % len(_AVAILABLE)] for n in range(self._each)]

    def describe(self) -> str:
        shared = "" if self._workers * self._each <= len(_AVAILABLE) else ", SHARING CORES"
        return f"{self._workers} workers of {self._each} cores on one machine of {len(_AVAILABLE)}{shared}"


@contextlib.contextmanager
def pinned(cpus: list[int]) -> Iterator[None]:
    """Pins this thread, and so the threads and processes that it starts meanwhile."""
    before = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cpus)
    try:
        yield
    finally:
        os.sched_setaffinity(0, before)
