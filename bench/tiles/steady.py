"""Whether the ledger, the coordinators' memory and the tiles' latency stay flat under a steady rate."""

import time
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise

from harness.system.process import memory_bytes

from ..control import etcd_bytes_in_use
from ..options import Commands, Options, add_command
from .rig import Figures, Rig, add_rig_options, open_rig, summary


def add_commands(commands: Commands) -> None:
    parser = add_command(commands, "tiles-steady", run_steady)
    parser.add_argument("--rate", type=float, default=1000, help="tiles a second")
    parser.add_argument("--duration", type=float, default=1800, help="seconds of load")
    parser.add_argument("--steps", type=int, default=6, help="the load is reported in so many parts")
    add_rig_options(parser, protocols="trino,native", patience=35, coordinators=4, workers=4)


def run_steady(options: Options) -> bool:
    """1,000 tiles a second for 30 minutes: etcd's size, memory, p95 and store writes over time."""
    with open_rig(options) as rig, ThreadPoolExecutor(1) as sender:
        seconds, started, samples = options.duration / options.steps, time.monotonic(), [(_totals(rig), _sizes(rig))]
        load = sender.submit(rig.traffic.paced, options.rate, options.duration, options.protocols, insists=False)
        for step in range(1, options.steps + 1):
            # etcd's size rises and falls between its compactions, so only the peak of a step can be compared.
            sizes = [_sizes(rig)]
            while (left := started + step * seconds - time.monotonic()) > 0:
                time.sleep(min(left, 1))
                sizes.append(_sizes(rig))
            samples.append((_totals(rig), {name: max(it[name] for it in sizes) for name in sizes[0]}))
        tiles, steps = load.result(), {}
        for step, ((before, _), (after, peaks)) in enumerate(pairwise(samples)):
            some = [tile for tile in tiles if (tile.due - started) // seconds == step]
            costs = {name: (total - before[name]) / len(some) for name, total in after.items()}
            steps[f"until {(step + 1) * seconds:.0f} s"] = summary(some) | peaks | costs
        first, *_, last = steps.values()
        changes = [f"{name} {first[name]:.2f} to {last[name]:.2f}" for name in ("p95", *peaks)]
        each = [f"{name} {(total - samples[0][0][name]) / len(tiles):.3f}" for name, total in after.items()]
        line = f"{len(tiles)} tiles, {summary(tiles)['failed']} failed: {', '.join(changes)}; each: {', '.join(each)}"
        return rig.report(steps, tiles, line)


def _totals(rig: Rig) -> dict[str, float]:
    return rig.totals() | {"store writes": rig.store.count("PUT")}


def _sizes(rig: Rig) -> Figures:
    return {
        "etcd MiB": etcd_bytes_in_use(rig.etcd) / 2**20,
        "etcd memory MiB": rig.etcd_memory_bytes() / 2**20,
        "coordinator MiB": max(memory_bytes(node.pid) for node in rig.cluster.coordinators) / 2**20,
    }
