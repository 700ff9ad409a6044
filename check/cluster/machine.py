"""One machine's whole part in a run. It takes no orders, and may be started again at any time on its old folder."""

import signal
import sys
import threading
import time

from check.bucket import Bucket
from check.cluster import engine, store
from check.cluster.disk import Disk
from check.cluster.gateway import Gateway
from check.cluster.ledger import Member
from check.cluster.process import Process
from check.cluster.proxy import Proxy, Route
from check.cluster.schedule import FROM_OUTSIDE, Fault, schedule
from check.cluster.vandal import Vandal
from check.journal import Journal, now, sleep_until
from check.plan import Plan


def faults_file(machine: str) -> str:
    return f"faults-{machine}.jsonl"


class Machine:
    def __init__(self, plan: Plan, name: str):
        self._plan = plan
        self._name = name
        self._journal = Journal(plan.out / faults_file(name))
        self._stopping = threading.Event()
        # What can suffer a fault without being a process.
        self._others: dict[str, Route | Disk | Vandal | Gateway] = {}
        if name == "store":
            self._others["outputs"] = Vandal(plan)
            self._others["catalog"] = Gateway(plan, self._journal)
            self._processes = store.processes(plan)
        elif name.startswith("ledger"):
            self._processes = {"etcd": Member(plan, name)}
        else:
            self._others |= Proxy(plan).routes | {folder: Disk(plan.data, folder) for folder in ("spill", "outputs")}
            self._processes = engine.processes(plan, name)

    def run(self) -> None:
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
        self._journal.add(event="boot", machine=self._name, t0=now())
        try:
            for name, process in self._processes.items():
                process.lock.acquire()
                _in_background(self._keep_running, name, process)
            self._play()
            self._note_panics()
            # The store only carries this machine's account of the run to the judge.
            Bucket(self._plan).put(faults_file(self._name), self._journal.path.read_bytes())
            sleep_until(self._plan.shutdown)
        finally:
            self._stopping.set()
            for process in self._processes.values():
                process.kill()

    def _keep_running(self, name: str, process: Process) -> None:
        process.start()
        process.lock.release()
        noted = 0
        while not self._stopping.wait(0.5):
            if name.startswith("worker") and (peak := process.peak_memory()) > noted:
                self._journal.add(event="memory", target=f"{self._name}/{name}", bytes=peak)
                noted = peak
            with process.lock:
                if (code := process.exit_code()) is not None and not self._stopping.is_set():
                    self._journal.add(event="exit", target=f"{self._name}/{name}", code=code, t0=now())
                    time.sleep(0.5)
                    process.start()

    def _play(self) -> None:
        playing, booted = [], now()
        for fault in schedule(self._plan):
            if fault.at < booted or fault.action in FROM_OUTSIDE:
                continue
            for target in fault.targets:
                machine, part = target.split("/")
                if machine == self._name:
                    sleep_until(fault.at)
                    playing.append(_in_background(self._strike, fault, part))
        for thread in playing:
            thread.join()
        sleep_until(self._plan.end)

    def _note_panics(self) -> None:
        for name, process in self._processes.items():
            with process.log.open(errors="replace") as log:
                for line in log:
                    if "panicked at" in line:
                        self._journal.add(event="panic", target=f"{self._name}/{name}", line=line[:500])

    def _strike(self, fault: Fault, part: str) -> None:
        began = now()
        if self._others[part].suffer(fault) if part in self._others else self._strike_process(fault, part):
            target = f"{self._name}/{part}"
            self._journal.add(event="fault", id=fault.id, kind=fault.kind, target=target, t0=began, t1=now())

    def _strike_process(self, fault: Fault, part: str) -> bool:
        process = self._processes["etcd" if part == "leader" else part]
        if (part == "leader" and not process.leads()) or not process.lock.acquire(timeout=0.1):
            return False
        try:
            return process.exit_code() is None and process.suffer(fault)
        finally:
            process.lock.release()


def _in_background(function, *arguments) -> threading.Thread:
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread
