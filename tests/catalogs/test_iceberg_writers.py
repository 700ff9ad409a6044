"""Iceberg tables that a real Spark and a real Trino wrote. The writer is also the oracle."""

import pytest

pytestmark = pytest.mark.xdist_group("lakehouse")

MERGE_ON_READ = ", ".join(f"'write.{verb}.mode' = 'merge-on-read'" for verb in ("delete", "update", "merge"))
SMALL_ROW_GROUPS = "'write.parquet.row-group-size-bytes' = '2000'"


def java_table(house, name: str):
    """For what Iceberg's library can do and Spark's SQL cannot."""
    return house.session._jvm.org.apache.iceberg.spark.Spark3Util.loadIcebergTable(house.session._jsparkSession, name)


def snapshots(house, table: str) -> list[tuple[int, str]]:
    """Oldest first, with their times."""
    rows = house.spark(f"SELECT CAST(committed_at AS string), snapshot_id FROM {table}.snapshots")
    return [(id, time) for time, id in sorted(rows)]


def test_deletion_vectors_follow_position_deletes(lakehouse):
    table = "lake.db.vectors"
    queries = [f"SELECT * FROM {table}", f"SELECT count(*) FROM {table}", f"SELECT id FROM {table} WHERE id > 5900"]
    lakehouse.spark(
        f"""CREATE TABLE {table} USING iceberg PARTITIONED BY (part)
            TBLPROPERTIES ('format-version' = '2', {MERGE_ON_READ}, {SMALL_ROW_GROUPS})
            AS SELECT id, id % 3 AS part, md5(CAST(id AS string)) AS note FROM range(6000)""",
        f"DELETE FROM {table} WHERE id % 7 = 0",
        f"ALTER TABLE {table} SET TBLPROPERTIES ('format-version' = '3')",
        f"DELETE FROM {table} WHERE part < 2 AND id BETWEEN 1000 AND 4000",
        f"UPDATE {table} SET note = 'new' WHERE part = 0 AND id % 11 = 0",
    )
    deletes = lakehouse.holdfast('SELECT DISTINCT file_format FROM lake.db."vectors$files" WHERE content = 1')
    assert deletes == [["PARQUET"], ["PUFFIN"]]
    lakehouse.agree(lakehouse.spark, *queries)
    lakehouse.spark(
        f"""MERGE INTO {table} t USING (SELECT id * 5 AS id FROM range(1500)) s ON t.id = s.id
            WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT (id, part, note) VALUES (s.id, 9, 'merged')"""
    )
    lakehouse.agree(lakehouse.spark, *queries)
    versions = [
        f"SELECT count(*), sum(id) FROM {table} FOR VERSION AS OF {id}" for id, _ in snapshots(lakehouse, table)
    ]
    lakehouse.agree(lakehouse.spark, *versions)


