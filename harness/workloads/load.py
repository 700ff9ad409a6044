"""Background load for fault tests."""

import contextlib
import itertools
import threading
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Self

from ..answers.oracle import Oracle
from ..clients.client import Client, QueryFailed, Result
from ..system.process import wait_until
from ..tables import tpc
from . import volatile

READERS = 4


def mixed_queries() -> list[str]:
    """Scans, joins of each kind, subqueries and every sort of volatile stage, over TPC-H."""
    names = ("q01", "q03", "q04", "q05", "q10", "q13", "q15", "q18", "q22")
    return [*(tpc.queries("tpch")[name] for name in names), *volatile.QUERIES.values()]


class Load:
    """Clients that run queries one after another, acknowledge every page, and check every answer.

    No query may fail, unless `may_fail` allows errors that say they are retryable.
    """

    def __init__(
        self, client: Client, oracle: Oracle, queries: Sequence[str], page_rows: int, *, may_fail: bool = False
    ):
        self._client, self._oracle, self._queries = client, oracle, queries
        self._page_rows, self._may_fail = page_rows, may_fail
        self._results: list[tuple[str, Result]] = []
        self._completed = [0] * READERS
        self._readers: list[Future] = []
        self._stop = threading.Event()
        self.failures: list[QueryFailed] = []
        # The final status of each query, once the load has stopped.
        self.statuses: list[dict] = []

    @contextlib.contextmanager
    def running(self) -> Iterator[Self]:
        with ThreadPoolExecutor(READERS) as pool:
            self._readers = [pool.submit(self._read, number) for number in range(READERS)]
            try:
                self.advances()
                yield self
                self.advances()
            finally:
                self._stop.set()
        for reader in self._readers:
            reader.result()
        for sql, result in self._results:
            check = volatile.check if sql in volatile.QUERIES.values() else Oracle.check
            check(self._oracle, sql, result)
            self.statuses.append(status := self._client.status(result.id))
            assert (status["state"], status["acknowledged"]) == ("complete", result.pages - 1)

    def advances(self) -> None:
        """Waits until each client has completed the query that it has now, and one that it begins later."""
        goals = [count + 2 for count in self._completed]

        def reached() -> bool:
            assert not any(reader.done() and not reader.result() for reader in self._readers)
            return all(count >= goal for count, goal in zip(self._completed, goals, strict=True))

        wait_until(reached, "queries to complete")

    def takeovers_after(self, fault: Callable[[], object]) -> int:
        """Inflicts the fault, waits as `advances` does, and counts the takeovers of the queries completed meanwhile."""
        first = len(self._results)
        fault()
        self.advances()
        return sum(self._client.status(result.id)["stats"]["takeovers"] for _, result in self._results[first:])

    def total(self, statistic: str) -> int:
        return sum(status["stats"][statistic] for status in self.statuses)

    def _read(self, number: int) -> None:
        turns = itertools.islice(itertools.cycle(self._queries), number * len(self._queries) // READERS, None)
        for sql in itertools.takewhile(lambda _: not self._stop.is_set(), turns):
            try:
                self._results.append((sql, self._client.query(sql, page_rows=self._page_rows, acknowledge=True)))
                self._completed[number] += 1
            except QueryFailed as failure:
                if not (self._may_fail and failure.retryable):
                    raise
                self.failures.append(failure)
