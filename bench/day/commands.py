"""`scripts/bench day`."""

from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict

from harness import paths

from ..figures import publish
from ..freight import tables
from ..freight.answers import Checker
from ..freight.queries import Templates
from ..mix import add_data_options
from ..options import Commands, Options, absolute, add_command, add_setting_options, names
from . import real
from .figures import Day, against_prediction, against_targets, simulate

SCRIPT = paths.ROOT / "crates/simulator/experiments/elastic-day.txt"
CUSTOMERS_WORKERS, CUSTOMERS_CORES = 2500, 10_000
NO_SPOT_HOUR = 13


def add_commands(commands: Commands) -> None:
    parser = add_command(commands, "day", run)
    add = parser.add_argument
    add("--parts", type=names, default="simulated,real", help="simulated, real or both")
    add("--seed", type=int, default=1, help="of the arrivals and the faults")
    add("--simulator", type=absolute, default=paths.BINARY.with_name("holdfast-simulator"), help="its build")
    add("--hold-seconds", type=int, default=60, help="of a whole day; the autoscaler's stabilization window")
    add = parser.add_argument_group("simulated").add_argument
    add("--workers", type=int, default=CUSTOMERS_WORKERS, help="at most; the queries shrink in proportion")
    add("--hours", type=int, nargs=2, default=[0, 24], metavar=("FROM", "TO"), help="the part of the day to play")
    add = parser.add_argument_group("real").add_argument
    add("--binary", type=absolute, default=paths.BINARY, help="the build to measure")
    add("--cores", type=int, default=20, help="at most, in machines of 1, 2 and 4")
    add("--busy", type=float, default=0.5, help="the share of those cores that a working hour uses")
    add("--hour-seconds", type=int, default=120, help="how long an hour lasts")
    add("--start-seconds", type=int, default=6, help="in place of 90; the churn and the autoscaler speed up alike")
    add("--shrink-percent", type=int, default=100, help="of a pool in a minute; the simulator has no such limit")
    add("--no-prediction", action="store_true", help="for a build whose profiles the simulator cannot read")
    add_setting_options(add)
    add_data_options(parser, scale=0.3)


def run(options: Options) -> bool:
    """A day from no workers under an autoscaler, beside a fixed fleet: its bill, its p95 and its refusals."""
    options.out.mkdir(parents=True, exist_ok=True)
    report: list[str] = []
    measurements: dict[str, object] = {}
    faults = _run_real(options, report, measurements) if "real" in options.parts else []
    if "simulated" in options.parts:
        _run_simulated(options, report, measurements)
    publish(options.out, [*report, *faults], measurements)
    return not faults


def _run_simulated(options: Options, report: list[str], measurements: dict[str, object]) -> None:
    scale, (first, last) = options.workers / CUSTOMERS_WORKERS, options.hours
    cores = round(CUSTOMERS_CORES * scale)
    variables = {"from": first, "to": last, "no-spot": f"{(NO_SPOT_HOUR - first) % 24}h"}
    variables |= {"scale": scale, "cores": cores, "workers": options.workers, "hold": f"{options.hold_seconds}s"}

    def play(least: int) -> Day:
        return simulate(options.simulator, SCRIPT, options.seed, least=least, **variables)

    with ThreadPoolExecutor() as pool:
        elastic, fixed = pool.map(play, (0, cores))
    report += [
        f"Simulated: up to {options.workers} workers, from {first}:00 to {last}:00",
        against_targets(elastic, fixed),
    ]
    measurements["simulated"] = {"elastic": asdict(elastic), "fixed": asdict(fixed)}


def _run_real(options: Options, report: list[str], measurements: dict[str, object]) -> list[str]:
    folder, templates = tables.tables(options.scale, options.data_seed, "lake"), Templates(options.seed, options.rounds)
    costs = real.measure_costs(options, folder, templates)
    planned = real.arrivals(options, templates, costs)
    script, checker = None if options.no_prediction else real.write_script(options, planned, costs), Checker(folder)
    days, predictions, faults = [], [], []
    for name, least in (("follows the load", 0), ("is fixed", options.cores)):
        day, answers, timeline = real.play(options, folder, planned, least)
        days.append(day)
        if script:
            predicted = simulate(options.simulator, script, options.seed, least=least)
            predictions += [f"The fleet that {name}, beside the simulator", against_prediction(day, predicted)]
        faults += checker.faults(answers)
        measurements[name] = {"real": asdict(day), "timeline": timeline}
        print(f"the fleet that {name}: {day}")
    heading = f"Real processes: up to {options.cores} cores, {len(real.HOURS)} hours of {options.hour_seconds} s"
    report += [heading, against_targets(*days), *predictions]
    return faults
