"""A record of what clients sent and got, and the promises that the record alone can show to be broken.

Whether the rows are right is the oracle's question.
"""

import hashlib
import json
import re
import time
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

from ..system.wire import Response

QUERY_PATH = re.compile(r"/v1/queries/([\w-]+)(?:/(ack|pages)(?:/(\d+))?)?")
ENDED = ("complete", "failed", "cancelled")


@dataclass(frozen=True)
class Exchange:
    sent: float
    answered: float
    url: str
    method: str
    query: str
    kind: str  # "status", "ack" or "pages"
    page: int | None
    code: int | None  # None if no answer came
    # A status or an error. For a page: its format, its digest and whether it was the last.
    answer: dict | None


class History:
    def __init__(self) -> None:
        self.exchanges: list[Exchange] = []

    def record(self, sent: float, url: str, method: str, path: str, body: Any, response: Response | None) -> None:
        answered = time.monotonic()
        if not (match := QUERY_PATH.fullmatch(path)):
            return
        kind = match[2] or "status"
        page = int(match[3]) if match[3] else body.get("page") if isinstance(body, dict) else None
        code, answer = (response.status, _summarize(kind, response)) if response else (None, None)
        self.exchanges.append(Exchange(sent, answered, url, method, match[1], kind, page, code, answer))

    def violations(self) -> list[str]:
        by_query = defaultdict(list)
        for exchange in sorted(self.exchanges, key=lambda exchange: exchange.answered):
            by_query[exchange.query].append(exchange)
        checks = (_never_lost, _ends_once, _pages_hold_still, _marks_advance, _errors_are_explicit)
        return [f"{query}: {fault}" for query, seen in by_query.items() for check in checks for fault in check(seen)]

    def check(self) -> None:
        violations = self.violations()
        assert not violations, "promises were broken:\n" + "\n".join(violations[:20])

    def save(self, path: Path) -> None:
        path.write_text("".join(json.dumps(asdict(exchange)) + "\n" for exchange in self.exchanges))


def _summarize(kind: str, response: Response) -> dict | None:
    if kind == "pages" and response.status == 200:
        if "arrow" in response.headers.get("Content-Type", ""):
            form, last = "arrow", response.headers["Holdfast-Last"] == "true"
        else:
            form, last = "json", response.json()["last"]
        return {"format": form, "digest": hashlib.sha1(response.body).hexdigest(), "last": last}
    try:
        return response.json()
    except ValueError:
        return None


def _statuses(seen: list[Exchange]) -> list[Exchange]:
    return [e for e in seen if e.kind == "status" and e.code in (200, 201)]


def _pages(seen: list[Exchange]) -> list[Exchange]:
    return [e for e in seen if e.kind == "pages" and e.code == 200]


def _never_lost(seen: list[Exchange]) -> Iterator[str]:
    if statuses := _statuses(seen):
        for e in seen:
            if e.code == 404 and e.sent > statuses[0].answered:
                yield f"was accepted, then {e.url} answered 404"


def _ends_once(seen: list[Exchange]) -> Iterator[str]:
    statuses = _statuses(seen)
    if end := next((e for e in statuses if e.answer["state"] in ENDED), None):
        for e in statuses:
            settled = e.sent > end.answered or e.answer["state"] in ENDED
            if settled and any(e.answer[field] != end.answer[field] for field in ("state", "owner")):
                yield f"ended as {end.answer}, then {e.url} said {e.answer}"


def _pages_hold_still(seen: list[Exchange]) -> Iterator[str]:
    pages = _pages(seen)
    first: dict[tuple, dict] = {}
    for e in pages:
        if first.setdefault((e.page, e.answer["format"]), e.answer) != e.answer:
            yield f"page {e.page} read differently from {e.url}"
    counts = {e.page + 1 for e in pages if e.answer["last"]}
    counts |= {e.answer["pages"] for e in _statuses(seen) if e.answer["state"] == "complete"}
    if len(counts) > 1:
        yield f"has had {sorted(counts)} pages in all"
    for count in counts:
        if any(e.page >= count or (e.page == count - 1 and not e.answer["last"]) for e in pages):
            yield f"has {count} pages, but the last did not say so or was followed by another"
        if any(e.code == 416 and e.kind == "pages" and e.page < count for e in seen):
            yield f"has {count} pages, but one of them was said to be past the end"


def _marks_advance(seen: list[Exchange]) -> Iterator[str]:
    acks = [e for e in seen if e.kind == "ack" and e.code == 200]
    for status in _statuses(seen) if acks else ():
        durable = max((ack.page for ack in acks if ack.answered < status.sent), default=-1)
        mark = status.answer["acknowledged"]
        if (-1 if mark is None else mark) < durable:
            yield f"page {durable} was acknowledged, then {status.url} put the mark at {mark}"


def _errors_are_explicit(seen: list[Exchange]) -> Iterator[str]:
    for e in seen:
        refused = e.code is not None and e.code >= 400
        if refused or (e.answer or {}).get("state") == "failed":
            error = (e.answer or {}).get("error") or {}
            if not {"code", "message", "retryable"} <= error.keys():
                yield f"{e.url} answered {e.code} without a proper error: {e.answer}"
            elif (e.code == 429 or e.code >= 500) and not error["retryable"]:
                yield f"{e.url} answered {e.code} with an error that is not retryable: {error}"
