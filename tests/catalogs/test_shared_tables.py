"""A commit keeps all that it did not mean to change, so Spark and Trino go on using and maintaining the table."""

import re
import uuid

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

pytestmark = pytest.mark.xdist_group("lakehouse")
ROWS = "SELECT {} FROM (VALUES (1, 10, DATE '2020-01-01'), (2, 20, DATE '2021-01-01')) t(a, b, d)"
V1 = "TBLPROPERTIES ('format-version' = '1')"


@pytest.fixture
def table() -> str:
    return f"lake.db.t{uuid.uuid4().hex[:8]}"


def expire(table: str) -> str:
    return f"CALL lake.system.expire_snapshots(table => '{table}', older_than => TIMESTAMP '2100-01-01 00:00:00')"


def maintain(lakehouse, table: str) -> None:
    lakehouse.spark(
        f"CALL lake.system.rewrite_manifests('{table}')",
        f"CALL lake.system.rewrite_data_files(table => '{table}', options => map('rewrite-all', 'true'))",
        expire(table),
    )


@pytest.mark.parametrize("version", [1, 2])
def test_a_table_is_replaced_with_one_partitioning_after_another(version, lakehouse, table):
    for fields in [["a"], ["b"], ["b", "a"], [], ["day(d)", "bucket(b, 2)"], ["month(d)", "bucket(b, 3)"], ["a"]]:
        properties = f"format_version = {version}, partitioning = ARRAY{fields}"
        lakehouse.holdfast(f"CREATE OR REPLACE TABLE {table} WITH ({properties}) AS {ROWS.format('*')}")
        sql = f"SELECT a, b FROM {table} WHERE a = 1 AND b = 10 AND d = DATE '2020-01-01'"
        assert lakehouse.trino(sql) == lakehouse.spark(sql) == lakehouse.holdfast(sql) == [[1, 10]], fields
    lakehouse.trino(f"INSERT INTO {table} SELECT * FROM {table}", f"ALTER TABLE {table} EXECUTE optimize")
    maintain(lakehouse, table)
    assert lakehouse.holdfast(f"SELECT a, b FROM {table}") == [[1, 10], [1, 10], [2, 20], [2, 20]]


def test_a_table_is_replaced_with_one_set_of_columns_after_another(lakehouse, table):
    lakehouse.spark(f"CREATE TABLE {table} (a int) PARTITIONED BY (a)", f"ALTER TABLE {table} WRITE ORDERED BY a")
    history = []
    for columns, fields in [
        ("a", ["a"]),
        ("a, b", ["a"]),
        ("a", ["a"]),
        ("CAST(a AS bigint) AS a", ["a"]),
        ("b, a", []),
        ("CAST(a AS varchar) AS a, b", ["a"]),
    ]:
        query = ROWS.format(columns)
        lakehouse.holdfast(f"CREATE OR REPLACE TABLE {table} WITH (partitioning = ARRAY{fields}) AS {query}")
        assert lakehouse.spark(f"SELECT * FROM {table}") == lakehouse.holdfast(query), columns
        latest = f'SELECT max_by(snapshot_id, committed_at) FROM lake.db."{table.split(".")[-1]}$snapshots"'
        history.append((lakehouse.holdfast(latest)[0][0], query))
    for snapshot, query in history:
        assert lakehouse.holdfast(f"SELECT * FROM {table} FOR VERSION AS OF {snapshot}") == lakehouse.holdfast(query)
    lakehouse.spark(f"INSERT INTO {table} VALUES ('3', 30)")
    maintain(lakehouse, table)
    lakehouse.agree(lakehouse.trino, f"SELECT * FROM {table} WHERE a > '1'")


@pytest.mark.parametrize(
    ("version", "field", "is_refused"), [(2, "b", True), (1, "day(d)", True), (2, "day(d)", False)]
)
def test_a_partitions_column_is_replaced_away_only_if_others_can_still_write(
    version, field, is_refused, lakehouse, table
):
    properties = f"format_version = {version}, partitioning = ARRAY['{field}']"
    lakehouse.holdfast(f"CREATE TABLE {table} WITH ({properties}) AS {ROWS.format('*')}")
    replace = f"CREATE OR REPLACE TABLE {table} AS {ROWS.format('a')}"
    assert lakehouse.failure(replace).code == "NOT_SUPPORTED" if is_refused else lakehouse.holdfast(replace)
    for engine in lakehouse.trino, lakehouse.spark:
        engine(f"INSERT INTO {table} SELECT * FROM {table}")
    assert lakehouse.holdfast(f"SELECT sum(a) FROM {table}") == [[12]]


