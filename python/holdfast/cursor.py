"""The cursor of DB-API 2.0."""

import contextlib
import itertools
from collections.abc import Iterable, Iterator, Sequence
from typing import TYPE_CHECKING, Any, Self

from .errors import Error, InterfaceError, ProgrammingError
from .query import Query
from .values import rows_of

if TYPE_CHECKING:
    from .connection import Connection


class Cursor:
    arraysize = 1
    # How many rows the last statement wrote or changed. A query's rows are streamed, so their number is not known.
    rowcount = -1

    def __init__(self, connection: "Connection"):
        self.connection = connection
        self.query: Query | None = None
        self._rows: _Rows | None = None
        self._is_closed = False

    @property
    def description(self) -> list[tuple] | None:
        return self._rows and [(name, type, None, None, None, None, None) for name, type in self.query.columns]

    def execute(self, sql: str, parameters: Sequence[Any] | None = None) -> Self:
        """Waits for the first page, so that a statement's error is raised here as a rule, and a write has ended."""
        if self._is_closed:
            raise InterfaceError("the cursor is closed")
        self._abandon_result()
        self.query, self.rowcount = None, -1
        self.query = self.connection.sql(sql, () if parameters is None else parameters)
        pages = self.query.pages(keep_zones=True)
        first = next(pages)
        self._rows = _Rows(itertools.chain([first], pages), self.query.columns)
        if self.query._writes and (count := first[0][0].as_py()) is not None:
            self.rowcount = count
        return self

    def executemany(self, sql: str, parameter_lists: Iterable[Sequence[Any]]) -> None:
        counts = []
        for parameters in parameter_lists:
            self.execute(sql, parameters).fetchall()
            counts.append(self.rowcount)
        self.rowcount = -1 if -1 in counts else sum(counts)

    def fetchone(self) -> tuple | None:
        return next(iter(self), None)

    def fetchmany(self, size: int | None = None) -> list[tuple]:
        return list(itertools.islice(self, self.arraysize if size is None else size))

    def fetchall(self) -> list[tuple]:
        return list(self)

    def __iter__(self) -> Iterator[tuple]:
        if self._rows is None:
            raise ProgrammingError("no statement has been executed")
        return self._rows

    def setinputsizes(self, sizes: object) -> None:
        pass

    def setoutputsize(self, size: int, column: int | None = None) -> None:
        pass

    def close(self) -> None:
        self._is_closed = True
        self._abandon_result()

    def _abandon_result(self) -> None:
        """Cancels a query whose result is not whole yet, since nobody will read it."""
        rows, self._rows = self._rows, None
        if rows is not None and not rows.has_ended and not self.query._writes:
            # A query that has expired meanwhile needs no cancel, and must not fail the next statement.
            with contextlib.suppress(Error):
                self.query.cancel()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


class _Rows:
    """Unlike a generator it goes on failing once it has failed, so that half a result never looks like a whole one."""

    def __init__(self, pages: Iterator, columns: list[tuple[str, str]]):
        self._rows = (row for page in pages for row in rows_of(page, columns))
        self._failure: BaseException | None = None
        self.has_ended = False

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> tuple:
        if self._failure:
            raise self._failure
        try:
            return next(self._rows)
        except BaseException as error:
            self.has_ended, self._failure = True, error
            raise
