"""The seeded schedule of faults. Every machine works out the same one, and plays only its own part.

Lanes run side by side, so faults of different lanes overlap. Each lane deals from a shuffled deck, so that a short run
meets many kinds and a long one meets each kind often.
"""

import random
from dataclasses import dataclass, replace

from check.plan import (
    FULL_SECONDS,
    LONG_SIEGE_SECONDS,
    REST_SECONDS,
    SIEGE_SECONDS,
    SIEGES,
    VOLUME_SERVERS,
    WORKERS_PER_MACHINE,
    Plan,
    is_full,
    spills,
)

# No machine can do these to itself.
POOR_LINKS = ("thin link", "lossy link")
FROM_OUTSIDE = ("power", "cut", "cut one way", *POOR_LINKS)


@dataclass(frozen=True)
class Kind:
    who: str
    action: str
    shortest: float
    longest: float
    cards: int = 1


@dataclass(frozen=True)
class Fault:
    id: str
    kind: str
    action: str
    at: float
    seconds: float
    # Machines, or processes as "machine/process".
    targets: tuple[str, ...]
    # For a cut, or the catalog's stall: the machines on the other side.
    others: tuple[str, ...]


WORKERS = (
    Kind("worker", "notice", 0.5, 5, cards=2),
    Kind("worker", "sigterm", 1, 3),
    Kind("worker", "kill", 0, 3, cards=2),
    Kind("worker", "empty disk", 0, 3),
    Kind("worker", "freeze", 0.5, 5, cards=2),
    Kind("zombie worker", "freeze", 11, 15),
    Kind("pool of workers", "notice", 1, 4),
    Kind("pool of workers", "kill", 0, 3),
)
COORDINATORS = (
    Kind("coordinator", "notice", 0.5, 4, cards=2),
    Kind("coordinator", "sigterm", 1, 3),
    Kind("coordinator", "kill", 0, 4, cards=3),
    Kind("coordinator", "freeze", 1, 7, cards=3),
    Kind("all coordinators", "kill", 0, 2),
)
LEDGER = (
    Kind("etcd member", "kill", 1, 6),
    Kind("etcd member", "freeze", 1, 6),
    Kind("etcd member", "cut", 3, 8),
    Kind("etcd member", "power", 1, 4),
    Kind("etcd member", "empty disk", 1, 3),
    Kind("etcd member", "impostor", 4, 7),
    Kind("etcd leader", "kill", 1, 6),
    Kind("etcd leader", "freeze", 2, 6),
    Kind("etcd quorum", "kill", 3, 6),
    Kind("etcd quorum", "freeze", 3, 6),
    Kind("etcd and engines", "power", 0.5, 2),
)
STORE = (
    Kind("store", "slow", 3, 8),
    Kind("store", "errors", 3, 8),
    Kind("store", "lost answers", 3, 8),
    Kind("store", "torn answers", 3, 8),
    Kind("store for one machine", "stall", 3, 12),
    Kind("saved outputs", "lost", 5, 10),
    Kind("saved outputs", "damaged", 5, 10),
    Kind("store gateway", "kill", 0, 2),
    Kind("store replica", "kill", 1, 4),
    Kind("first store replica", "empty disk", 1, 3),
)
NETWORK = (
    Kind("engine machine", "cut", 2, 14),
    Kind("engine machine", "cut one way", 2, 8),
    Kind("engine machine", "power", 0.5, 4, cards=2),
    Kind("engine from etcd", "cut", 3, 8),
    Kind("engine from engine", "cut", 3, 14),
    Kind("half of the engines", "cut", 3, 14),
)
DISKS = (
    Kind("spill files", "damaged", 5, 10, cards=3),
    Kind("outputs on a disk", "damaged", 3, 8),
)
SICKNESS = (
    Kind("store for one worker", "refused", 5, 15),
    Kind("store for one worker", "stall", 5, 15),
    Kind("worker", "crawl", 5, 15),
)
COINCIDENCES = (
    Kind("coordinator and workers", "kill", 0, 3, cards=2),
    Kind("coordinator and workers", "notice", 1, 4),
    Kind("coordinator and workers", "freeze", 2, 7),
    Kind("all coordinators and some workers", "kill", 0, 2),
)
# Each lane's deck, and the range of its pause after a fault.
BASIC_LANES = {
    "workers-a": (WORKERS, 1, 6),
    "workers-b": (WORKERS, 1, 6),
    "coordinators": (COORDINATORS, 3, 9),
    "ledger": (LEDGER, 10, 18),
    "store": (STORE, 8, 16),
    "network": (NETWORK, 6, 14),
}
# It strikes only what writes, so no volley of queries is fired at it.
SPACE = "space"
LANES = BASIC_LANES | {
    "disks": (DISKS, 2, 8),
    "sickness": (SICKNESS, 8, 16),
    "coincidences": (COINCIDENCES, 25, 45),
    SPACE: ((Kind("space in the store", "full", 3, 8),), 40, 70),
}

