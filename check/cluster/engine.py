"""An engine machine: a coordinator and some workers, which reach the store through a faulty proxy."""

import hashlib
import signal
import time
from pathlib import Path

import requests

from check.bucket import WAREHOUSE, s3_env
from check.cluster.process import Process
from check.cluster.schedule import Fault
from check.journal import now, sleep_until
from check.plan import (
    ADMIN,
    ATTACKER,
    BUCKET,
    GUEST,
    RETENTION_SECONDS,
    SKEW_SECONDS,
    USERS,
    WORKER_MEMORY_BYTES,
    WORKERS_PER_MACHINE,
    Plan,
    spills,
    token,
)
from check.statements import CATALOG, EXPORTS, REST_CATALOG

SHORT_QUEUE = ("--max-running-adhoc=3", "--max-queued=3")
ANY_ZONE = ("--span-zones-after-seconds=0",)
# The tables are small, so tasks are made small too. Coordinators differ on purpose: one that takes a query over must
# keep to the cuts that were recorded, not make its own.
TUNINGS = (
    ["--split-bytes=400000", "--partition-bytes=400000", "--broadcast-bytes=20000", *SHORT_QUEUE],
    ["--split-bytes=250000", "--partition-bytes=1000000", "--broadcast-bytes=2000000", "--inline-result-bytes=0"],
    ["--split-bytes=700000", "--partition-bytes=200000", "--broadcast-bytes=20000", "--filter-bytes=0", *ANY_ZONE],
    ["--split-bytes=400000", "--partition-bytes=400000", "--stable"],
)
# One worker of each machine saves its outputs early. The other keeps them on its disk, and caches little.
WORKER_TUNINGS = (["--write-behind-after-ms=200"], ["--output-memory=1MiB", "--cache-memory=2MiB"])
SPILLING = ("--spill-bytes=64KiB",)
# The files are so small that a worker would otherwise read no page index or Bloom filter.
SKIPPING = ("--round-trip-bytes=0",)
# The low bandwidth makes queries last long enough for faults to find them, at no cost in processor time.
WORKER_SIZE = ("--cores=1", f"--memory={WORKER_MEMORY_BYTES}", "--bandwidth=8MiB")
# Each zone has a machine that spills and one that does not.
ZONES = ("north", "south", "south", "north")
ACCESS = f"""
[[rule]]
users = ["{GUEST}"]
table = "customers"
allow = ["read"]
hidden_columns = ["name"]

[[rule]]
users = ["{GUEST}"]
table = "shipments"
allow = ["read"]
filter = "port <> length(current_user) AND customer IN (SELECT id FROM holdfast.default.customers WHERE tier < 4)"
masks = {{ customer = "customer % 100", state = "substr(state, 1, 1) || '***'" }}
reuse = true

[[rule]]
users = ["{GUEST}"]
table = "*books_*"
allow = ["read"]
filter = "(balance + pin) % 3 > 0"
masks = {{ pin = "pin % 10" }}
reuse = true

[[rule]]
users = ["{GUEST}"]
catalog = "{CATALOG}"
allow = ["read"]

[[rule]]
users = ["{ATTACKER}"]
allow = ["read"]

[[rule]]
users = {list(USERS)}
allow = ["read", "write", "external_location"]
"""


