"""Spark SQL, with an executor process for each of our workers. It always reads local files."""

import contextlib
import os
import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import pyarrow as pa

from harness.paths import CACHE, build_once

from ..cores import Cores, pinned
from ..options import Options
from ..site import Site

VERSION = "4.3.0"


class Spark:
    def __init__(self, session, cpus: list[int]):
        self._session, self._cpus = session, cpus

    def query(self, sql: str) -> pa.Table:
        return self._session.sql(sql).toArrow()

    def cpu_seconds(self) -> float:
        """Its processes come and go, so this counts whatever ran on its cores."""
        lines = (line.split() for line in Path("/proc/stat").read_text().splitlines())
        ticks = sum(sum(map(int, line[1:4])) for line in lines if line[0] in {f"cpu{cpu}" for cpu in self._cpus})
        return ticks / os.sysconf("SC_CLK_TCK")


@contextlib.contextmanager
def start_spark(options: Options, site: Site) -> Iterator[Spark]:
    sys.path.append(str(home()))
    os.environ.update(SPARK_HOME=str(home() / "pyspark"), SPARK_LOCAL_IP="127.0.0.1", SPARK_SCALA_VERSION="2.13")
    from pyspark import SparkContext
    from pyspark.sql import SparkSession

    cpus = Cores(options.workers, options.worker_cores).fleet
    number, unit = re.fullmatch(r"(\d+)([MG])iB", options.worker_memory).groups()
    mebibytes = int(number) * (1024 if unit == "G" else 1)
    settings = {
        "spark.master": f"local-cluster[{options.workers},{options.worker_cores},{mebibytes}]",
        "spark.executor.memory": f"{mebibytes}m",
        "spark.driver.memory": "8g",
        "spark.local.dir": str(site.scratch),
        "spark.sql.warehouse.dir": str(site.scratch / "warehouse"),
        "spark.sql.shuffle.partitions": 2 * len(cpus),
        "spark.sql.autoBroadcastJoinThreshold": "32m",
        "spark.sql.ansi.doubleQuotedIdentifiers": "true",
        "spark.locality.wait": "0s",
        "spark.ui.enabled": "false",
        "spark.ui.showConsoleProgress": "false",
        "spark.log.level": "ERROR",
    }
    with pinned(cpus), SparkSession.builder.config(map=settings).getOrCreate() as session:
        for table in site.folder.iterdir():
            if table.name != "dbgen_version":
                session.read.parquet(str(table)).createOrReplaceTempView(table.name)
        yield Spark(session, cpus)
    # Otherwise the next start would find this JVM warm.
    SparkContext._gateway.proc.kill()
    SparkContext._gateway = SparkContext._jvm = None


def home() -> Path:
    def build(folder: Path) -> None:
        install = [sys.executable, "-m", "pip", "install", "--quiet", "--target", folder, f"pyspark=={VERSION}"]
        subprocess.run(install, check=True)

    return build_once(CACHE / "spark", build)
