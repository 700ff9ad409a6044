"""Fixtures for every test. Those of session scope are shared by the tests of one process: do them no harm."""

import contextlib
import itertools
import resource
import zlib
from collections.abc import Callable, Iterator
from pathlib import Path

import duckdb
import pytest

from harness import Cluster, History, Oracle, environment, tpc
from harness.cluster.machines import SmallMachines
from harness.cluster.security import Security
from harness.services.etcd import Etcd
from harness.services.iceberg_rest import IcebergRest
from harness.services.s3 import S3
from harness.services.store_proxy import StoreProxy
from harness.system.files import let_globs_pass_over_missing_folders
from harness.trino.server import small_trino
from harness.workloads.load import Load, mixed_queries
from harness.workloads.stalled import StalledScan

# A busy machine can keep a healthy node silent for longer than the failure detectors allow by default, which adds a
# fault that no test asked for. So nodes get these settings. One that is killed is still noticed at once.
PATIENT_DETECTORS = {"HOLDFAST_SUSPECT_AFTER_MS": "9000", "HOLDFAST_TAKEOVER_AFTER_MS": "30000"}
# These files and folders keep the defaults: their tests make nodes silent, or run the product as it is shipped.
DEFAULT_DETECTORS_IN = {
    "faults",
    "known_issues",
    "test_acceptance.py",
    "test_bench.py",
    "test_cache.py",
    "test_demo.py",
    "test_deploy.py",
    "test_harness.py",
    "test_own_python.py",
    "test_readme.py",
    "test_up.py",
}
# Except for these fault tests, which count reruns or takeovers, and make no node silent. Those of them that take
# the parameter `detectors` also run with "default", and then assert only what a false suspicion cannot change.
PATIENT_DETECTORS_IN = {
    "test_cascade.py",
    "test_iceberg_faults.py",
    "test_notices.py",
    "test_shapes_in_flight.py",
    "test_write_behind.py",
}
# The tests of these files and folders repeat queries in order to have their work done again, so their nodes reuse none.
# `--with-reuse` runs them on the default.
NO_REUSE_IN = {
    "faults",
    "known_issues",
    "test_acceptance.py",
    "test_admission.py",
    "test_bill.py",
    "test_bounds.py",
    "test_cache.py",
    "test_compression.py",
    "test_console.py",
    "test_deploy.py",
    "test_failover.py",
    "test_kubernetes.py",
    "test_limits.py",
    "test_lineage.py",
    "test_memory.py",
    "test_planning_limits.py",
    "test_runaways.py",
    "test_sharing.py",
    "test_sqllogic.py",
    "test_under_load.py",
    "test_upgrade.py",
}
# The tests of an xdist_group run in turn. These groups would take too long, so each is cut into so many.
PARTS_OF_GROUPS = {"rest-commits": 6, "shared_files": 2}


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--with-reuse", action="store_true", help="leave reuse on in every test")


def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Function]) -> None:
    for item in items:
        group = item.get_closest_marker("xdist_group")
        if parts := group and PARTS_OF_GROUPS.get(group.args[0]):
            item.add_marker(pytest.mark.xdist_group(f"part{zlib.crc32(item.nodeid.encode()) % parts}"))
    if config.getoption("with_reuse"):
        # A `Load` repeats a few queries, so with reuse no fault would meet any work. The independent check has both.
        items[:] = [
            it for it in items if not it.get_closest_marker("repeats_work") and "new_load" not in it.fixturenames
        ]


def pytest_configure() -> None:
    environment.isolate()
    let_globs_pass_over_missing_folders()
    # Some tests open 800 connections, and a process keeps a socket for each port that its earlier tests have used.
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max(soft, min(hard, 8192)), hard))


@pytest.hookimpl(wrapper=True)
def pytest_runtest_protocol(item: pytest.Item) -> Iterator[None]:
    """Chooses the settings of failure detectors and of reuse. A fixture would come too late for shared clusters."""
    keeps_defaults = {item.path.name, item.path.parent.name} & DEFAULT_DETECTORS_IN
    asks_for_defaults = hasattr(item, "callspec") and item.callspec.params.get("detectors") == "default"
    is_patient = (item.path.name in PATIENT_DETECTORS_IN or not keeps_defaults) and not asks_for_defaults
    with pytest.MonkeyPatch.context() as patch:
        for name, value in PATIENT_DETECTORS.items() if is_patient else ():
            patch.setenv(name, value)
        if {item.path.name, item.path.parent.name} & NO_REUSE_IN and not item.config.getoption("with_reuse"):
            patch.setenv("HOLDFAST_REUSE", "off")
        return (yield)


@pytest.fixture(scope="session")
def tpch() -> Path:
    """TPC-H at scale factor 0.1, in many files."""
    return tpc.scattered_tables("tpch", 0.1)


@pytest.fixture(scope="session")
def tpch_oracle(tpch: Path) -> Oracle:
    return Oracle(tpch)


@pytest.fixture(scope="session")
def etcd(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Etcd]:
    with Etcd(tmp_path_factory.mktemp("etcd")) as etcd:
        yield etcd


