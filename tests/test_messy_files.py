"""Files as pandas, Spark and DuckDB really write them, read as docs/tables.md says."""

import datetime as dt
import json
from collections.abc import Iterator
from decimal import Decimal
from pathlib import Path

import duckdb
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import Client, Cluster, QueryFailed

MOMENTS = [dt.datetime(1, 1, 1), dt.datetime(2024, 1, 1), dt.datetime(9999, 12, 31)]
JULIAN = [dt.date(1, 1, 1), dt.date(1582, 10, 1), dt.date(1970, 1, 1)]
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
    pq.write_table(pa.table({"day": pa.array([86_400_000], pa.date64())}), file("long_dates"))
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
    waits = """
        SELECT to_days(2) AS days, to_months(n::int // 19999) AS months, [months] AS list,
            {'n': n, 'spans': [NULL, days + to_seconds(1)]} AS nested
        FROM range(20000) t(n)"""
    duckdb.sql(waits).write_parquet(file("waits"))
    Path(file("broken")).write_text("PAR1 and no more")
    Path(file("sheets", "a.csv")).write_text("a\n1\n")


def write(path: Path, columns: dict, spark: dict | None = None, **options) -> Path:
    path.parent.mkdir(parents=True, exist_ok=True)
    marks = {f"org.apache.spark.{key}": value for key, value in (spark or {}).items()}
    with pq.ParquetWriter(path, pa.table(columns).schema, store_schema=False, **options) as writer:
        writer.write_table(pa.table(columns))
        writer.add_key_value_metadata(marks)
    return path


def write_listings(tables: Path) -> None:
    write(tables / "by_hive/part-0.c000", {"n": [1]})
    write(tables / "by_hive/part-1.c000.snappy.parquet", {"n": [2]})
    for table, other in {"copied": "a.parquet.bak", "mixed": "b.csv", "acid": "base_0000002/000000_0"}.items():
        write(tables / table / "a.parquet", {"n": [1]})
        write(tables / table / other, {"n": [1]})
    write(tables / "strange/a.parquet", {"n": [1]})
    (tables / "strange/b.dat").write_text("neither Parquet nor a note")
    logs = {
        "streamed": {"0": [1], "1.compact": [1, 2], "2": [4]},
        "stream_with_gap": {"0": [1], "2": [4]},
        "stream_with_loss": {"0": [1, 5]},
        "streams/one": {"0": [1]},
    }
    for table, batches in logs.items():
        for n in range(1, 5):
            write(tables / table / f"at=12%3A0{n}" / f"part {n}.parquet", {"n": [n]})
        (log := tables / table / "_spark_metadata").mkdir()
        for name, committed in batches.items():
            paths = (f"s3a://elsewhere/t/at=12%253A0{n}/part%20{n}.parquet" for n in committed)
            (log / name).write_text("\n".join(["v1", *(json.dumps({"path": path, "action": "add"}) for path in paths)]))


def write_names_and_partitions(tables: Path) -> None:
    write(tables / "capitals/Region=a/1.parquet", {"customerId": [1], "Address": [{"City": "Oslo"}]})
    write(tables / "capitals/region=b/2.parquet", {"customerid": [2.5], "ADDRESS": [{"city": "Rome"}]})
    for n, (rate, month, at, tiny, code) in enumerate(
        [("7.5", "9", "2026-01-02", "0.5", "12e4"), ("27.50", "010", "2026-01-02 03%3A04%3A05.25", "1.0E-4", "7")]
    ):
        write(tables / f"typed/rate={rate}/month={month}/at={at}/tiny={tiny}/code={code}/a.parquet", {"n": [n]})


def write_calendars(tables: Path) -> None:
    """The days are those that Spark stores for 0001-01-01, 1582-10-01 and 1970-01-01 in its legacy calendar."""
    days = [-719164, -141431, 0]
    dates = pa.array(days, pa.int32()).cast(pa.date32())
    noons = pa.array([(2 * day + 1) * 43_200_000_000 for day in days], pa.timestamp("us", "UTC"))
    columns = {"day": dates, "noon": noons, "list": pa.ListArray.from_arrays([0, 1, 2, 3], dates)}
    legacy = {"version": "4.0.1", "legacyDateTime": "", "legacyINT96": ""}
    write(tables / "julian/a.parquet", columns, legacy | {"timeZone": "UTC"})
    write(tables / "julian96/a.parquet", columns, legacy | {"timeZone": "UTC"}, use_deprecated_int96_timestamps=True)
    write(tables / "spark2/a.parquet", columns, {"version": "2.4.8"})
    write(tables / "spark4/a.parquet", columns, {"version": "4.0.1"})
    for table, proleptic in [("hive4", "false"), ("hive4_gregorian", "true"), ("hive2", None)]:
        (tables / table).mkdir()
        marks = proleptic and {"writer.date.proleptic": proleptic}
        pq.write_table(
            pa.table({"day": dates}, metadata=marks), file := tables / table / "a.parquet", store_schema=True
        )
        name_schema(file, b"hive_schema")


def name_schema(file: Path, name: bytes) -> None:
    """PyArrow calls every schema `schema`. In the footer a text follows its length."""
    data = file.read_bytes()
    start = len(data) - 8 - int.from_bytes(data[-8:-4], "little")
    footer = data[start:-8].replace(b"\x06schema", bytes([len(name)]) + name, 1)
    file.write_bytes(data[:start] + footer + len(footer).to_bytes(4, "little") + b"PAR1")


