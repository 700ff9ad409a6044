"""One pass over the queries, and the report that sets passes beside the floor."""

import json
import statistics
import time
from collections import defaultdict
from collections.abc import Callable
from dataclasses import asdict, dataclass, field
from decimal import Decimal
from pathlib import Path

import pyarrow as pa

from harness import Client
from harness.answers.compare import Expected, Rounded
from harness.clients.client import rows_of
from harness.system.wire import Connections

from ..figures import publish, spread, table
from . import queries

# As if the tables were thousands of times the caches. Coordinators keep their footers.
NO_CACHES = {"cache_memory": "1MiB", "cache_disk": 0}


@dataclass
class Timing:
    """One query, once."""

    engine: str
    query: str
    seconds: float = 0
    cpu_seconds: float = 0
    store_bytes: float = 0
    store_gets: float = 0
    fault: str | None = None
    profile: dict = field(default_factory=dict)


# Runs a query, and notes all that it can but the fault. Returns the answer.
Ask = Callable[[str, Timing], pa.Table]


def ask_holdfast(client: Client) -> Ask:
    def counters() -> list[float]:
        names = [f"holdfast_worker_{name}_total" for name in ("store_read_bytes", "store_gets")]
        urls = [n["url"] for n in client.nodes().values() if n["role"] == "worker" and n["state"] == "active"]
        texts = [Connections().request("GET", url, "/metrics").body.decode() for url in urls]
        pairs = [line.split() for text in texts for line in text.splitlines()]
        return [sum(float(pair[1]) for pair in pairs if pair[0] == name) for name in names]

    def ask(sql: str, timing: Timing) -> pa.Table:
        before, started = counters(), time.perf_counter()
        result = client.query(sql)
        timing.seconds = time.perf_counter() - started
        client.wait_ended(result.id)
        timing.store_bytes, timing.store_gets = (now - then for now, then in zip(counters(), before, strict=True))
        timing.profile = client.profile(result.id).body
        timing.cpu_seconds = timing.profile["stats"]["cpu_ms"] / 1000
        return result.table

    return ask


def ask_peer(query: Callable[[str], pa.Table]) -> Ask:
    def ask(sql: str, timing: Timing) -> pa.Table:
        started = time.perf_counter()
        answer = query(sql)
        timing.seconds = time.perf_counter() - started
        return answer

    return ask


def one_pass(engine: str, ask: Ask, scale: float, answers: dict[str, Expected], suite: str = "tpch") -> list[Timing]:
    timings = [Timing(engine, name) for name in answers]
    for timing in timings:
        try:
            rows = rows_of(ask(queries.text(timing.query, scale, suite), timing))
            # Trino's dialect rounds the means and quotients of decimals, where DuckDB's makes floats of them.
            rounded = [tuple(Rounded(it) if isinstance(it, Decimal) else it for it in row) for row in rows]
            answers[timing.query].check(rounded)
        except Exception as fault:
            timing.fault = f"{type(fault).__name__}: {fault}"[:600]
            print(engine, timing.query, timing.fault)
    print(f"{engine}: {sum(it.seconds for it in timings):.1f} s:", *(f"{it.seconds:.1f}" for it in timings))
    return timings


def load_passes(folders: list[Path]) -> list[list[Timing]]:
    files = sorted(file for folder in folders for file in folder.rglob("measurements.json"))
    return [[Timing(**it) for it in one] for file in files for one in json.loads(file.read_text())]


def report(out: Path, passes: list[list[Timing]], needed: dict[str, int], rate: float, cores: int, where: str) -> bool:
    """A query's floor is its needed bytes at the store's best rate, or the least CPU that it took, if that is more.

    Returns whether every answer was right.
    """
    by_engine, by_query = defaultdict(list), defaultdict(lambda: defaultdict(list))
    for one in passes:
        by_engine[one[0].engine].append(one)
        for timing in one:
            by_query[timing.query][timing.engine].append(timing)

    def floor(name: str) -> float:
        cpu = [it.cpu_seconds for timings in by_query[name].values() for it in timings if it.cpu_seconds]
        return max(needed[name] / rate, min(cpu, default=0) / cores)

    def median(timings: list[Timing]) -> str:
        return f"{statistics.median(it.seconds for it in timings):.2f}" if timings else ""

    def totals(engine: str, its: list[list[Timing]]) -> list[object]:
        def total(name: str, unit: float = 1) -> list[float]:
            return [sum(getattr(timing, name) for timing in one) / unit for one in its]

        ratios = [sum(it.seconds for it in one) / sum(floor(it.query) for it in one) for one in its]
        costs = [spread(total("cpu_seconds"), 0), spread(total("store_bytes", 1e9), 1), spread(total("store_gets"), 0)]
        faults = " ".join(sorted({timing.query for one in its for timing in one if timing.fault}))
        return [engine, len(its), spread(total("seconds"), 1), spread(ratios), *costs, faults or "none"]

    rows = [
        [name, f"{needed[name] / 1e9:.2f}", f"{floor(name):.2f}", *(median(its[engine]) for engine in by_engine)]
        for name, its in by_query.items()
    ]
    header = ["engine", "runs", "seconds", "over the floor", "tasks' CPU, s", "store, GB", "GETs", "failed or wrong"]
    paragraphs = [
        table(["seconds", "needed, GB", "floor", *by_engine], rows),
        f"{where}. The store's best rate is {rate / 1e6:.0f} MB/s, and the floor {sum(map(floor, by_query)):.1f} s.",
        table(header, (totals(engine, its) for engine, its in by_engine.items())),
    ]
    publish(out, paragraphs, [[asdict(timing) for timing in one] for one in passes])
    return not any(timing.fault for one in passes for timing in one)
