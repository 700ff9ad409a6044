"""A ledger machine: one member of etcd. After losing its disk it is replaced as docs/ledger.md says."""

import os
import shutil
import time

import requests

from check.cluster.process import Process, program
from check.cluster.schedule import Fault
from check.plan import Plan


class Member(Process):
    def __init__(self, plan: Plan, machine: str):
        self._name = machine
        self._own = plan.url(plan.machines[machine], "etcd")
        self._others = [url for address in plan.ledgers if (url := plan.url(address, "etcd")) != self._own]
        self._peers = {f"ledger{n}": plan.url(address, "peer") for n, address in enumerate(plan.ledgers)}
        # These two outlive a power loss. The first says that the disk is not to be trusted, the second that the
        # cluster is no longer the one that was founded.
        self._lost = plan.data / "disk-lost"
        self._replaced = plan.data / "replaced"
        command = [
            program("etcd"),
            f"--name={machine}",
            "--data-dir=data",
            "--pre-vote",
            "--logger=zap",
            "--log-level=error",
            "--snapshot-count=5000",
            f"--listen-client-urls={plan.url('0.0.0.0', 'etcd')}",
            f"--advertise-client-urls={self._own}",
            f"--listen-peer-urls={plan.url('0.0.0.0', 'peer')}",
            f"--initial-advertise-peer-urls={self._peers[machine]}",
        ]
        super().__init__(command, plan.data / "etcd", plan.out / f"{machine}-etcd.log")

    def start(self) -> None:
        if self._lost.exists():
            while not self._become_new_member():
                time.sleep(0.5)
            self._empty_disk()
            self._replaced.touch()
            self._lost.unlink()
            self._sync_marks()
        peers = ",".join(f"{name}={url}" for name, url in self._peers.items())
        state = "existing" if self._replaced.exists() else "new"
        super().start([*self.command, f"--initial-cluster={peers}", f"--initial-cluster-state={state}"])

    def leads(self) -> bool:
        status = _call(self._own, "maintenance/status")
        return status is not None and status.get("leader") == status["header"]["member_id"]

    def suffer(self, fault: Fault) -> bool:
        if fault.action not in ("empty disk", "impostor"):
            return super().suffer(fault)
        # Losing two disks at once is outside the promise.
        if not all(_call(url, "kv/range", key="AA==") for url in [self._own, *self._others]):
            return False
        self._lost.touch()
        self._sync_marks()
        self.kill()
        self._empty_disk()
        if fault.action == "impostor":
            super().start([*self.command, f"--initial-cluster={self._name}={self._peers[self._name]}"])
        time.sleep(fault.seconds)
        self.kill()
        self.start()
        return True

    def _become_new_member(self) -> bool:
        peer = self._peers[self._name]
        for url in self._others:
            if listed := _call(url, "cluster/member/list"):
                for member in listed["members"]:
                    if peer in member["peerURLs"]:
                        _call(url, "cluster/member/remove", ID=member["ID"])
                if _call(url, "cluster/member/add", peerURLs=[peer]):
                    return True
        return False

    def _empty_disk(self) -> None:
        shutil.rmtree(self.folder, ignore_errors=True)

    def _sync_marks(self) -> None:
        folder = os.open(self._lost.parent, os.O_RDONLY)
        os.fsync(folder)
        os.close(folder)


def _call(url: str, method: str, **body) -> dict | None:
    try:
        answer = requests.post(f"{url}/v3/{method}", json=body, timeout=3)
        return answer.json() if answer.ok else None
    except requests.RequestException:
        return None
