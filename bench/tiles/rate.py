"""The rate of tiles that a cluster bears, what each costs, and how much of that rate is left under overload."""

import threading

from ..figures import percentile
from ..options import Commands, Options, add_command
from .clients import REFUSED, Tile
from .rig import add_rig_options, add_viewers_option, open_rig, summary


def add_commands(commands: Commands) -> None:
    parser = add_command(commands, "tiles", run_rate)
    parser.add_argument("--rate", type=float, default=1200, help="tiles a second")
    parser.add_argument("--clients", type=int, help="in place of --rate: so many clients that wait for their answers")
    parser.add_argument("--duration", type=float, default=10, help="seconds of load")
    parser.add_argument("--lose-owner", action="store_true", help="a spot coordinator vanishes halfway through")
    parser.add_argument("--lose-worker", action="store_true", help="a worker vanishes halfway through")
    add_rig_options(parser, protocols="trino", patience=35, coordinators=4, workers=4)
    add_viewers_option(parser)

    parser = add_command(commands, "tiles-overload", run_overload)
    parser.add_argument("--clients", type=int, default=128, help="the clients that find the best rate")
    parser.add_argument("--times", type=float, default=10, help="the overload, as a multiple of the best rate")
    parser.add_argument("--rate", type=float, help="in place of --times: the overload in tiles a second")
    parser.add_argument("--duration", type=float, default=8, help="seconds of each load")
    parser.add_argument("--insist", action="store_true", help="clients repeat a refused submission every second")
    add_rig_options(parser, protocols="trino,native", patience=25, coordinators=2, workers=2)
    parser.set_defaults(etcd_cores=1, catalog_ms=0, client_processes=8)


def run_rate(options: Options) -> bool:
    """12,000 small tiles in 10 s from one account or 600 viewers, on a table that gets a commit every 3 s."""
    with open_rig(options) as rig:
        before = rig.totals()
        if options.lose_owner:
            threading.Timer(options.duration / 2, rig.cluster.coordinators[-1].vanish).start()
        if options.lose_worker:
            threading.Timer(options.duration / 2, rig.cluster.workers[-1].vanish).start()
        if options.clients:
            tiles = rig.traffic.closed_loop(options.clients, options.duration, options.protocols)
        else:
            tiles = rig.traffic.paced(options.rate, options.duration, options.protocols, insists=False)
        figures = summary(tiles) | rig.cost_of_each(tiles, before)
        line = (
            "{tiles} tiles: {done a second} a second, p50 {p50:.3f} s, p95 {p95:.3f} s, p99 {p99:.3f} s, "
            "{failed} failed; each {coordinator ms:.2f} ms in coordinators, {etcd ms:.2f} ms in etcd, "
            "{etcd calls:.2f} calls"
        )
        return rig.report({"load": figures}, tiles, line.format_map(figures))


def run_overload(options: Options) -> bool:
    """The best rate of tiles with etcd on one core, and the rate that is left under ten times as many."""
    with open_rig(options) as rig:
        before = rig.totals()
        calm = rig.traffic.closed_loop(options.clients, options.duration, options.protocols)
        steps = {"best": summary(calm) | rig.cost_of_each(calm, before)}
        best, before = _rate_during(calm, options.duration), rig.totals()
        offered = options.rate or options.times * best
        flood = rig.traffic.paced(offered, options.duration, options.protocols, insists=options.insist)
        steps["overload"] = summary(flood) | rig.cost_of_each(flood, before)
        kept = _rate_during(flood, options.duration)
        refusals = [tile.ended - tile.sent for tile in flood if tile.error == REFUSED]
        line = (
            f"{best:.0f} tiles a second at best, {kept:.0f} under {offered:.0f}: {100 * kept / best:.0f}% kept; "
            f"{len(refusals)} refused with Retry-After in a median of {percentile(refusals, 0.5):.3f} s, "
            f"{steps['overload']['failed'] - len(refusals)} failed otherwise"
        )
        return rig.report(steps, calm + flood, line)


def _rate_during(tiles: list[Tile], seconds: float) -> float:
    """Counts only the tiles that completed while the load lasted, and after its first quarter."""
    end = min(tile.due for tile in tiles) + seconds
    return sum(not tile.error and end - 0.75 * seconds < tile.ended <= end for tile in tiles) / (0.75 * seconds)
