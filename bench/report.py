"""Tables and plots for runs of the mix. Each class stands alone: one pooled p95 would be all dashboards."""

import math
from collections import Counter, defaultdict
from collections.abc import Sequence
from pathlib import Path

from .figures import percentile, publish, spread, table
from .load import SHARES
from .plots import plot_class, plot_timeline
from .record import Record

HEADLINE_CLASSES = ("dashboard", "adhoc", "long")
# In dollars: an assumed price of a reclaimable core, and S3's list prices of requests.
PRICES = {"cpu_seconds": 0.015 / 3600, "GET": 4e-7, "HEAD": 4e-7, "LIST": 5e-6, "PUT": 5e-6, "POST": 5e-6}


def report(records: Sequence[Record], folder: Path, where: str, more: Sequence[str] = ()) -> bool:
    """Returns whether Holdfast kept every promise. `more` has paragraphs to add."""
    groups: dict[tuple[str, str], list[Record]] = defaultdict(list)
    for record in sorted(records, key=lambda record: (record.engine, record.profile != "calm", record.seed)):
        groups[record.engine, record.profile].append(record)
    paragraphs = [f"{where}. Seconds from planned submit to last page; median (range) over seeds."]
    folder.mkdir(parents=True, exist_ok=True)
    for kind in SHARES:
        header = [kind, "churn", "queries", "completed", "retried", "p50", "p95", "max", "p95 / calm", "pooled / calm"]
        paragraphs.append(table(header, (_class_row(groups, key, kind) for key in groups)))
        plot_class(groups, kind, folder / f"{kind}.png")
    for record in records:
        plot_timeline(record, folder / f"timeline.{record.engine}.{record.profile}.{record.seed}.png")
    header = ["per query", "churn", "busy", "CPU s", "network MB", "reads", "writes", "cents for 1,000"]
    paragraphs.append(table(header, (_cost_row(key, its) for key, its in groups.items())))
    paragraphs.append("\n".join(_headline(groups, key) for key in groups))
    paragraphs += more
    violations = [(record.engine, violation) for record in records for violation in record.violations]
    paragraphs += [f"NO FIGURE OF {engine} COUNTS: {violation}" for engine, violation in violations[:5]]
    checked = sum(math.isfinite(outcome.seconds) for record in records for outcome in record.outcomes)
    paragraphs.append(f"{checked} answers checked, {len(violations)} wrong answers or broken promises")
    publish(folder, paragraphs, {"where": where})
    return not any(engine.startswith("holdfast") for engine, _ in violations)


def _seconds(records: Sequence[Record], kind: str) -> list[float]:
    return [outcome.seconds for record in records for outcome in record.outcomes if outcome.kind == kind]


def _p95(records: Sequence[Record], kind: str) -> float:
    return percentile(_seconds(records, kind), 0.95)


def _calm(groups: dict, engine: str) -> list[Record]:
    """Other durability settings are held against the default's calm runs unless they have their own."""
    return groups.get((engine, "calm")) or groups.get((engine.partition("+")[0], "calm"), [])


def _ratios(groups: dict, key: tuple[str, str], kind: str) -> list[float]:
    calm = {record.seed: record for record in _calm(groups, key[0])}
    return [_p95([run], kind) / _p95([calm[run.seed]], kind) for run in groups[key] if run.seed in calm] or [math.nan]


def _class_row(groups: dict, key: tuple[str, str], kind: str) -> list:
    records = groups[key]
    seconds = _seconds(records, kind)
    retried = sum(bool(o.errors) for record in records for o in record.outcomes if o.kind == kind)
    return [
        *key,
        len(seconds),
        f"{sum(map(math.isfinite, seconds)) / max(len(seconds), 1):.1%}",
        retried,
        *(spread([percentile(_seconds([run], kind), share) for run in records], 3) for share in (0.5, 0.95)),
        max(seconds, default=math.nan),
        spread(_ratios(groups, key, kind)),
        f"{_p95(records, kind) / _p95(_calm(groups, key[0]), kind):.2f}",
    ]


def _cost_row(key: tuple[str, str], records: Sequence[Record]) -> list:
    timelines = [timeline for record in records if (timeline := record.timeline())]
    completed = max(sum(math.isfinite(outcome.seconds) for record in records for outcome in record.outcomes), 1)

    def each(*names: str) -> float:
        return sum(timeline[-1][name] for timeline in timelines for name in names) / completed

    arriving = [timeline[: int(records[0].duration) + 1] for timeline in timelines]
    busy = [its[-1]["worker_cpu_seconds"] / (its[0]["cores"] * len(its)) for its in arriving]
    return [
        *key,
        spread(busy or [math.nan]),
        each("cpu_seconds"),
        each("network_bytes") / 1e6,
        each("GET", "HEAD", "LIST"),
        each("PUT", "POST"),
        100 * 1000 * sum(price * each(name) for name, price in PRICES.items()),
    ]


def _headline(groups: dict, key: tuple[str, str]) -> str:
    ratios = {kind: _p95(groups[key], kind) / _p95(_calm(groups, key[0]), kind) for kind in HEADLINE_CLASSES}
    worst = max(ratios, key=ratios.get)
    classes = ", ".join(f"{kind} {_p95(groups[key], kind):.3f} s ({ratio:.2f}x)" for kind, ratio in ratios.items())
    faults = Counter(f"{fault['role']} {fault['kind']}" for record in groups[key] for fault in record.faults)
    met = ", ".join(f"{name} {count}" for name, count in sorted(faults.items())) or "none"
    return f"{key[0]} under {key[1]}: worst class {worst}; p95 of {classes}; faults: {met}"
