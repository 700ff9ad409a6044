"""Spark and Trino read, and go on writing, a table that Holdfast alters and whose manifests it merges."""

import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest

pytestmark = pytest.mark.xdist_group("lakehouse")
EAGER = "extra_properties = MAP(ARRAY['commit.manifest.min-count-to-merge'], ARRAY['2'])"


def new_name() -> str:
    return f"lake.db.t{uuid.uuid4().hex[:8]}"


def test_an_alteration_means_what_it_does_in_trino(lakehouse):
    ours, theirs = new_name(), new_name()
    holdfast, spark, trino = lakehouse.holdfast, lakehouse.spark, lakehouse.trino
    create = "(k int NOT NULL, s varchar, r row(a int, b varchar)) WITH (format_version = 1, partitioning = ARRAY['k']"
    holdfast(f"CREATE TABLE {ours} {create}, max_commit_retry = 4, {EAGER})")
    trino(f"CREATE TABLE {theirs} {create})")
    for sql in [
        "INSERT INTO {} VALUES (1, 'one', ROW(1, 'x')), (2, 'two', NULL)",
        "INSERT INTO {} VALUES (3, 'three', ROW(3, 'y')), (1, 'uno', NULL)",
        "ALTER TABLE {} ALTER COLUMN k SET DATA TYPE bigint",
        "ALTER TABLE {} ALTER COLUMN k DROP NOT NULL",
        "ALTER TABLE {} RENAME COLUMN s TO word",
        "ALTER TABLE {} ADD COLUMN s int COMMENT 'new' FIRST",
        "ALTER TABLE {} ALTER COLUMN r SET DATA TYPE row(a bigint, c int)",
        "ALTER TABLE {} SET PROPERTIES partitioning = ARRAY['truncate(word, 1)'], sorted_by = ARRAY['k DESC', 's']",
        "ALTER TABLE {} SET PROPERTIES format_version = 2",
        "UPDATE {} SET s = 5 WHERE word = 'one'",
        "COMMENT ON COLUMN {}.word IS 'spelled out'",
    ]:
        holdfast(sql.format(ours))
        trino(sql.format(theirs))
        query = "SELECT k, r.a FROM {} WHERE k <> 2"
        assert holdfast(query.format(ours)) == spark(query.format(ours)) == trino(query.format(theirs)), sql
        assert trino(f"TABLE {ours}") == trino(f"TABLE {theirs}"), sql
    definitions = [trino(f"SHOW CREATE TABLE {table}")[0][0].splitlines()[1:] for table in (ours, theirs)]
    mine, expected = ([line for line in lines if "location" not in line] for lines in definitions)
    assert mine == expected
    for engine in (spark, trino, holdfast, holdfast):
        engine(f"INSERT INTO {ours} VALUES (9, 9, 'nine', NULL)")
    query = f"SELECT s, k, word FROM {ours}"
    assert holdfast(query) == spark(query) == trino(query) and len(holdfast(query)) == 8


def test_rows_keep_their_ids_and_sequence_numbers_in_merged_manifests(lakehouse):
    table = new_name()
    lakehouse.holdfast(f"CREATE TABLE {table} AS SELECT 1 AS k")
    lakehouse.holdfast(f"ALTER TABLE {table} SET PROPERTIES format_version = 3")
    lakehouse.spark(f"INSERT INTO {table} VALUES 2", f"INSERT INTO {table} VALUES 3")
    lakehouse.holdfast(f"INSERT INTO {table} VALUES 4, 5")
    lineage = f"SELECT k, _row_id, _last_updated_sequence_number FROM {table}"
    before = lakehouse.spark(lineage)
    lakehouse.holdfast(f"ALTER TABLE {table} SET PROPERTIES {EAGER}")
    assert lakehouse.spark(lineage) == before and len({row_id for _, row_id, _ in before} - {None}) == 5
    # Spark's two are merged. The others were written for different format versions.
    assert lakehouse.spark(f"SELECT count(*) FROM {table}.manifests") == [[3]]


def test_comments_on_trinos_view_leave_it_readable(lakehouse):
    view = new_name()
    lakehouse.trino(f"CREATE VIEW {view} AS SELECT 1 AS k")
    lakehouse.holdfast(f"COMMENT ON COLUMN {view}.k IS 'key'")
    lakehouse.holdfast(f"COMMENT ON VIEW {view} IS 'keys'")
    assert (
        lakehouse.trino(f"DESCRIBE {view}") == lakehouse.holdfast(f"DESCRIBE {view}") == [["k", "integer", "", "key"]]
    )
    assert "COMMENT 'keys'" in lakehouse.trino(f"SHOW CREATE VIEW {view}")[0][0]
    assert lakehouse.trino(f"TABLE {view}") == [[1]]


def test_trino_still_shows_its_schema_after_holdfast_has_created_in_it(lakehouse):
    schema = f"lake.s{uuid.uuid4().hex[:8]}"
    lakehouse.trino(f"CREATE SCHEMA {schema}")
    before = lakehouse.trino(f"SHOW CREATE SCHEMA {schema}")
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lakehouse.holdfast, [f"CREATE TABLE {schema}.t{n} (k int)" for n in range(4)]))
    assert lakehouse.trino(f"SHOW CREATE SCHEMA {schema}") == before
    lakehouse.holdfast(f"DROP SCHEMA {schema} CASCADE")