class Node(Process):
    def __init__(self, plan: Plan, machine: str, role: str, index: int, options: list[str]):
        name = role if role == "coordinator" else f"{role}{index}"
        self.url = plan.url(plan.machines[machine], role, index)
        self._harsh = plan.harsh
        command = [
            str(plan.binary),
            role,
            f"--listen=0.0.0.0:{plan.port(role, index)}",
            f"--advertise={self.url}",
            f"--store=s3://{BUCKET}/store",
            f"--users={plan.data / 'users.toml'}",
            "--notice-seconds=3",
            *options,
        ]
        env = s3_env(plan.url("127.0.0.1", "proxy" if role == "coordinator" else "route", index))
        env["HOLDFAST_CLUSTER_SECRET"] = "a-secret-that-is-only-for-this-check"
        # Not the workers: libfaketime also shifts the clock of a thread's processor time, which they measure tasks by.
        env |= _clock(machine) if role == "coordinator" else {}
        super().__init__(command, plan.data / name, plan.out / f"{machine}-{name}.log", env)

    def suffer(self, fault: Fault) -> bool:
        if fault.action not in ("notice", "sigterm"):
            return super().suffer(fault)
        deadline, minds_a_crash = now() + fault.seconds, self._harsh
        if fault.action == "sigterm":
            self.signal(signal.SIGTERM)
        else:
            try:
                if not self._notify(max(1, round(fault.seconds))):
                    return False
            except requests.ReadTimeout:
                # It was sent, and a node that is still starting reads it later.
                minds_a_crash = True
        sleep_until(deadline)
        # It has crashed as it drained, unless the signal came before it could listen. Its machine will note that.
        if minds_a_crash and self.exit_code() not in (None, 0, -signal.SIGTERM):
            return True
        self.kill()
        time.sleep(0.5)
        self.start()
        return True

    def _notify(self, seconds: int) -> bool:
        headers = {"Authorization": f"Bearer {token(ADMIN)}"}
        try:
            return requests.post(f"{self.url}/v1/notice", json={"seconds": seconds}, headers=headers, timeout=2).ok
        except requests.ReadTimeout:
            raise
        except requests.RequestException:
            return False


def processes(plan: Plan, machine: str) -> dict[str, Process]:
    _write_users(plan)
    (plan.data / "access.toml").write_text(ACCESS)
    number = int(machine.removeprefix("engine"))
    members = ",".join(f"{address}:{plan.port('etcd')}" for address in plan.ledgers)
    coordinator = [
        f"--ledger=etcd://{members}",
        f"--tables=s3://{BUCKET}/tables",
        f"--catalog={CATALOG}={WAREHOUSE}",
        *([f"--catalog={REST_CATALOG}={plan.url(plan.store, 'catalog')}"] if plan.harsh else []),
        *(["--least-orphan-age-seconds=0"] if plan.harsh else []),
        f"--external-location=s3://{BUCKET}/{EXPORTS}",
        f"--access={plan.data / 'access.toml'}",
        f"--retention-seconds={RETENTION_SECONDS}",
        "--sweep-seconds=10",
        "--page-rows=250",
        "--single-task-bytes=50000",
        *TUNINGS[number % len(TUNINGS)],
    ]
    nodes = {"coordinator": Node(plan, machine, "coordinator", 0, coordinator)}
    join = ",".join(plan.url(address, "coordinator") for address in plan.engines)
    habits = [*(SPILLING if spills(machine) else ()), *(SKIPPING if number >= 2 else ())]
    habits.append(f"--zone={ZONES[number % len(ZONES)]}")
    for n in range(WORKERS_PER_MACHINE):
        options = [f"--join={join}", f"--data-dir={plan.data}/worker{n}", f"--pool={machine}", *WORKER_TUNINGS[n]]
        nodes[f"worker{n}"] = Node(plan, machine, "worker", n, [*options, *habits, *WORKER_SIZE])
    return nodes


def _clock(machine: str) -> dict[str, str]:
    if not (skew := SKEW_SECONDS[int(machine.removeprefix("engine")) % len(SKEW_SECONDS)]):
        return {}
    (library,) = Path("/usr/lib").glob("*/faketime/libfaketime.so.1")
    return {"LD_PRELOAD": str(library), "FAKETIME": f"{skew:+}", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}


def _write_users(plan: Plan) -> None:
    entries = []
    for user in (*USERS, GUEST, ATTACKER, ADMIN):
        digest = hashlib.sha256(token(user).encode()).hexdigest()
        entries.append(f'[[user]]\nname = "{user}"\ntoken_sha256 = "{digest}"\nadmin = {str(user == ADMIN).lower()}\n')
    (plan.data / "users.toml").write_text("\n".join(entries))
