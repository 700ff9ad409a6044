"""The cold mix with the whole cluster on this machine."""

import time

from harness import History
from harness.services.store_proxy import CLOUD

from .. import engines, load
from ..cold.measure import NO_CACHES
from ..cores import Cores
from ..freight.answers import Checker
from ..mix import meter_for
from ..options import Commands, Options, add_command, add_service_options, changed
from ..reclaimer import Reclaimer
from ..record import Record
from ..site import Site, open_site
from . import report, workload


def add_commands(commands: Commands) -> None:
    parser = add_command(commands, "cold-mix", run_cold_mix)
    workload.add_options(parser)
    add_service_options(parser, ledger="etcd", store="cloud")


def run_cold_mix(options: Options) -> bool:
    """The mix with its burst, with the caches off and a store of finite bandwidth."""
    folder = workload.make_tables(options)
    options = changed(options, worker_set=[*NO_CACHES.items(), *options.worker_set])
    checker, runs = Checker(folder), []
    with open_site(options, folder) as site:
        site.proxy.set(**CLOUD, bytes_per_s=options.store_rate * 1e6)
        for record, binary in workload.runs(options):
            alone, answers = _run(record, changed(options, binary=binary), site)
            record.violations += checker.faults(answers)
            record.save(options.out, "all")
            runs.append((record, alone))
            print(*report.row(record, alone, options), sep="  ", flush=True)
    return report.report(runs, folder, options, Cores(options.workers, options.worker_cores).describe())


def _run(record: Record, options: Options, site: Site) -> tuple[dict[str, float], list]:
    planned, history = workload.arrivals(options, record.seed), History()
    with engines.FLEETS["holdfast"](options, site) as fleet:
        reclaimer = Reclaimer(fleet.start_node, engines.slots(fleet, options))
        fleet.wait_ready()
        with fleet.sender(history) as send:
            alone = workload.time_alone(send, [arrival.query for arrival in planned])
            start = reclaimer.start = time.time() + 1
            with reclaimer, meter_for(reclaimer, fleet, options, site.store_requests) as meter:
                reclaimer.play(workload.faults(record, options))
                record.outcomes, answers = load.play(planned, send, start=start, grace=300)
    record.faults, record.readings, record.violations = reclaimer.played, [meter.readings], history.violations()
    return alone, answers
