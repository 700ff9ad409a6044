"""Changes and reads of one table from many threads, and a check that what they saw equals some serial order.

Each change appends its number to the `log` of every row that it touches. So no two changes of a row commute, none is
idempotent, and a row tells in which order it was changed. That gives a graph of which statement must come before
which. The history is strictly serializable if the graph has no cycle.
"""

import graphlib
import itertools
import random
import time
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass

from ..clients.client import QueryFailed

# Runs a statement on the table `t`. `None` means that it was refused for a conflict, and has changed nothing.
Engine = Callable[[str], list | None]
# Every writer changes these rows. Any other is inserted, and perhaps deleted, by one writer.
SHARED_KEYS = range(-3, 0)
UPKEEP = [
    "EXECUTE optimize",
    "EXECUTE expire_snapshots('0s')",
    "ADD COLUMN IF NOT EXISTS extra int",
    "EXECUTE optimize WHERE k >= 0",
    "SET PROPERTIES partitioning = ARRAY['truncate(k, 100)']",
    "EXECUTE optimize_manifests",
    "EXECUTE remove_orphan_files('0s')",
    "DROP COLUMN IF EXISTS extra",
    "EXECUTE expire_snapshots('0s')",
    "SET PROPERTIES partitioning = ARRAY['bucket(k, 3)'], sorted_by = ARRAY['log']",
]


def unless_in_conflict(run: Callable[[str], list]) -> Engine:
    def engine(sql: str) -> list | None:
        try:
            return run(sql)
        except QueryFailed as error:
            if (error.code, error.retryable) != ("COMMIT_CONFLICT", True):
                raise
            return None

    return engine


@dataclass
class Statement:
    number: int
    sql: str
    began: float
    ended: float
    # The rows that it has changed, or for a read the log of each row that it has seen.
    keys: list[int]
    seen: dict[int, list[int]] | None = None


class Changes:
    """It creates the table `t`, and records the statements that complete."""

    def __init__(self, engine: Engine, properties: str):
        self.engine, self.upkeep_steps = engine, 0
        self.completed: dict[int, Statement] = {}
        self._numbers = itertools.count()
        engine(f"CREATE TABLE t (k int, log varchar) WITH ({properties})")

    def merge(self, draw: random.Random, engine: Engine | None = None) -> None:
        number, keys = next(self._numbers), draw.sample(SHARED_KEYS, draw.choice([1, 1, 2]))
        sql = f"""MERGE INTO t USING (SELECT * FROM (VALUES {str(keys)[1:-1]}) AS v(k)) s
            ON t.k = s.k AND t.k IN ({str(keys)[1:-1]}) WHEN MATCHED THEN UPDATE SET log = t.log || ' {number}'
            WHEN NOT MATCHED THEN INSERT (k, log) VALUES (s.k, '{number}')"""
        self._run(number, sql, keys, engine)

    def insert_update_delete(self, draw: random.Random, engine: Engine | None = None) -> None:
        """Inserts two rows in one file. It may then update both, and may delete one or both."""
        number = next(self._numbers)
        a, b = keys = [2 * number, 2 * number + 1]
        if not self._run(number, f"INSERT INTO t (k, log) VALUES ({a}, '{number}'), ({b}, '{number}')", keys, engine):
            return
        if draw.random() < 0.4:
            number = next(self._numbers)
            self._run(number, f"UPDATE t SET log = log || ' {number}' WHERE k IN ({a}, {b})", keys, engine)
        for key in keys[: draw.choice([0, 0, 1, 2])]:
            self._run(next(self._numbers), f"DELETE FROM t WHERE k = {key}", [key], engine)

    def keep_up(self) -> None:
        """Takes the next step of `UPKEEP`, none of which changes a row."""
        self.engine(f"ALTER TABLE t {UPKEEP[self.upkeep_steps % len(UPKEEP)]}")
        # Older releases of Trino and Spark delete live files when they expire a snapshot that lies before a gap.
        parents = dict(self.engine('SELECT snapshot_id, parent_id FROM "t$snapshots"') or ())
        assert sum(parent not in parents for parent in parents.values()) <= 1, f"the history has a gap: {parents}"
        self.upkeep_steps += 1

    def read(self, engine: Engine | None = None) -> dict[int, list[int]]:
        number, sql, began = next(self._numbers), "SELECT k, log FROM t", time.monotonic()
        rows = (engine or self.engine)(sql)
        assert rows is not None, "a read conflicts with nothing"
        seen = {key: [int(it) for it in log.split()] for key, log in rows}
        assert len(seen) == len(rows), f"a row is there twice: {sorted(rows)}"
        self.completed[number] = Statement(number, sql, began, time.monotonic(), [], seen)
        return seen

    def _run(self, number: int, sql: str, keys: list[int], engine: Engine | None) -> bool:
        began = time.monotonic()
        if (rows := (engine or self.engine)(sql)) is None:
            return False
        # Spark gives no count.
        assert all(count == len(keys) for (count,) in rows), (sql, rows)
        self.completed[number] = Statement(number, sql, began, time.monotonic(), keys)
        return True

    def check(self) -> None:
        """Call it once every statement has ended."""
        orders, graph = self._orders(self.read()), graphlib.TopologicalSorter[int]()
        for order in orders.values():
            for earlier, later in itertools.pairwise(order):
                graph.add(later, earlier)
        for it in self.completed.values():
            graph.add(it.number, *(other.number for other in self.completed.values() if other.ended < it.began))
            for key, order in orders.items() if it.seen is not None else ():
                if (count := self._changes_seen(it, key, order)) is not None:
                    graph.add(it.number, *order[:count][-1:])
                    for later in order[count:][:1]:
                        graph.add(later, it.number)
            assert set(it.seen or ()) <= set(orders), f"{it} has seen a row that no completed statement has written"
        graph.prepare()

    def _orders(self, last: dict[int, list[int]]) -> dict[int, list[int]]:
        """The changes of each row, in the order in which they took effect. `last` must have each of them once."""
        orders = defaultdict(list)
        for number in sorted(self.completed):
            for key in self.completed[number].keys:
                orders[key].append(number)
        expected = {key: order for key, order in orders.items() if not self._ends_in_delete(order)}
        found = {key: sorted(log) for key, log in last.items()}
        wrong = {key: (found.get(key), expected.get(key)) for key in found | expected}
        assert found == expected, {key: pair for key, pair in wrong.items() if pair[0] != pair[1]}
        return orders | last

    def _ends_in_delete(self, order: list[int]) -> bool:
        return self.completed[order[-1]].sql.startswith("DELETE")

    def _changes_seen(self, read: Statement, key: int, order: list[int]) -> int | None:
        """How many of a row's changes came before a read. `None` if it may be none of them or all."""
        log = (read.seen or {}).get(key, [])
        assert log == order[: len(log)], f"row {key} was read as {log}, and its changes are {order}"
        if log or not self._ends_in_delete(order) or read.ended < self.completed[order[-1]].began:
            return len(log)
        return len(order) if self.completed[order[0]].ended < read.began else None