@pytest.fixture(scope="session")
def trino_url(tmp_path_factory: pytest.TempPathFactory) -> Iterator[str]:
    """A real Trino. Put its tests in the xdist_group "trino" or "sql", so that a run starts only two."""
    with small_trino(tmp_path_factory.mktemp("trino")) as url:
        yield url


@pytest.fixture(scope="session")
def s3(tmp_path_factory: pytest.TempPathFactory) -> Iterator[S3]:
    with S3(tmp_path_factory.mktemp("s3")) as s3:
        yield s3


@pytest.fixture(scope="session")
def iceberg_rest_server(tmp_path_factory: pytest.TempPathFactory) -> Iterator[IcebergRest]:
    with IcebergRest(tmp_path_factory.mktemp("iceberg-rest")) as server:
        yield server


@pytest.fixture(scope="module")
def iceberg_rest(iceberg_rest_server: IcebergRest) -> IcebergRest:
    """Apache's reference catalog. It is empty for each module, since a deletion of files checks every table."""
    iceberg_rest_server.clear()
    return iceberg_rest_server


@pytest.fixture(scope="session")
def tpch_on_s3(tpch: Path, s3: S3) -> str:
    return s3.upload(tpch)


@pytest.fixture
def proxy(tmp_path: Path, s3: S3) -> Iterator[StoreProxy]:
    """Before the shared S3. Give its `env` to a cluster as `env`, or as `worker_env` to leave coordinators alone."""
    with StoreProxy(tmp_path, s3.endpoint) as proxy:
        yield proxy


@pytest.fixture(scope="session")
def used_stores() -> list[str]:
    return []


@pytest.fixture
def services(etcd: Etcd, s3: S3, used_stores: list[str]) -> dict:
    """Options for a `Cluster` with a ledger and a store of its own, on the shared etcd and S3."""
    # The last test's store goes only now, when its nodes are surely gone. Together the stores would fill a disk.
    while used_stores:
        s3.erase(used_stores.pop())
    used_stores.append(s3.new_url())
    return {"ledger": etcd.new_url(), "store": used_stores[0], "env": s3.env}


@pytest.fixture
def new_cluster(tmp_path: Path) -> Iterator[Callable[..., Cluster]]:
    """Like `Cluster` without the folder. Its nodes are killed when the test ends."""
    numbers = itertools.count()
    with contextlib.ExitStack() as stack:
        yield lambda tables, **options: stack.enter_context(
            Cluster(tmp_path / f"cluster-{next(numbers)}", tables, **options)
        )


@pytest.fixture
def history(tmp_path: Path) -> Iterator[History]:
    """Give it to clients. It is checked against the promises when the test ends."""
    history = History()
    yield history
    history.save(tmp_path / "history.jsonl")
    history.check()


@pytest.fixture
def new_load(history: History, tpch_oracle: Oracle) -> Callable[..., Load]:
    """Takes a cluster on TPC-H, and the options of `Load`."""
    return lambda cluster, **options: Load(
        cluster.client(history=history), tpch_oracle, mixed_queries(), page_rows=20_000, **options
    )


@pytest.fixture
def stalled_scan(new_cluster, tpch_on_s3, services, s3, proxy, history) -> Callable[..., StalledScan]:
    """Takes the durability and the settings of the holder."""
    cluster = new_cluster(tpch_on_s3, **services, worker_env=proxy.env)
    return lambda durability, **holder: StalledScan(cluster, s3, proxy, history, durability, **holder)


@pytest.fixture
def small_machines() -> Iterator[Callable[..., SmallMachines]]:
    """Takes a cluster, and the memory of each node's machine."""
    with contextlib.ExitStack() as stack:
        yield lambda cluster, limit_bytes=1 << 30: stack.enter_context(SmallMachines(cluster, limit_bytes))


@pytest.fixture
def tables(tmp_path: Path) -> Path:
    (folder := tmp_path / "tables").mkdir()
    return folder


@pytest.fixture
def write_table(tables: Path) -> Callable[..., None]:
    """Adds the rows of a query of DuckDB's to `tables`."""

    def write(name: str, select: str, row_group_rows: int = 122_880) -> None:
        (tables / name).mkdir()
        with duckdb.connect(config={"threads": 2}) as db:
            db.sql(select).write_parquet(str(tables / name / "0.parquet"), row_group_size=row_group_rows)

    return write


@pytest.fixture
def security(tmp_path: Path) -> Security:
    return Security(tmp_path / "security")


@pytest.fixture
def cluster_with_users(new_cluster, tables: Path, security: Security) -> Callable[..., Cluster]:
    """A started cluster on `tables` with one coordinator, without TLS. Takes the options of `Cluster`."""

    def start(workers: int = 1, *, env=None, coordinator=None, worker=None, **options) -> Cluster:
        users = {"users": security.settings["users"]}
        settings = {"coordinator": users | (coordinator or {}), "worker": users | (worker or {})}
        cluster = new_cluster(tables, env=security.env | (env or {}), **settings, **options)
        return cluster.start(1, workers, token=security.tokens["root"])

    return start
