"""A real Trino, from its Maven artifact. The tests use it as an oracle, and the benchmarks as a rival."""

import contextlib
import os
import subprocess
import tarfile
import zlib
from collections.abc import Iterator, Mapping
from pathlib import Path

from ..paths import CACHE, build_once
from ..system.process import Process, free_port, wait_until
from .answers import Endpoint

VERSION = 476
PLUGINS = ("hive", "iceberg", "exchange-filesystem", "memory", "tpch", "tpcds", "teradata-functions")
JVM = [
    "-XX:+ExitOnOutOfMemoryError",
    "-XX:+EnableDynamicAgentLoading",
    "-Djdk.attach.allowAttachSelf=true",
    "--add-modules=jdk.incubator.vector",
    "--enable-native-access=ALL-UNNAMED",
]


def home() -> Path:
    def build(folder: Path) -> None:
        artifact = f"-Dartifact=io.trino:trino-server:{VERSION}:tar.gz"
        subprocess.run(
            ["mvn", "--quiet", "--batch-mode", "dependency:copy", artifact, f"-DoutputDirectory={folder}"], check=True
        )
        archive = folder / f"trino-server-{VERSION}.tar.gz"
        parts = ("lib", "secrets-plugin", *(f"plugin/{name}" for name in PLUGINS))
        with tarfile.open(archive) as contents:
            wanted = tuple(f"trino-server-{VERSION}/{part}/" for part in parts)
            contents.extractall(
                folder, [member for member in contents if member.name.startswith(wanted)], filter="data"
            )
        archive.unlink()

    folder = CACHE / f"trino-{VERSION}-{zlib.crc32(repr(PLUGINS).encode()):08x}"
    return build_once(folder, build) / f"trino-server-{VERSION}"


def java() -> Path:
    """Trino needs Java 24 or later."""
    jdk = os.environ.get("HARNESS_TRINO_JAVA") or next(Path("/usr/lib/jvm").glob("*-25-*"), None)
    if jdk is None:
        raise FileNotFoundError("install Java 25, or set HARNESS_TRINO_JAVA to its home")
    return Path(jdk, "bin/java")


def command(*options: str) -> list[object]:
    """Starts a node in a folder that `configure` has filled."""
    classes = ["-cp", f"{home()}/lib/*", "io.trino.server.TrinoServer"]
    return [java(), *JVM, *options, "-Dconfig=etc/config.properties", *classes]


def configure(folder: Path, files: Mapping[str, Mapping[str, object]]) -> None:
    (folder / "etc/catalog").mkdir(parents=True)
    for name, properties in files.items():
        lines = (f"{key}={str(v).lower() if isinstance(v, bool) else v}\n" for key, v in properties.items())
        (folder / f"etc/{name}.properties").write_text("".join(lines))


@contextlib.contextmanager
def small_trino(folder: Path, more: Mapping[str, Mapping[str, object]] | None = None) -> Iterator[str]:
    """The URL of one node with the catalogs memory, tpch, tpcds and hive, and any `more`.

    If there are no more, HARNESS_TRINO_URL may name one that runs.
    """
    if not more and (url := os.environ.get("HARNESS_TRINO_URL")):
        yield url
        return
    port = free_port()
    url = f"http://127.0.0.1:{port}"
    config = {
        "node.environment": "oracle",
        "node.internal-address": "127.0.0.1",
        "node.bind-ip": "127.0.0.1",
        "http-server.http.port": port,
        "http-server.log.enabled": False,
        "discovery.uri": url,
        "plugin.dir": home() / "plugin",
        "task.concurrency": 2,
        # It would keep every query of the last quarter of an hour in its heap.
        "query.min-expire-age": "10s",
    }
    catalogs = {f"catalog/{name}": {"connector.name": name} for name in ("memory", "tpch", "tpcds")}
    catalogs["catalog/hive"] = {
        "connector.name": "hive",
        "hive.metastore": "file",
        "hive.metastore.catalog.dir": f"local://{folder}/metastore",
        "hive.timestamp-precision": "MICROSECONDS",
        "fs.native-local.enabled": True,
        "local.location": "/",
    }
    catalogs |= {f"catalog/{name}": properties for name, properties in (more or {}).items()}
    configure(folder, {"config": config, **catalogs})
    process = Process(command("-Xmx4G", "-XX:ActiveProcessorCount=4", "-Duser.timezone=UTC"), folder / "log")

    def answers() -> bool:
        assert process.alive, process.tail()
        with contextlib.suppress(OSError):
            return Endpoint(url).ask("SELECT count(*) FROM tpch.tiny.nation").error is None
        return False

    try:
        wait_until(answers, "Trino", timeout=600, interval=0.5)
        yield url
    finally:
        process.kill()
