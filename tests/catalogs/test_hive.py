"""Tables in a real Hive Metastore, written by a real Spark and a real Trino, and compared with Trino's reading."""

import re
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import QueryFailed
from harness.system.relay import Relay

pytestmark = pytest.mark.xdist_group("lakehouse")


def files_scanned(house, sql: str) -> int:
    return int(re.search(r"files=(\d+)", str(house.holdfast(f"EXPLAIN {sql}")))[1])


def external(house, name: str, columns: str, folder, files: dict[str, dict], more: str = "") -> str:
    for path, rows in files.items():
        (folder / path).parent.mkdir(parents=True, exist_ok=True)
        pq.write_table(pa.table(rows), folder / path)
    house.spark(f"CREATE EXTERNAL TABLE db.{name} ({columns}) STORED AS PARQUET LOCATION 'file://{folder}' {more}")
    return f"metastore.db.{name}"


def test_sparks_types_and_awkward_partition_values(lakehouse):
    lakehouse.spark(
        """CREATE TABLE db.typed (Id bigint, tiny tinyint, ratio float, price decimal(9, 2), huge decimal(30, 4),
           seen timestamp, born date, raw binary, code varchar(5), tags array<string>, sizes map<string, int>,
           Place struct<City: string, zip: int>, mode string, day date, n int)
           USING parquet PARTITIONED BY (mode, day, n)""",
        """INSERT INTO db.typed SELECT id, -id, id / 8, id / 4, id * 1e20, TIMESTAMP '9999-12-31 01:02:03.456789',
           DATE '1600-02-29', X'00ff', 'ab ', array('a', NULL), map('k', id), named_struct('City', 'c', 'zip', id),
           array('air', 'a/b=c', '50% é', 'x:y #z', '007', 'NULL', '', NULL, 'AIR', 'a+b')[id % 10],
           if(id % 7 = 0, NULL, DATE '2024-01-01' + CAST(id % 2 AS int)), -1 FROM range(20)""",
    )
    table = "metastore.db.typed"
    filters = [
        "true",
        "mode IS NULL",
        "mode = 'a/b=c'",
        "mode = '007'",
        "mode = 'NULL'",
        "mode <> 'air'",
        "day IS NULL",
    ]
    filters += ["day > DATE '2024-01-01' AND n < 0", "lower(mode) = 'air'", "place.zip = 3", "mode = 'air' OR id = 1"]
    lakehouse.agree(lakehouse.trino, *(f"SELECT * FROM {table} WHERE {it}" for it in filters))
    lakehouse.agree(lakehouse.trino, f"SELECT count(*) FROM {table}", f"SELECT DISTINCT mode FROM {table}")
    assert files_scanned(lakehouse, f"SELECT id FROM {table} WHERE mode = 'a+b'") == 2


@pytest.mark.parametrize(
    ("name", "storage", "setting"),
    [
        ("by_hive", "STORED AS PARQUET", "spark.sql.hive.convertMetastoreParquet = false"),
        ("legacy", "USING parquet", "spark.sql.parquet.writeLegacyFormat = true"),
        ("micros", "USING parquet", "spark.sql.parquet.outputTimestampType = TIMESTAMP_MICROS"),
    ],
)
def test_hives_own_writer_and_sparks_other_layouts(lakehouse, name, storage, setting):
    lakehouse.spark(
        f"SET {setting}",
        f"""CREATE TABLE db.{name} {storage} AS SELECT CAST(-id AS tinyint) tiny, CAST(id AS smallint) small,
            CAST(id / 4 - 1 AS decimal(7, 2)) price, timestampadd(DAY, id, TIMESTAMP '1969-12-29 01:02:03.456789') seen,
            if(id = 1, NULL, array(id, NULL)) list, array(array(id)) lists, array(named_struct('Only', id)) records,
            map('k', array(id), 'none', NULL) lookup, named_struct('at', TIMESTAMP '2024-06-01 00:00:00') record
            FROM range(6)""",
        f"RESET {setting.split()[0]}",
    )
    filters = ["true", "tiny = -2", "price < 0", "seen < TIMESTAMP '1970-01-01 00:00:00'", "list IS NULL"]
    for where in filters:
        expected = lakehouse.spark(f"SELECT * FROM db.{name} WHERE {where}")
        assert expected and lakehouse.holdfast(f"SELECT * FROM metastore.db.{name} WHERE {where}") == expected, where


