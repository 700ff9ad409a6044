"""Readings of a machine and of a node, for the meters."""

import re
import urllib.request
from pathlib import Path


def machine_counters() -> dict[str, float]:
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


def node_metrics(url: str) -> dict[str, float]:
    """Nothing while the node is down."""
    try:
        with urllib.request.urlopen(f"{url}/metrics", timeout=0.7) as reply:
            pairs = [line.rsplit(" ", 1) for line in reply.read().decode().splitlines() if not line.startswith("#")]
    except OSError:
        return {}
    return {name: float(value) for name, value in pairs if "_bucket" not in name and float(value)}
