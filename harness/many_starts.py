"""Starts and stops many coordinators under load, on etcd and S3. Then it backs the cluster up, and restores it.

    python -m harness.many_starts FOLDER [--starts N]

It exits with 0 if no coordinator was refused, and every query has its right answer before and after the restore.
"""

import argparse
import contextlib
import itertools
import random
import shutil
import subprocess
import threading
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .clients.client import Client
from .cluster import Cluster
from .paths import tool
from .services.etcd import Etcd
from .services.s3 import BUCKET, S3
from .system.process import free_port, wait_until
from .system.relay import Relay

SLOTS, SLOW_SLOTS, SLOW_LINK_SECONDS = 15, 5, 0.3
SWEEP_SECONDS, BACKUP_SECONDS = 5, 30


def statement(number: int) -> tuple[str, list[tuple[int, ...]]]:
    """The SQL of the query with this number, and its right answer. Every fourth one adds its number to a table."""
    if number % 4 == 0:
        return f"INSERT INTO w.default.numbers VALUES {number}", [(1,)]
    return f"SELECT sum(value) FROM range({number + 1})", [(number * (number + 1) // 2,)]


class Scene:
    def __init__(self, cluster: Cluster, etcd: Etcd, s3: S3):
        self.cluster, self.etcd, self.s3 = cluster, etcd, s3
        self.starts: list[str] = []
        self.answered: list[int] = []
        self.churn_ends, self.load_ends = threading.Event(), threading.Event()
        self.start_nodes()
        self.client.query("CREATE TABLE w.default.numbers (n int)")

    def start_nodes(self) -> None:
        self.door = self.cluster.add_coordinator(stable=True)
        self.cluster.start(0, 2)
        self.client = Client([self.door.url], patience=120)

    def ask(self, number: int) -> None:
        sql, rows = statement(number)
        assert self.client.query(sql, id=f"q{number}").rows == rows, f"q{number} has a wrong answer"

    def load(self) -> None:
        try:
            for number in itertools.takewhile(lambda _: not self.load_ends.is_set(), itertools.count()):
                self.ask(number)
                self.answered.append(number)
        finally:
            self.churn_ends.set()

    def churn(self, ledger: str, starts: int) -> None:
        """Replaces one coordinator again and again. One in ten is killed, and the others get SIGTERM."""
        port = free_port()
        try:
            while len(self.starts) < starts and not self.churn_ends.is_set():
                self.starts.append(ledger)
                node = self.cluster.add_coordinator(port=port, ledger=ledger)
                time.sleep(random.random() * (1 if ledger == self.cluster.ledger else 8))
                for each in node, self.door:
                    assert each.alive, f"{each} has exited: {each.process.tail(1)}"
                node.kill() if random.random() < 0.1 else node.process.stop()
        finally:
            self.churn_ends.set()

    def check_results(self, numbers: Iterable[int]) -> None:
        for number in numbers:
            assert self.client.result(f"q{number}").rows == statement(number)[1], f"q{number} has changed"
        rows = self.client.query("SELECT n FROM w.default.numbers ORDER BY n").rows
        assert rows == [(number,) for number in self.answered[::4]], "an INSERT is lost, or was made twice"

    def back_up(self, folder: Path) -> None:
        """As the manual says, with a slow copy of the store."""
        objects = self.s3.objects(self.cluster.store)
        time.sleep(BACKUP_SECONDS)
        for name in objects:
            with contextlib.suppress(self.s3.client.exceptions.NoSuchKey):
                data = self.s3.client.get_object(Bucket=BUCKET, Key=f"store/{name}")["Body"].read()
                (file := folder / "store" / name).parent.mkdir(parents=True, exist_ok=True)
                file.write_bytes(data)
        for words in ["get", "/holdfast/cluster/id"], ["snapshot", "save", str(folder / "etcd.db")]:
            run_tool("etcdctl", f"--endpoints={self.etcd.members[0].endpoint}", *words)

    def restore(self, folder: Path) -> None:
        for node in self.cluster.nodes:
            node.kill()
        for name in self.s3.objects(self.cluster.store):
            self.s3.client.delete_object(Bucket=BUCKET, Key=f"store/{name}")
        self.s3.upload(folder / "store", self.cluster.store)
        peers = ",".join(f"{member.name}={member.peer_url}" for member in self.etcd.members)
        for member in self.etcd.members:
            member.kill()
            shutil.rmtree(member.data_dir)
            own = [f"--name={member.name}", f"--data-dir={member.data_dir}"]
            urls = [f"--initial-cluster={peers}", f"--initial-advertise-peer-urls={member.peer_url}"]
            run_tool("etcdutl", "snapshot", "restore", str(folder / "etcd.db"), *own, *urls)
        for member in self.etcd.members:
            self.etcd.restart(member)
        self.etcd.leader()
        self.cluster.adopt()
        self.start_nodes()

    def check_history(self, numbers: list[int]) -> None:
        def has_one_row_each() -> bool:
            sql = "SELECT query_id, count(*) FROM system.runtime.history GROUP BY 1"
            return {(f"q{number}", 1) for number in numbers} <= set(self.client.query(sql).rows)

        wait_until(has_one_row_each, "one row of history for each query", interval=2)


def run_tool(name: str, *words: str) -> None:
    subprocess.run([tool(name), *words], check=True, capture_output=True)


def run(scene: Scene, slow_ledger: str, starts: int, backup: Path) -> None:
    ledgers = [slow_ledger] * SLOW_SLOTS + [scene.cluster.ledger] * (SLOTS - SLOW_SLOTS)
    with ThreadPoolExecutor(SLOTS + 1) as pool:
        load = pool.submit(scene.load)
        try:
            list(pool.map(scene.churn, ledgers, itertools.repeat(starts)))
            before_backup = list(scene.answered)
            time.sleep(2 * SWEEP_SECONDS)
            scene.back_up(backup)
            time.sleep(SWEEP_SECONDS)
        finally:
            scene.load_ends.set()
            slow = scene.starts.count(slow_ledger)
            print(f"{len(scene.starts)} starts, {slow} on the slow link; {len(scene.answered)} queries", flush=True)
        load.result()
    scene.check_results(scene.answered)
    print("Every query has its answer, and each INSERT was made once.", flush=True)

    scene.restore(backup)
    scene.check_results(before_backup)
    scene.check_history(before_backup)
    print(f"The restore has the answers and the history of all {len(before_backup)} earlier queries.", flush=True)
    for number in (later := scene.answered[len(before_backup) :]):
        scene.ask(number)
    scene.check_results(later)
    print(f"The {len(later)} later ones were sent again, and no INSERT was made twice.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="a new folder, for the data and the logs")
    parser.add_argument("--starts", type=int, default=1000)
    options = parser.parse_args()
    (folder := options.folder.resolve()).mkdir()
    with contextlib.ExitStack() as stack:
        etcd, s3 = stack.enter_context(Etcd(folder)), stack.enter_context(S3(folder / "s3"))
        relays = [stack.enter_context(Relay(member.endpoint)) for member in etcd.members]
        for relay in relays:
            relay.delay = SLOW_LINK_SECONDS
        settings = {"catalog": f"w=warehouse:s3://{BUCKET}/warehouse", "sweep_seconds": SWEEP_SECONDS}
        cluster = Cluster(folder, None, ledger=etcd.url, store=f"s3://{BUCKET}/store", env=s3.env, coordinator=settings)
        slow_ledger = "etcd://" + ",".join(relay.endpoint for relay in relays)
        run(Scene(stack.enter_context(cluster), etcd, s3), slow_ledger, options.starts, folder / "backup")


if __name__ == "__main__":
    main()
