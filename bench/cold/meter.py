"""A machine's counters, once a second, from which to tell afterwards what a run was waiting for."""

import contextlib
import json
import time
from collections import Counter
from pathlib import Path

from harness.cluster.nodes import ready_line
from harness.system.process import cpu_seconds, memory_bytes

from ..counters import machine_counters, node_metrics
from ..options import Commands, Options, add_command


def add_commands(commands: Commands) -> None:
    add = add_command(commands, "meter", run_meter).add_argument
    add("--node", metavar="URL", help="also read its metrics")
    add("--dir", type=Path, help="that of `cold-worker`: also read the metrics of its latest worker")


def run_meter(options: Options) -> bool:
    """Prints this machine's counters as a line of JSON each second, until interrupted."""
    with contextlib.suppress(KeyboardInterrupt):
        while True:
            url = _latest_worker(options.dir) if options.dir else options.node
            node = node_metrics(url) if url else {}
            print(json.dumps({"time": round(time.time(), 2)} | machine_counters() | _programs() | node))
            time.sleep(1 - time.time() % 1)
    return True


def _programs() -> dict[str, float]:
    totals = Counter[str]()
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError, KeyError):
            if (name := (process / "comm").read_text().strip()) in ("holdfast", "weed", "etcd"):
                totals[f"{name}_cpu_ms"] += round(1000 * cpu_seconds(int(process.name)))
                totals[f"{name}_memory_bytes"] += memory_bytes(int(process.name))
    return dict(totals)


def _latest_worker(folder: Path) -> str | None:
    with contextlib.suppress(OSError, ValueError):
        log = max(folder.glob("logs/worker-*.log"), key=lambda it: int(it.stem.removeprefix("worker-")))
        return (ready_line(log) or {}).get("url")
    return None
