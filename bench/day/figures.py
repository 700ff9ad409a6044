"""What a day comes to, and how two fleets' days compare."""

import subprocess
from dataclasses import dataclass
from pathlib import Path

from ..figures import table

CLASSES = ("dashboard", "adhoc", "long")
# The coordinator's default prices of a core for an hour.
SPOT_PRICE, ON_DEMAND_PRICE = 0.015, 0.048
TARGET = 1.5


@dataclass(frozen=True)
class Day:
    spot_core_hours: float
    on_demand_core_hours: float
    won_core_hours: float
    p95: dict[str, float]
    queries: int
    refused: int
    failed: int

    @property
    def paid_core_hours(self) -> float:
        return self.spot_core_hours + self.on_demand_core_hours

    @property
    def dollars(self) -> float:
        return self.spot_core_hours * SPOT_PRICE + self.on_demand_core_hours * ON_DEMAND_PRICE

    def figures(self) -> dict[str, float]:
        return {
            "core-hours paid": self.paid_core_hours,
            "core-hours of the attempts that won": self.won_core_hours,
            "paid over won": self.paid_core_hours / self.won_core_hours,
            **{f"{kind} p95, s": self.p95[kind] for kind in CLASSES},
        }


def simulate(simulator: Path, script: Path, seed: int, **variables: object) -> Day:
    command = [str(simulator), "play", str(script), f"--seed={seed}", *(f"{k}={v}" for k, v in variables.items())]
    printed = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
    figures = {name: float(value) for name, value in map(str.split, printed.splitlines())}
    return Day(
        figures.get("spot_core_hours", 0),
        figures.get("on_demand_core_hours", 0),
        figures["won_core_hours"],
        p95={kind: figures.get(f"{kind}.p95", float("nan")) for kind in CLASSES},
        queries=int(figures["queries"]),
        refused=int(sum(count for name, count in figures.items() if name.endswith(".refused"))),
        failed=int(figures["queries"] - figures.get("complete", 0)),
    )


def against_targets(elastic: Day, fixed: Day) -> str:
    def verdict(ratio: float) -> str:
        return f"{ratio:.2f}x, target {TARGET}x: {'met' if ratio <= TARGET else 'MISSED'}"

    notes = {f"{kind} p95, s": verdict(elastic.p95[kind] / fixed.p95[kind]) for kind in CLASSES}
    notes["paid over won"] = verdict(elastic.figures()["paid over won"])
    rows: list[list[object]] = [[k, v, fixed.figures()[k], notes.get(k, "")] for k, v in elastic.figures().items()]
    rows.insert(1, ["of those, on demand", elastic.on_demand_core_hours, fixed.on_demand_core_hours, ""])
    rows.insert(2, ["dollars", elastic.dollars, fixed.dollars, ""])
    troubles = [f"{day.refused} and {day.failed}" for day in (elastic, fixed)]
    met = "MISSED" if elastic.refused + elastic.failed else "met"
    rows.append([f"refused and failed, of {elastic.queries}", *troubles, f"target 0: {met}"])
    return table(["", "follows the load", "fixed", ""], rows)


def against_prediction(real: Day, predicted: Day) -> str:
    pairs = ((name, value, predicted.figures()[name]) for name, value in real.figures().items())
    return table(["", "real", "simulated", "error, target 15%"], ([k, r, s, f"{s / r - 1:+.0%}"] for k, r, s in pairs))
