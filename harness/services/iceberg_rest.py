"""Apache Iceberg's own REST catalog server, the reference for the protocol. It asks nobody to sign in."""

import contextlib
import sqlite3
import urllib.request
from pathlib import Path
from typing import Self

from pyiceberg.catalog.rest import RestCatalog

from .. import maven
from ..system.process import Process, free_port

# The last release whose server ignores idempotency keys, and the first that heeds them.
ICEBERG, ICEBERG_WITH_KEYS = "1.10.1", "1.11.0"
JETTY = {
    ICEBERG: ["org.eclipse.jetty:jetty-servlet:11.0.26"],
    ICEBERG_WITH_KEYS: [
        "org.eclipse.jetty.ee10:jetty-ee10-servlet:12.1.8",
        "org.eclipse.jetty.compression:jetty-compression-server:12.1.8",
        "org.eclipse.jetty.compression:jetty-compression-gzip:12.1.8",
    ],
}
HADOOP = ["org.apache.hadoop:hadoop-client-api:3.4.1", "org.apache.hadoop:hadoop-client-runtime:3.4.1"]
# Starts soon, and leaves the cores to the tests.
SMALL_JVM = ["-Xmx1G", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-XX:ActiveProcessorCount=4"]


def jars(release: str = ICEBERG) -> Path:
    libraries = [*JETTY[release], "org.xerial:sqlite-jdbc:3.50.3.0", *HADOOP]
    fixtures = [f"iceberg-open-api:{release}:test-fixtures", f"iceberg-core:{release}:tests"]
    alone = [f"org.apache.iceberg:{artifact}" for artifact in fixtures]
    return maven.jars("iceberg-rest", [f"org.apache.iceberg:iceberg-core:{release}", *libraries], alone=alone)


class IcebergRest:
    """Its tables are in the folder `warehouse`. `url` is for --catalog. It keeps both over a restart.

    `over_hadoop`, it has no database, no views and no renames, and names metadata files v1, v2 and so on.
    `with_keys`, it heeds idempotency keys. It does not announce them, which a `Gateway` can do for it.
    """

    def __init__(self, folder: Path, *, over_hadoop: bool = False, with_keys: bool = False):
        self._release = ICEBERG_WITH_KEYS if with_keys else ICEBERG
        self._folder, self._port, self._over_hadoop = folder, free_port(), over_hadoop
        self.warehouse = folder / "warehouse"
        self.url = f"http://127.0.0.1:{self._port}"

    def __enter__(self) -> Self:
        self.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.process.kill()

    def start(self) -> None:
        self.warehouse.mkdir(parents=True, exist_ok=True)
        env = {
            "CATALOG_WAREHOUSE": f"file://{self.warehouse}",
            "CATALOG_REST_PORT": str(self._port),
            "CATALOG_URI": f"jdbc:sqlite:{self._folder}/catalog.db?journal_mode=WAL&busy_timeout=30000",
            # With a second connection to SQLite, it gives old answers after a restart.
            "CATALOG_CLIENTS": "1",
            # The one with views.
            "CATALOG_JDBC_SCHEMA__VERSION": "V1",
        }
        if self._over_hadoop:
            env["CATALOG_CATALOG__IMPL"] = "org.apache.iceberg.hadoop.HadoopCatalog"
        command = ["java", *SMALL_JVM, "-cp", f"{jars(self._release)}/*", "org.apache.iceberg.rest.RESTCatalogServer"]
        self.process = Process(command, self._folder / "rest.log", env=env)
        self.process.wait_for(self._answers, "the REST catalog answered")

    def clear(self) -> None:
        """Forgets every namespace, table and view, also one that the server cannot load. Their files stay."""
        with contextlib.closing(sqlite3.connect(self._folder / "catalog.db", timeout=30)) as database, database:
            database.execute("DELETE FROM iceberg_tables")
            database.execute("DELETE FROM iceberg_namespace_properties")

    def pyiceberg(self) -> RestCatalog:
        return RestCatalog("writer", uri=self.url)

    def _answers(self) -> bool:
        with contextlib.suppress(OSError), urllib.request.urlopen(f"{self.url}/v1/config", timeout=5):
            return True
        return False
