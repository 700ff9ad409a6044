"""A client that writes down every request and its answer, and moves between coordinators as a real one would."""

import datetime
import http.client
import json
import random
import time
from dataclasses import dataclass
from decimal import Decimal

import pyarrow as pa

from check.journal import now
from check.plan import Plan, token
from check.record import Record

ARROW = "application/vnd.apache.arrow.stream"
CONNECT_SECONDS = 1
# Above the 5 s that a page may wait, and long enough to hear what a frozen coordinator says when it wakes.
ANSWER_SECONDS = 8
# That of Trino's stock clients, which is above the 26 s that a request of its protocol may take.
STOCK_ANSWER_SECONDS = 30
NO_ANSWER = 0
TRY_AGAIN = (NO_ANSWER, 202, 429, 503)
WANDER = 0.1


class GaveUpError(Exception):
    """The query's time ran out."""


@dataclass
class Query:
    id: str
    user: str
    # The body of its PUT.
    request: dict
    deadline: float
    read_whole: bool = False
    # Its final state, once a status has given it, and when that first was.
    ended: str | None = None
    ended_by: float = float("inf")
    error: str | None = None
    failed_after_a_takeover: bool = False
    # By when it must have expired, or was seen to have.
    expired_at: float = float("inf")
    # The check has damaged its pages in the store.
    spoilt: bool = False


class Client:
    def __init__(self, plan: Plan, record: Record, name: str):
        self.plan = plan
        self.record = record
        self.draw = random.Random(f"{plan.seed} {name}")
        self.at = self.draw.randrange(len(plan.engines))
        self.answer_seconds = ANSWER_SECONDS
        self._connections: dict[int, http.client.HTTPConnection] = {}

    def move(self) -> None:
        self.at = (self.at + self.draw.randrange(1, len(self.plan.engines))) % len(self.plan.engines)

    def insist(self, query: Query, op: str, method: str, path: str, **options) -> dict:
        """Repeats a request until the answer is one that repeating would not change."""
        while True:
            if self.draw.random() < WANDER:
                self.move()
            event = self.send(query, op, method, path, **options)
            if event["code"] not in TRY_AGAIN:
                return event
            if now() > query.deadline:
                raise GaveUpError
            if event["code"] != 202:
                self.move()
                time.sleep(self.draw.uniform(0.05, 0.3))

    def send(self, query: Query, op: str, method: str, path: str, body="", headers=None, **notes) -> dict:
        """Sends a request once. `notes` go into the record; `user` and `wait` among them override the usual."""
        event = {"event": "request", "query": query.id, "op": op, "to": self.at, "user": query.user} | notes
        headers = {"Authorization": f"Bearer {token(event['user'])}"} | (headers or {})
        event["t0"] = now()
        try:
            connection = self._connection(notes.get("wait", self.answer_seconds))
            connection.request(method, path, body.encode(), headers)
            answer = connection.getresponse()
            content = answer.read()
        except (OSError, http.client.HTTPException) as error:
            self._connections.pop(self.at).close()
            return self.record.add(**event, t1=now(), code=NO_ANSWER, body={}, why=type(error).__name__)
        event |= {"t1": now(), "code": answer.status}
        if answer.status == 410:
            query.expired_at = min(query.expired_at, now())
        if answer.status == 429:
            event["retry_after"] = answer.getheader("Retry-After")
        return self.record.add(**event, body=self._summarise(answer, content))

    def close(self) -> None:
        for connection in self._connections.values():
            connection.close()

    def _connection(self, wait: float) -> http.client.HTTPConnection:
        if self.at not in self._connections:
            address, port = self.plan.engines[self.at], self.plan.port("coordinator")
            self._connections[self.at] = http.client.HTTPConnection(address, port, timeout=CONNECT_SECONDS)
        connection = self._connections[self.at]
        if connection.sock is None:
            connection.connect()
        connection.sock.settimeout(wait)
        return connection

    def _summarise(self, answer: http.client.HTTPResponse, content: bytes) -> dict:
        """The body, with its rows replaced by their digest and count."""
        try:
            body = _from_arrow(answer, content) if answer.getheader("Content-Type") == ARROW else json.loads(content)
        except (ValueError, TypeError, OSError):
            return {"unreadable": repr(content[:200])}
        for field in ("rows", "data"):
            if (rows := body.pop(field, None)) is not None:
                body |= {"digest": self.record.pages.put(rows), "count": len(rows)}
        if "infoUri" in body:
            del body["infoUri"], body["stats"]
        if body.get("columns"):
            body["columns"] = [column["name"] for column in body["columns"]]
        return body


def _from_arrow(answer: http.client.HTTPResponse, content: bytes) -> dict:
    table = pa.ipc.open_stream(content).read_all()
    columns = ([as_json(cell) for cell in column.to_pylist()] for column in table.columns)
    return {
        "page": int(answer.getheader("Holdfast-Page")),
        "last": json.loads(answer.getheader("Holdfast-Last")),
        "columns": [{"name": name} for name in table.column_names],
        "rows": list(zip(*columns, strict=True)),
    }


def as_json(cell):
    """A value as docs/api.md says that it appears in a page."""
    return str(cell) if isinstance(cell, Decimal | datetime.date) else cell