def write_checksums(tables: Path) -> None:
    amounts = [n * 1_000_003 for n in range(20_000)]
    options = {"write_page_checksum": True, "data_page_size": 10_000, "compression": "none"}
    for version in ("1.0", "2.0"):
        for table, dictionary in {"sound": True, "flipped": False, "flipped_dictionary": True}.items():
            path = tables / f"{table}_{version[0]}/a.parquet"
            columns = {"n": range(20_000), "amount": amounts, "list": [["a", None]] * 20_000}
            data = bytearray(
                write(path, columns, data_page_version=version, use_dictionary=dictionary, **options).read_bytes()
            )
            data[data.index(amounts[15_000].to_bytes(8, "little"))] ^= table != "sound"
            path.write_bytes(data)


@pytest.fixture(scope="module")
def client(tmp_path_factory) -> Iterator[Client]:
    folder = tmp_path_factory.mktemp("messy")
    for write_some in (write_tables, write_listings, write_names_and_partitions, write_calendars, write_checksums):
        write_some(folder / "tables")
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
        ("SELECT n FROM signs WHERE to_big_endian_64(n) < X'0000000000000001'", [(0,)]),
        ("SELECT count(*) FROM signs WHERE TRY_CAST(n AS tinyint) IS NOT DISTINCT FROM NULL", [(2,)]),
        ("SELECT surname FROM by_arrow ORDER BY id", [("NULL",), (None,)]),
        ("SELECT surname FROM by_duckdb ORDER BY id", [("NULL",), (None,)]),
        ("SELECT * FROM suffixes ORDER BY 1", [("",), (".br",), (".gz",), (".lz4",), (".zst",)]),
        ("SELECT n, CAST(n AS decimal(20, 0)) FROM unsigned", [(2**64 - 1, 2**64 - 1)]),
        ("SELECT * FROM codecs ORDER BY 1", [(codec,) for codec in CODECS]),
        ("SELECT * FROM drift ORDER BY 1", [(1, 1.0, None), (2, 2.5, "x")]),
        ("SELECT count(*) FROM waits WHERE days = INTERVAL '2' DAY", [(20000,)]),
        ("SELECT DISTINCT to_milliseconds(nested.spans[2]) FROM waits", [(172_801_000,)]),
        ("SELECT day_of_year(day) FROM long_dates", [(2,)]),
        ("SELECT n FROM by_hive ORDER BY 1", [(1,), (2,)]),
        ("SELECT n FROM streamed ORDER BY 1", [(1,), (2,), (4,)]),
        ("SELECT * FROM capitals ORDER BY 1", [(1.0, {"City": "Oslo"}, "a"), (2.5, {"City": "Rome"}, "b")]),
        ("SELECT count(*) FROM capitals WHERE customerid > 2", [(1,)]),
        ("SELECT max(rate), max(month), min(tiny), max(code) FROM typed", [(Decimal("27.5"), 10, 0.0001, "7")]),
        (
            'SELECT "at" FROM typed ORDER BY n',
            [(dt.datetime(2026, 1, 2),), (dt.datetime(2026, 1, 2, 3, 4, 5, 250000),)],
        ),
        ("SELECT day, list[1] FROM julian ORDER BY 1", [(day, day) for day in JULIAN]),
        ("SELECT day FROM spark2 WHERE day = DATE '1582-10-01'", [(JULIAN[1],)]),
        ("SELECT count(*) FROM spark4 WHERE day = DATE '1582-10-11'", [(1,)]),
        ("SELECT day FROM hive4 ORDER BY 1", [(day,) for day in JULIAN]),
        ("SELECT count(*) FROM hive4_gregorian WHERE day = DATE '1582-10-11'", [(1,)]),
        ("SELECT CAST(noon AS date) FROM julian ORDER BY 1", [(day,) for day in JULIAN]),
        ("SELECT CAST(noon AS date) FROM julian96 ORDER BY 1", [(day,) for day in JULIAN]),
        ("SELECT count(*) FROM julian WHERE day < DATE '0001-01-01'", [(0,)]),
        *[(f"SELECT max(amount), count(list) FROM sound_{version}", [(19_999_059_997, 20_000)]) for version in "12"],
        ("SELECT max(n) FROM flipped_1", [(19_999,)]),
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
        ("SELECT * FROM copied", "NOT_SUPPORTED", "a.parquet.bak"),
        ("SELECT * FROM mixed", "NOT_SUPPORTED", "b.csv"),
        ("SELECT * FROM acid", "NOT_SUPPORTED", "Hive ACID"),
        ("SELECT * FROM strange", "CORRUPT_FILE", "b.dat"),
        ("SELECT * FROM stream_with_gap", "CORRUPT_FILE", "batch 1 is missing"),
        ("SELECT * FROM stream_with_loss", "CORRUPT_FILE", "part 5.parquet"),
        ("SELECT * FROM streams", "NOT_SUPPORTED", "Spark stream"),
        ("SELECT min(day) FROM hive2", "NOT_SUPPORTED", "legacy calendar"),
        ("SELECT max(noon) FROM spark2", "NOT_SUPPORTED", "legacy calendar"),
        *[
            (f"SELECT sum(amount) FROM {table}_{version}", "CORRUPT_FILE", "checksum")
            for table in ("flipped", "flipped_dictionary")
            for version in "12"
        ],
    ],
)
def test_what_is_refused_rather_than_read_wrongly(client, sql, code, words):
    with pytest.raises(QueryFailed, match=words) as refusal:
        client.query(sql)
    assert refusal.value.code == code


def test_a_rank_is_a_bigint(client):
    assert client.submit("SELECT rank() OVER (ORDER BY id) FROM drift")["columns"][0]["type"] == "bigint"
