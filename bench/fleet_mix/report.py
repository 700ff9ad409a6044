"""What the mix's own report lacks: each run beside its machines' state, and Holdfast's figures over Trino's."""

import math
from collections import defaultdict
from collections.abc import Iterator, Sequence
from pathlib import Path

from .. import report as mix
from ..figures import percentile, table
from ..load import SHARES
from ..record import Record


def report(records: Sequence[Record], folder: Path, where: str) -> bool:
    """Returns whether every answer of both engines has been checked, and was right."""
    records = [record for record in records if record.outcomes]
    shares = ["busy: engine", "machines", "steal", "worst steal"]
    runs = table(["p95, s", "churn", "seed", "completed", *SHARES, *shares, "CPU s", "faults"], map(_run_row, records))
    beside = table(["Holdfast / Trino", "churn", "seeds", *SHARES, "CPU s"], _beside_trino(records))
    mix.report(records, folder, where, more=[runs, beside])
    return not any(record.violations for record in records)


def _run_row(record: Record) -> list[object]:
    """The shares are of the workers' machines, while queries arrived. A machine's time includes what was stolen."""
    second = int(record.duration)
    machines = [readings[min(second, len(readings) - 1)] for readings in record.readings if readings]
    states = ("user_s", "system_s", "idle_s", "iowait_s", "steal_s")

    def share(of: Sequence[dict[str, float]], *names: str) -> float:
        whole = sum(machine.get(state, 0) for machine in of for state in states)
        return sum(machine.get(name, 0) for machine in of for name in names) / whole if whole else math.nan

    workers = [machine for machine in machines if machine["cores"]]
    shares = [share(workers, "worker_cpu_seconds"), share(workers, "user_s", "system_s"), share(workers, "steal_s")]
    shares.append(max((share([machine], "steal_s") for machine in machines), default=math.nan))
    faults = (f"{it['role']} {it['kind']} at {it['at']:.0f}" for it in record.faults if it["kind"] != "crawl")
    return [
        *(record.engine, record.profile, record.seed, f"{_completed(record)} of {len(record.outcomes)}"),
        *(f"{_p95([record], kind):.2f}" for kind in SHARES),
        *(f"{it:.0%}" for it in shares),
        f"{_cpu_seconds([record]):.2f}",
        ", ".join(faults),
    ]


def _beside_trino(records: Sequence[Record]) -> Iterator[list[object]]:
    """Pools the runs in which both engines had the same arrivals and faults."""
    runs = {(record.engine, record.profile, record.seed): record for record in records}
    pairs = defaultdict(list)
    for (label, profile, seed), theirs in runs.items():
        if label.startswith("trino") and (ours := runs.get((label.replace("trino", "holdfast"), profile, seed))):
            pairs[label.removeprefix("trino"), profile].append((ours, theirs))
    for key, its in pairs.items():
        holdfast, trino = zip(*its, strict=True)
        times = (_p95(holdfast, kind) / _p95(trino, kind) for kind in SHARES)
        yield [*key, len(its), *times, _cpu_seconds(holdfast) / (_cpu_seconds(trino) or math.nan)]


def _p95(records: Sequence[Record], kind: str) -> float:
    return percentile((it.seconds for record in records for it in record.outcomes if it.kind == kind), 0.95)


def _completed(record: Record) -> int:
    return sum(math.isfinite(outcome.seconds) for outcome in record.outcomes)


def _cpu_seconds(records: Sequence[Record]) -> float:
    """Of the workers and coordinators, and of etcd for Holdfast, for each completed query."""
    total = 0.0
    for record in records:
        for last in record.timeline()[-1:]:
            total += last["cpu_seconds"] + last["etcd_cpu_seconds"] * record.engine.startswith("holdfast")
    return total / max(sum(map(_completed, records)), 1)
