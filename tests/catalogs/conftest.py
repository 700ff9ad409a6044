"""A lakehouse of real servers: Spark and Trino write, into Apache's REST catalog and a Hive Metastore."""

import contextlib
import datetime as dt
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest
import trino

from harness import Cluster, QueryFailed
from harness.cluster import DISTRIBUTE
from harness.services.hive_metastore import HiveMetastore
from harness.services.iceberg_rest import IcebergRest
from harness.tables.spark import small_spark
from harness.trino.server import small_trino


def plain(value: object) -> object:
    """One form for what any of the three clients gives."""
    match value:
        case dt.datetime(tzinfo=dt.tzinfo()):
            return value.astimezone(dt.UTC).replace(tzinfo=None)
        case dict():
            return sorted((plain(key), plain(item)) for key, item in value.items())
        case list() | tuple():
            return [plain(item) for item in value]
        case bytearray():
            return bytes(value)
    return value


class Lakehouse:
    """All three engines call the catalogs `lake` (REST) and `metastore`, but for Spark's own, which is the latter."""

    def __init__(self, session, trino_url: str, cluster: Cluster, metastore: HiveMetastore):
        self.session, self.cluster, self.metastore = session, cluster, metastore
        self._urls = {"trino": trino_url, "holdfast": cluster.urls()[0]}

    def spark(self, *statements: str) -> list:
        """The rows of the last."""
        return [self._sorted(self.session.sql(sql).collect()) for sql in statements][-1]

    def trino(self, *statements: str) -> list:
        return [self._ask("trino", sql) for sql in statements][-1]

    def holdfast(self, sql: str) -> list:
        return self._ask("holdfast", sql)

    def agree(self, engine, *queries: str) -> None:
        for sql in queries:
            expected = engine(sql)
            assert expected, f"{sql} gives no rows, and so proves little"
            assert self.holdfast(sql) == expected, sql

    def failure(self, sql: str) -> QueryFailed:
        with pytest.raises(QueryFailed) as raised:
            self.cluster.client().query(sql)
        return raised.value

    def connect(self, engine: str):
        return trino.dbapi.connect(self._urls[engine], user="ann", timezone="UTC")

    def _ask(self, engine: str, sql: str) -> list:
        return self._sorted(self.connect(engine).cursor().execute(sql).fetchall())

    @staticmethod
    def _sorted(rows: list) -> list:
        return sorted(plain(rows), key=repr)


@pytest.fixture(scope="session")
def lakehouse(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lakehouse]:
    """Put its tests in the xdist_group "lakehouse", so that a run starts only one."""
    folder = tmp_path_factory.mktemp("lakehouse")
    rest, hive = IcebergRest(folder / "rest"), HiveMetastore(folder / "hive")
    files, thrift = {"fs.hadoop.enabled": True}, {"hive.metastore.uri": hive.url}
    for_trino = {
        "lake": {"connector.name": "iceberg", "iceberg.catalog.type": "rest", "iceberg.rest-catalog.uri": rest.url},
        "metastore": {"connector.name": "hive", "hive.timestamp-precision": "MICROSECONDS", **thrift},
    }
    for_spark = {"lake": {"type": "rest", "uri": rest.url}, "hive_iceberg": {"type": "hive", "uri": hive.url}}
    catalogs = [f"lake={rest.url}?nested-namespaces=true", f"metastore={hive.url}"]
    catalogs += [f"{name}={hive.url}?recursive-directories={it}" for name, it in [("deep", "true"), ("flat", "false")]]
    for unit in ("milliseconds", "microseconds", "nanoseconds"):
        for_trino[unit] = for_trino["metastore"] | {"hive.timestamp-precision": unit.upper()}
        catalogs.append(f"{unit}={hive.url}?timestamp-precision={unit}")
    with contextlib.ExitStack() as stack, ThreadPoolExecutor() as pool:
        trino_server = small_trino(folder / "trino", {name: it | files for name, it in for_trino.items()})
        starting = [pool.submit(stack.enter_context, server) for server in (trino_server, rest, hive)]
        session = stack.enter_context(small_spark(folder / "spark", for_spark, hive.url))
        settings = DISTRIBUTE | {"catalog": catalogs, "external_location": tmp_path_factory.getbasetemp()}
        cluster = stack.enter_context(Cluster(folder / "cluster", None, coordinator=settings))
        trino_url, *_ = [server.result() for server in starting]
        house = Lakehouse(session, trino_url, cluster.start(workers=2), hive)
        house.spark("CREATE NAMESPACE lake.db", "CREATE DATABASE db")
        yield house