def test_a_timestamp_as_a_partition(lakehouse):
    times = "VALUES (1, TIMESTAMP '2024-01-02 03:04:05.678'), (2, TIMESTAMP '1969-12-31 23:00:00'), (3, NULL) t(id, at)"
    lakehouse.spark(f"CREATE TABLE db.timed USING parquet PARTITIONED BY (at) AS SELECT * FROM {times}")
    for where in ["true", "at < TIMESTAMP '1970-01-01 00:00:00'"]:
        expected = lakehouse.spark(f"SELECT * FROM db.timed WHERE {where}")
        assert lakehouse.holdfast(f"SELECT * FROM metastore.db.timed WHERE {where}") == expected


def test_trinos_table_joins_one_in_another_catalog(lakehouse):
    lakehouse.trino(
        """CREATE TABLE metastore.db.parts WITH (format = 'PARQUET', partitioned_by = ARRAY['big', 'cost'],
               bucketed_by = ARRAY['partkey'], bucket_count = 2) AS
           SELECT partkey, CAST(name AS varchar) name, size > 25 big, CAST(size % 2 / 2.0 AS decimal(4, 2)) cost
           FROM tpch.tiny.part""",
        "CREATE TABLE lake.db.supplies AS SELECT partkey, availqty FROM tpch.tiny.partsupp",
    )
    lakehouse.agree(
        lakehouse.trino,
        "SELECT * FROM metastore.db.parts WHERE big AND cost = 0.5",
        "SELECT cost, sum(availqty) FROM metastore.db.parts JOIN lake.db.supplies USING (partkey) GROUP BY 1",
        "SELECT DISTINCT typeof(cost), big FROM metastore.db.parts",
    )


def test_the_metastore_and_not_the_folder_says_which_partitions_there_are(lakehouse, tmp_path):
    files = {"t/n=1/a": {"id": [1]}, "t/n=2/a": {"id": [2]}, "elsewhere/n=9/a": {"id": [3], "n": [8]}}
    for path, rows in files.items():
        (tmp_path / path).parent.mkdir(parents=True)
        pq.write_table(pa.table(rows), tmp_path / path)
    table = external(lakehouse, "registered", "id bigint", tmp_path / "t", {}, "PARTITIONED BY (n int)")
    assert lakehouse.holdfast(f"SELECT * FROM {table}") == []
    elsewhere = f"LOCATION 'file://{tmp_path}/elsewhere/n=9'"
    lakehouse.spark(f"ALTER TABLE db.registered ADD PARTITION (n = 1) PARTITION (n = 3) {elsewhere} PARTITION (n = 4)")
    assert lakehouse.holdfast(f"SELECT * FROM {table}") == lakehouse.trino(f"SELECT * FROM {table}") == [[1, 1], [3, 3]]


def test_the_metastore_and_not_the_files_says_which_columns_there_are(lakehouse, tmp_path):
    old = {"EXTRA": [0], "ID": pa.array([1], pa.int32()), "Ratio": pa.array([0.5], pa.float32()), "Name": [b"old"]}
    old |= {"s": [{"B": 1, "z": 0}], "price": pa.array([1], pa.decimal128(3, 1))}
    new = {"name": ["new"], "added": [True], "id": [2], "s": [{"a": "a", "b": 2}]}
    columns = "id bigint, name string, ratio double, added boolean, s struct<a: string, b: bigint>, price decimal(9, 2)"
    table = external(lakehouse, "evolved", columns, tmp_path, {"old": old, "new.parquet": new, "_hidden": new})
    filters = ["true", "id = 1", "added IS NULL", "name = 'old'", "s.b = 1"]
    lakehouse.agree(lakehouse.trino, *(f"SELECT * FROM {table} WHERE {it}" for it in filters))
    # Trino 476 rules this row out, though it returns it without the filter.
    assert lakehouse.holdfast(f"SELECT id FROM {table} WHERE price = 1") == [[1]]


