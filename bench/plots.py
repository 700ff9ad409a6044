"""The plots of the mix, and of simulated runs."""

import itertools
import math
from pathlib import Path

import numpy as np
from matplotlib.figure import Figure

from .record import Record


def plot_class(groups: dict[tuple[str, str], list[Record]], kind: str, file: Path) -> None:
    """The share of the class's queries that finished within each time. Unfinished ones keep a line below 100%."""
    figure = Figure(figsize=(8, 4.5), layout="constrained")
    axes = figure.subplots()
    for (engine, profile), records in groups.items():
        seconds = sorted(o.seconds for record in records for o in record.outcomes if o.kind == kind)
        finished = [value for value in seconds if math.isfinite(value)]
        shares = [100 * (n + 1) / len(seconds) for n in range(len(finished))]
        style = "--" if profile == "calm" else "-"
        axes.step(finished, shares, style, where="post", label=f"{engine}, {profile}")
    axes.axhline(95, color="grey", linewidth=0.5)
    # A logarithmic axis needs a value, also if no query has finished.
    axes.update_datalim([(1, 95)])
    axes.set(title=f"{kind} queries", xscale="log", xlabel="seconds from submit to last page", ylabel="% finished")
    axes.legend(frameon=False)
    figure.savefig(file, dpi=110)


def plot_timeline(record: Record, file: Path) -> None:
    figure = Figure(figsize=(10, 8), layout="constrained")
    latency, fleet, traffic = figure.subplots(3, sharex=True, height_ratios=[2, 1, 1])
    for kind in sorted({outcome.kind for outcome in record.outcomes}):
        points = [(o.at, o.seconds) for o in record.outcomes if o.kind == kind]
        latency.scatter(*zip(*points, strict=True), s=8, label=kind)
    title = f"{record.engine}, {record.profile}, seed {record.seed}"
    latency.set(title=title, yscale="log", ylabel="seconds to last page")
    latency.legend(frameon=False, ncols=4)
    timeline = record.timeline()
    fleet.plot([reading["workers"] for reading in timeline])
    for kind, colour in {"notice": "orange", "vanish": "red", "freeze": "purple", "cut": "brown"}.items():
        if times := [fault["at"] for fault in record.faults if fault["kind"] == kind]:
            fleet.plot(times, [0] * len(times), "|", color=colour, markersize=14, label=kind)
            fleet.legend(frameon=False, ncols=4)
    fleet.set(ylabel="workers up")
    for name, label in {"network_bytes": "all traffic", "bytes_written": "written to the store"}.items():
        traffic.plot([(now[name] - then[name]) / 1e6 for then, now in itertools.pairwise(timeline)], label=label)
    traffic.set(xlabel="seconds", ylabel="MB/s", xlim=(0, record.duration * 1.1))
    traffic.legend(frameon=False, ncols=2)
    figure.savefig(file, dpi=110)


def plot_simulations(timelines: list[Path], file: Path) -> None:
    figure = Figure(figsize=(1 + 2.8 * len(timelines), 5.5), layout="constrained")
    grid = figure.subplots(3, len(timelines), sharex="col", sharey="row", squeeze=False)
    for timeline, (fleet, tasks, traffic) in zip(timelines, grid.T, strict=True):
        run = np.genfromtxt(timeline, delimiter=",", names=True)
        for axes, names in ((fleet, ["workers", "draining"]), (tasks, ["running", "blocked", "rebuilding"])):
            for name in names:
                axes.plot(run["second"] / 60, run[name], linewidth=1, label=name)
        every_ten = run[::10]
        for name in ("uploaded", "downloaded"):
            rate = np.diff(every_ten[f"{name}_bytes"]) / 10e9
            traffic.plot(every_ten["second"][1:] / 60, rate, linewidth=1, label=name)
        fleet.set(title=timeline.stem)
        traffic.set(xlabel="simulated minutes")
    for axes, label in zip(grid[:, 0], ["workers", "attempts", "saved outputs, GB/s"], strict=True):
        axes.set(ylabel=label)
        axes.legend(frameon=False, fontsize="small")
    figure.savefig(file, dpi=80)
