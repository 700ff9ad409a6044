"""Trino, from its Maven artifact: streaming as it ships, or with task retries over a spooled exchange."""

import contextlib
import itertools
import re
from collections.abc import Callable, Iterator, Mapping

import pyarrow as pa
import trino

from harness import History, Node, Oracle, wait_until
from harness.system.process import Process, free_port
from harness.system.wire import Connections
from harness.trino import server as trino_server

from ..cores import Cores
from ..freight.queries import Query
from ..load import Retry, Sender
from ..options import Options
from ..site import Site

JVM = [
    "-XX:G1HeapRegionSize=32M",
    "-XX:+UseTransparentHugePages",
    # On two cores the JVM would have one optimizing compiler, which gets too small a share beside the query's threads.
    "-XX:CICompilerCount=4",
    "-XX:ReservedCodeCacheSize=512M",
    "-XX:PerMethodRecompilationCutoff=10000",
    "-XX:PerBytecodeRecompilationCutoff=10000",
    "-Djdk.nio.maxCachedBufferSize=2000000",
]
# By default it takes minutes to give up on a worker, which would be no contest.
QUICK_TO_NOTICE = {"query.remote-task.max-error-duration": "5s", "shutdown.grace-period": "1s"}
COORDINATOR = {
    "node-scheduler.include-coordinator": False,
    "scheduler.http-client.request-timeout": "4s",
    "scheduler.http-client.idle-timeout": "4s",
}
RETRIES = {
    "retry-policy": "TASK",
    "retry-initial-delay": "100ms",
    "task-retry-attempts-per-task": 20,
    "fault-tolerant-execution-task-memory": "1GB",
    "fault-tolerant-execution-exchange-encryption-enabled": False,
    "exchange.compression-codec": "LZ4",
    "fault-tolerant-execution-coordinator-task-memory": "256MB",
    # At the default of 512 MB, one worker would scan a small table alone.
    "fault-tolerant-execution-arbitrary-distribution-compute-task-target-size-min": "64MB",
    # Every task writes an object for each partition. The default of 50 is meant for more cores than a fleet here has.
    "fault-tolerant-execution-max-partition-count": 16,
}
SPELLINGS = {"md5": "lower(to_hex(md5(to_utf8({}))))", "ascii": "codepoint(CAST({} AS varchar(1)))"}


class TrinoNode(Node):
    def notice(self, seconds: float, *, token: str | None = None) -> None:
        give_notice(self.url)


class Trino:
    # A Trino cluster has one coordinator and does not outlive it, so it gets a stable machine.
    reclaimable_coordinators = 0

    def __init__(self, options: Options, site: Site, retries: bool, catalogs: Mapping[str, dict] | None = None):
        self._catalogs = {f"catalog/{name}": properties for name, properties in (catalogs or {}).items()}
        self._options, self._site, self._retries = options, site, retries
        self._cores = Cores(options.workers, options.worker_cores)
        self._logs, self._numbers = site.new_log_folder("trino"), itertools.count()
        self._address, self._port = site.network.address if site.network else "127.0.0.1", free_port()
        self.nodes: list[Node] = []

    def start_node(self, role: str, slot: int) -> Node:
        is_worker = role == "worker"
        folder = self._logs / f"{role}-{next(self._numbers)}"
        host = self._site.network.add_host() if is_worker and self._site.network else None
        address, port = host.address if host else self._address, free_port() if is_worker else self._port
        site = self._site
        exchange = (f"{site.tables}-exchange" if site.s3 else site.scratch / "exchange") if self._retries else None
        places = (f"{self._address}:{self._port}", site.env, f"local://{site.scratch}/metastore", exchange)
        trino_server.configure(folder, settings(address, port, *places) | self._catalogs)
        heap = self._options.worker_memory.removesuffix("iB") if is_worker else "8G"
        command = trino_server.command(f"-Xms{heap}", f"-Xmx{heap}", *JVM)
        coordinator_cpus = self._cores.fleet if self._options.fleet_cores_only else self._cores.spare
        cpus = self._cores.of_worker(slot) if is_worker else coordinator_cpus
        process = Process([*(host.enter if host else []), *command], folder / "log", cpus=cpus)
        if host and self._options.mbit:
            host.cap_bandwidth(self._options.mbit)
        self.nodes.append(TrinoNode(folder.name, f"http://{address}:{port}", role, process, None, host))
        return self.nodes[-1]

    def wait_joined(self) -> None:
        def all_joined() -> bool:
            for node in self.nodes:
                assert node.alive, node.process.tail()
            with contextlib.suppress(trino.exceptions.Error, trino.exceptions.HttpError):
                return len(self.query("SELECT * FROM system.runtime.nodes WHERE state = 'active'")) == len(self.nodes)
            return False

        wait_until(all_joined, "Trino's workers", timeout=600, interval=1)

    def wait_ready(self) -> None:
        self.wait_joined()
        site = self._site
        declare_tables(self.query, Oracle(site.folder), site.tables if site.s3 else f"local://{site.tables}")

    @contextlib.contextmanager
    def sender(self, history: History) -> Iterator[Sender]:
        yield sender(lambda query: self.query(query.sql))

    def query(self, sql: str) -> pa.Table:
        return query(self._address, self._port, sql)

    def cpu_seconds(self) -> float:
        return sum(node.cpu_seconds() for node in self.nodes)

    def worker_cpu_seconds(self) -> float:
        return sum(node.cpu_seconds() for node in self.nodes if node.role == "worker")


