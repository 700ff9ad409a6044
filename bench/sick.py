"""What one sick worker costs a steady load, beside a fleet that does without that worker."""

import contextlib
import math
import statistics
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass

from matplotlib.figure import Figure

from harness import History
from harness.cluster import DISTRIBUTE
from harness.cluster.illness import ILLNESSES, SLOWNESSES, Patient
from harness.services.store_proxy import StoreProxy

from . import engines, load
from .cold.measure import NO_CACHES
from .cores import Cores
from .figures import percentile, publish, table
from .freight import tables
from .freight.answers import Answer, Checker
from .freight.queries import Templates
from .mix import add_data_options
from .options import Commands, Options, add_command, add_node_options, add_service_options, names
from .site import Site, open_site

ABSENT = "absent"
KINDS = ("dashboard", "adhoc")
# Before the illness, and after it.
WELL_SECONDS = 10
# The mean leaves out the first seconds of an illness, in which it is still to be found.
FINDING_SECONDS = 5


@dataclass
class Trial:
    outcomes: list[load.Outcome]
    # In seconds from the start of the illness, and from its end.
    set_aside_after: float = math.inf
    back_after: float = math.inf


def add_commands(commands: Commands) -> None:
    parser = add_command(commands, "sick", run_sick)
    add = parser.add_argument
    add("--illnesses", type=names, default=",".join(ILLNESSES | SLOWNESSES), help="each gets a fleet of its own")
    add("--seconds", type=float, default=120, help="how long the illness lasts")
    add("--rate", type=float, default=3, help="queries a second for each fleet")
    add("--adhoc-share", type=float, default=0.2, help="the others are dashboards")
    add_data_options(parser, scale=0.02)
    add_node_options(parser)
    add_service_options(parser, store="cloud")


def run_sick(options: Options) -> bool:
    """One worker falls sick under a steady load with the caches off, and later gets well. It needs root."""
    folder, duration = tables.tables(options.scale, options.data_seed), options.seconds + 2 * WELL_SECONDS
    shares = {"dashboard": 1 - options.adhoc_share, "adhoc": options.adhoc_share}
    counts = {kind: round(share * options.rate * duration) for kind, share in shares.items()}
    planned = load.arrivals(Templates(1, options.rounds), counts, duration, seed=1)
    states, history = (ABSENT, *options.illnesses), History()
    ready = threading.Barrier(len(states), timeout=300)
    # All at once and on the same cores, so that whatever else the machine does slows each fleet alike.
    with open_site(options, folder, hosts=True) as site, ThreadPoolExecutor(len(states)) as pool:
        results = list(pool.map(lambda state: _trial(options, site, state, planned, history, ready), states))
    trials = {state: trial for state, (trial, _) in zip(states, results, strict=True)}
    answers = [answer for _, its in results for answer in its]
    faults = Checker(folder).faults(answers) + history.violations()
    header = ["one worker is", "errors", "set aside after s", "back after s"]
    header += [f"{kind} {figure}" for kind in KINDS for figure in ("p95 s", "/ absent", "once set aside")]
    header += [f"adhoc mean s after {FINDING_SECONDS} s", "/ absent"]
    report = [
        f"{Cores(options.workers, options.worker_cores).describe()}; freight scale {options.scale:g}, store: "
        f"{options.store}; {options.rate:g} queries a second, counted during {options.seconds:g} s of illness",
        table(header, (_row(illness, trials, options.seconds) for illness in trials)),
        *faults,
        f"{len(answers)} answers checked, {len(faults)} wrong answers or broken promises",
    ]
    publish(options.out, report, {illness: asdict(trial) for illness, trial in trials.items()})
    _plot(trials, options)
    return not faults and not any(outcome.errors for trial in trials.values() for outcome in trial.outcomes)


