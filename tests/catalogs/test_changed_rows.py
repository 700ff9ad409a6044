"""Spark, Trino and Holdfast take turns at changing one table's rows, and each reads what the others have left."""

import uuid

import pytest

pytestmark = pytest.mark.xdist_group("lakehouse")
ROWS = "SELECT CAST(id AS int), CAST(id % 3 AS int), CAST(id % 2 - 0.5 AS decimal(9, 2)), 'w' || id FROM range(60)"


def changes(table: str, turn: int) -> list[str]:
    """In the SQL of all three. Each turn leaves rows in every file, so that deletes come on top of deletes."""
    source = f"(SELECT * FROM (VALUES {40 + turn}, {50 + turn}, {100 + turn}) AS v(id))"
    return [
        f"DELETE FROM {table} WHERE id IN ({turn}, {10 + turn})",
        f"UPDATE {table} SET word = word || 'x', part = part + 1 WHERE id BETWEEN {20 + turn} AND {23 + turn}",
        f"""MERGE INTO {table} t USING {source} s ON t.id = s.id WHEN MATCHED AND s.id < 50 THEN DELETE
        WHEN MATCHED THEN UPDATE SET word = 'merged'
        WHEN NOT MATCHED THEN INSERT (id, part, price, word) VALUES (s.id, NULL, 1, 'new')""",
    ]


def create(lakehouse, version: int) -> str:
    table = f"lake.db.t{uuid.uuid4().hex[:8]}"
    modes = "".join(f", 'write.{it}.mode' = 'merge-on-read'" for it in ("delete", "update", "merge"))
    lakehouse.spark(
        f"""CREATE TABLE {table} (id int, part int, price decimal(9, 2), word string) PARTITIONED BY (part, price)
        TBLPROPERTIES ('format-version' = '{version}'{modes})""",
        f"INSERT INTO {table} {ROWS}",
    )
    return table


def test_all_three_change_a_table_that_is_upgraded_and_partitioned_anew(lakehouse):
    table, twin = create(lakehouse, 1), f"lake.db.t{uuid.uuid4().hex[:8]}"
    lakehouse.holdfast(f"CREATE TABLE {twin} AS SELECT * FROM {table}")
    holdfast, spark, trino = lakehouse.holdfast, lakehouse.spark, lakehouse.trino
    turns = [
        ("SET TBLPROPERTIES ('format-version' = '2')", holdfast),
        ("ALTER COLUMN part TYPE bigint", trino),
        ("DROP PARTITION FIELD price", holdfast),
        ("SET TBLPROPERTIES ('write.delete.granularity' = 'partition')", spark),
        ("SET TBLPROPERTIES ('format-version' = '3')", holdfast),
    ]
    for turn, (alteration, engine) in enumerate(turns):
        spark(f"ALTER TABLE {table} {alteration}")
        whole_file = "DELETE FROM {} WHERE part = 0 AND price < 0"
        for sql in [whole_file] * (turn == 0) + changes("{}", turn):
            count, expected = engine(sql.format(table)), holdfast(sql.format(twin))
            assert engine == spark or count == expected, sql
        # This release of Trino does not read version 3.
        for reader in [holdfast, spark, trino][: 2 if turn == 4 else 3]:
            for query in ["SELECT * FROM {}", "SELECT * FROM {} WHERE part = 1 AND price < 0"]:
                assert reader(query.format(table)) == holdfast(query.format(twin)), (turn, reader)
    spark(
        f"CALL lake.system.rewrite_manifests('{table}')",
        f"CALL lake.system.expire_snapshots(table => '{table}', older_than => TIMESTAMP '2100-01-01 00:00:00')",
    )
    assert spark(f"SELECT * FROM {table}") == holdfast(f"SELECT * FROM {table}") == holdfast(f"SELECT * FROM {twin}")


def test_a_row_keeps_its_id_and_its_sequence_number_tells_of_its_last_update(lakehouse):
    table = create(lakehouse, 3)
    lineage = f"SELECT id, word, _row_id, _last_updated_sequence_number FROM {table}"
    before = {key: rest for key, *rest in lakehouse.spark(lineage)}
    lakehouse.holdfast(f"DELETE FROM {table} WHERE part = 1 AND price < 0")
    for turn, engine in enumerate([lakehouse.holdfast, lakehouse.spark, lakehouse.holdfast]):
        for sql in changes(table, turn):
            engine(sql)
        lakehouse.agree(lakehouse.spark, f"SELECT * FROM {table}")
    after = lakehouse.spark(lineage)
    assert len({row_id for _, _, row_id, _ in after} - {None}) == len(after)
    for key, word, row_id, sequence_number in (row for row in after if row[1] != "new"):
        old_word, old_id, old_number = before[key]
        assert (row_id, sequence_number > old_number) == (old_id, word != old_word), key


@pytest.mark.parametrize("first", ["holdfast", "spark"])
def test_the_java_librarys_expiry_of_one_deletion_vector_spares_the_others(lakehouse, first):
    table, session = create(lakehouse, 3), lakehouse.session
    getattr(lakehouse, first)(f"DELETE FROM {table} WHERE id < 12")
    for condition in ("id = 12", "id = 18"):
        lakehouse.holdfast(f"DELETE FROM {table} WHERE {condition}")
    loaded = session._jvm.org.apache.iceberg.spark.Spark3Util.loadIcebergTable(session._jsparkSession, table)
    loaded.expireSnapshots().expireOlderThan(2**62).commit()
    assert sorted(lakehouse.holdfast(f"SELECT id FROM {table}")) == [[key] for key in range(13, 60) if key != 18]


@pytest.mark.parametrize("version", [2, 3])
def test_all_three_read_the_same_rows_and_lineage_after_each_procedure(lakehouse, version):
    table, spark = create(lakehouse, version), lakehouse.spark
    # This release of Trino does not read version 3.
    readers = [lakehouse.holdfast, spark, lakehouse.trino][: 5 - version]
    query = f"SELECT *{', _row_id, _last_updated_sequence_number' * (version == 3)} FROM {table}"
    # The second turn copies the lineage that the first has stored.
    for turn, alteration in enumerate(["DROP PARTITION FIELD price", "WRITE ORDERED BY word"][: version - 1]):
        spark(*changes(table, turn), f"ALTER TABLE {table} {alteration}")
        [[snapshot]], before = spark(f"SELECT snapshot_id FROM {table}.refs"), spark(query)
        lakehouse.holdfast(f"DELETE FROM {table} WHERE id > 30")
        for procedure in [
            f"rollback_to_snapshot({snapshot})",
            "optimize_manifests",
            "optimize",
            "expire_snapshots('0s')",
        ]:
            lakehouse.holdfast(f"ALTER TABLE {table} EXECUTE {procedure}")
            assert spark(query) == before, procedure
        for reader in readers:
            assert reader(f"SELECT * FROM {table}") == [row[:4] for row in before]
        assert spark(f"SELECT count(*) FROM {table}.delete_files") == [[0]]
