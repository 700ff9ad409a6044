"""Finds standstills from the bytes that workers receive, so that it needs nothing from the engine."""

import itertools
import threading
import time
from typing import Self

from harness import Cluster

SAMPLE_SECONDS = 0.25
# The fleet stands still while it receives less than this share of what its links can carry.
STANDSTILL_SHARE = 0.2


class Traffic:
    """Samples the bytes that all workers have received, for as long as it is entered."""

    def __init__(self, cluster: Cluster, capacity_bytes_per_s: float) -> None:
        self._cluster, self._least_rate = cluster, STANDSTILL_SHARE * capacity_bytes_per_s
        self.samples: list[tuple[float, int]] = []
        self._stopped = threading.Event()
        self._sampler = threading.Thread(target=self._sample)

    def __enter__(self) -> Self:
        self._sampler.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._stopped.set()
        self._sampler.join()

    def longest_standstill(self, since: float = 0) -> float:
        """Returns its length in seconds. `since` is a Unix time."""
        longest = current = 0.0
        for (start, before), (end, after) in itertools.pairwise(self.samples):
            is_still = start >= since and after - before < self._least_rate * (end - start)
            current = current + end - start if is_still else 0
            longest = max(longest, current)
        return longest

    def _sample(self) -> None:
        while not self._stopped.wait(SAMPLE_SECONDS):
            hosts = [node.host for node in self._cluster.nodes if node.role == "worker" and node.host]
            self.samples.append((time.time(), sum(host.received_bytes() for host in hosts)))
