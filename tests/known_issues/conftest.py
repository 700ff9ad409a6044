"""Fixtures for the expected failures."""

import contextlib
from collections.abc import Callable, Iterator
from pathlib import Path

import duckdb
import pytest

from harness import Cluster
from harness.cluster.machines import SmallMachines
from harness.cluster.security import Security
from harness.known_issues import scene
from harness.services.s3 import s3_env


@pytest.hookimpl(wrapper=True)
def pytest_runtest_setup() -> Iterator[None]:
    """pytest would take a fixture's failed assertion for the expected one."""
    with scene():
        return (yield)


@pytest.fixture(autouse=True)
def no_cloud(monkeypatch: pytest.MonkeyPatch) -> None:
    """A node that is given no S3 service has made-up keys, and an endpoint at which nobody listens."""
    for name, value in s3_env("http://127.0.0.1:9").items():
        monkeypatch.setenv(name, value)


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
