"""Files as pandas, Spark and DuckDB really write them, read as docs/tables.md says."""

import datetime as dt
from collections.abc import Iterator
from pathlib import Path

import duckdb
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import Client, Cluster, QueryFailed

MOMENTS = [dt.datetime(1, 1, 1), dt.datetime(2024, 1, 1), dt.datetime(9999, 12, 31)]
CODECS = ["brotli", "gzip", "lz4", "none", "snappy", "zstd"]


def write_tables(tables: Path) -> None:
    def file(table: str, name: str = "a.parquet") -> str:
        (tables / table).mkdir(parents=True, exist_ok=True)
        return str(tables / table / name)

    orders = {"Order ID": [1, 2], "Status": pd.Categorical(["a", None]), "nothing": [None, None]}
    pd.DataFrame(orders | {"Address": [{"City": "Oslo"}, None]}).to_parquet(file("My Orders"))
    moments = pa.table({"moment": MOMENTS, "day": [moment.date() for moment in MOMENTS]})
    pq.write_table(moments, file("spark"), use_deprecated_int96_timestamps=True, store_schema=False)
    never = {"record": [{"n": 1, "until": MOMENTS[2]}], "list": [MOMENTS]}
    never["map"] = pa.array([[("k", MOMENTS[2])]], pa.map_(pa.string(), pa.timestamp("us")))
    pq.write_table(pa.table(never), file("spark_nested"), use_deprecated_int96_timestamps=True, store_schema=False)
    pq.write_table(pa.table({"n": [-500, 0, 500]}), file("signs"))
    people = pa.table({"id": [1, 2], "surname": ["NULL", None]})
    pq.write_to_dataset(people, tables / "by_arrow", partition_cols=["surname"])
    duckdb.from_arrow(people).write_parquet(str(tables / "by_duckdb"), partition_by=["surname"])
    for suffix in ("", ".br", ".gz", ".lz4", ".zst", ".tmp"):
        pq.write_table(pa.table({"suffix": [suffix]}), file("suffixes", f"a.parquet{suffix}"))
    pq.write_table(pa.table({"n": pa.array([2**64 - 1], pa.uint64())}), file("unsigned"))
    for codec in CODECS:
        pq.write_table(pa.table({"codec": [codec]}), file("codecs", f"{codec} #1 [%20].parquet"), compression=codec)
    pq.write_table(pa.table({"id": pa.array([1], pa.int32()), "v": [1]}), file("drift", "1.parquet"))
    pq.write_table(pa.table({"v": [2.5], "id": [2], "extra": ["x"]}), file("drift", "2.snappy.parquet"))
    for litter in ("_SUCCESS", ".1.parquet.crc", "README.md"):
        Path(file("drift", litter)).write_text("not data")
    pq.write_table(pa.Table.from_arrays([[1], [2]], ["a", "a"]), file("twins"))
    waits = "SELECT to_days(2) AS days, to_months(n::int // 19999) AS months, [months] AS list FROM range(20000) t(n)"
    duckdb.sql(waits).write_parquet(file("waits"))
    Path(file("broken")).write_text("PAR1 and no more")
    Path(file("sheets", "a.csv")).write_text("a\n1\n")


@pytest.fixture(scope="module")
def client(tmp_path_factory) -> Iterator[Client]:
    folder = tmp_path_factory.mktemp("messy")
    write_tables(folder / "tables")
    with Cluster(folder, folder / "tables") as cluster:
        yield cluster.start(workers=1).client()


@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        ('SELECT status, nothing, address.city FROM "My Orders" WHERE "Order ID" = 1', [("a", None, "Oslo")]),
        ("SELECT moment FROM spark ORDER BY 1", [(moment,) for moment in MOMENTS]),
        ("SELECT count(*) FROM spark WHERE moment > now() - INTERVAL '1' DAY", [(1,)]),
        ("SELECT count(*) FROM spark WHERE day < current_timestamp", [(2,)]),
        ("SELECT count(*) FROM spark WHERE now() BETWEEN day AND DATE '9999-12-31'", [(2,)]),
        ("SELECT count(*) FROM spark a JOIN spark b ON a.day = b.moment", [(3,)]),
        ("SELECT day > TIMESTAMP '2023-12-31 23:59:59.5', count(*) FROM spark GROUP BY 1 ORDER BY 1", [(0, 1), (1, 2)]),
        ("SELECT record.until, list, map['k'] FROM spark_nested", [(MOMENTS[2], MOMENTS, MOMENTS[2])]),
        ("SELECT n FROM signs WHERE CAST(n AS boolean) IS NOT TRUE", [(0,)]),
        ("SELECT n FROM signs WHERE CAST(CAST(n AS boolean) AS int) = 0", [(0,)]),
        ("SELECT n FROM signs WHERE CAST(n AS bytea) < X'01'", [(0,)]),
        ("SELECT count(*) FROM signs WHERE TRY_CAST(n AS tinyint) IS NOT DISTINCT FROM NULL", [(2,)]),
        ("SELECT surname FROM by_arrow ORDER BY id", [("NULL",), (None,)]),
        ("SELECT surname FROM by_duckdb ORDER BY id", [("NULL",), (None,)]),
        ("SELECT * FROM suffixes ORDER BY 1", [("",), (".br",), (".gz",), (".lz4",), (".zst",)]),
        ("SELECT n, CAST(n AS decimal(20, 0)) FROM unsigned", [(2**64 - 1, 2**64 - 1)]),
        ("SELECT * FROM codecs ORDER BY 1", [(codec,) for codec in CODECS]),
        ("SELECT * FROM drift ORDER BY 1", [(1, 1.0, None), (2, 2.5, "x")]),
        ("SELECT count(*) FROM waits WHERE days = INTERVAL '2' DAY", [(20000,)]),
    ],
)
def test_what_is_read(client, sql, expected):
    assert client.query(sql).rows == expected


@pytest.mark.parametrize(
    ("sql", "code", "words"),
    [
        ("SELECT months FROM waits", "NOT_SUPPORTED", "have months"),
        ("SELECT list FROM waits", "NOT_SUPPORTED", "have months"),
        ("SELECT * FROM twins", "NOT_SUPPORTED", "two columns named a"),
        ("SELECT * FROM sheets", "NOT_SUPPORTED", "a.csv"),
        ("SELECT * FROM broken", "CORRUPT_FILE", "a.parquet"),
    ],
)
def test_what_is_refused_rather_than_read_wrongly(client, sql, code, words):
    with pytest.raises(QueryFailed, match=words) as refusal:
        client.query(sql)
    assert refusal.value.code == code


def test_a_rank_is_a_bigint(client):
    assert client.submit("SELECT rank() OVER (ORDER BY id) FROM drift")["columns"][0]["type"] == "bigint"
