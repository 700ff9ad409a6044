"""What stands around a fleet on one machine: the ledger, the store and the tables."""

import contextlib
import itertools
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path

import pyarrow.parquet as pq

from harness.services.etcd import Etcd
from harness.services.iceberg_rest import IcebergRest
from harness.services.s3 import S3
from harness.services.store_proxy import CLOUD, StoreProxy
from harness.system.network import Network
from harness.tables import iceberg

from .cores import Cores, pinned
from .options import Options

# Counted across sites, because one command may open several that keep their logs in the same folder.
_FLEET_NUMBERS = itertools.count()

# Copies a site's folder to its S3 service, and returns the URL.
Upload = Callable[["Site"], str]


class Site:
    """Serves one fleet after another. `folder` holds the tables, and `tables` is where nodes find them."""

    def __init__(
        self,
        stack: contextlib.ExitStack,
        options: Options,
        folder: Path,
        network: Network | None,
        upload: Upload | None,
    ):
        self.folder, self.network, self.tables = folder, network, str(folder)
        self.etcd = self.s3 = self.proxy = None
        self.env: dict[str, str] = {}
        self._logs = options.out / "logs"
        self.scratch = _temporary_folder(stack, options.scratch)
        address = network.address if network else "127.0.0.1"
        if options.ledger == "etcd":
            self.etcd = stack.enter_context(Etcd(_temporary_folder(stack, None), address=address))
        if options.store != "folder":
            self.s3 = stack.enter_context(S3(self.scratch, address=address))
            self.tables = upload(self) if upload else self.s3.upload(folder)
            self.proxy = stack.enter_context(StoreProxy(self.scratch, self.s3.endpoint, address=address))
            self.set_latency(options.store == "cloud")
            self.env = self.proxy.env
        if getattr(options, "rest_catalog", False):
            self._put_behind_a_catalog(stack)

    def _put_behind_a_catalog(self, stack: contextlib.ExitStack) -> None:
        """The very same files become Iceberg tables."""
        if self.s3:
            catalog, url, login = iceberg.rest_catalog(self.s3)
            self.env = self.env | login
        else:
            server = stack.enter_context(IcebergRest(self.scratch / "catalog"))
            catalog, url = server.pyiceberg(), f"{server.url}?"
            catalog.create_namespace(iceberg.NAMESPACE)
        for table in self.folder.iterdir():
            files = sorted(table.rglob("*.parquet"))
            created = catalog.create_table((iceberg.NAMESPACE, table.name), pq.read_schema(files[0]))
            created.add_files([f"{self.tables}/{file.relative_to(self.folder)}" for file in files])
        self.tables = f"{url}&namespace={iceberg.NAMESPACE}"

    def set_latency(self, is_clouds: bool) -> None:
        if self.proxy:
            self.proxy.set(**CLOUD if is_clouds else {})

    def new_log_folder(self, name: str) -> Path:
        return self._logs / f"{next(_FLEET_NUMBERS)}-{name}"

    def store_requests(self) -> dict[str, int]:
        return self.proxy.counters() if self.proxy else {}


def _temporary_folder(stack: contextlib.ExitStack, parent: Path | None) -> Path:
    return Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="holdfast-bench-", dir=parent)))


@contextlib.contextmanager
def open_site(options: Options, tables: Path, *, hosts: bool = False, upload: Upload | None = None) -> Iterator[Site]:
    """The caller, as the client, runs on the spare cores meanwhile. With `hosts`, each node has a network namespace."""
    options.out.mkdir(parents=True, exist_ok=True)
    with contextlib.ExitStack() as stack:
        stack.enter_context(pinned(Cores(options.workers, options.worker_cores).spare))
        network = stack.enter_context(Network(options.out / "logs")) if hosts else None
        yield Site(stack, options, tables, network, upload)