# The short form has neither of these lanes. An outage outlasts the 20 s for which a submission is tried.
OUTAGES = "outages"
ETCD_OUTAGE = "all engines from etcd: cut"
FULL_LANES = LANES | {
    "slowness": (tuple(Kind("worker", action, 15, 30) for action in (*POOR_LINKS, "throttle")), 20, 40),
    OUTAGES: ((Kind("all engines from etcd", "cut", 25, 30), Kind("store", "down", 25, 30)), 220, 320),
}

# The rest is for a harsh run.
MISHAPS = ("lost requests", "lost answers", "repeats", "late requests", "late repeats", "error pages", "refusals")
OF_THE_CATALOG = (*(Kind("catalog", mishap, 4, 10) for mishap in MISHAPS), Kind("catalog", "mishaps", 4, 10, cards=3))
EPIDEMICS = (
    Kind("store for three workers", "tables refused", 5, 15),
    Kind("store for three workers", "tables stall", 5, 15),
    Kind("store for three workers", "writes refused", 5, 15),
    Kind("three workers", "crawl", 5, 15),
)
OUTCASTS = (
    Kind("store for one coordinator", "refused", 5, 15),
    Kind("store for one coordinator", "stall", 5, 15),
)
ATTACKS = ("flood", "huge SQL", "unfinished requests", "unread results")
# It too strikes only what writes.
CATALOG = "catalog"
HARSH_LANES = FULL_LANES | {
    CATALOG: (OF_THE_CATALOG, 0.5, 4),
    "epidemics": (EPIDEMICS, 10, 25),
    "outcasts": ((*OUTCASTS, Kind("zombie coordinator", "freeze", 11, 25, cards=2)), 15, 30),
    "attacks": (tuple(Kind("attacker", attack, 8, 16) for attack in ATTACKS), 8, 20),
}
SIEGE = "siege"
HUNG_COORDINATOR = "for one coordinator: stall"
STALLED_STORE = f"store {HUNG_COORDINATOR}"
BESIEGERS = (
    *((kind.who, kind.action) for kind in EPIDEMICS + OUTCASTS),
    ("catalog for one coordinator", "stall"),
    ("attacker", "all at once"),
)


def lanes(seconds: int, harsh: bool) -> dict[str, tuple]:
    return HARSH_LANES if harsh else FULL_LANES if is_full(seconds, harsh) else LANES


def schedule(plan: Plan) -> list[Fault]:
    faults = [fault for lane in lanes(plan.seconds, plan.harsh) for fault in _lane(plan, lane)]
    return sorted([*faults, *(_sieges(plan) if plan.harsh else ())], key=lambda fault: fault.at)


def _sieges(plan: Plan):
    draw, at = random.Random(f"{plan.seed} {SIEGE}"), plan.churn_end + REST_SECONDS
    for number, (who, action) in enumerate(draw.sample(BESIEGERS, SIEGES)):
        kind = f"{who}: {action}"
        seconds = LONG_SIEGE_SECONDS if kind.endswith(HUNG_COORDINATOR) else SIEGE_SECONDS
        # The fourth coordinator is stable, and owns no query.
        targets, others = _aim(replace(plan, engines=plan.engines[:3]) if "coordinator" in who else plan, who, draw)
        yield Fault(f"{SIEGE}-{number}", kind, action, at, seconds, tuple(targets), tuple(others))
        at += seconds + REST_SECONDS


