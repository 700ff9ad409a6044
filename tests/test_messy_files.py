"""Files as pandas, Spark and DuckDB really write them, read as docs/tables.md says."""

import datetime as dt
import json
import os
import struct
import uuid
from collections.abc import Iterator
from decimal import Decimal
from pathlib import Path

import duckdb
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import Client, Cluster, QueryFailed
from harness.tables.footers import BINARY, I32, I64, STRUCT, File

MOMENTS = [dt.datetime(1, 1, 1), dt.datetime(2024, 1, 1), dt.datetime(9999, 12, 31)]
JULIAN = [dt.date(1, 1, 1), dt.date(1582, 10, 1), dt.date(1970, 1, 1)]
ID = uuid.UUID("f2151fd2-7586-11e9-8f9e-2a86e4085a59")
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
    Path(file("sheets", "a.orc")).write_text("a\n1\n")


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


def write_spark_intervals(tables: Path) -> None:
    """As Spark stores them: microseconds in 64 bits, and months in 32."""

    def record(**types: object) -> dict:
        return {"type": "struct", "fields": [{"name": name, "type": it} for name, it in types.items()]}

    def marks(**types: object) -> dict:
        return {"sql.parquet.row.metadata": json.dumps(record(**types))}

    months = pa.array([14, -3, None], pa.int32())
    columns = {
        "n": [1, 2, 3],
        "wait": [93_784_500_000, -1000, None],
        "age": months,
        "list": pa.ListArray.from_arrays([0, 1, 2, 3], months),
        "map": pa.array([[(5, 2_000_000)]] * 3, pa.map_(pa.int64(), pa.int64())),
        "record": [{"n": 1, "wait": 3_600_000_000}] * 3,
        "fine": [1, 2, 3],
        "steady": [2_000_000] * 3,
    }
    types = marks(
        dropped="interval day",
        n="long",
        wait="interval day to second",
        age="interval year to month",
        list={"type": "array", "elementType": "interval month"},
        map={"type": "map", "keyType": "long", "valueType": "interval second"},
        record=record(n="long", wait="interval hour"),
        fine="interval second",
        steady="interval second",
    )
    write(tables / "spark_intervals/a.parquet", columns, types, write_page_index=True)
    write(tables / "spark_retyped/a.parquet", {"v": [1000]}, marks(v="interval second"))
    write(tables / "spark_retyped/b.parquet", {"v": [1000]}, marks(v="long"))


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


def put(path: Path, contents: File | bytes) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(bytes(contents))