def test_two_partition_fields_have_one_type(lakehouse, table):
    lakehouse.trino(
        f"CREATE TABLE {table} (a decimal(10, 2), b decimal(10, 2)) WITH (partitioning = ARRAY['a', 'b'])",
        f"INSERT INTO {table} VALUES (1, 2)",
    )
    lakehouse.holdfast(f"INSERT INTO {table} VALUES (-3, 4), (NULL, 99999999.99)")
    for engine in lakehouse.trino, lakehouse.spark:
        lakehouse.agree(engine, f"SELECT * FROM {table}", f"SELECT * FROM {table} WHERE a = -3 AND b = 4")


def test_version_1_keeps_its_tags_and_its_retention(lakehouse, table):
    lakehouse.spark(
        f"CREATE TABLE {table} {V1} AS SELECT 1 AS n",
        f"INSERT INTO {table} VALUES 2",
        f"ALTER TABLE {table} CREATE TAG kept",
        f"ALTER TABLE {table} CREATE OR REPLACE BRANCH main WITH SNAPSHOT RETENTION 100 SNAPSHOTS",
    )
    lakehouse.holdfast(f"INSERT INTO {table} VALUES 3")
    assert lakehouse.spark(f"SELECT min_snapshots_to_keep FROM {table}.refs WHERE name = 'main'") == [[100]]
    assert lakehouse.spark(expire(table), f"SELECT count(*) FROM {table}.snapshots") == [[3]]
    assert lakehouse.holdfast(f"SELECT n FROM {table} FOR VERSION AS OF 'kept'") == [[1], [2]]


@pytest.mark.parametrize("upgrade", [1, 2, 3])
def test_version_1_is_added_to_upgraded_and_maintained(upgrade, lakehouse, table):
    lakehouse.spark(f"CREATE TABLE {table} {V1} AS SELECT 1 AS n")
    lakehouse.holdfast(f"INSERT INTO {table} VALUES 2")
    assert lakehouse.spark(f"SELECT added_data_files_count FROM {table}.manifests") == [[1], [1]]
    lakehouse.spark(f"ALTER TABLE {table} SET TBLPROPERTIES ('format-version' = '{upgrade}')")
    lakehouse.holdfast(f"INSERT INTO {table} VALUES 3")
    lakehouse.spark(f"INSERT INTO {table} VALUES 4")
    maintain(lakehouse, table)
    sql = f"SELECT n FROM {table}"
    assert lakehouse.spark(sql) == lakehouse.holdfast(sql) == [[1], [2], [3], [4]]


@pytest.mark.parametrize("version", [1, 2])
def test_a_partition_field_is_dropped_and_then_its_column(version, lakehouse, table):
    properties = f"TBLPROPERTIES ('format-version' = '{version}', 'commit.manifest.min-count-to-merge' = '2')"
    lakehouse.spark(
        f"CREATE TABLE {table} PARTITIONED BY (k) {properties} AS SELECT 1 AS n, 'x' AS k",
        f"INSERT INTO {table} VALUES (2, 'y')",
        f"ALTER TABLE {table} DROP PARTITION FIELD k",
    )
    lakehouse.holdfast(f"INSERT INTO {table} VALUES (3, 'z')")
    lakehouse.spark(f"ALTER TABLE {table} ADD PARTITION FIELD n", f"ALTER TABLE {table} DROP COLUMN k")
    lakehouse.holdfast(f"INSERT INTO {table} VALUES 4")
    # Spark merges the manifests, under a schema without the column. It cannot write such a table of version 1.
    (lakehouse.spark if version > 1 else lakehouse.holdfast)(f"INSERT INTO {table} VALUES 5")
    sql = f"SELECT n FROM {table}"
    assert lakehouse.spark(sql) == lakehouse.holdfast(sql) == [[1], [2], [3], [4], [5]]


def test_deleted_rows_stay_deleted_when_a_merge_forgets_their_partition(lakehouse, table):
    properties = "'write.delete.mode' = 'merge-on-read', 'write.delete.granularity' = 'partition'"
    lakehouse.spark(
        f"CREATE TABLE {table} (n int, k string) PARTITIONED BY (k) TBLPROPERTIES ({properties})",
        f"INSERT INTO {table} VALUES (1, 'x'), (2, 'x')",
        f"INSERT INTO {table} VALUES (3, 'x'), (4, 'x'), (5, 'y')",
        f"DELETE FROM {table} WHERE n IN (2, 4)",
        f"ALTER TABLE {table} DROP PARTITION FIELD k",
        f"ALTER TABLE {table} DROP COLUMN k",
        f"INSERT INTO {table} VALUES 6",
    )
    assert lakehouse.spark(f"SELECT count(*) FROM {table}.manifests WHERE partition_spec_id = 0") == [[2]]
    assert lakehouse.holdfast(f"SELECT n FROM {table}") == [[1], [3], [5], [6]]


