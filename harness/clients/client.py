"""A client that outlives coordinators: it sends each request again, elsewhere, until it has a definite answer."""

import itertools
import random
import time
import uuid
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import Any

import pyarrow as pa

from ..system.process import wait_until
from ..system.wire import Connections, NoAnswer, Response
from .history import ENDED, History
from .profile import Profile

ARROW = {"Accept": "application/vnd.apache.arrow.stream"}
# A page that is not ready is answered within 5 s, so a longer silence means that the coordinator is gone.
REQUEST_TIMEOUT = 8
SHUN_SECONDS = 20


class QueryFailed(Exception):
    """A definite error from the engine."""

    def __init__(self, response: Response):
        error = response.json()["error"]
        super().__init__(f"{response.status} {error['code']}: {error['message']}")
        self.http_status: int = response.status
        self.code: str = error["code"]
        self.message: str = error["message"]
        self.retryable: bool = error["retryable"]


@dataclass(frozen=True)
class Page:
    number: int
    table: pa.Table
    last: bool


@dataclass
class Result:
    id: str
    table: pa.Table
    pages: int

    @cached_property
    def rows(self) -> list[tuple]:
        return rows_of(self.table)


def rows_of(table: pa.Table) -> list[tuple]:
    return list(zip(*(column.to_pylist() for column in table.columns), strict=True))


class Client:
    """Safe to share between threads. `urls` may be a function, for coordinators that come and go.

    Any one call gives up with TimeoutError after `patience` seconds.
    """

    def __init__(
        self,
        urls: Sequence[str] | Callable[[], Sequence[str]],
        *,
        token: str | None = None,
        ca_file: str | None = None,
        history: History | None = None,
        patience: float = 300,
    ):
        self._urls = urls if callable(urls) else lambda: urls
        self._connections = Connections(token, ca_file)
        self._shunned_until: dict[str, float] = {}
        self.history = history
        self.patience = patience

    def query(self, sql: str, *, acknowledge: bool = False, **options: Any) -> Result:
        """From submit to last page. Takes the options of `submit`."""
        query_id = self.submit(sql, **options)["id"]
        return self.result(query_id, acknowledge=acknowledge)

    def submit(self, sql: str, *, id: str | None = None, query_class: str | None = None, **options: Any) -> dict:
        """Returns the status once the query is accepted. Waits out refusals for load.

        The options are the body's other fields: `page_rows`, `catalog`, `schema` and `time_zone`.
        """
        fields = {"sql": sql, "class": query_class, **options}
        body = {name: value for name, value in fields.items() if value is not None}
        return self._definite("PUT", id or uuid.uuid4().hex, "", body).json()

    def result(self, query_id: str, *, acknowledge: bool = False) -> Result:
        tables = [page.table for page in self.pages(query_id, acknowledge=acknowledge)]
        return Result(query_id, pa.concat_tables(tables), len(tables))

    def pages(self, query_id: str, *, first: int = 0, acknowledge: bool = False) -> Iterator[Page]:
        for number in itertools.count(first):
            page = self.page(query_id, number)
            yield page
            if acknowledge:
                self.acknowledge(query_id, number)
            if page.last:
                return

    def page(self, query_id: str, number: int) -> Page:
        response = self._definite("GET", query_id, f"/pages/{number}", headers=ARROW)
        served = int(response.headers["Holdfast-Page"])
        assert served == number, f"asked for page {number} of {query_id} and got page {served}"
        table = pa.ipc.open_stream(response.body).read_all()
        return Page(number, table, response.headers["Holdfast-Last"] == "true")

    def json_page(self, query_id: str, number: int) -> dict:
        return self._definite("GET", query_id, f"/pages/{number}").json()

    def acknowledge(self, query_id: str, page: int) -> None:
        self._definite("POST", query_id, "/ack", {"page": page})

    def cancel(self, query_id: str) -> dict:
        return self._definite("DELETE", query_id, "").json()

    def status(self, query_id: str) -> dict:
        return self._definite("GET", query_id, "").json()

    def profile(self, query_id: str) -> Profile:
        return Profile(self._definite("GET", query_id, "/profile").json())

    def wait_for(self, query_id: str, condition: Callable[[dict], Any], what: str = "its trigger") -> dict:
        """The first status that meets the condition. Fails if the query ends first: a fault would come too late."""

        def probe() -> dict | None:
            status = self.status(query_id)
            if condition(status):
                return status
            assert status["state"] not in ENDED, f"the query ended before {what}: {status}"
            return None

        return wait_until(probe, what, self.patience, interval=0.005)

    def wait_ended(self, query_id: str) -> dict:
        return self.wait_for(query_id, lambda status: status["state"] in ENDED, "its end")

    def nodes(self) -> dict[str, dict]:
        """What some coordinator believes about each node, by id."""
        response = self._retry(uuid.uuid4().hex, lambda url: self.request("GET", "/v1/cluster", url=url))
        return {node["id"]: node for node in response.json()["nodes"]}

    def request(
        self, method: str, path: str, body: Any = None, *, url: str | None = None, headers: dict | None = None
    ) -> Response:
        """One recorded request, never repeated, whatever its status. Raises NoAnswer."""
        url = url or random.choice(self._urls())
        sent, response = time.monotonic(), None
        try:
            response = self._connections.request(method, url, path, body, headers, REQUEST_TIMEOUT)
            return response
        finally:
            if self.history is not None:
                self.history.record(sent, url, method, path, body, response)

    def _definite(self, method: str, query_id: str, suffix: str, body: Any = None, headers: dict | None = None):
        path = f"/v1/queries/{query_id}{suffix}"
        return self._retry(query_id, lambda url: self.request(method, path, body, url=url, headers=headers))

    def _retry(self, affinity: str, send: Callable[[str], Response]) -> Response:
        deadline = time.monotonic() + self.patience
        trouble: object = "no coordinator"
        while time.monotonic() < deadline:
            if (url := self._choose(affinity)) is None:
                time.sleep(0.05)
                continue
            try:
                response = send(url)
            except NoAnswer as error:
                trouble = error
                self._shun(url)
                continue
            trouble = f"{response.status} {response.body[:300]!r} from {url}"
            if response.status in (200, 201):
                return response
            if response.status == 429:
                time.sleep(float(response.headers["Retry-After"]))
            elif response.status >= 500:
                self._shun(url)
            elif response.status != 202:
                raise QueryFailed(response)
        raise TimeoutError(f"no definite answer about {affinity} in {self.patience} s; last: {trouble}")

    def _choose(self, affinity: str) -> str | None:
        """Keeps a query on one coordinator while that answers. If none does, tries the longest shunned."""
        now = time.monotonic()
        ranks = {url: (max(self._shunned_until.get(url, 0), now), hash((affinity, url))) for url in self._urls()}
        url = min(ranks, key=ranks.get, default=None)
        if url and ranks[url][0] > now:
            time.sleep(0.05)
        return url

    def _shun(self, url: str) -> None:
        self._shunned_until[url] = time.monotonic() + SHUN_SECONDS