def write_conversions(tables: Path) -> None:
    def folder(name: str, *columns: pa.Array, **options) -> None:
        for number, column in enumerate(columns):
            put(tables / name / f"{number}.parquet", File({"v": column}, **options))

    (tables / "hours").mkdir()
    hours = "SELECT to_hours(1000) AS v, [v] AS list, TIME '24:00:00' AS midnight"
    duckdb.sql(hours).write_parquet(str(tables / "hours/a.parquet"))
    folder("durations", pa.array([1000], pa.duration("us")), pa.array([2], pa.duration("s")))
    folder("latencies", pa.array([0, 999], pa.duration("us")))
    folder("nested_latencies", pa.array([[1]], pa.list_(pa.duration("ns"))))
    folder("ages", pa.array([[2**62]], pa.list_(pa.duration("s"))))
    folder("infinite", pa.array([2**62, 2**63 - 1], pa.timestamp("ms")))
    folder("large_ids", pa.array([2**53, 2**53 + 1]), pa.array([0.5]))
    folder("long_decimals", pa.array([7], pa.decimal256(60)), pa.array([10**50], pa.decimal256(60)))
    folder("uuids", pa.array([ID.bytes], pa.uuid()), store_schema=False)
    folder("uuid_lists", pa.ListArray.from_arrays([0, 1], pa.array([ID.bytes], pa.uuid())))
    folder("digests", pa.array([ID.bytes], pa.binary(16)))
    folder("uuids_and_digests", pa.array([ID.bytes], pa.uuid()), pa.array([ID.bytes], pa.binary(16)))
    fine = pa.array([1], pa.timestamp("ns"))
    folder("fine96", fine, use_deprecated_int96_timestamps=True, store_schema=False)
    folder("fine96_by_arrow", fine, use_deprecated_int96_timestamps=True)
    x, xy = pa.struct({"x": pa.int32()}), pa.struct({"x": pa.int64(), "y": pa.int64()})
    folder("maps", *(pa.array([[("k", {"x": 1, "y": 2})]], pa.map_(pa.string(), row)) for row in (x, xy)))
    folder("times", pa.array([1], pa.time32("ms")), pa.array([1], pa.time64("us")))
    folder("integers", *(pa.array([1], kind) for kind in (pa.uint64(), pa.int8(), pa.int64())))
    enums = File({"v": ["RED"], "list": [["GREEN"]]}, store_schema=False)
    for leaf in (enums.schema[1], enums.schema[-1]):
        leaf |= {6: [I32, 4], 10: [STRUCT, {4: [STRUCT, {}]}]}
    put(tables / "enums/a.parquet", enums)

    # Spark's TIMESTAMP and TIMESTAMP_NTZ of 1000-01-01. Only the first is in the legacy calendar.
    day = (dt.date(1000, 1, 1) - dt.date(1970, 1, 1)).days * 86_400_000_000
    pair = [pa.array([day + 5 * 86_400_000_000], pa.timestamp("us")), pa.array([day], pa.int64())]
    marks = {"version": "4.0.1", "legacyDateTime": "", "legacyINT96": "", "timeZone": "UTC"}
    both = File({"v": pa.StructArray.from_arrays(pair, ["z", "n"])}, use_deprecated_int96_timestamps=True)
    both.schema[-1] |= File({"n": pair[0]}).schema[-1]
    both.footer[5][1][1] = [
        {1: [BINARY, f"org.apache.spark.{key}".encode()], 2: [BINARY, value.encode()]} for key, value in marks.items()
    ]
    put(tables / "spark_pair/a.parquet", both)
    moved = File({"v": [dt.datetime(2024, 1, 1, 8), dt.datetime(2024, 7, 1, 7)]}, use_deprecated_int96_timestamps=True)
    moved.footer[5][1][1] = [{1: [BINARY, b"writer.time.zone"], 2: [BINARY, b"America/Los_Angeles"]}]
    put(tables / "hive_zone/a.parquet", moved)


def write_footers(tables: Path) -> None:
    def bounded(least: int, greatest: int, nulls: int = 0) -> File:
        file = File({"v": [5, -3, 7]})
        ends = {field: [BINARY, struct.pack("<q", end)] for field, end in [(5, greatest), (6, least)]}
        file.chunk()[12][1] = ends | {3: [I64, nulls]}
        return file

    def small(**options) -> File:
        return File({"v": range(4)}, use_dictionary=False, store_schema=False, **options)

    files = {"inverted": bounded(7, -3), "all_null": bounded(-3, 7, nulls=3), "categories": bounded(5, 7)}
    files["categories"].footer[6][1] = b"fastparquet-python version 2024.11.0 (build 0)"
    files |= {name: small(row_group_size=2) for name in ("zero_offset", "reversed", "fewer_rows", "no_rows", "lost")}
    files["zero_offset"].chunk()[11] = [I64, 0]
    files["reversed"].row_groups.reverse()
    files["fewer_rows"].row_groups[0][3][1] = 1
    files["no_rows"].row_groups[0][3][1] = 0
    files["lost"].row_groups.pop()
    files |= {name: small() for name in ("deep", "deep_in_disguise", "long_paths", "endless")}
    group = {3: [I32, 0], 4: [BINARY, b"g"], 5: [I32, 1]}
    files["deep"].schema[1:1] = [group] * 20_000
    files["deep_in_disguise"].schema[1:1] = [group | {5: [BINARY, b"\x28\x00"], 9: [I32, 1]}] * 20_000
    leaves = [files["long_paths"].schema[1] | {4: [BINARY, b"c%d" % n]} for n in range(5000)]
    files["long_paths"].schema[1:] = [group | {4: [BINARY, b"g" * 10_000], 5: [I32, len(leaves)]}, *leaves]
    files["long_paths"].row_groups.clear()
    files["long_paths"].footer[3][1] = 0
    del files["long_paths"].footer[7]
    files["wide"] = File({f"{n:x}": pa.array([], pa.int8()) for n in range(5000)}, store_schema=False)
    files["wide"].row_groups.clear()
    files["endless"].claim_rows(2**45)
    files["long_page"] = File({"v": [0] * 500 + [1] * 500}, use_dictionary=False)
    files["long_page"].claim_values_in_first_page(1001)
    for name, file in files.items():
        put(tables / name / "a.parquet", file)