def test_an_equality_delete_is_refused_once_a_merge_forgets_where_it_applies(lakehouse, table, tmp_path):
    lakehouse.spark(
        f"CREATE TABLE {table} (n int, k string) PARTITIONED BY (k)",
        f"INSERT INTO {table} VALUES (1, 'x'), (2, 'x')",
        f"INSERT INTO {table} VALUES (1, 'y')",
    )
    key = pa.field("n", pa.int32(), metadata={"PARQUET:field_id": "1"})
    pq.write_table(pa.table({"n": [1]}, pa.schema([key])), file := tmp_path / "deletes.parquet")
    session = lakehouse.session
    java, ids = session._jvm.org.apache.iceberg, session.sparkContext._gateway.new_array(session._jvm.int, 1)
    loaded, ids[0] = java.spark.Spark3Util.loadIcebergTable(session._jsparkSession, table), 1
    deletes = java.FileMetadata.deleteFileBuilder(loaded.spec()).ofEqualityDeletes(ids).withPartitionPath("k=x")
    deletes = deletes.withPath(str(file)).withFileSizeInBytes(file.stat().st_size).withRecordCount(1)
    loaded.newRowDelta().addDeletes(deletes.build()).commit()

    lakehouse.spark(f"ALTER TABLE {table} DROP PARTITION FIELD k", f"ALTER TABLE {table} DROP COLUMN k")
    assert lakehouse.holdfast(f"SELECT n FROM {table}") == [[1], [2]]
    lakehouse.spark(f"INSERT INTO {table} VALUES 3")
    assert "no longer say" in lakehouse.failure(f"SELECT n FROM {table}").message


def test_bounds_that_are_said_to_be_whole_are_values_of_rows(lakehouse, table):
    lakehouse.spark(f"CREATE TABLE {table} (s string) TBLPROPERTIES ('write.metadata.metrics.default' = 'full')")
    for text in "m", "a" * 100, "z" * 100:
        lakehouse.holdfast(f"INSERT INTO {table} VALUES '{text}'")
        lakehouse.agree(lakehouse.spark, f"SELECT min(s), max(s) FROM {table}")


def test_a_replacement_keeps_the_values_of_nested_and_widened_columns_in_branches(lakehouse, table):
    lakehouse.spark(
        f"CREATE TABLE {table} (n int, a array<int>, r struct<City:string, zip:int>, m map<string, struct<x:float>>)",
        f"INSERT INTO {table} VALUES (1, array(2), struct('Oslo', 3), map('k', struct(4)))",
        f"ALTER TABLE {table} CREATE BRANCH audit",
    )
    columns = """CAST(n AS bigint) n, CAST(a AS array(bigint)) a, m,
        CAST(ROW(1, r.city, 'z') AS row(added integer, city varchar, zip varchar)) r"""
    lakehouse.holdfast(f"CREATE OR REPLACE TABLE {table} AS SELECT {columns} FROM {table}")

    values = "SELECT n, a[0], r.city, r.zip, m['k'].x FROM "
    assert lakehouse.spark(values + table) == [[1, 2, "Oslo", "z", 4]]
    assert lakehouse.spark(f"{values} {table}.branch_audit") == [[1, 2, "Oslo", None, 4]]


def test_spark_sets_properties_after_a_column_with_a_metrics_mode_is_replaced_away(lakehouse, table):
    lakehouse.spark(f"CREATE TABLE {table} (a int, b int) TBLPROPERTIES ('write.metadata.metrics.column.a' = 'none')")
    lakehouse.holdfast(f"CREATE OR REPLACE TABLE {table} AS {ROWS.format('b')}")
    lakehouse.spark(f"ALTER TABLE {table} SET TBLPROPERTIES ('team' = 'sales')")


def test_a_table_is_described_as_trino_describes_it(lakehouse, table):
    columns = """a int NOT NULL COMMENT 'key', "b c" varchar, d date, r row(x int)"""
    fields = """ARRAY['day(d)', 'bucket(a, 4)', '"b c"', 'truncate("r.x", 2)']"""
    lakehouse.trino(f"CREATE TABLE {table} ({columns}) COMMENT 'orders' WITH (partitioning = {fields})")
    lakehouse.agree(lakehouse.trino, f"DESCRIBE {table}")
    [[theirs]] = lakehouse.trino(f"SHOW CREATE TABLE {table}")
    expected = re.sub(r"   (location|max_commit_retry) = .*\n", "", theirs).replace("ROW(", "row(")
    assert lakehouse.holdfast(f"SHOW CREATE TABLE {table}") == [[expected]]


def test_an_insert_names_no_column_that_has_a_twin(lakehouse, table):
    lakehouse.spark("SET spark.sql.caseSensitive = true")
    try:
        lakehouse.spark(f"CREATE TABLE {table} (id int, a int, A int)")
    finally:
        lakehouse.spark("RESET spark.sql.caseSensitive")
    assert "ambiguous" in lakehouse.failure(f"INSERT INTO {table} (id, a) VALUES (1, 2)").message
