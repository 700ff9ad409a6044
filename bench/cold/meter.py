"""A machine's counters, once a second, from which to tell afterwards what a run was waiting for."""

import contextlib
import json
import re
import time
import urllib.request
from collections import Counter
from pathlib import Path

from harness.cluster.nodes import ready_line
from harness.system.process import cpu_seconds, memory_bytes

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
            node = _node(url) if url else {}
            print(json.dumps({"time": round(time.time(), 2)} | _machine() | _programs() | node))
            time.sleep(1 - time.time() % 1)
    return True


def _machine() -> dict[str, float]:
    def lines(name: str) -> list[list[str]]:
        return [line.split() for line in Path("/proc", name).read_text().splitlines()]

    user, nice, system, idle, iowait, irq, softirq, steal = (int(ticks) / 100 for ticks in lines("stat")[0][1:9])
    links = [link for link in lines("net/dev")[2:] if link[0] != "lo:"]
    disks = [disk for disk in lines("diskstats") if re.fullmatch(r"[vs]d[a-z]|nvme\dn\d", disk[2])]
    tcp = dict(zip(*(line for line in lines("net/snmp") if line[0] == "Tcp:"), strict=True))
    return {
        "user_s": user + nice,
        "system_s": system + irq + softirq,
        "idle_s": idle,
        "iowait_s": iowait,
        "steal_s": steal,
        # A tunnel and the device below it carry the same bytes, so this takes the busiest link and not the sum.
        "received_bytes": max((int(link[1]) for link in links), default=0),
        "sent_bytes": max((int(link[9]) for link in links), default=0),
        "disk_read_bytes": 512 * sum(int(disk[5]) for disk in disks),
        "disk_written_bytes": 512 * sum(int(disk[9]) for disk in disks),
    } | {f"tcp_{name}": int(tcp[name]) for name in ("ActiveOpens", "CurrEstab", "OutSegs", "RetransSegs")}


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


def _node(url: str) -> dict[str, float]:
    """Nothing while the node is down."""
    try:
        with urllib.request.urlopen(f"{url}/metrics", timeout=0.7) as reply:
            pairs = [line.rsplit(" ", 1) for line in reply.read().decode().splitlines() if not line.startswith("#")]
    except OSError:
        return {}
    return {name: float(value) for name, value in pairs if "_bucket" not in name and float(value)}
