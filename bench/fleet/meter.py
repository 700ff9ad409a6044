"""A machine's counters, and its processes' by role, from which a report tells what a phase cost."""

import contextlib
import json
import os
import shutil
import time
from collections import Counter, defaultdict

from ..counters import machine_counters, node_metrics
from .machine import Machine
from .processes import OPENER

PERIOD_S = 2
ROLES = ("worker", "stable", "coordinator", "etcd", "store")


class Meter:
    def __init__(self, machine: Machine) -> None:
        self._machine = machine
        # The CPU seconds of every process so far, by role and id, so that those of the dead still count.
        self._cpu: dict[str, dict[str, float]] = {role: {} for role in ROLES}
        # Likewise the last that each worker counted.
        self._counted: dict[str, dict[str, float]] = {}

    def run(self) -> None:
        with open(self._machine.layout.results / f"meter-{self._machine.name}.jsonl", "a", buffering=1) as out:
            while True:
                print(json.dumps(self.read(), separators=(",", ":")), file=out)
                time.sleep(PERIOD_S - time.time() % PERIOD_S)

    def read(self) -> dict[str, float]:
        reading: dict[str, float] = {"time": round(time.time(), 2)} | machine_counters()
        reading["free_disk_bytes"] = shutil.disk_usage(self._machine.dir).free
        processes = self._machine.processes.running()
        for process in processes:
            if process.role in ROLES and (stat := process.stat()):
                self._cpu[process.role][process.id] = (int(stat[11]) + int(stat[12])) / os.sysconf("SC_CLK_TCK")
                memory = f"{process.role}_most_bytes"
                reading[memory] = max(reading.get(memory, 0), int(stat[21]) * os.sysconf("SC_PAGE_SIZE"))
            if process.role in ("stable", "coordinator") and not process.is_frozen:
                metrics = node_metrics(process.url).items()
                reading |= {f"{process.id} {name}": value for name, value in metrics if "scheduler" in name}
        reading |= {f"{role}_cpu_s": round(sum(cpu.values()), 2) for role, cpu in self._cpu.items() if cpu}
        reading |= Counter(f"{process.role}_count" for process in processes)
        if self._machine.layout.core_each:
            reading |= self._read_workers()
        if self._machine.has_store:
            with contextlib.suppress(OSError), OPENER.open(f"{self._machine.store_url}/_counts", timeout=1) as reply:
                reading |= {f"s3_{name}": count for name, count in json.load(reply).items()}
        return reading

    def _read_workers(self) -> dict[str, float]:
        """Sums of the counters of all workers so far, and of the gauges of those that answer."""
        sums = defaultdict[str, float](float)
        for worker in self._machine.processes.running("worker"):
            for name, value in ({} if worker.is_frozen else node_metrics(worker.url)).items():
                if "_total" in name:
                    self._counted.setdefault(worker.id, {})[name] = value
                else:
                    sums[name] += value
        for counted in self._counted.values():
            for name, value in counted.items():
                sums[name] += value
        return {name.removeprefix("holdfast_"): round(value, 2) for name, value in sums.items()}