def query(address: str, port: int, sql: str) -> pa.Table:
    with trino.dbapi.connect(address, port, "bench", catalog="hive", schema="bench") as connection:
        cursor = connection.cursor().execute(_respell(sql))
        rows = cursor.fetchall()
        names = [column.name for column in cursor.description or ()]
    return pa.table([[row[n] for row in rows] for n in range(len(names))], names=names)


def sender(ask: Callable[[Query], pa.Table]) -> Sender:
    def send(query: Query, accepted: Callable[[], None]) -> pa.Table:
        try:
            table = ask(query)
        except trino.exceptions.TrinoUserError:
            raise
        # The client raises this base class, not TrinoInternalError, for a lost worker.
        except trino.exceptions.TrinoQueryError as error:
            raise Retry(error.error_name) from error
        # It lists files as it goes, so any that came before the end may be in the answer.
        accepted()
        return table

    return send


def give_notice(url: str) -> None:
    """Tells a worker to finish its tasks and to take no more."""
    reply = Connections().request("PUT", url, "/v1/info/state", "SHUTTING_DOWN", {"X-Trino-User": "bench"})
    # One that is still starting has other errors, and goes without a notice.
    assert reply.status != 403, reply.body


def declare_tables(query: Callable[[str], pa.Table], oracle: Oracle, root: str) -> None:
    """The oracle's tables, with the statistics that Trino's join ordering needs, unless the metastore has them."""
    if len(query("SHOW SCHEMAS LIKE 'bench'")):
        return
    query("CREATE SCHEMA bench")
    for (table,) in oracle.rows("SHOW TABLES"):
        columns = ", ".join(f"{name} {kind}" for name, kind, *_ in oracle.rows(f"DESCRIBE {table}"))
        if table != "dbgen_version":
            query(f"CREATE TABLE {table} ({columns}) WITH (format='PARQUET', external_location='{root}/{table}')")
            query(f"ANALYZE {table}")


def settings(
    address: str, port: int, coordinator: str, env: Mapping[str, str], metastore: str, exchange: object | None
) -> dict[str, dict]:
    """A node's files of properties. `coordinator` is a host and a port. With an `exchange`, tasks are retried."""
    is_worker = coordinator != f"{address}:{port}"
    config = {
        "coordinator": not is_worker,
        "node.environment": "bench",
        "node.internal-address": address,
        "node.bind-ip": address,
        "http-server.http.port": port,
        "http-server.log.enabled": False,
        "discovery.uri": f"http://{coordinator}",
        "plugin.dir": trino_server.home() / "plugin",
        "query.max-memory": "1TB",
        **({} if is_worker else COORDINATOR),
        **QUICK_TO_NOTICE,
        **(RETRIES if exchange else {}),
    }
    hive = {
        "connector.name": "hive",
        "hive.metastore": "file",
        "hive.metastore.catalog.dir": metastore,
        "hive.metastore-cache-ttl": "1h",
        "hive.non-managed-table-writes-enabled": True,
        "fs.native-local.enabled": True,
        "local.location": "/",
    }
    spool = {"exchange-manager.name": "filesystem", "exchange.base-directories": exchange}
    if env:
        keys = {"aws-access-key": "AWS_ACCESS_KEY_ID", "aws-secret-key": "AWS_SECRET_ACCESS_KEY"}
        keys |= {"endpoint": "AWS_ENDPOINT_URL", "region": "AWS_REGION"}
        s3 = {f"s3.{key}": env[variable] for key, variable in keys.items()} | {"s3.path-style-access": True}
        hive |= {"fs.native-s3.enabled": True, **s3}
        spool |= {f"exchange.{key}": value for key, value in s3.items()}
    # By default it lets nobody give a worker notice.
    files = {"config": config, "catalog/hive": hive, "access-control": {"access-control.name": "allow-all"}}
    return files | ({"exchange-manager": spool} if exchange else {})


@contextlib.contextmanager
def open_trino(
    options: Options, site: Site, *, retries: bool = False, catalogs: Mapping[str, dict] | None = None
) -> Iterator[Trino]:
    fleet = Trino(options, site, retries, catalogs)
    try:
        fleet.start_node("coordinator", 0)
        yield fleet
    finally:
        for node in fleet.nodes:
            node.kill()


def _respell(sql: str) -> str:
    """Rewrites calls of the functions that Trino spells differently, last first, so that each is met once."""
    # Trino does not group by an alias, as TPC-H's query 15 does.
    sql = re.sub(r"GROUP BY\s+supplier_no", "GROUP BY l_suppkey", sql)
    for call in reversed(list(re.finditer(rf"\b({'|'.join(SPELLINGS)})\(", sql))):
        depths = itertools.accumulate((char == "(") - (char == ")") for char in sql[call.end() :])
        end = call.end() + next(n for n, depth in enumerate(depths) if depth < 0)
        sql = sql[: call.start()] + SPELLINGS[call[1]].format(sql[call.end() : end]) + sql[end + 1 :]
    return sql