def write_marks_and_names(tables: Path) -> None:
    for table, log in {"starting": "_spark_metadata", "starting_streams": "one/_spark_metadata"}.items():
        write((tables / table / log).with_name("a.parquet"), {"n": [1]})
        (tables / table / log).mkdir()
    for table, name in {"numbered": "batch#2", "unfinished": "b.parquet#1"}.items():
        write(tables / table / "first", {"n": [1]})
        write(tables / table / name, {"n": [2]})
    write(tables / "dangling/a.parquet", {"n": [1]})
    (tables / "dangling/b.parquet").symlink_to("../nowhere/b.parquet")
    # Job 1 has lost its marks to a vacuum, 3 replaced 2 and has a file of a failed task, and 4 has not committed.
    names = {n: f"part-0-tid-{n // 10}-{ID}-{n}-c000.snappy.parquet" for n in (10, 20, 30, 31, 40)}
    for n, name in names.items():
        write(tables / "databricks/k=1" / name, {"n": [n]})
    marks = {f"_started_{job}": "" for job in (2, 3, 4)}
    marks["_committed_2"] = json.dumps({"added": [names[20]], "removed": []})
    marks["_committed_3"] = json.dumps({"added": [names[30]], "removed": [names[20]]})
    for name, text in marks.items():
        (tables / "databricks/k=1" / name).write_text(text)
    for path in ("zip=00501/rate=1e-7/name=%FE", "zip=501/rate=2/name=%FF"):
        write(tables / "codes" / path / "a.parquet", {"n": [1]})
    for path in ("month=01/zip=007", "month=12/zip=123"):
        write(tables / "padded" / path / "a.parquet", {"n": [1]})
    write(tables / "untyped/k=5/a.parquet", {"k": pa.nulls(1)})
    write(tables / "twice/k=1/k=2/a.parquet", {"n": [1]})
    write(tables / "by_bytes/k=%5Cx00a/a.parquet", {"k": [b"\0a"]})


@pytest.fixture(scope="module")
def tables(tmp_path_factory) -> Path:
    tables = tmp_path_factory.mktemp("messy") / "tables"
    for write_some in (write_tables, write_listings, write_names_and_partitions, write_calendars, write_checksums):
        write_some(tables)
    for write_some in (write_conversions, write_footers, write_marks_and_names, write_spark_intervals):
        write_some(tables)
    return tables


