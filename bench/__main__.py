import argparse
import os
import signal
import sys

from . import (
    burst_faults,
    commits,
    console,
    control,
    crowd,
    first_query,
    hit,
    huge_catalog,
    machines,
    merge,
    mix,
    overload,
    partials,
    remote,
    sick,
    simulated,
    soak,
    store_tail,
    suites,
    targets,
    upkeep,
    wide_shuffle,
    write,
)
from .cliffs import hunt
from .cold import many_machines, meter, one_machine, outlive, reclaimed
from .cold_mix import many_machines as cold_mix_on_many
from .cold_mix import one_machine as cold_mix
from .day import commands as day
from .fleet import commands as fleet
from .fleet_mix import commands as fleet_mix
from .race import race
from .tiles import outages, rate, reuse, steady
from .uneven import commands as uneven

MODULES = (
    one_machine,
    many_machines,
    reclaimed,
    outlive,
    meter,
    suites,
    race,
    hunt,
    wide_shuffle,
    uneven,
    mix,
    day,
    cold_mix,
    cold_mix_on_many,
    burst_faults,
    overload,
    partials,
    rate,
    steady,
    outages,
    reuse,
    hit,
    merge,
    commits,
    upkeep,
    soak,
    store_tail,
    write,
    sick,
    targets,
    console,
    control,
    crowd,
    first_query,
    huge_catalog,
    machines,
    fleet,
    fleet_mix,
    remote,
    simulated,
)


def main() -> int:
    parser = argparse.ArgumentParser(
        prog="scripts/bench", description="Holdfast's benchmarks: see docs/internals/benchmarks.md."
    )
    commands = parser.add_subparsers(required=True, metavar="COMMAND")
    for module in MODULES:
        module.add_commands(commands)
    options = parser.parse_args()
    # Benchmarks repeat queries to have their work done again. A variable suits builds that have no such flag, too.
    os.environ.setdefault("HOLDFAST_REUSE", "off")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    sys.stdout.reconfigure(line_buffering=True)
    return 0 if options.run(options) else 1


sys.exit(main())
