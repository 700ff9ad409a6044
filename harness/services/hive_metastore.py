"""A real Hive Metastore, on Derby."""

import contextlib
import socket
from pathlib import Path
from typing import Self

from .. import maven
from ..system.process import Process, free_port
from .iceberg_rest import HADOOP, SMALL_JVM

HIVE = "2.3.10"


def jars() -> Path:
    return maven.jars(
        "hive-metastore",
        [f"org.apache.hive:hive-metastore:{HIVE}", "com.lmax:disruptor:3.4.4", *HADOOP],
        alone=[f"org.apache.hive:hive-exec:{HIVE}"],
        without=["org.apache.hbase:*", "co.cask.tephra:*", "org.apache.hadoop:*"],
    )


class HiveMetastore:
    """Its tables are in the folder `warehouse`. `url` is for --catalog. It keeps both over a restart."""

    def __init__(self, folder: Path):
        self._folder, self._port = folder, free_port()
        self.warehouse = folder / "warehouse"
        self.url = f"thrift://127.0.0.1:{self._port}"

    def __enter__(self) -> Self:
        self.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.process.kill()

    def start(self) -> None:
        settings = {
            "datanucleus.schema.autoCreateAll": "true",
            "hive.metastore.disallow.incompatible.col.type.changes": "false",
            "hive.metastore.schema.verification": "false",
            "hive.metastore.warehouse.dir": f"file://{self.warehouse}",
        }
        options = [*SMALL_JVM, *(f"-D{name}={value}" for name, value in settings.items()), "-cp", f"{jars()}/*"]
        server = ["org.apache.hadoop.hive.metastore.HiveMetaStore", "-p", self._port]
        self.process = Process(["java", *options, *server], self._folder / "metastore.log")
        self.process.wait_for(self._listens, "the metastore listened")

    def _listens(self) -> bool:
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", self._port)):
            return True
        return False