@pytest.fixture(scope="module")
def client(tables) -> Iterator[Client]:
    with Cluster(tables.parent, tables) as cluster:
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
        (
            "SELECT CAST(wait AS varchar), CAST(age AS varchar) FROM spark_intervals ORDER BY n",
            [("1 02:03:04.500", "1-2"), ("-0 00:00:00.001", "-0-3"), (None, None)],
        ),
        (
            "SELECT month(list[1]), second(map[5]), hour(record.wait), record.n FROM spark_intervals WHERE n = 1",
            [(2, 2, 1, 1)],
        ),
        ("SELECT n FROM spark_intervals WHERE wait = INTERVAL '1 02:03:04.5' DAY TO SECOND", [(1,)]),
        ("SELECT n FROM spark_intervals WHERE wait > INTERVAL '-0.002' SECOND AND age < INTERVAL '1' YEAR", [(2,)]),
        ("SELECT count(*) FROM spark_intervals WHERE steady = INTERVAL '2' SECOND", [(3,)]),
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
        ("SELECT to_milliseconds(v), to_milliseconds(list[1]) FROM hours", [(3_600_000_000,) * 2]),
        ("SELECT to_milliseconds(v) FROM durations ORDER BY 1", [(1,), (2000,)]),
        ("SELECT count(*) FROM long_decimals", [(2,)]),
        (f"SELECT TRY_CAST(v AS varchar) FROM uuids WHERE v = UUID '{ID}'", [(str(ID),)]),
        ("SELECT typeof(v), CAST(v[1] AS varchar) FROM uuid_lists", [("array(uuid)", str(ID))]),
        ("SELECT typeof(v), length(v) FROM digests", [("varbinary", 16)]),
        ("SELECT DISTINCT typeof(v), length(v) FROM uuids_and_digests", [("varbinary", 16)]),
        ("SELECT CAST(v AS varchar) FROM fine96_by_arrow", [("1970-01-01 00:00:00.000000001",)]),
        ("SELECT v['k'].x, v['k'].y FROM maps ORDER BY 2", [(1, 2), (1, None)]),
        ("SELECT v FROM times ORDER BY 1", [(dt.time(microsecond=1),), (dt.time(microsecond=1000),)]),
        ("SELECT sum(v) FROM integers", [(3,)]),
        ("SELECT v, list[1] FROM enums WHERE v = 'RED'", [("RED", "GREEN")]),
        ("SELECT v.z, v.n FROM spark_pair", [(dt.datetime(1000, 1, 1),) * 2]),
        ("SELECT v FROM hive_zone ORDER BY 1", [(dt.datetime(2024, 1, 1),), (dt.datetime(2024, 7, 1),)]),
        *[(f"SELECT v FROM {table} WHERE v = -3", [(-3,)]) for table in ("inverted", "all_null", "categories")],
        *[(f"SELECT sum(v) FROM {table} WHERE v > 0", [(6,)]) for table in ("zero_offset", "reversed")],
        ("SELECT v FROM reversed WHERE v = 3", [(3,)]),
        ("SELECT count(*) FROM wide", [(0,)]),
        ("SELECT count(*) FROM starting", [(0,)]),
        ("SELECT n FROM numbered ORDER BY 1", [(1,), (2,)]),
        ("SELECT n FROM databricks ORDER BY 1", [(10,), (30,)]),
        ("SELECT zip, rate, name FROM codes ORDER BY 1", [("00501", 1e-7, "%FE"), ("501", 2.0, "%FF")]),
        ("SELECT month, zip FROM padded WHERE month = 1", [(1, "007")]),
        ("SELECT k FROM untyped", [(5,)]),
        ("SELECT k FROM by_bytes", [(b"\0a",)]),
        ("SELECT count(*) FROM information_schema.columns WHERE table_name IN ('deep', 'signs')", [(1,)]),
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
        ("SELECT * FROM sheets", "NOT_SUPPORTED", "a.orc"),
        ("SELECT * FROM broken", "CORRUPT_FILE", "a.parquet"),
        ("SELECT * FROM copied", "NOT_SUPPORTED", "a.parquet.bak"),
        ("SELECT * FROM mixed", "NOT_SUPPORTED", "b.csv"),
        ("SELECT * FROM acid", "NOT_SUPPORTED", "Hive ACID"),
        ("SELECT * FROM strange", "NOT_SUPPORTED", "b.dat is not a Parquet file but text"),
        ("SELECT * FROM stream_with_gap", "CORRUPT_FILE", "batch 1 is missing"),
        ("SELECT * FROM stream_with_loss", "CORRUPT_FILE", "part 5.parquet"),
        ("SELECT * FROM streams", "NOT_SUPPORTED", "Spark stream"),
        ("SELECT min(day) FROM hive2", "NOT_SUPPORTED", "legacy calendar"),
        ("SELECT max(noon) FROM spark2", "NOT_SUPPORTED", "legacy calendar"),
        *[
            (f"SELECT v FROM {table}", "NOT_SUPPORTED", "the column v of")
            for table in ("latencies", "nested_latencies", "ages", "infinite", "large_ids", "long_decimals")
        ],
        ("SELECT count(*) FROM latencies WHERE v > INTERVAL '0' SECOND", "NOT_SUPPORTED", "the column v of"),
        ("SELECT fine FROM spark_intervals", "NOT_SUPPORTED", "the column fine of"),
        ("SELECT v FROM spark_retyped", "NOT_SUPPORTED", "no type holds both"),
        ("SELECT midnight FROM hours", "NOT_SUPPORTED", "the column midnight of"),
        ("SELECT v FROM fine96", "NOT_SUPPORTED", "would become"),
        *[(f"SELECT count(*) FROM {it}", "CORRUPT_FILE", "miscounts") for it in ("fewer_rows", "no_rows", "endless")],
        ("SELECT count(*) FROM lost", "CORRUPT_FILE", "has 4 rows"),
        ("SELECT sum(v) FROM long_page", "CORRUPT_FILE", "1001 values"),
        ("SELECT count(*) FROM deep", "CORRUPT_FILE", "levels"),
        ("SELECT count(*) FROM deep_in_disguise", "CORRUPT_FILE", "schema is malformed"),
        ("SELECT count(*) FROM long_paths", "CORRUPT_FILE", "to decode"),
        ("SELECT * FROM starting_streams", "NOT_SUPPORTED", "Spark stream"),
        ("SELECT * FROM unfinished", "NOT_SUPPORTED", "b.parquet#1"),
        ("SELECT * FROM dangling", "NOT_SUPPORTED", "b.parquet"),
        ("SELECT * FROM twice", "NOT_SUPPORTED", "two values"),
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