def test_a_column_is_refused_where_its_meaning_is_in_doubt(lakehouse, tmp_path):
    rows = {"id": [1], "retyped": ["7"], "padded": ["a"], "rounded": [1.5]}
    table = external(
        lakehouse, "doubtful", "id bigint, retyped int, padded char(3), rounded int", tmp_path, {"a": rows}
    )
    lakehouse.spark(
        "CREATE TABLE db.defaulted USING parquet AS SELECT 1 AS id",
        "ALTER TABLE db.defaulted ADD COLUMN later int DEFAULT 5",
    )
    for name, columns in [(table, ["retyped", "padded", "rounded"]), ("metastore.db.defaulted", ["later"])]:
        assert lakehouse.holdfast(f"SELECT id FROM {name}") == [[1]]
        for column in columns:
            failure = lakehouse.failure(f"SELECT id FROM {name} WHERE {column} IS NULL")
            assert failure.code == "NOT_SUPPORTED" and f"column {column} " in failure.message


def test_folders_within_a_table_are_read_or_passed_over_only_if_the_catalog_says_which(lakehouse, tmp_path):
    table = external(
        lakehouse, "nested", "id bigint", tmp_path, {"a": {"id": [1]}, "HIVE_UNION_SUBDIR_1/a": {"id": [2]}}
    )
    assert "recursive-directories" in lakehouse.failure(f"SELECT * FROM {table}").message
    assert lakehouse.holdfast("SELECT * FROM deep.db.nested") == [[1], [2]]
    assert lakehouse.holdfast("SELECT * FROM flat.db.nested") == lakehouse.trino(f"SELECT * FROM {table}") == [[1]]


def test_a_table_that_only_sparks_own_description_explains_is_refused(lakehouse, tmp_path):
    for day in (1, 2):
        lakehouse.session.range(2).write.parquet(f"{tmp_path}/day{day}")
    lakehouse.spark(
        f"CREATE TABLE db.star USING parquet LOCATION '{tmp_path}/day*'",
        f"CREATE TABLE db.braces USING parquet OPTIONS (path '{tmp_path}/day{{1,2}}')",
        "CREATE TABLE db.widened USING parquet AS SELECT 1 AS id",
        "ALTER TABLE db.widened ADD COLUMNS (c timestamp_ntz)",
        "CREATE TABLE db.collated USING parquet AS SELECT 'A' COLLATE UTF8_LCASE AS s",
        "CREATE TABLE db.lookalike USING parquet AS SELECT array('a') AS col",
    )
    for name, words in [("star", "pattern"), ("braces", "pattern"), ("widened", "its own"), ("collated", "collations")]:
        failure = lakehouse.failure(f"SELECT * FROM metastore.db.{name}")
        assert failure.code == "NOT_SUPPORTED" and words in failure.message, name
    assert lakehouse.holdfast("SELECT col[1] FROM metastore.db.lookalike") == [["a"]]


def test_what_is_no_plain_parquet_table_is_refused_by_name(lakehouse):
    lakehouse.spark(
        "CREATE TABLE db.orc USING orc AS SELECT 1 AS id",
        "CREATE VIEW db.seen AS SELECT 1 AS id",
        "CREATE TABLE db.mixed (id int) PARTITIONED BY (n int) STORED AS PARQUET",
        "INSERT INTO db.mixed VALUES (1, 1)",
        "ALTER TABLE db.mixed ADD PARTITION (n = 2)",
        "ALTER TABLE db.mixed PARTITION (n = 2) SET SERDE 'org.apache.hadoop.hive.serde2.lazy.LazySimpleSerDe'",
    )
    for name, words in [("orc", "format orc"), ("seen", "a view"), ("mixed", "the partition n=2 of db.mixed")]:
        failure = lakehouse.failure(f"SELECT * FROM metastore.db.{name}")
        assert failure.code == "NOT_SUPPORTED" and words in failure.message
    assert lakehouse.holdfast("SELECT id FROM metastore.db.mixed WHERE n = 1") == [[1]]
    assert "no Iceberg table" in lakehouse.failure("SELECT * FROM metastore.db.mixed FOR VERSION AS OF 1").message
    for name in ["db.nothing", "nowhere.mixed", 'db." mixed"']:
        assert lakehouse.failure(f"SELECT * FROM metastore.{name}").code == "TABLE_NOT_FOUND"


