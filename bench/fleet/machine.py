"""One machine's part of the fleet: its services, its nodes, and the faults that fall on them."""

import os
import random
import shutil
import signal
import socket
import time
from collections.abc import Callable
from dataclasses import asdict
from pathlib import Path
from typing import Any

from ..churn import Fault
from ..reclaimer import Reclaimer
from .layout import Layout
from .processes import Process, Processes

NODE_PORTS = 7000
# Each second, which is 50 Mbit/s.
THIN_LINK = "6MB"


class Machine:
    def __init__(self, layout: Layout, name: str) -> None:
        self.layout, self.name, self._address = layout, name, socket.gethostbyname(name)
        self.dir, self.kit = Path(os.path.expandvars(layout.dir)), Path(layout.kit).resolve()
        self.has_store = layout.store_of(name) == name
        is_private = layout.bind == "0.0.0.0" and not layout.stores
        self.store_url = _url("127.0.0.1" if is_private else layout.store_of(name), layout.port)
        store = {"AWS_ENDPOINT_URL": self.store_url, "AWS_ALLOW_HTTP": "true", "AWS_REGION": "us-east-1"}
        keys = {"AWS_ACCESS_KEY_ID": "made-up", "AWS_SECRET_ACCESS_KEY": "made-up"}
        self.env = {**os.environ, **store, **keys}
        self.processes = Processes(self.dir, self.env)
        self.stable_url = _url(layout.coordinators[0], layout.stable_port)
        layout.results.mkdir(parents=True, exist_ok=True)

    def up(self) -> None:
        """Starts all but the workers."""
        if self.has_store:
            self._start_store()
        for member in _positions(self.layout.etcd, self.name):
            self._start_etcd(member)
        if self.layout.coordinators[0] == self.name:
            self._start_coordinator("stable", 0, self.layout.stable_port, "--stable")
        for slot in _positions(self.layout.coordinators[1:], self.name):
            self.start_node("coordinator", slot)

    def down(self) -> None:
        while processes := self.processes.running():
            for process in processes:
                process.kill()
            time.sleep(1)
        shutil.rmtree(self.dir, ignore_errors=True)

    def resize(self, each: int, seconds: float = 0) -> None:
        """Starts workers, or gives them notice, at random moments of that time, until this machine has `each`."""
        slots, workers = self._worker_slots(each), {it.slot: it for it in self.processes.running("worker")}
        changes = [slot for slot in slots if slot not in workers] + [slot for slot in workers if slot not in slots]
        began = time.time()
        for at, slot in zip(sorted(random.uniform(0, seconds) for _ in changes), changes, strict=True):
            time.sleep(max(began + at - time.time(), 0))
            if slot in workers:
                workers[slot].signal(signal.SIGTERM)
            else:
                self.start_node("worker", slot)

    def play(self, faults: list[Fault], start_at: float, wait: Callable[[], object]) -> list[dict[str, Any]]:
        """Inflicts the faults that fall on this machine's nodes until `wait` returns, and fills every slot again.

        Returns those faults. A link is thin from the worker's start, so that fault replaces the worker beforehand.
        """
        nodes = {(it.role, it.slot): it for role in ("worker", "coordinator") for it in self.processes.running(role)}
        throttled = []
        for fault in faults:
            if fault.kind == "throttle" and (slot := (fault.role, fault.slot)) in nodes:
                nodes[slot].kill()
                nodes[slot] = self.start_node(*slot, "--bandwidth", THIN_LINK)
                throttled.append(asdict(fault) | {"node": nodes[slot].id})
        first = dict(nodes)

        def start_node(role: str, slot: int) -> Any:
            return first.pop((role, slot), None) or self.start_node(role, slot)

        with Reclaimer(start_node, list(nodes), burial_seconds=10) as reclaimer:
            reclaimer.start = start_at
            reclaimer.play(fault for fault in faults if fault.kind != "throttle")
            wait()
        played = throttled + reclaimer.played
        taken = {fault["node"] for fault in played if fault["kind"] in ("notice", "vanish", "throttle")}
        for process in self.processes.running():
            if process.id in taken:
                process.kill()
        for slot, node in reclaimer.nodes.items():
            if node.id in taken or not node.alive:
                self.start_node(*slot)
        return played

    def start_node(self, role: str, slot: int, *more: str) -> Process:
        port = self._new_port()
        if role == "coordinator":
            return self._start_coordinator(role, slot, port)
        options = ["--join", self.stable_url, "--data-dir", self.dir / str(port), *self.layout.worker_options]
        return self._start_holdfast(role, slot, port, "worker", *options, *more)

    def _new_port(self) -> int:
        """A replacement has another address, as on a cloud. Appending is atomic, so each thread gets its own."""
        with open(self.dir / "starts", "ab", buffering=0) as starts:
            starts.write(b".")
            return self.layout.port + 100 + starts.tell() % NODE_PORTS

    def _worker_slots(self, each: int) -> range:
        """Slots are dealt to the machines in turn, so a fleet of any size has those from 0."""
        machines = self.layout.workers
        return range(machines.index(self.name), each * len(machines), len(machines))

    def _start_coordinator(self, role: str, slot: int, port: int, *options: str) -> Process:
        members = (_url(host, self.layout.port + 20 + n) for n, host in enumerate(self.layout.etcd))
        ledger = "etcd://" + ",".join(member.removeprefix("http://") for member in members)
        places = ["--ledger", ledger, "--tables", self.layout.tables]
        return self._start_holdfast(
            role, slot, port, "coordinator", *places, *options, *self.layout.coordinator_options
        )

    def _start_holdfast(self, role: str, slot: int, port: int, verb: str, *options: object) -> Process:
        url = _url(self._address, port)
        command = [self.kit / self.layout.binary, verb, "--listen", f"{self.layout.bind}:{port}", "--advertise", url]
        if role == "worker" and self.layout.core_each:
            cores = sorted(os.sched_getaffinity(0))
            command = ["taskset", "-c", str(cores[slot // len(self.layout.workers) % len(cores)]), *command]
        command += ["--store", "s3://run/1", "--allow-unauthenticated"]
        return self.processes.start(role, slot, [*command, *options], self.dir / str(port), url)

    def _start_store(self) -> None:
        layout, folder, keepers = self.layout, self.dir / "store", self.layout.stores or self.layout.workers
        peers = (f"{socket.gethostbyname(host)}:{layout.port + 1}" for host in [layout.names, *keepers])
        command = [self.kit / "store", "-listen", self.store_url.removeprefix("http://"), "-peers", ",".join(peers)]
        command += ["-peer", f"{layout.bind}:{layout.port + 1}", "-tables", self.kit / "tables", "-dir", folder]
        self.processes.start("store", 0, [*command, "-big", layout.copies], folder)

    def _start_etcd(self, member: int) -> None:
        layout, folder = self.layout, self.dir / f"etcd-{member}"
        peers = [_url(host, layout.port + 30 + n) for n, host in enumerate(layout.etcd)]
        url = _url(self._address, layout.port + 20 + member)
        options = {
            "name": f"e{member}",
            "data-dir": folder,
            "listen-client-urls": _url(layout.bind, layout.port + 20 + member),
            "advertise-client-urls": url,
            "listen-peer-urls": _url(layout.bind, layout.port + 30 + member),
            "initial-advertise-peer-urls": peers[member],
            "initial-cluster": ",".join(f"e{n}={peer}" for n, peer in enumerate(peers)),
        }
        command = [self.kit / "etcd", *(f"--{name}={value}" for name, value in options.items())]
        self.processes.start("etcd", member, command, folder, url)


def _url(host: str, port: int) -> str:
    return f"http://{socket.gethostbyname(host)}:{port}"


def _positions(hosts: list[str], host: str) -> list[int]:
    return [position for position, other in enumerate(hosts) if other == host]
