"""The churn profiles, as seeded schedules. Every machine computes the same one and plays the part about its own nodes.

A slot stands for a place in the fleet: a node and then each of its replacements.
"""

import math
import random
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, replace

Draw = random.Random
# What a slow worker is expected to deliver, of what a healthy one does.
SLOW_SHARE = 0.3


@dataclass(frozen=True)
class Fault:
    kind: str  # "notice", "vanish", "freeze", "cut", "crawl" (30% of its CPU) or "throttle" (a thin link)
    # How long it lasts: for a notice, until the node is taken.
    seconds: float = 0
    # How much of a notice is honoured.
    honoured: float = 1
    # From the node's death to its replacement.
    refill: float = 0
    at: float = 0
    role: str = "worker"
    slot: int = 0

    @property
    def over(self) -> float:
        return self.at + self.seconds * self.honoured + self.refill


@dataclass(frozen=True)
class Span:
    """What a schedule covers. Stable coordinators are never hit and have no slots."""

    workers: int
    coordinators: int
    duration: float


def pool_of(slot: int) -> str:
    """Pool "a" has 40% of the workers."""
    return "abacb"[slot % 5]


def schedule(profile: str, span: Span, seed: int) -> list[Fault]:
    return sorted(PROFILES[profile](span, Draw(f"{seed} {profile}")), key=lambda fault: fault.at)


def ideal(faults: Iterable[Fault], workers: int, began: float, ended: float, *, from_notices: bool = False) -> float:
    """How many times its calm time a run may take, for the workers that it had to do without.

    A worker with a notice takes no new task, and `from_notices` counts it as missing.
    """

    def missing_seconds(fault: Fault) -> float:
        since = fault.over - fault.refill if fault.kind == "notice" and not from_notices else fault.at
        share = 1 - SLOW_SHARE if fault.kind in ("crawl", "throttle") else 1
        return share * max(min(fault.over, ended) - max(since, began), 0)

    missing = sum(missing_seconds(fault) for fault in faults if fault.role == "worker")
    return 1 / (1 - missing / workers / (ended - began))


def _steadily(span: Span, draw: Draw, period: float, faults: Callable[[], Iterator[Fault]]) -> Iterator[Fault]:
    """Hits 10% of each role in each period, and only nodes that are up."""
    for role, count in (("worker", span.workers), ("coordinator", span.coordinators)):
        up_from = [0.0] * count
        for number, fault in enumerate(faults() if count else ()):
            at = (number + draw.random()) * period / (0.1 * count)
            if at >= span.duration:
                break
            if up := [slot for slot in range(count) if up_from[slot] <= at]:
                fault = replace(fault, at=at, role=role, slot=draw.choice(up))
                up_from[fault.slot] = fault.over + 1
                yield fault


def _reclaims(draw: Draw, notice: tuple[float, float], refill: tuple[float, float]) -> Iterator[Fault]:
    """One in every five has no notice, so that even a short run meets one."""
    while True:
        for warned in draw.sample([True, True, True, True, False], 5):
            kind, seconds = ("notice", round(draw.uniform(*notice))) if warned else ("vanish", 0)
            yield Fault(kind, seconds, refill=draw.uniform(*refill))


def _brief(span: Span, draw: Draw) -> Iterator[Fault]:
    return _steadily(span, draw, 600, lambda: _reclaims(draw, notice=(30, 120), refill=(45, 240)))


def _harsh(span: Span, draw: Draw) -> Iterator[Fault]:
    return _steadily(span, draw, 30, lambda: _reclaims(draw, notice=(2, 6), refill=(2, 6)))


def _zombies(span: Span, draw: Draw) -> Iterator[Fault]:
    def silences() -> Iterator[Fault]:
        while True:
            yield Fault(draw.choice(["freeze", "cut"]), draw.uniform(8, 40))

    return _steadily(span, draw, 15, silences)


def _large_fleet(span: Span, draw: Draw, more: Iterable[Fault] = ()) -> Iterator[Fault]:
    """What a query on 2,500 workers meets under `brief`: every 12 s one worker vanishes, and another gets a notice."""
    up_from, more = [0.0] * span.workers, list(more)
    for at in range(6, math.ceil(span.duration), 12):
        for fault in (fault for fault in more if at - 12 <= fault.at < at):
            if up := [slot for slot in range(span.workers) if up_from[slot] <= fault.at]:
                fault = replace(fault, slot=draw.choice(up))
                up_from[fault.slot] = fault.over + 1
                yield fault
        for kind, seconds in (("vanish", 0), ("notice", 30)):
            if up := [slot for slot in range(span.workers) if up_from[slot] <= at]:
                fault = Fault(kind, seconds, refill=draw.uniform(2, 6), at=at, slot=draw.choice(up))
                up_from[fault.slot] = fault.over + 1
                yield fault


def _storm(span: Span, draw: Draw) -> Iterator[Fault]:
    for slot in draw.sample(range(span.workers), math.ceil(0.12 * span.workers)):
        yield Fault("notice", 30, refill=draw.uniform(45, 240), at=span.duration / 4 + draw.uniform(0, 60), slot=slot)


def large_fleet_storm(span: Span, draw: Draw, within: float | None = None) -> Iterator[Fault]:
    """The storm comes a quarter of the way into `within` seconds, or else into the span."""
    return _large_fleet(span, draw, _storm(replace(span, duration=within or span.duration), draw))


def _largest_query(span: Span, draw: Draw) -> Iterator[Fault]:
    """`large-fleet-storm`, and every minute a worker that freezes for 8 to 40 s and comes back."""
    zombies = [Fault("freeze", draw.uniform(8, 40), at=at) for at in range(30, math.ceil(span.duration), 60)]
    return _large_fleet(span, draw, [*_storm(span, draw), *zombies])


def _dry_pool(span: Span, draw: Draw) -> Iterator[Fault]:
    for slot in range(span.workers):
        if pool_of(slot) == "a":
            honoured = draw.uniform(0.1, 0.6) if draw.random() < 1 / 3 else 1
            at = span.duration / 10 + draw.uniform(0, 60)
            yield Fault("notice", draw.randint(30, 120), honoured, refill=480, at=at, slot=slot)


def _nothing(span: Span, draw: Draw) -> Iterator[Fault]:
    return iter(())


PROFILES = {
    "calm": _nothing,
    "brief": _brief,
    "harsh": _harsh,
    "large-fleet": _large_fleet,
    "storm": _storm,
    "large-fleet-storm": large_fleet_storm,
    "largest-query": _largest_query,
    "dry-pool": _dry_pool,
    # Its victims depend on where a query's outputs are, so cascade.py chooses them as the query runs.
    "cascade": _nothing,
    "zombies": _zombies,
}
