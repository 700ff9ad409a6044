"""A query that has been accepted, and its result. That is durable, so it can be read again, and from any page."""

import contextlib
import threading
from collections import deque
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from typing import TYPE_CHECKING

import pyarrow as pa
import urllib3

from .errors import Error, OperationalError, about
from .progress import Progress
from .transport import Transport, restored_meanwhile
from .values import frame_of, plain

if TYPE_CHECKING:
    import pandas
    import polars

ARROW = "application/vnd.apache.arrow.stream"
# Each page is a round trip to the store.
PAGES_AT_ONCE = 4
REFRESH_SECONDS = 0.25


class Query:
    def __init__(self, transport: Transport, status: dict, progress: bool | None):
        self.id: str = status["id"]
        self.columns: list[tuple[str, str]] = [(column["name"], column["type"]) for column in status["columns"]]
        self._transport, self._progress, self._path = transport, progress, f"queries/{self.id}"
        self._writes: bool = status["writes"]
        self._served_by: str | None = None

    def __repr__(self) -> str:
        return f"<holdfast.Query {self.id}: {', '.join(map(' '.join, self.columns))}>"

    def status(self) -> dict:
        return self._request("GET").json()

    def cancel(self) -> bool:
        """False if it is too late: the query has ended otherwise, or is a write that is committing."""
        return self._request("DELETE").json()["state"] == "cancelled"

    def acknowledge(self, page: int) -> None:
        """Records that the pages up to this one are safely consumed. `status()["acknowledged"]` then says so."""
        self._request("POST", "/ack", {"page": page}, cluster=self._served_by)

    def to_arrow(self) -> pa.Table:
        return pa.concat_tables(list(self.pages()))

    def to_pandas(self, **options) -> "pandas.DataFrame":
        """The options are those of `pyarrow.Table.to_pandas`."""
        return frame_of(self.to_arrow(), self.columns, options)

    def to_polars(self) -> "polars.DataFrame":
        import polars

        return polars.from_arrow(self.to_arrow())

    def __arrow_c_stream__(self, requested_schema: object = None) -> object:
        """Lets any library that speaks Arrow read the result a page at a time."""
        pages = self.pages()
        first = next(pages)

        def batches() -> Iterator[pa.RecordBatch]:
            yield from first.to_batches()
            for page in pages:
                yield from page.to_batches()

        return pa.RecordBatchReader.from_batches(first.schema, batches()).__arrow_c_stream__(requested_schema)

    def pages(self, first: int = 0, *, keep_zones: bool = False) -> Iterator[pa.Table]:
        """In order, and only a few in memory. A query can still fail after its first pages. Ctrl-C cancels it.

        Timestamps that each have a zone of their own are in UTC, or with `keep_zones` structs of an instant and a zone.
        """
        stop, pool = threading.Event(), ThreadPoolExecutor(PAGES_AT_ONCE, "holdfast")
        try:
            with contextlib.closing(Progress(self._progress)) as progress:
                ahead, following, last = deque([pool.submit(self._fetch, first, stop)]), first + 1, False
                clusters: set[str | None] = set()
                while not last:
                    while not wait([ahead[0]], REFRESH_SECONDS).done:
                        self._show(progress)
                    try:
                        page, last, cluster = ahead.popleft().result()
                    except Error as error:
                        # A reader that resumes after the last page has nothing left to read.
                        if error.code == "PAGE_OUT_OF_RANGE" and not clusters and first == self.status()["pages"]:
                            return
                        raise
                    clusters.add(cluster)
                    self._check_continuity(clusters)
                    self._served_by = cluster
                    # Those past the end fail, and are never looked at.
                    while not last and len(ahead) < PAGES_AT_ONCE:
                        ahead.append(pool.submit(self._fetch, following, stop))
                        following += 1
                    yield plain(page, self.columns, keep_zones)
        except KeyboardInterrupt as interruption:
            interrupt(self._transport, self.id, self._path, interruption)
            raise
        finally:
            stop.set()
            pool.shutdown(wait=False, cancel_futures=True)

    def _request(self, method: str, suffix: str = "", body: dict | None = None, **options) -> urllib3.BaseHTTPResponse:
        with about(self.id, self._writes):
            return self._transport.request(method, self._path + suffix, body, **options)

    def _show(self, progress: Progress) -> None:
        if progress.is_shown() and (status := self._transport.try_once("GET", self._path)):
            progress.update(status)

    def _check_continuity(self, clusters: set[str | None]) -> None:
        """A restored cluster has another id, and may have put other rows into the pages of a query."""
        if len(clusters - {None}) > 1:
            with about(self.id, self._writes):
                raise restored_meanwhile()

    def _fetch(self, number: int, stop: threading.Event) -> tuple[pa.Table, bool, str | None] | None:
        """The page, whether it is the last, and the id of the cluster that has served it."""
        while not stop.is_set():
            response = self._request("GET", f"/pages/{number}", accept=ARROW, stop=stop)
            if response.status == 200:
                page = pa.ipc.open_stream(response.data).read_all()
                if page.num_columns != len(self.columns):
                    raise OperationalError(f"the columns of {self.id} were not known yet; attach to it again")
                return page, response.headers["Holdfast-Last"] == "true", response.headers.get("Holdfast-Cluster")
        return None


def interrupt(transport: Transport, id: str, path: str, interruption: KeyboardInterrupt) -> None:
    """Cancels the query, or says on the exception that it could not."""
    status = transport.try_once("DELETE", path)
    if not status or status["state"] != "cancelled":
        advice = f"connection.attach({id!r}) gives its outcome"
        interruption.add_note(f"The query was not cancelled, so a write may take effect, or has: {advice}.")