def _lane(plan: Plan, lane: str):
    kinds, least_pause, most_pause = HARSH_LANES[lane]
    draw = random.Random(f"{plan.seed} {lane}")
    at, deck, number = plan.start + draw.uniform(3, 10), [], 0
    # The clients first need time to create their tables.
    at += FULL_SECONDS / 2 if lane == OUTAGES else 0
    while True:
        if not deck:
            deck = [kind for kind in kinds for _ in range(kind.cards)]
            draw.shuffle(deck)
        kind = deck.pop()
        seconds = draw.uniform(kind.shortest, kind.longest)
        if at + seconds > plan.churn_end:
            return
        targets, others = _aim(plan, kind.who, draw)
        name = f"{kind.who}: {kind.action}"
        yield Fault(f"{lane}-{number}", name, kind.action, at, seconds, tuple(targets), tuple(others))
        at += seconds + draw.uniform(least_pause, most_pause)
        number += 1


def _aim(plan: Plan, who: str, draw: random.Random) -> tuple[list[str], list[str]]:
    engines = draw.sample([f"engine{n}" for n in range(len(plan.engines))], len(plan.engines))
    ledgers = draw.sample([f"ledger{n}" for n in range(len(plan.ledgers))], len(plan.ledgers))
    half = len(engines) // 2
    worker = [f"{engines[0]}/worker{draw.randrange(WORKERS_PER_MACHINE)}"]
    pool = [f"{engine}/worker{n}" for engine in engines[:half] for n in range(WORKERS_PER_MACHINE)]
    coordinators = [f"{engine}/coordinator" for engine in engines]
    three = [f"{engine}/{worker[0].partition('/')[2]}" for engine in engines[:3]]
    return {
        "worker": (worker, []),
        "zombie worker": (worker, []),
        "pool of workers": (pool, []),
        "coordinator": (coordinators[:1], []),
        "zombie coordinator": (coordinators[:1], []),
        "three workers": (three, []),
        "store for three workers": ([target.replace("worker", "route") for target in three], []),
        "store for one coordinator": ([f"{engines[0]}/own route"], []),
        "catalog": (["store/catalog"], []),
        "catalog for one coordinator": (["store/catalog"], engines[:1]),
        "attacker": (["client/attacker"], []),
        "all coordinators": (coordinators, []),
        "coordinator and workers": (coordinators[:1] + pool, []),
        "all coordinators and some workers": (coordinators + pool, []),
        "spill files": ([f"{next(filter(spills, engines))}/spill"], []),
        "outputs on a disk": ([f"{engines[0]}/outputs"], []),
        "store for one worker": ([worker[0].replace("worker", "route")], []),
        "etcd member": ([f"{ledgers[0]}/etcd"], ledgers[1:] + draw.choice([[], engines])),
        "etcd leader": ([f"{ledger}/leader" for ledger in ledgers], []),
        "etcd quorum": ([f"{ledger}/etcd" for ledger in ledgers[:2]], []),
        "etcd and engines": (ledgers + engines, []),
        "store": ([f"{engine}/proxy" for engine in engines], []),
        "space in the store": ([f"{engine}/space" for engine in engines], []),
        "store for one machine": ([f"{engines[0]}/proxy"], []),
        "saved outputs": (["store/outputs"], []),
        "store gateway": (["store/gateway"], []),
        "store replica": ([f"store/volume{draw.randrange(VOLUME_SERVERS)}"], []),
        # Only one replica ever loses its disk, so the store itself never loses what it has confirmed.
        "first store replica": (["store/volume0"], []),
        # Clients still reach a machine that is cut off, so that it has the chance to tell them something stale.
        "engine machine": (engines[:1], engines[1:] + ledgers + ["store"]),
        "engine from etcd": (engines[:1], ledgers),
        "all engines from etcd": (engines, ledgers),
        "engine from engine": (engines[:1], engines[1:2]),
        "half of the engines": (engines[:half], engines[half:]),
    }[who]