def test_an_iceberg_table_in_the_metastore_is_read_at_each_commit(lakehouse):
    lakehouse.spark("CREATE TABLE hive_iceberg.db.events USING iceberg AS SELECT 1 AS id")
    assert lakehouse.holdfast("SELECT * FROM metastore.db.events") == [[1]]
    lakehouse.spark("INSERT OVERWRITE hive_iceberg.db.events VALUES (2)")
    assert ["events"] in lakehouse.holdfast("SHOW TABLES FROM metastore.db")
    assert lakehouse.holdfast('SELECT count(*) FROM metastore.db."events$snapshots"') == [[2]]
    assert lakehouse.holdfast("SELECT * FROM metastore.db.events") == [[2]]


def test_queries_go_on_after_the_metastore_restarts(lakehouse, tmp_path):
    table = external(lakehouse, "lasting", "id bigint", tmp_path, {"a": {"id": [1]}})
    assert lakehouse.holdfast(f"SELECT * FROM {table}") == [[1]]
    lakehouse.metastore.process.kill()
    response = lakehouse.cluster.client().request("PUT", "/v1/queries/down", {"sql": f"SELECT * FROM {table}"})
    assert (response.status, response.json()["error"]["code"]) == (503, "CATALOG_UNAVAILABLE")
    lakehouse.metastore.start()
    assert lakehouse.cluster.client().query(f"SELECT * FROM {table}").rows == [(1,)]


def test_a_table_that_is_renamed_as_it_is_planned_is_not_taken_for_an_empty_one(lakehouse, new_cluster, tmp_path):
    rows = "PARTITIONED BY (p) AS SELECT id, id % 2 AS p FROM range(4)"
    lakehouse.spark(f"CREATE TABLE db.leaving USING parquet {rows}", f"CREATE TABLE db.moving USING parquet {rows}")
    with Relay(lakehouse.metastore.url.removeprefix("thrift://")) as relay:
        client = new_cluster(None, coordinator={"catalog": f"h=thrift://{relay.endpoint}"}).start(1, 1).client()
        relay.before[b"get_partition_names"] = lambda: lakehouse.spark("ALTER TABLE db.leaving RENAME TO db.left")
        with pytest.raises(QueryFailed, match="TABLE_NOT_FOUND"):
            client.query("SELECT count(*) FROM h.db.leaving")

    lakehouse.spark(f"ALTER TABLE db.left SET LOCATION '{tmp_path}/not_made_yet'")
    assert lakehouse.holdfast('SELECT count(*) FROM metastore.db."left"') == [[4]]

    # As it is just before the metastore commits a rename.
    [[file]] = lakehouse.spark("SELECT input_file_name() FROM db.moving LIMIT 1")
    Path(file.removeprefix("file:")).parents[1].rename(tmp_path / "moved")
    response = lakehouse.cluster.client().request("PUT", "/v1/queries/moving", {"sql": "TABLE metastore.db.moving"})
    assert response.json()["error"]["code"] == "SNAPSHOT_GONE"


@pytest.mark.parametrize("change", ["swapped", "moved_away", "given_a_partition"])
def test_partitions_are_of_one_version_of_their_tables_folder(change, lakehouse, new_cluster, tmp_path):
    """Three empty ones are listed for an estimate, and then the others. The change comes in between."""
    folder, version = tmp_path / "table", lambda ids: {f"p={p}/file": {"id": ids} for p in range(6)}
    external(lakehouse, f"{change}_next", "id bigint", tmp_path / "next", version([2, 2]))
    external(lakehouse, change, "id bigint", folder, version([1]), "PARTITIONED BY (p int)")
    lakehouse.spark(f"MSCK REPAIR TABLE db.{change}")
    for p in 0, 2, 5:
        (folder / f"p={p}/file").unlink()

    def make_change() -> None:
        if change == "given_a_partition":
            return (folder / "p=6").mkdir()
        folder.rename(tmp_path / "old")
        change == "swapped" and (tmp_path / "next").rename(folder)

    with Relay(lakehouse.metastore.url.removeprefix("thrift://")) as relay:
        client = new_cluster(None, coordinator={"catalog": f"h=thrift://{relay.endpoint}"}).start(1, 1).client()
        call = b"get_partitions_by_names"
        relay.before[call] = lambda: relay.before.update({call: make_change})
        answer = client.request("PUT", "/v1/queries/q", {"sql": f"SELECT count(*) FROM h.db.{change}"}).json()
        outcome = answer["error"]["code"] if answer.get("error") else client.result("q").rows
        assert not relay.before
    assert outcome == ([(3,)] if change == "given_a_partition" else "SNAPSHOT_GONE")


