"""Tables of very many files: how soon queries on them start, and whether real scans of them stay right."""

from ..figures import publish, spread, table
from ..options import Commands, Options, add_command, add_node_options, names
from . import planning, plans, scanning
from .rig import Report

PARTS = {
    "planning": planning.measure,
    "losses": scanning.through_losses,
    "small-files": scanning.small_files,
    "folder": scanning.folder,
    "plans": plans.compare,
}


def add_commands(commands: Commands) -> None:
    parser = add_command(commands, "huge-catalog", run)
    add = parser.add_argument
    add("--parts", type=names, default=",".join(PARTS), help="which to run")
    add("--files", type=int, default=16_000_000, help="of the table of metadata alone: four years, by day")
    add("--days-per-manifest", type=int, default=1, help="13 gives manifests of several megabytes")
    add("--real-files", type=int, default=1_000_000, help="of the tables that are scanned whole")
    add("--store-ms", type=float, default=25, help="the store's median latency; its p99 is eight times that")
    add("--runs", type=int, default=3, help="each on fresh nodes")
    add_node_options(parser, workers=8)
    parser.set_defaults(worker_cores=4)


def run(options: Options) -> bool:
    """Plans queries on 16 million files, and scans a million real ones while nodes are lost."""
    report = Report()
    for part in options.parts:
        PARTS[part](options, report)
    rows = ([name, spread(values), report.targets.get(name, "")] for name, values in report.figures.items())
    summary = table(["figure", f"median (range) of {options.runs} runs", "target"], rows)
    fleet = f"One machine, {options.workers} workers of {options.worker_cores} cores."
    note = f"Figures that begin with 'metadata' are of a table that lists {options.files:,} files, of which few exist."
    publish(options.out, [f"{fleet} {note}", summary, *(report.faults or ["every answer was right"])], report.figures)
    return not report.faults
