"""Checks each run of the largest query, and sets its time beside that of a calm round and the ideal."""

import bisect
from collections import Counter, defaultdict
from decimal import Decimal
from pathlib import Path
from typing import Any

from harness import Oracle

from .. import churn
from ..cold import ceiling
from ..cold.largest import WIDE
from ..cold.tables import Tables
from ..figures import publish, table
from .largest import answer
from .meter import PERIOD_S
from .report import Reading, read_lines

Line = dict[str, Any]

# The timeline's columns: the end of a counter's name, and the unit in which its rate is given.
RATES = {
    "workers' cores": ("worker_cpu_s", 1),
    "tables, MB/s": ("s3_tables_read", 1e6),
    "fetched": ("worker_fetched_bytes_total", 1e6),
    "saved": ("s3_written", 1e6),
    "read back": ("s3_run_read", 1e6),
    "GET/s": ("s3_run_GET", 1),
    "won/s": ('"attempt_won"}', 1),
    "rebuilds/s": ('"rebuild_launched"}', 1),
    "stolen cores": ("steal_s", 1),
}
EVENTS = ("output_lost", "output_doomed", "output_restored", "restore_failed", "store_copy_lost", "rebuild_launched")


def tables(scale: float) -> Path:
    return Tables(scale, "random").on_this_machine()


def report(results: Path, out: Path) -> bool:
    """Returns whether every run gave the right answer. A run's baseline is the latest calm one before it."""
    files = sorted(read_lines(results, "largest-*.jsonl"), key=lambda lines: lines[0]["time"] if lines else 0)
    faults = [fault for file in read_lines(results, "faults-*.jsonl") for fault in file]
    meters = Meters(read_lines(results, "meter-*.jsonl"))
    columns, timelines, calm = [], [], None
    out.mkdir(parents=True, exist_ok=True)
    for *progress, run in (lines for lines in files if lines and "status" in lines[-1]):
        its = [_fault(it) for it in faults if it["phase"] == run["phase"]]
        columns.append(_outcome(run, its, calm, meters))
        calm = calm if its or not run["rows"] else run
        step = PERIOD_S * max(round(_seconds(run) / 40 / PERIOD_S), 1)
        timelines.append(f"{run['phase']}:\n{_timeline(run, progress, meters, step)}")
        (out / f"timeline-{run['phase']}.md").write_text(_timeline(run, progress, meters, PERIOD_S) + "\n")
    if not columns:
        raise SystemExit("no run of the largest query has ended")
    header, *rows = ([name, *(str(column[name]) for column in columns)] for name in columns[0])
    publish(out, [*timelines, table(header, rows), *_ceilings(results)], columns)
    return all(column["answer"] == "right" for column in columns)