@pytest.mark.parametrize("int96", [False, True])
def test_timestamps_have_the_precision_that_the_catalog_sets(lakehouse, tmp_path, int96):
    fractions = [123_456_789, 123_499_999, 123_500_000, 999_999_500, 0]
    ticks = [*(1_700_000_000 * 10**9 + it for it in fractions), -500_000, -500_001, -500, -501, -1_500_000]
    nanos, name = pa.array(ticks, pa.timestamp("ns")), f"precise_{int(int96)}"
    micros = pa.array([it // 1000 for it in ticks], pa.timestamp("us"))
    rows = pa.table({"ns": nanos, "us": micros, "list": pa.array([[it] for it in ticks], pa.list_(nanos.type))})
    options = {"use_deprecated_int96_timestamps": int96, "store_schema": False, "write_page_index": True}
    pq.write_table(rows, tmp_path / "0.parquet", row_group_size=1, **options)
    pq.write_table(rows, tmp_path / "1.parquet", use_dictionary=False, **options)
    columns = "ns timestamp, us timestamp, list array<timestamp>"
    external(lakehouse, name, columns, tmp_path, {}, "PARTITIONED BY (p timestamp)")
    lakehouse.spark(f"ALTER TABLE db.{name} ADD PARTITION (p = '2024-01-01 00:00:00.123') LOCATION 'file://{tmp_path}'")

    texts = ", ".join(f"CAST({it} AS varchar)" for it in ("ns", "us", "list[1]", "p", "typeof(ns)"))
    for unit, fraction in [("milliseconds", "123"), ("microseconds", "123457"), ("nanoseconds", "123456789")]:
        sql = f"SELECT {texts} FROM {unit}.db.{name}"
        lakehouse.agree(lakehouse.trino, sql)
        time = f"2023-11-14 22:13:20.{fraction}"
        expected = [row for row in lakehouse.holdfast(sql) if row[0] == time]
        assert lakehouse.holdfast(f"{sql} WHERE ns = TIMESTAMP '{time}'") == expected != []
    assert lakehouse.failure(f"SELECT ns FROM metastore.db.{name}").code == "NOT_SUPPORTED"
    if not int96:
        assert files_scanned(lakehouse, f"SELECT us FROM milliseconds.db.{name} WHERE ns = TIMESTAMP '2000-01-01'") == 1


def test_int96_with_both_nanoseconds_and_a_far_year_does_not_wrap_round(lakehouse, tmp_path):
    rows, file = pa.table({"v": pa.array([1, 253_402_214_400 * 10**6], pa.timestamp("us"))}), tmp_path / "0.parquet"
    pq.write_table(rows, file, use_deprecated_int96_timestamps=True, store_schema=False, compression="none")
    file.write_bytes(file.read_bytes().replace((1000).to_bytes(8, "little"), (1001).to_bytes(8, "little")))
    external(lakehouse, "far_and_fine", "v timestamp", tmp_path, {})
    assert "both nanoseconds and years" in str(lakehouse.failure("TABLE milliseconds.db.far_and_fine"))


def test_a_file_is_read_whatever_its_name_ends_in(lakehouse, tmp_path):
    for n, name in enumerate(["a.parquet", "b.log", "c.json", "d.parquet.tmp", "_e.txt", "f.parquet._COPYING_"]):
        pq.write_table(pa.table({"n": [n]}), tmp_path / name)
    lakehouse.spark(f"CREATE EXTERNAL TABLE db.endings (n bigint) STORED AS PARQUET LOCATION 'file://{tmp_path}'")
    rows = lakehouse.holdfast("SELECT n FROM metastore.db.endings")
    assert rows == lakehouse.spark("SELECT n FROM db.endings") == [[0], [1], [2], [3]]
