"""What one run of the mix leaves behind. Each machine writes its part, and parts of the same run add up."""

import contextlib
import json
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from dataclasses import asdict, dataclass, field
from pathlib import Path

from .background import Background
from .load import Outcome


@dataclass
class Record:
    engine: str
    profile: str
    seed: int
    duration: float
    outcomes: list[Outcome] = field(default_factory=list)
    # Wrong answers and broken promises. One voids the run.
    violations: list[str] = field(default_factory=list)
    faults: list[dict] = field(default_factory=list)
    # One list for each machine, with a reading for each second: see `Meter`.
    readings: list[list[dict[str, float]]] = field(default_factory=list)

    def save(self, folder: Path, part: str) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        file = folder / f"{self.engine}.{self.profile}.{self.seed}.{part}.record.json"
        file.with_suffix(".new").write_text(json.dumps(asdict(self)))
        file.with_suffix(".new").replace(file)

    def timeline(self) -> list[Counter]:
        """Readings summed over the machines. One that stopped early keeps its totals and has no workers."""
        seconds = [Counter() for _ in range(max(map(len, self.readings), default=0))]
        for readings in filter(None, self.readings):
            for second, total in enumerate(seconds):
                total.update(readings[second] if second < len(readings) else readings[-1] | {"workers": 0})
        return seconds


def load_records(folders: Iterable[Path]) -> list[Record]:
    parts = defaultdict(list)
    for file in sorted(file for folder in folders for file in folder.rglob("*.record.json")):
        part = json.loads(file.read_text())
        part["outcomes"] = [Outcome(**outcome) for outcome in part["outcomes"]]
        parts[part["engine"], part["profile"], part["seed"], part["duration"]].append(part)
    lists = ("outcomes", "violations", "faults", "readings")
    return [
        Record(*run, *([item for part in its for item in part[name]] for name in lists)) for run, its in parts.items()
    ]


class Meter(Background):
    """Takes a reading each second from `start` on. `levels` are kept as they are, and `totals` count from the start."""

    def __init__(self, start: float, levels: Callable[[], dict], totals: Callable[[], dict]):
        self.readings: list[dict[str, float]] = []
        self._start, self._levels, self._totals = start, levels, totals

    def _run(self) -> None:
        first, totals = None, {}
        while not self._stopped.wait(max(self._start + len(self.readings) - time.time(), 0)):
            # An overloaded store may not answer. The totals then stand still, and a later reading makes up for it.
            with contextlib.suppress(OSError):
                totals = self._totals()
                first = totals if first is None else first
            self.readings.append(self._levels() | {name: value - first.get(name, 0) for name, value in totals.items()})


def network_bytes() -> int:
    """Each byte that a node sent or was sent, once: received on a link, or sent into the bridge by a service."""
    total = 0
    for line in Path("/proc/thread-self/net/dev").read_text().splitlines()[2:]:
        name, _, counters = line.partition(":")
        if name.strip() != "lo":
            total += int(counters.split()[8 if name.strip() == "hub" else 0])
    return total
