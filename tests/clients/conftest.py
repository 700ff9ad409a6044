"""Trino's stock clients, against a cluster with users and TLS."""

import datetime as dt
from collections.abc import Iterator
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import Cluster
from harness.cluster.security import Security
from harness.trino.clients import Server

MOMENT = dt.datetime(2024, 2, 29, 23, 59, 58, 123456)
# One value of each type. The table `kinds` has a row of them, and a row of NULLs.
KINDS = {
    "yes": (pa.bool_(), True),
    "tiny": (pa.int8(), -128),
    "small": (pa.int16(), 32767),
    "medium": (pa.int32(), -7),
    "big": (pa.int64(), 2**63 - 1),
    "single": (pa.float32(), 1.5),
    "wide": (pa.float64(), 0.1),
    "money": (pa.decimal128(38, 10), Decimal("-1234567890123456789012345678.0123456789")),
    "words": (pa.string(), 'it\'s "日本"\n'),
    "bytes": (pa.binary(), b"\x00\xff"),
    "day": (pa.date32(), MOMENT.date()),
    "clock": (pa.time64("us"), MOMENT.time()),
    "moment": (pa.timestamp("us"), MOMENT),
    "instant": (pa.timestamp("us", "Europe/Paris"), MOMENT.replace(tzinfo=dt.UTC)),
    "list": (pa.list_(pa.date32()), [MOMENT.date(), None]),
    "lookup": (pa.map_(pa.int32(), pa.string()), {1: "one", 2: None}),
    "record": (pa.struct([("a", pa.int64()), ("b", pa.string())]), (1, "x")),
}


@pytest.fixture(scope="session")
def kinds() -> dict:
    return {name: value for name, (_, value) in KINDS.items()}


@pytest.fixture(scope="package")
def server(tmp_path_factory, tpch) -> Iterator[Server]:
    folder = tmp_path_factory.mktemp("clients")
    (folder / "tables/kinds").mkdir(parents=True)
    table = pa.table({name: pa.array([value, None], type) for name, (type, value) in KINDS.items()})
    pq.write_table(table, folder / "tables/kinds/0.parquet")
    for name in ("nation", "orders"):
        (folder / "tables" / name).symlink_to(tpch / name)
    security = Security(folder / "security")
    with Cluster(folder, folder / "tables", **security.cluster_options()) as cluster:
        cluster.start(workers=2, **security.client_options())
        yield Server(cluster.urls()[0], security)