def test_a_file_that_is_rewritten_with_its_old_size_and_time_is_read_anew(client, tables):
    for n in (1, 2):
        os.utime(write(tables / "rewritten/a.parquet", {"n": [n]}), (0, 0))
        assert client.query("SELECT n FROM rewritten").rows == [(n,)]


def test_a_rank_is_a_bigint(client):
    assert client.submit("SELECT rank() OVER (ORDER BY id) FROM drift")["columns"][0]["type"] == "bigint"


def test_the_name_of_a_folder_cuts_no_time_and_merges_no_texts(new_cluster, tmp_path):
    tables, exact = tmp_path / "tables", dt.time(1, 2, 3, 456789)
    (folder := tables / "times/k=01%3A02%3A03").mkdir(parents=True)
    pq.write_table(pa.table({"k": [exact]}), folder / "0.parquet")
    twins = pa.table({"id": [1, 2], "k": ["2024-01-01", "2024-01-01T00:00:00"]})
    pq.write_to_dataset(twins, tables / "twins", partition_cols=["k"])
    client = new_cluster(tables).start(1, 1).client()

    assert client.query("SELECT k FROM times").rows == [(exact,)]
    assert client.query("SELECT count(DISTINCT k) FROM twins").rows == [(2,)]


def test_hives_summer_time_goes_on_after_2099_and_ducklake_is_refused(new_cluster, tmp_path):
    for name in ("hive", "lake"):
        (tmp_path / "tables" / name).mkdir(parents=True)
    rows = pa.table({"t": [dt.datetime(2100, 7, 1, 16), dt.datetime(2400, 1, 1, 17)]})
    options = {"store_schema": False, "use_deprecated_int96_timestamps": True}
    with pq.ParquetWriter(tmp_path / "tables/hive/a.parquet", rows.schema, **options) as writer:
        writer.write_table(rows)
        writer.add_key_value_metadata({"writer.time.zone": "America/New_York", "writer.date.proleptic": "true"})
    pq.write_table(rows, tmp_path / f"tables/lake/ducklake-{ID}.parquet")
    client = new_cluster(tmp_path / "tables").start(1, 1).client()

    assert client.query("SELECT hour(t) FROM hive").rows == [(12,), (12,)]
    with pytest.raises(QueryFailed, match="DuckLake"):
        client.query("TABLE lake")


