"""One big failure under a steady load of tiles, and how soon the usual waits are back."""

import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from harness import Client, wait_until

from ..figures import percentile
from ..options import Commands, Options, add_command
from .clients import Tile
from .rig import Rig, add_rig_options, open_rig, summary

CALM_S = 5
LONGEST_S = 600
# How long a load balancer takes to drop a silent coordinator.
HEALTH_CHECK_S = 4
EXPORT_GROUPS, EXPORT_PAGES = 300_000, 150
EXPORT = f"""SELECT (a * 1000 + b) % {EXPORT_GROUPS} AS k, count(*), sum(a * 1000 + b)
FROM UNNEST(sequence(0, 2999)) x(a) CROSS JOIN UNNEST(sequence(0, 999)) y(b) GROUP BY 1 ORDER BY 1"""


def _quorum(rig: Rig) -> None:
    leader = rig.etcd.leader()
    lost = [leader, next(member for member in rig.etcd.members if member is not leader)]
    for member in lost:
        member.freeze()
    time.sleep(rig.options.outage)
    for member in lost:
        member.thaw()


def _workers(rig: Rig) -> None:
    for worker in rig.cluster.workers:
        worker.vanish()
    time.sleep(rig.options.outage)
    rig.cluster.start(0, rig.options.workers)


def _coordinators(rig: Rig) -> None:
    for coordinator in rig.cluster.coordinators:
        coordinator.kill()
    time.sleep(rig.options.outage)
    ports = [int(door.url.rpartition(":")[2]) for door in rig.doors]
    rig.use_doors([rig.cluster.add_coordinator(port=port, stable=True) for port in ports])
    rig.cluster.start(rig.options.coordinators, 0)


def _leader(rig: Rig) -> None:
    rig.etcd.leader().freeze()


def _zone(rig: Rig) -> None:
    _leader(rig)
    for node in (rig.doors[0], rig.cluster.coordinators[-1], *rig.cluster.workers[::3]):
        node.vanish()
    time.sleep(HEALTH_CHECK_S)
    rig.use_doors(rig.doors[1:])


def _store(rig: Rig) -> None:
    rig.throttle_store(0.5)
    time.sleep(rig.options.outage)
    rig.throttle_store(0)


def _rolling(rig: Rig) -> None:
    for member in rig.etcd.members:
        member.kill()
        rig.etcd.restart(member)
        wait_until(member.healthy, "the member to rejoin")
    for old in rig.cluster.coordinators + rig.cluster.workers:
        if old in rig.doors:
            rig.use_doors([rig.cluster.add_coordinator(stable=True) if door is old else door for door in rig.doors])
        elif old.role == "coordinator":
            rig.cluster.add_coordinator()
        else:
            rig.cluster.add_worker()
        old.process.stop()


FAULTS: dict[str, Callable[[Rig], None]] = {
    fault.__name__.lstrip("_"): fault for fault in (_quorum, _workers, _coordinators, _leader, _zone, _store, _rolling)
}


def add_commands(commands: Commands) -> None:
    parser = add_command(commands, "tiles-outage", run)
    parser.add_argument("fault", choices=FAULTS, help="what is lost; store throttles half of its requests")
    parser.add_argument("--rate", type=float, default=100, help="tiles a second")
    parser.add_argument("--outage", type=float, default=60, help="seconds; a leader or a zone is lost for good")
    parser.add_argument("--after", type=float, default=25, help="seconds of load after the repair")
    parser.add_argument("--usual", type=float, default=1, help="the longest p95, in seconds, that counts as usual")
    add_rig_options(parser, protocols="trino,native", patience=120, stable=3, coordinators=3, workers=6)
    parser.set_defaults(worker_cores=1, worker_memory="2GiB")


def run(options: Options) -> bool:
    """A big failure under tiles whose clients keep trying, while a large ordered result is read slowly."""
    with open_rig(options) as rig, ThreadPoolExecutor() as pool:
        load = pool.submit(rig.traffic.paced, options.rate, LONGEST_S, options.protocols)
        export = pool.submit(_export_is_right, Client(lambda: [door.url for door in rig.doors]), CALM_S + options.after)
        try:
            time.sleep(CALM_S)
            began = time.monotonic()
            FAULTS[options.fault](rig)
        finally:
            rig.traffic.stop_after(options.after)
        repaired = time.monotonic()
        tiles = load.result()
        before = summary([tile for tile in tiles if tile.due < began - 1])
        after = summary([tile for tile in tiles if tile.due >= began - 1])
        recovery = _last_slow_moment(tiles, options.usual) - repaired
        lost = {int(node.url.rpartition(":")[2]) for node in rig.cluster.nodes if node.vanished}
        spared = summary([tile for tile in tiles if tile.due >= began - 1 and tile.silent_port not in lost])
        line = (
            f"{options.fault}: usual waits {max(0, recovery):.1f} s after the repair; p95 {after['p95']:.2f} s, "
            f"and {spared['p95']:.2f} s for the {spared['tiles']} that met no vanished coordinator; "
            f"{after['failed']} of {after['tiles']} failed; the export is {'right' if export.result() else 'WRONG'}"
        )
        return rig.report({"before": before, "from the fault on": after}, tiles, line) and export.result()


def _last_slow_moment(tiles: list[Tile], usual_s: float) -> float:
    """The end of the last second in which over 5% of the tiles that ended had failed or taken unusually long."""
    by_second = defaultdict(list)
    for tile in tiles:
        by_second[int(tile.ended)].append(tile.seconds)
    return max((second + 1 for second, times in by_second.items() if percentile(times, 0.95) > usual_s), default=0)


def _export_is_right(client: Client, seconds: float) -> bool:
    def ask(method: str, path: str, body: object = None) -> dict:
        def answer() -> dict | None:
            try:
                response = client.request(method, f"/v1/queries/export{path}", body)
            except OSError:
                return None
            return None if response.status in (202, 429, 503) else response.json()

        return wait_until(answer, "the export", LONGEST_S, 0.5) or {}

    limits = {"result_max_unread_size": "500kB"}
    ask("PUT", "", {"sql": EXPORT, "page_rows": EXPORT_GROUPS // EXPORT_PAGES, "limits": limits})
    pages = [ask("GET", "/pages/0")]
    while not pages[-1].get("last", True):
        time.sleep(seconds / EXPORT_PAGES)
        pages.append(ask("GET", f"/pages/{len(pages)}"))
    rows = [row for page in pages for row in page.get("rows", [])]
    return rows == [[key, 10, 10 * key + 45 * EXPORT_GROUPS] for key in range(EXPORT_GROUPS)]
