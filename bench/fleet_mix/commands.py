"""The commands. Give every machine the same one, but for its own name."""

import resource

from .. import churn
from ..fleet.layout import Layout
from ..fleet.machine import Machine
from ..mix import add_data_options
from ..options import Commands, Options, absolute, add_command
from ..record import load_records
from . import run
from .report import report
from .trino import TrinoMachine


def add_commands(commands: Commands) -> None:
    parser = add_command(commands, "fleet-mix", run_step)
    add = parser.add_argument
    add("layout", type=absolute)
    add("machine", help="this one's name in the layout")
    add("step", choices=["tables", "trino-up", "run", "check", "trino-down"])
    add_data_options(parser)
    add("--each", type=int, default=1, help="workers on each of the workers' machines")
    add("--engine", choices=["holdfast", "trino"], default="holdfast")
    add("--profile", choices=churn.PROFILES, default="calm", help="the churn")
    add("--seed", type=int, default=1, help="of the arrivals, the parameters and the faults")
    add("--rate", type=float, default=1, help="queries a second")
    add("--duration", type=float, default=180, help="seconds in which queries arrive")
    add("--warm-seconds", type=float, default=15, help="of the same load, unmeasured, before that")
    add("--grace", type=float, default=120, help="seconds after that until a query counts as never finished")
    add("--slow", type=int, default=1, help="how many workers have 30%% of their CPU")
    add("--name", default="", help="keeps a trial apart from other runs of the same engine and rate")

    add = add_command(commands, "fleet-mix-report", run_report).add_argument
    add("results", type=absolute, help="a folder that has those of all machines below it")
    add("--where", default="Real machines", help="says on what the figures were measured")


def run_step(options: Options) -> bool:
    """One machine's part of the mix on a fleet of real machines, for Holdfast or for fault-tolerant Trino."""
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    layout = Layout.read(options.layout)
    machine = Machine(layout, options.machine)
    match options.step:
        case "tables":
            run.make_tables(machine, options)
        case "trino-up":
            trino = TrinoMachine(layout, options.machine)
            trino.up()
            if trino.name in layout.workers:
                trino.resize(options.each)
        case "run":
            run.Run(machine, options).play()
        case "check" if machine.name == layout.client:
            return run.check(machine)
        case "trino-down":
            for process in TrinoMachine(layout, options.machine).processes.running():
                process.kill()
    return True


def run_report(options: Options) -> bool:
    """Puts together the records that fleet-mix left on all machines."""
    return report(load_records([options.results]), options.out, options.where)