def _trial(
    options: Options, site: Site, illness: str, planned: list[load.Arrival], history: History, ready: threading.Barrier
) -> tuple[Trial, list[Answer]]:
    with (
        engines.open_holdfast(options, site) as fleet,
        StoreProxy(site.scratch, site.proxy.endpoint, address=site.network.address) as proxy,
    ):
        fleet.cluster.settings["worker"].update(NO_CACHES)
        # So that small queries span the fleet and shuffle, as large ones would.
        fleet.cluster.settings["coordinator"].update(DISTRIBUTE)
        fleet.start_node("coordinator", 0)
        for slot in range(1, options.workers):
            fleet.start_node("worker", slot)
        patient = Patient(fleet.cluster, proxy, cpus=Cores(options.workers, options.worker_cores).of_worker(0))
        if illness == ABSENT:
            patient.node.kill()
        fleet.wait_ready()
        # They get the same queries, but not at the same instant.
        time.sleep(0.37 * ready.wait())

        def watch(seconds: float, wanted: bool) -> float:
            """Waits so long, and returns how soon the patient was set aside, or no longer."""
            began, found = time.time(), math.inf
            while illness != ABSENT and (passed := time.time() - began) < seconds:
                if bool(fleet.client.nodes()[patient.node.id]["set_aside"]) == wanted:
                    found = min(found, passed)
                time.sleep(0.1)
            return found

        with fleet.sender(history) as send, ThreadPoolExecutor(1) as pool:
            playing = pool.submit(load.play, planned, send, start=time.time(), grace=60)
            time.sleep(WELL_SECONDS)
            with contextlib.nullcontext() if illness == ABSENT else patient.suffering(illness):
                set_aside_after = watch(options.seconds, True)
            back_after = watch(WELL_SECONDS, False)
            outcomes, answers = playing.result()
        return Trial(outcomes, set_aside_after, back_after), answers


def _row(illness: str, trials: dict[str, Trial], seconds: float) -> list:
    def times(trial: Trial, kind: str, after: float) -> list[float]:
        chosen = [it.seconds for it in trial.outcomes if it.kind == kind and after <= it.at - WELL_SECONDS < seconds]
        return chosen or [math.nan]

    def p95(trial: Trial, kind: str, after: float) -> float:
        return percentile(times(trial, kind, after), 0.95)

    trial, absent = trials[illness], trials[ABSENT]
    row = [illness, sum(len(outcome.errors) for outcome in trial.outcomes)]
    row += [f"{it:.1f}" if math.isfinite(it) else "" for it in (trial.set_aside_after, trial.back_after)]
    for kind in KINDS:
        starts = (0, trial.set_aside_after if math.isfinite(trial.set_aside_after) else 0)
        row += [p95(trial, kind, 0), *(f"{p95(trial, kind, at) / p95(absent, kind, at):.2f}" for at in starts)]
    own, control = (statistics.fmean(times(it, "adhoc", FINDING_SECONDS)) for it in (trial, absent))
    return [*row, own, f"{own / control:.2f}"]


def _plot(trials: dict[str, Trial], options: Options) -> None:
    figure = Figure(figsize=(9, 1 + 1.4 * len(trials)), layout="constrained")
    grid = figure.subplots(len(trials), sharex=True, sharey=True, squeeze=False)[:, 0]
    for axes, (illness, trial) in zip(grid, trials.items(), strict=True):
        for kind in KINDS:
            its = [outcome for outcome in trial.outcomes if outcome.kind == kind]
            axes.scatter([it.at for it in its], [it.seconds for it in its], s=4, label=kind)
        axes.axvspan(WELL_SECONDS, WELL_SECONDS + options.seconds, color="red", alpha=0.06, label="sick")
        axes.axvline(WELL_SECONDS + trial.set_aside_after, color="black", linewidth=0.7, label="set aside")
        axes.set_yscale("log")
        axes.set_title(illness, loc="left", fontsize=9)
    figure.legend(*grid[-1].get_legend_handles_labels(), loc="outside upper right", frameon=False, ncols=4)
    figure.supxlabel("seconds")
    figure.supylabel("seconds to last page")
    figure.savefig(options.out / "sick.png", dpi=100)