def test_an_iceberg_tables_data_without_its_metadata_is_refused(new_cluster, tmp_path):
    for name, metadata in [("iceberg", {"PARQUET:field_id": "1"}), ("plain", None)]:
        (folder := tmp_path / "tables" / name / "data").mkdir(parents=True)
        pq.write_table(
            pa.table([[1]], pa.schema([pa.field("id", pa.int64(), metadata=metadata)])), folder / "a.parquet"
        )
    client = new_cluster(tmp_path / "tables").start(1, 1).client()

    assert client.query("TABLE plain").rows == [(1,)]
    with pytest.raises(QueryFailed, match="without its metadata"):
        client.query("TABLE iceberg")


def in_two_levels(file: File, marks_entries: bool) -> bytes:
    """Drops the middle level of each list, as Spark's `writeLegacyFormat` does where items cannot be NULL."""
    repetition, name, annotation, repeated, map_key_value = 3, 4, 6, 2, 2
    for position, element in reversed(list(enumerate(file.schema))):
        if element[name][1] == b"list":
            del file.schema[position]
            file.schema[position] |= {repetition: [I32, repeated], name: [BINARY, b"array"]}
        elif element[name][1] == b"key_value" and marks_entries:
            element[annotation] = [I32, map_key_value]
    return bytes(file)


def test_arrays_of_maps_in_two_levels_are_read_at_any_depth(new_cluster, tmp_path):
    def array(item: pa.DataType) -> pa.DataType:
        return pa.list_(pa.field("element", item, nullable=False))

    maps, values = array(pa.map_(pa.int32(), pa.int32())), [[[(1, 2), (3, None)], []], [], None]
    columns = {
        "id": [1, 2, 3],
        "g": pa.array(values, maps),
        "in_array": pa.array([values[:2], [], None], array(maps)),
        "in_row": pa.array([{"g": it} for it in values], pa.struct({"g": maps})),
        "in_map": pa.array([[(7, it)] for it in values], pa.map_(pa.int32(), maps)),
        "numbers": pa.array([[[1, 2], []], [], None], array(array(pa.int32()))),
        "records": pa.array([[[{"n": 1}], []], [], None], array(array(pa.struct({"n": pa.int32()})))),
    }
    write(tmp_path / "tables/modern/0.parquet", columns)
    for table in ("marked", "unmarked"):
        legacy = in_two_levels(File(columns, store_schema=False), marks_entries=table == "marked")
        write(tmp_path / "tables" / table / "0.parquet", columns).write_bytes(legacy)
    client = new_cluster(tmp_path / "tables").start(1, 1).client()
    for table in ("marked", "unmarked"):
        assert client.query(f"SELECT g[1][1], in_array[1][1][1] FROM {table} WHERE id = 1").rows == [(2, 2)]
        for sql in ("DESCRIBE {}", "SELECT * FROM {} ORDER BY id"):
            assert client.query(sql.format(table)).rows == client.query(sql.format("modern")).rows


def test_the_statistics_that_an_old_pyarrow_gives_categories_lose_no_row(new_cluster, tmp_path):
    """They cover only an array's first chunk, which here holds only `m`."""
    texts = pa.array(["m", "a", None] * 34_000)
    categories = texts.dictionary_encode()
    file = File({"s": pa.StructArray.from_arrays([categories], ["v"]), "v": categories, "plain": texts})
    for chunk in file.row_groups[0][1][1][1][:2]:
        chunk[3][1][12] = [STRUCT, {3: [I64, 0], 5: [BINARY, b"m"], 6: [BINARY, b"m"]}]
    writers = {"v3": b"parquet-cpp version 1.5.1-SNAPSHOT", "v10": b"parquet-cpp-arrow version 10.0.1"}
    for table, writer in writers.items():
        file.footer[6][1] = writer
        (folder := tmp_path / "tables" / table).mkdir(parents=True)
        (folder / "0.parquet").write_bytes(bytes(file))
    client = new_cluster(tmp_path / "tables").start(1, 1).client()
    for table in writers:
        assert client.query(f"SELECT count(v) FROM {table}").rows == [(68_000,)]
        for condition in ("v IS NULL", "v = 'a'", "s.v = 'a'"):
            assert client.query(f"SELECT count(*) FROM {table} WHERE {condition}").rows == [(34_000,)], condition
        assert "files=0" in str(client.query(f"EXPLAIN SELECT v FROM {table} WHERE plain = 'z'").rows)
