"""A real Spark, to write tables as its users do and to say what is in them."""

import contextlib
import os
import sys
from collections.abc import Iterator
from pathlib import Path

from .. import maven
from ..paths import python_package
from ..services.iceberg_rest import ICEBERG


def install() -> tuple[Path, Path]:
    """The latest Spark for which that release of Iceberg has a runtime."""
    runtime = f"org.apache.iceberg:iceberg-spark-runtime-4.0_2.13:{ICEBERG}"
    return python_package("pyspark==4.0.1"), maven.jars("iceberg-spark", [], alone=[runtime])


@contextlib.contextmanager
def small_spark(folder: Path, iceberg: dict[str, dict[str, str]], metastore: str | None = None) -> Iterator:
    """A session with these Iceberg catalogs, by their properties. Its own catalog is in the Hive `metastore`."""
    packages, jars = install()
    sys.path.append(str(packages))
    os.environ.update(SPARK_HOME=str(packages / "pyspark"), SPARK_LOCAL_IP="127.0.0.1")
    from pyspark import SparkContext
    from pyspark.sql import SparkSession

    settings = {
        "spark.master": "local[2]",
        "spark.driver.extraClassPath": f"{jars}/*",
        "spark.driver.extraJavaOptions": "-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=4",
        "spark.local.dir": str(folder),
        "spark.log.level": "ERROR",
        # The test metastore has no tables for locks.
        "spark.hadoop.iceberg.engine.hive.lock-enabled": "false",
        "spark.sql.extensions": "org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions",
        "spark.sql.session.timeZone": "UTC",
        "spark.sql.shuffle.partitions": 2,
        "spark.sql.warehouse.dir": str(folder / "warehouse"),
        "spark.ui.enabled": "false",
        "spark.ui.showConsoleProgress": "false",
    }
    if metastore:
        settings |= {"spark.sql.catalogImplementation": "hive", "spark.hadoop.hive.metastore.uris": metastore}
    for name, properties in iceberg.items():
        settings[f"spark.sql.catalog.{name}"] = "org.apache.iceberg.spark.SparkCatalog"
        settings |= {
            f"spark.sql.catalog.{name}.{key}": v for key, v in (properties | {"cache-enabled": "false"}).items()
        }
    try:
        with SparkSession.builder.config(map=settings).getOrCreate() as session:
            yield session
    finally:
        if SparkContext._gateway:
            SparkContext._gateway.proc.kill()
        SparkContext._gateway = SparkContext._jvm = None
