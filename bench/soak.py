"""Whether memory, or the work for one statement, grows in a long run of dashboards, writes and upkeep."""

import itertools
import random
import re
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import FIRST_EXCEPTION, ThreadPoolExecutor, wait
from pathlib import Path
from urllib.parse import unquote

from harness import Cluster, QueryFailed, paths
from harness.services.etcd import Etcd
from harness.services.gateway import Answer, Gateway, Request
from harness.services.s3 import S3, s3_env
from harness.system.process import memory_bytes

from .figures import publish, table
from .options import Commands, Options, absolute, add_command, add_setting_options

REGIONS, ACCOUNTS = 100, 1000
UPKEEP = ["optimize", "optimize_manifests", "expire_snapshots(retention_threshold => '1m')"]


def add_commands(commands: Commands) -> None:
    parser = add_command(commands, "soak", run_soak)
    add = parser.add_argument
    add("--binary", type=absolute, default=paths.BINARY, help="the build to measure")
    add("--minutes", type=float, default=60, help="for which it runs")
    add("--periods", type=int, default=12, help="the rows of the report")
    add("--tiles", type=float, default=10, help="dashboard queries a second")
    add("--writes", type=float, default=2, help="INSERTs a second; MERGEs and COMMENTs are each a quarter of that")
    add_setting_options(add)


class Traffic:
    """Counts the coordinators' requests to the bucket, and the keys that their listings return."""

    def __init__(self, gateway: Gateway, warehouse: str):
        self._gateway, self._warehouse = gateway, warehouse.rpartition("/")[2]
        self._counts: Counter[str] = Counter()
        self._lock = threading.Lock()
        gateway.on("", self._count, float("inf"))

    def add(self, name: str, count: int = 1) -> None:
        with self._lock:
            self._counts[name] += count

    def take(self) -> dict[str, float]:
        """The counts for each statement, since the last call. It prints them by kind and folder."""
        with self._lock:
            counts, self._counts = self._counts, Counter()
        names = [f"{place} {what}" for place in ("warehouse", "store") for what in ("requests", "keys")]
        statements = max(counts["statements"], 1)
        print({name: round(count / statements, 2) for name, count in sorted(counts.items()) if name.endswith("/")})
        return {"statements": statements} | {name: counts[name] / statements for name in names}

    def _count(self, request: Request) -> Answer:
        self._gateway.seen.clear()
        answer, place = request.forward(), "warehouse" if self._warehouse in str(request) else "store"
        self.add(f"{place} requests")
        self.add(f"{place} {_kind_of(request)}")
        if "list-type" in request.path:
            self.add(f"{place} keys", keys := answer.body.count(b"<Key>"))
            pattern = rb"<Key>\w+/(\w+/)" if place == "store" else rb"<Key>[^<]*/([a-z_.]+/)"
            if folder := re.search(pattern, answer.body):
                self.add(f"{place} keys {folder[1].decode()}", keys)
        return answer


def _kind_of(request: Request) -> str:
    """Its method and folders, without the names of queries and tables: `LIST archive/runs/`."""
    prefix = re.search(r"[?&]prefix=([^&]*)", request.path)
    key = unquote(prefix[1]) if prefix else request.path.partition("?")[0].split("/", 2)[-1]
    folders = [name for name in key.split("/")[1:-1] if re.fullmatch(r"[a-z_.-]+", name)]
    return f"{'LIST' if prefix else request.method} {'/'.join(folders)}/"


