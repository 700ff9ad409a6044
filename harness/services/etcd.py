"""A real etcd cluster."""

import shutil
import signal
import subprocess
import uuid
from pathlib import Path
from typing import Self

from ..paths import tool
from ..system.network import Host, Network
from ..system.process import Process, free_port, wait_until
from ..system.wire import Connections, answers


class Member:
    def __init__(self, folder: Path, name: str, address: str, host: Host | None, ports: tuple[int, int] | None = None):
        client_port, peer_port = ports or (free_port(), free_port())
        self.name, self.host = name, host
        self.data_dir = folder / name
        self.endpoint = f"{address}:{client_port}"
        self.url = f"http://{self.endpoint}"
        self.peer_url = f"http://{address}:{peer_port}"
        self.process: Process | None = None

    def start(self, peers: str, state: str, *flags: str) -> None:
        command = [
            *(self.host.enter if self.host else []),
            tool("etcd"),
            f"--name={self.name}",
            f"--data-dir={self.data_dir}",
            f"--listen-client-urls={self.url}",
            f"--advertise-client-urls={self.url}",
            f"--listen-peer-urls={self.peer_url}",
            f"--initial-advertise-peer-urls={self.peer_url}",
            f"--initial-cluster={peers}",
            f"--initial-cluster-state={state}",
            "--pre-vote",
            "--snapshot-count=5000",
            *flags,
        ]
        self.process = Process(command, self.data_dir.with_suffix(".log"), env={"GOMAXPROCS": "4"})

    def kill(self) -> None:
        self.process.kill()

    def freeze(self) -> None:
        self.process.signal(signal.SIGSTOP)

    def thaw(self) -> None:
        self.process.signal(signal.SIGCONT)

    def healthy(self) -> bool:
        return answers(self.url, "/health")

    def status(self) -> dict:
        return Connections().request("POST", self.url, "/v3/maintenance/status", {}).json()


class Etcd:
    """`url` is the value for --ledger. With a `network`, each member gets a host of its own there."""

    def __init__(self, folder: Path, *, members: int = 3, address: str = "127.0.0.1", network: Network | None = None):
        hosts = [network.add_host() if network else None for _ in range(members)]
        self.members = [Member(folder, f"etcd-{n}", h.address if h else address, h) for n, h in enumerate(hosts)]
        self.url = "etcd://" + ",".join(member.endpoint for member in self.members)
        self._peers = ",".join(f"{member.name}={member.peer_url}" for member in self.members)

    def __enter__(self) -> Self:
        for member in self.members:
            member.start(self._peers, "new")
        for member in self.members:
            member.process.wait_for(member.healthy, "etcd had a leader")
        return self

    def __exit__(self, *_: object) -> None:
        for member in self.members:
            member.kill()
            shutil.rmtree(member.data_dir, ignore_errors=True)

    def new_url(self) -> str:
        """A ledger that nobody else uses."""
        return f"{self.url}/{uuid.uuid4().hex[:12]}"

    def list_keys(self, url: str | None = None) -> list[str]:
        """Those of the ledger that `new_url` gave, or else of all ledgers."""
        prefix = f"/{url.rpartition('/')[2]}/" if url else "/"
        return wait_until(lambda: self.control("get", "--prefix", "--keys-only", prefix), "etcd's keys").split()

    def leader(self) -> Member:
        def find() -> Member | None:
            statuses = [(member, member.status()) for member in self.members if member.healthy()]
            return next((m for m, status in statuses if status.get("leader") == status["header"]["member_id"]), None)

        return wait_until(find, "an etcd leader")

    def restart(self, member: Member, *flags: str) -> None:
        """Brings a killed member back with its disk."""
        member.start(self._peers, "existing", *flags)

    def replace(self, member: Member) -> None:
        """Brings a killed member back with an empty disk, the only safe way: as a new member."""
        shutil.rmtree(member.data_dir)
        listed = wait_until(lambda: self.control("member", "list"), "etcd's member list")
        old_id = next(line.split(",")[0] for line in listed.splitlines() if member.peer_url in line)
        # etcd refuses to change its members until the others have been in touch for a few seconds.
        for change in (["remove", old_id], ["add", member.name, f"--peer-urls={member.peer_url}"]):
            wait_until(lambda change=change: self.control("member", *change), f"member {change}", interval=0.5)
        member.start(self._peers, "existing")
        member.process.wait_for(member.healthy, "the new member had caught up")

    def control(self, *arguments: str) -> str | None:
        """What etcdctl printed, or None if it failed."""
        endpoints = ",".join(member.endpoint for member in self.members if member.process.alive)
        done = subprocess.run([tool("etcdctl"), f"--endpoints={endpoints}", *arguments], capture_output=True, text=True)
        return done.stdout if done.returncode == 0 else None