class Meters:
    """What the counters of all machines and nodes gained between any two times."""

    def __init__(self, machines: list[list[Reading]]) -> None:
        self._gains = defaultdict[int, Counter[str]](Counter)
        for readings in machines:
            last = dict(readings[0]) if readings else {}
            for reading in readings:
                gains = {name: value - last.get(name, 0) for name, value in reading.items()}
                self._gains[int(reading["time"] // PERIOD_S)].update(gains)
                last |= reading

    def gained(self, start: float, end: float, *endings: str) -> list[float]:
        """For each ending, the sum over the counters whose names have it."""
        total = Counter[str]()
        for period in range(int(start // PERIOD_S) + 1, int(end // PERIOD_S) + 1):
            total.update(self._gains[period])
        return [sum(value for name, value in total.items() if name.endswith(ending)) for ending in endings]


def _outcome(run: Line, faults: list[churn.Fault], calm: Line | None, meters: Meters) -> dict[str, object]:
    seconds, stats, span = _seconds(run), run["status"]["stats"], (run["start_at"], run["time"] + PERIOD_S)
    faults = [fault for fault in faults if fault.at < seconds]
    ideals = [churn.ideal(faults, run["workers"], 0, seconds, from_notices=it) for it in (False, True)]
    baseline = _baseline(calm, run) if calm and calm["copies"] == run["copies"] else None
    kinds = Counter(fault.kind for fault in faults if fault.role == "worker")
    read, saved, read_back = meters.gained(*span, "s3_tables_read", "s3_written", "s3_run_read")
    events = meters.gained(*span, *(f'"{event}"}}' for event in EVENTS))
    return {
        "phase": run["phase"],
        "workers; copies; scans": f"{run['workers']}; {run['copies']}; {' '.join(map(str, run['scans']))}",
        "answer": _verdict(run),
        "seconds": round(seconds),
        "when calm": round(baseline) if baseline else "",
        "ideal over calm; from the notices": "; ".join(f"{ideal:.2f}" for ideal in ideals),
        "over the ideal; from the notices": "; ".join(f"{seconds / baseline / it:.2f}" for it in ideals if baseline),
        "faults of workers": ", ".join(f"{count} {kind}" for kind, count in sorted(kinds.items())),
        "takeovers": stats["takeovers"],
        "scanned, GB; with repeats": f"{stats['scanned_bytes'] / 1e9:.0f}; {read / 1e9:.0f}",
        "shuffled as Arrow, GB": round(sum(stage["bytes"] for stage in run["stages"]) / 1e9),
        "as sent": round(stats["shuffled_bytes"] / 1e9),
        "saved; read back": f"{saved / 1e9:.0f}; {read_back / 1e9:.0f}",
        "tasks; run again": f"{stats['tasks']}; {stats['tasks_rerun']}",
    } | {event: round(count) for event, count in zip(EVENTS, events, strict=True)}


def _seconds(run: Line) -> float:
    return run["time"] - run["start_at"]


def _baseline(calm: Line, run: Line) -> float:
    """A calm run's time for each scan and for the rest of each round, times the run's scans and rounds."""
    if len(calm["scans"]) > 1:
        return _seconds(calm) * sum(run["scans"]) / sum(calm["scans"])
    scans = [stage for stage in calm["stages"] if "big_lineitem" in stage["label"]]
    scanning = (max(it["finished_ms"] for it in scans) - min(it["started_ms"] for it in scans)) / 1000
    return scanning * sum(run["scans"]) / sum(calm["scans"]) + (_seconds(calm) - scanning) * len(run["scans"])


def _verdict(run: Line) -> str:
    if run["rows"] is None:
        return run["status"]["error"]["code"]
    expected = answer(run["scans"], run["copies"], Oracle(tables(run["scale"])).rows(WIDE))
    return "right" if [tuple(map(Decimal, row)) for row in run["rows"]] == expected else "WRONG"


def _fault(line: Line) -> churn.Fault:
    return churn.Fault(**{name: value for name, value in line.items() if name not in ("node", "phase")})


def _timeline(run: Line, progress: list[Line], meters: Meters, step: int) -> str:
    rows, times = [], [line["time"] for line in progress]
    for second in range(0, round(_seconds(run)), step):
        start = run["start_at"] + second
        gains = meters.gained(start, start + step, *(name for name, _ in RATES.values()))
        rates = [round(gain / step / unit) for gain, (_, unit) in zip(gains, RATES.values(), strict=True)]
        lines = progress[bisect.bisect(times, start) : bisect.bisect(times, start + step)]
        running = sum((Counter(line["running"]) for line in lines), Counter[str]())
        means = {stage: round(count / len(lines)) for stage, count in sorted(running.items())}
        rows.append([second, *rates, " ".join(f"{stage}:{count}" for stage, count in means.items() if count)])
    return table(["second", *RATES, "attempts by stage (r: reruns)"], rows)


def _ceilings(results: Path) -> list[str]:
    lines = [line for file in read_lines(results, "ceiling-*.jsonl") for line in file]
    rates = defaultdict(list)
    for line in sorted(lines, key=lambda line: line["time"]):
        rates[line["name"]].append(line["rates"])
    return [f"The store's best rate, {name}: {ceiling.best(its) / 1e9:.2f} GB/s" for name, its in rates.items()]