def test_columns_and_partitions_evolve_and_time_travel_sees_them_as_they_were(lakehouse):
    table = "lake.db.evolving"
    lakehouse.spark(
        f"""CREATE TABLE {table} (id int, price decimal(5, 2), weight float, at timestamp, gone string,
            place struct<city: string, zip: int>) USING iceberg PARTITIONED BY (days(at), bucket(4, id))""",
        f"""INSERT INTO {table} SELECT id, id / 4, id / 8, timestampadd(HOUR, 9 * id, TIMESTAMP '1969-12-30 00:00:00'),
            'old', named_struct('city', 'c' || id, 'zip', id) FROM range(12)""",
        f"ALTER TABLE {table} CREATE TAG first",
        f"ALTER TABLE {table} ALTER COLUMN id TYPE bigint",
        f"ALTER TABLE {table} ALTER COLUMN price TYPE decimal(20, 2)",
        f"ALTER TABLE {table} ALTER COLUMN weight TYPE double",
        f"ALTER TABLE {table} DROP COLUMNS (gone, place.zip)",
        f"ALTER TABLE {table} ADD COLUMNS (gone string, place.zip int)",
        f"ALTER TABLE {table} RENAME COLUMN place.city TO town",
        f"ALTER TABLE {table} REPLACE PARTITION FIELD at_day WITH months(at)",
        f"ALTER TABLE {table} ADD PARTITION FIELD truncate(1, gone)",
        f"""INSERT INTO {table} SELECT id + 8, id, id, timestampadd(DAY, 20 * id, TIMESTAMP '1969-12-01 00:00:00'),
            named_struct('town', 't', 'zip', 7), if(id = 2, NULL, 'new') FROM range(6)""",
    )
    filters = ["true", "id = 9", "at < TIMESTAMP '1970-01-01 00:00:00 UTC'", "gone IS NULL", "gone = 'new'"]
    filters += ["place.zip IS NULL", "price > 2.5", "weight = 0.375"]
    lakehouse.agree(lakehouse.spark, *(f"SELECT * FROM {table} WHERE {it}" for it in filters))

    (first, then), (second, later) = snapshots(lakehouse, table)
    lakehouse.spark(f"CALL lake.system.rollback_to_snapshot('db.evolving', {first})")
    periods = [f"VERSION AS OF {first}", f"VERSION AS OF {second}", "VERSION AS OF 'first'"]
    periods += [f"TIMESTAMP AS OF TIMESTAMP '{time} UTC'" for time in (then, later)]
    periods += [f"TIMESTAMP AS OF TIMESTAMP '{later}' AT TIME ZONE 'Asia/Tokyo'", f"TIMESTAMP AS OF TIMESTAMP '{then}'"]
    lakehouse.agree(lakehouse.trino, f"SELECT * FROM {table}", *(f"SELECT * FROM {table} FOR {it}" for it in periods))
    lakehouse.agree(
        lakehouse.trino, f"SELECT id FROM {table} FOR VERSION AS OF {second} a EXCEPT SELECT id FROM {table}"
    )
    for period in [
        "VERSION AS OF 5",
        "VERSION AS OF 'none'",
        *(f"TIMESTAMP AS OF DATE '{y}-01-01'" for y in (2001, 2999)),
    ]:
        assert lakehouse.failure(f"SELECT * FROM {table} FOR {period}").code == "INVALID_VALUE"


@pytest.mark.parametrize("version", [1, 2, 3])
def test_partitions_are_dropped_and_promoted_and_then_manifests_rewritten(lakehouse, version):
    table = f"lake.db.repartitioned_{version}"
    lakehouse.spark(
        f"""CREATE TABLE {table} (id int, kind string, n int) USING iceberg PARTITIONED BY (kind, n, truncate(4, id))
            TBLPROPERTIES ('format-version' = '{version}' {", " + MERGE_ON_READ if version > 1 else ""})""",
        f"INSERT INTO {table} SELECT id - 6, array('a', NULL)[id % 2], id % 2 FROM range(12)",
        f"ALTER TABLE {table} DROP PARTITION FIELD kind",
        f"ALTER TABLE {table} ALTER COLUMN n TYPE bigint",
        f"ALTER TABLE {table} RENAME COLUMN kind TO sort",
        f"INSERT INTO {table} VALUES (20, 'b', 1), (21, 'a', 5000000000)",
        f"DELETE FROM {table} WHERE id IN (-5, 2)",
        f"CALL lake.system.rewrite_manifests('{table}')",
    )
    filters = ["true", "sort = 'a'", "sort IS NULL", "n = 1", "n > 1", "id = -6", "id BETWEEN -1 AND 0"]
    lakehouse.agree(lakehouse.spark, *(f"SELECT * FROM {table} WHERE {it}" for it in filters))


def test_only_a_query_that_reads_an_unreadable_column_is_refused(lakehouse):
    table, iceberg = "lake.db.odd", lakehouse.session._jvm.org.apache.iceberg
    lakehouse.spark(
        f"CREATE TABLE {table} (id int, doc variant, name string) USING iceberg TBLPROPERTIES ('format-version' = '3')",
        f"""INSERT INTO {table} VALUES (1, parse_json('{{"a": 1}}'), 'one'), (2, NULL, 'two')""",
    )
    java = java_table(lakehouse, table)
    java.updateSchema().addColumn("shape", iceberg.types.Types.GeometryType.crs84()).commit()
    assert lakehouse.holdfast(f"WITH t AS (SELECT * FROM {table}) SELECT id, name FROM t") == [[1, "one"], [2, "two"]]
    for sql, column in [
        ("* FROM {}", "doc"),
        ("id FROM {} WHERE doc IS NULL", "doc"),
        ("count(shape) FROM {}", "shape"),
    ]:
        failure = lakehouse.failure(f"SELECT {sql.format(table)}")
        assert failure.code == "NOT_SUPPORTED" and f"the column {column} of odd" in failure.message


