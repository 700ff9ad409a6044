"""The figures of the cold mix: for each run, beside the bound on its burst, and under churn beside the ideal."""

import itertools
import math
from pathlib import Path

from matplotlib.figure import Figure

from ..figures import percentile, publish, spread, table
from ..options import Options
from ..record import Record
from ..report import HEADLINE_CLASSES
from . import bound, workload
from .workload import LARGE, SMALL

# Of the store, by default.
DASHBOARD_SHARE = 0.55

# With how long the small dashboards and a long query took on the idle fleet.
Run = tuple[Record, dict[str, float]]


def report(runs: list[Run], folder: Path, options: Options, where: str) -> bool:
    """Returns whether every answer was right."""
    for record, _ in runs:
        _plot(record, options, options.out / f"{record.engine}.{record.profile}.{record.seed}.png")
    header = ["build", "profile", "seed", "small alone p95", "small p95", "dashboard p50", "dashboard p95"]
    header += ["ad hoc p50", "ad hoc p95", "long alone", "slowest long", "GB", "least % used with a backlog"]
    rows = [row(record, alone, options) for record, alone in runs]
    records = [record for record, _ in runs]
    faults = [fault for record in records for fault in record.violations]
    paragraphs = [
        f"{where}; freight scale {options.scale:g}, a store of {options.store_rate:g} MB/s; times in seconds",
        table(header, rows),
        table(
            ["seed", "dashboards' GB", "distinct", "least p95 at their share"],
            (_bound_row(folder, options, int(seed)) for seed in options.seeds),
        ),
        table(["build", "class", "p95 under churn / calm", "ideal", "ratio / ideal"], _churn_rows(records, options)),
    ]
    publish(options.out, [*paragraphs, *faults, f"{len(faults)} wrong answers"], {"rows": rows})
    return not faults


def _bound_row(folder: Path, options: Options, seed: int) -> list:
    arrivals = [it for it in workload.arrivals(options, seed) if it.query.kind == "dashboard"]
    needs = [bound.chunks_needed(folder, it.query.sql) for it in arrivals]
    least = bound.least_p95(list(zip(arrivals, needs, strict=True)), DASHBOARD_SHARE * options.store_rate * 1e6)
    return [seed, sum(map(bound.size, needs)) / 1e9, bound.size(set().union(*needs)) / 1e9, least]


def _churn_rows(records: list[Record], options: Options) -> list[list]:
    calm = {(it.engine, it.seed): it for it in records if it.profile == "calm"}
    pairs = [(calm[key], it) for it in records if it.profile != "calm" and (key := (it.engine, it.seed)) in calm]
    rows = []
    for name, kind in itertools.product(dict.fromkeys(it.engine for it, _ in pairs), HEADLINE_CLASSES):
        own = [pair for pair in pairs if pair[0].engine == name]
        ratios = [_percentile(churned, kind, 95) / _percentile(still, kind, 95) for still, churned in own]
        ideals = [_ideal(still, churned, kind, options) for still, churned in own]
        over = [ratio / ideal for ratio, ideal in zip(ratios, ideals, strict=True)]
        rows.append([name, kind, spread(ratios), spread(ideals), spread(over)])
    return rows


def _ideal(calm: Record, churned: Record, kind: str, options: Options) -> float:
    """Each calm time is stretched by the workers that were missing meanwhile, from a notice until the replacement."""
    gaps = [(it.at, it.over) for it in workload.faults(churned, options)]

    def stretched(at: float, seconds: float) -> float:
        missing = sum(max(min(end, at + seconds) - max(start, at), 0) for start, end in gaps)
        return seconds / (1 - missing / seconds / options.workers)

    times = [stretched(it.at, it.seconds) for it in calm.outcomes if it.kind == kind]
    return percentile(times, 0.95) / _percentile(calm, kind, 95)


def _percentile(record: Record, name: str, percent: int) -> float:
    return percentile([it.seconds for it in record.outcomes if name in (it.kind, it.template)], percent / 100)


def _in_flight(record: Record, second: int, kind: str) -> int:
    return sum(it.kind == kind and it.at <= second < it.at + it.seconds for it in record.outcomes)


def _usage(record: Record, options: Options) -> dict[str, list[float]]:
    """Percent, for each second."""
    steps = list(itertools.pairwise(record.timeline()))
    limits = {"cores": ("worker_cpu_seconds", options.workers * options.worker_cores)}
    limits["store"] = ("bytes_carried", options.store_rate * 1e6)
    return {name: [100 * (b[key] - a[key]) / most for a, b in steps] for name, (key, most) in limits.items()}


def row(record: Record, alone: dict[str, float], options: Options) -> list[str]:
    def of(name: str, percent: int) -> float:
        return _percentile(record, name, percent)

    usage = _usage(record, options)
    seconds = range(len(usage["store"]) - 4)
    crowded = [at for at in seconds if all(_in_flight(record, at + more, "dashboard") >= 5 for more in range(6))]
    least = min((max(sum(its[at : at + 5]) / 5 for its in usage.values()) for at in crowded), default=math.nan)
    times = [alone[SMALL], of(SMALL, 95), of("dashboard", 50), of("dashboard", 95), of("adhoc", 50), of("adhoc", 95)]
    times += [alone["long"], of("long", 100), record.timeline()[-1]["bytes_carried"] / 1e9]
    return [record.engine, record.profile, str(record.seed), *(f"{it:.2f}" for it in times), f"{least:.0f}"]


def _plot(record: Record, options: Options, file: Path) -> None:
    figure = Figure(figsize=(9, 7), layout="constrained")
    latency, queue, used = figure.subplots(3, sharex=True, height_ratios=[2, 1, 1])
    for name in (SMALL, LARGE, "adhoc", "long"):
        points = [(it.at, it.seconds) for it in record.outcomes if name in (it.kind, it.template)]
        latency.scatter(*zip(*points, strict=True), s=10, label=name)
    latency.set(title=f"{record.engine}, {record.profile}", yscale="log", ylabel="seconds", ylim=(0.05, 200))
    usage = _usage(record, options)
    for kind in ("dashboard", "adhoc", "long"):
        queue.plot([_in_flight(record, second, kind) for second in range(len(usage["store"]))], label=kind)
    queue.set(ylabel="queries unfinished")
    for name, percent in usage.items():
        used.plot(percent, label=name)
    used.set(xlabel="seconds", ylabel="% used", ylim=(0, 110))
    for axes in (latency, queue, used):
        axes.legend(frameon=False, ncols=4)
    figure.savefig(file, dpi=90)
