"""What the parts of the benchmark share: the report, the services and the nodes."""

import contextlib
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from harness import Cluster
from harness.services.etcd import Etcd
from harness.services.s3 import S3, s3_env
from harness.services.store_proxy import StoreProxy

from ..options import Options

# For nodes whose tables and store are on the disk. Nothing listens there.
NO_BUCKETS = s3_env("http://127.0.0.1:9")


@dataclass
class Report:
    figures: dict[str, list[float]] = field(default_factory=lambda: defaultdict(list))
    targets: dict[str, str] = field(default_factory=dict)
    faults: list[str] = field(default_factory=list)

    def add(self, name: str, value: float, target: str = "") -> None:
        print(f"{name}: {value:.2f}")
        self.figures[name].append(value)
        self.targets[name] = target

    @contextlib.contextmanager
    def timed(self, name: str, target: str = "") -> Iterator[None]:
        started = time.perf_counter()
        yield
        self.add(f"{name}, s", time.perf_counter() - started, target)

    def check(self, name: str, found: object, expected: object) -> None:
        if found != expected:
            self.faults.append(f"{name} gave {str(found)[:200]}, not {str(expected)[:200]}")


@dataclass
class Cloud:
    """Tables in a bucket with a cloud's latency, and three members of etcd."""

    etcd: Etcd
    s3: S3
    proxy: StoreProxy
    tables: str

    def settings(self) -> dict[str, Any]:
        return {"ledger": self.etcd.new_url(), "store": self.s3.new_url(), "env": self.proxy.env}


@contextlib.contextmanager
def cloud(options: Options, tables: Path) -> Iterator[Cloud]:
    folder = _new_folder(options)
    with Etcd(folder / "etcd") as etcd, S3(folder / "s3") as s3, StoreProxy(folder, s3.endpoint) as proxy:
        proxy.set(median_ms=options.store_ms, p99_ms=8 * options.store_ms)
        yield Cloud(etcd, s3, proxy, s3.upload(tables))


def nodes(options: Options, place: Cloud | Path, **settings: object) -> Cluster:
    """A cluster that is yet to be started. `settings` are those of its coordinators."""
    tables, services = (place.tables, place.settings()) if isinstance(place, Cloud) else (place, {"env": NO_BUCKETS})
    worker = {"cores": options.worker_cores, "memory": options.worker_memory, "cache_disk": "256MiB"}
    roles: dict[str, Any] = {"coordinator": dict(options.set) | settings, "worker": worker | dict(options.worker_set)}
    return Cluster(_new_folder(options), tables, binary=options.binary, **roles, **services)


def workers_cpu_seconds(cluster: Cluster) -> float:
    return float(sum(worker.cpu_seconds() for worker in cluster.workers))


def _new_folder(options: Options) -> Path:
    options.out.mkdir(parents=True, exist_ok=True)
    return Path(tempfile.mkdtemp(dir=options.out))
