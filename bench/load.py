"""Open-loop load: each query is sent at its planned time, however many are still running."""

import math
import random
import threading
import time
import uuid
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import Protocol

import pyarrow as pa

from harness import Client, QueryFailed

from .freight.answers import Answer
from .freight.queries import Query, Templates
from .freight.writer import Writer

# The customer's queries, by count.
SHARES = {"dashboard": 0.75, "adhoc": 0.2, "long": 0.03, "export": 0.02}
EXPORT_PAGE_ROWS = 65_536


class Retry(Exception):
    """The query failed in a way that another try might not."""


class Sender(Protocol):
    def __call__(self, query: Query, accepted: Callable[[], None]) -> pa.Table:
        """One try. Calls `accepted` once the snapshot is fixed. Raises Retry."""


@dataclass(frozen=True)
class Arrival:
    at: float
    query: Query


@dataclass
class Outcome:
    kind: str
    template: str
    at: float
    # From the planned submit to the last page, through any retries.
    seconds: float = math.inf
    errors: list[str] = field(default_factory=list)


def arrivals(templates: Templates, counts: dict[str, int], duration: float, seed: int) -> list[Arrival]:
    """Poisson arrivals, given how many of each class there are."""
    draw = random.Random(f"{seed} arrivals")
    queries = [templates.query(kind, number) for kind, count in counts.items() for number in range(count)]
    return sorted((Arrival(draw.uniform(0, duration), query) for query in queries), key=lambda arrival: arrival.at)


def mixed_counts(rate: float, duration: float) -> dict[str, int]:
    return {kind: max(round(share * rate * duration), 1) for kind, share in SHARES.items()}


def rate_for(cores: float, templates: Templates, cost: Callable[[Query], float]) -> float:
    """The queries a second that keep this many cores busy. `cost` runs one and returns its CPU seconds."""
    mean = 0.0
    for kind, share in SHARES.items():
        count = len(templates.by_kind[kind])
        costs = [cost(templates.query(kind, number)) for number in range(2 * count)][count:]
        print(f"{kind}: {sum(costs) / count:.2f} CPU seconds each, once caches are warm")
        mean += share * sum(costs) / count
    return cores / mean


def practise(ask: Callable[[str], object], queries: Iterator[Query], seconds: float) -> None:
    """One query after another until the time is up. An engine on the JVM is slow until its code has been compiled."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        ask(next(queries).sql)


def holdfast_sender(client: Client) -> Sender:
    def send(query: Query, accepted: Callable[[], None]) -> pa.Table:
        query_id = f"{query.kind}-{uuid.uuid4().hex[:16]}"
        query_class = "dashboard" if query.kind == "dashboard" else "adhoc"
        page_rows = EXPORT_PAGE_ROWS if query.kind == "export" else None
        try:
            client.submit(query.sql, id=query_id, query_class=query_class, page_rows=page_rows)
            accepted()
            return client.result(query_id).table
        except QueryFailed as failure:
            if failure.retryable:
                raise Retry(f"{query_id}: {failure}") from failure
            raise

    return send


def play(
    planned: Sequence[Arrival], send: Sender, *, start: float, grace: float, writer: Writer | None = None
) -> tuple[list[Outcome], list[Answer]]:
    """`start` is a Unix time. What has not finished `grace` seconds after the last arrival never does."""
    outcomes = [Outcome(arrival.query.kind, arrival.query.template, arrival.at) for arrival in planned]
    answers: list[Answer] = []
    deadline = start + planned[-1].at + grace

    def pursue(query: Query, outcome: Outcome) -> None:
        while time.time() < deadline:
            bounds = [writer.added if writer else 0]
            try:
                table = send(query, lambda bounds=bounds: bounds.append(writer.begun if writer else 0))
            except Exception as error:
                outcome.errors.append(f"{type(error).__name__}: {error}"[:300])
                if not isinstance(error, Retry):
                    return
                time.sleep(0.1)
                continue
            if (now := time.time()) < deadline:
                answers.append(Answer.keep(query, table, range(bounds[0], bounds[-1] + 1)))
                outcome.seconds = now - start - outcome.at
            return

    threads = []
    for arrival, outcome in zip(planned, outcomes, strict=True):
        time.sleep(max(start + arrival.at - time.time(), 0))
        threads.append(threading.Thread(target=pursue, args=(arrival.query, outcome), daemon=True))
        threads[-1].start()
    for thread in threads:
        thread.join(max(deadline - time.time(), 0))
    return outcomes, list(answers)