def test_old_rows_have_a_new_columns_initial_default(lakehouse):
    table, iceberg = "lake.db.defaults", lakehouse.session._jvm.org.apache.iceberg
    lakehouse.spark(
        f"CREATE TABLE {table} (id int, s struct<a: int>) USING iceberg TBLPROPERTIES ('format-version' = '3')",
        # Iceberg's vectorized reader fails on a decimal's default.
        f"ALTER TABLE {table} SET TBLPROPERTIES ('read.parquet.vectorization.enabled' = 'false')",
        f"INSERT INTO {table} VALUES (1, named_struct('a', 1))",
    )
    defaults = {"int": 7, "string": "é", "boolean": True, "double": 0.5, "date": "1969-12-31", "decimal(9, 2)": "-1.50"}
    defaults |= {"timestamptz": "2024-01-02T03:04:05.678901+00:00", "binary": bytearray(b"\x00\xff")}
    change, literal = java_table(lakehouse, table).updateSchema(), iceberg.expressions.Expressions.lit
    for number, (name, value) in enumerate(defaults.items()):
        kind = iceberg.types.Types.fromPrimitiveString(name)
        value = lakehouse.session._jvm.java.math.BigDecimal(value) if name.startswith("decimal") else value
        change.addColumn(f"c{number}", kind, literal(value).to(kind))
    change.addColumn("s", "b", iceberg.types.Types.IntegerType.get(), None, literal(3)).commit()
    lakehouse.spark(f"INSERT INTO {table} VALUES (2, NULL{', NULL' * len(defaults)})")
    columns = ", ".join(f"c{number}" for number in range(len(defaults)))
    expected = lakehouse.spark(f"SELECT id, {columns} FROM {table}")
    assert lakehouse.holdfast(f"SELECT id, {columns} FROM {table}") == expected and None not in expected[0]
    for where, ids in [("c0 = 7", [[1]]), ("c0 IS NULL", [[2]]), ("c1 IS NOT NULL", [[1]])]:
        assert lakehouse.holdfast(f"SELECT id FROM {table} WHERE {where}") == ids
    assert "initial default" in lakehouse.failure(f"SELECT s.b FROM {table}").message


def test_trinos_table_and_its_tables_about_it(lakehouse):
    table = "lake.db.orders"
    lakehouse.trino(
        f"""CREATE TABLE {table} WITH (partitioning = ARRAY['orderstatus', 'year(orderdate)']) AS
            SELECT orderkey, orderstatus, orderdate, CAST(totalprice AS decimal(12, 2)) price, ARRAY[clerk] clerks,
                   MAP(ARRAY['k'], ARRAY[custkey]) keys, TIME '01:02:03.456789' clock,
                   CAST(orderdate AS timestamp(6)) AT TIME ZONE 'Asia/Tokyo' placed
            FROM tpch.tiny.orders WHERE orderkey < 2000""",
        f"DELETE FROM {table} WHERE orderkey % 5 = 0",
        f"ALTER TABLE {table} SET PROPERTIES partitioning = ARRAY['day(placed)']",
        f"UPDATE {table} SET price = -price WHERE orderkey < 9",
    )
    files = "content, file_path, file_format, spec_id, record_count, file_size_in_bytes, equality_ids"
    lakehouse.agree(
        lakehouse.trino,
        f"SELECT * FROM {table}",
        f"SELECT count(*), sum(price) FROM {table} WHERE orderdate >= DATE '1996-01-01' AND orderstatus = 'O'",
        'SELECT * FROM lake.db."orders$snapshots"',
        'SELECT * FROM lake.db."orders$metadata_log_entries"',
        f'SELECT {files}, split_offsets, partition FROM lake.db."orders$files" WHERE content = 0',
        f'SELECT {files} FROM lake.db."orders$files"',
        'DESCRIBE lake.db."orders$snapshots"',
        'DESCRIBE lake.db."orders$metadata_log_entries"',
    )


def test_a_namespace_within_another_is_a_schema_with_a_dot(lakehouse):
    lakehouse.spark(
        "CREATE NAMESPACE lake.db.Inner", "CREATE TABLE lake.db.Inner.Things USING iceberg AS SELECT 1 AS N"
    )
    assert ["db.inner"] in lakehouse.holdfast("SHOW SCHEMAS FROM lake")
    assert lakehouse.holdfast('SHOW TABLES FROM lake."db.inner"') == [["things"]]
    assert lakehouse.holdfast('SELECT n FROM lake."db.inner".things') == [[1]]