class Workload:
    """A table of events that grows, and one of accounts whose rows change. Each answer is checked."""

    def __init__(self, cluster: Cluster, traffic: Traffic):
        self._client, self._traffic = cluster.client(patience=300), traffic
        self._inserted = self._merged = 0
        self._run("CREATE TABLE events (batch bigint, region bigint, amount bigint)")
        self._run(f"CREATE TABLE accounts AS SELECT value AS id, 0 * value AS visits FROM range({ACCOUNTS})")

    def tile(self) -> None:
        least, region = self._inserted, int(REGIONS * random.random() ** 3)
        [(count,)] = self._run(
            f"SELECT count(*) FROM events JOIN accounts ON region = id WHERE region = {region} AND amount >= 0",
            "dashboard",
        )
        assert least <= count <= self._inserted + 1, f"{count} events after {least} INSERTs"

    def insert(self) -> None:
        self._run(f"INSERT INTO events SELECT {self._inserted}, value, value % 7 FROM range({REGIONS})")
        self._inserted += 1

    def merge(self) -> None:
        source = f"(VALUES {random.randrange(ACCOUNTS)}) s(id)"
        self._merged += self._run_unless_conflict(
            f"MERGE INTO accounts a USING {source} ON a.id = s.id WHEN MATCHED THEN UPDATE SET visits = visits + 1"
        )
        assert self._run("SELECT sum(visits) FROM accounts") == [(self._merged,)]

    def comment(self) -> None:
        self._run_unless_conflict(f"COMMENT ON TABLE events IS 'has {self._inserted} batches'")

    def upkeep(self) -> None:
        for name, procedure in itertools.product(("events", "accounts"), UPKEEP):
            self._run_unless_conflict(f"ALTER TABLE {name} EXECUTE {procedure}")

    def _run_unless_conflict(self, sql: str) -> bool:
        try:
            self._run(sql)
        except QueryFailed as failure:
            if "CONFLICT" not in failure.code:
                raise
            return False
        return True

    def _run(self, sql: str, query_class: str = "adhoc") -> list[tuple]:
        self._traffic.add("statements")
        return self._client.query(sql, catalog="w", schema="default", query_class=query_class).rows


def run_soak(options: Options) -> bool:
    """Dashboards, writes and upkeep on etcd and a bucket: memory, and requests and listed keys for each statement."""
    with (
        tempfile.TemporaryDirectory() as scratch,
        Etcd(Path(scratch), members=1) as etcd,
        S3(Path(scratch) / "s3") as s3,
        Gateway(s3.endpoint) as gateway,
        Cluster(
            options.out,
            None,
            ledger=etcd.new_url(),
            store=s3.new_url(),
            env=s3_env(gateway.url),
            worker_env=s3.env,
            coordinator={"catalog": f"w=warehouse:{(warehouse := s3.new_url())}", "reuse": "account"}
            | dict(options.set),
            worker={"memory": "1GiB"} | dict(options.worker_set),
            binary=options.binary,
        ) as cluster,
    ):
        traffic = Traffic(gateway, warehouse)

        def measure() -> dict[str, float]:
            memory = {
                f"{it.role} {n}, MiB": memory_bytes(it.pid, "RssAnon") >> 20 for n, it in enumerate(cluster.nodes)
            }
            return memory | {"keys in etcd": len(etcd.list_keys())} | traffic.take()

        periods = _soak(options, Workload(cluster.start(2, 2), traffic), measure)
    report = table(list(periods[0]), [list(period.values()) for period in periods])
    publish(options.out, [report, "Requests and listed keys are the coordinators', for each statement."], periods)
    return True


def _soak(options: Options, workload: Workload, measure: Callable[[], dict[str, float]]) -> list[dict[str, float]]:
    """Ends with an exception as soon as a statement fails, or an answer is wrong."""

    def repeat(action: Callable[[], None], per_second: float) -> None:
        due = time.monotonic()
        while not stopped.wait(due - time.monotonic()):
            due = time.monotonic() + 1 / per_second
            action()

    rates = [(workload.insert, options.writes), (workload.upkeep, 1 / 60), *[(workload.tile, options.tiles / 8)] * 8]
    rates += [(workload.merge, options.writes / 4), (workload.comment, options.writes / 4)]
    stopped, minutes, periods = threading.Event(), options.minutes / options.periods, []
    with ThreadPoolExecutor(len(rates)) as pool:
        clients = [pool.submit(repeat, *rate) for rate in rates]
        try:
            for period in range(1, options.periods + 1):
                for failed in wait(clients, 60 * minutes, FIRST_EXCEPTION).done:
                    failed.result()
                periods.append({"minute": round(period * minutes)} | measure())
                print(", ".join(f"{name}: {value:.4g}" for name, value in periods[-1].items()))
        finally:
            stopped.set()
    return periods
