"""Metadata tables, statistics, estimates and the guard on partitions, compared with Trino."""

import json

import pytest
import trino

pytestmark = pytest.mark.xdist_group("lakehouse")


@pytest.fixture(scope="module")
def house(lakehouse):
    lakehouse.trino(
        """CREATE TABLE lake.db.trips WITH (partitioning = ARRAY['port', 'month(at)']) AS SELECT * FROM (VALUES
            (1, 'a', TIMESTAMP '2024-01-01 01:00:00', 1.5e0, DATE '2024-01-01', 1.25, true, ARRAY[1]),
            (2, 'a', TIMESTAMP '2024-01-01 02:00:00', NULL, DATE '2024-01-03', 2.50, false, NULL),
            (3, NULL, TIMESTAMP '1969-12-01 00:00:00', 2e0, NULL, 3.00, true, NULL)
        ) v(id, port, at, tons, due, fee, late, stops)""",
        "INSERT INTO lake.db.trips (id, port, at) VALUES (4, 'a', TIMESTAMP '2024-01-09 00:00:00.000001')",
        "CREATE TABLE lake.db.berths AS SELECT * FROM (VALUES (1, 'a'), (2, 'b')) v(id, port)",
        "DELETE FROM lake.db.berths WHERE id = 2",
        "CREATE TABLE lake.db.vacant (id integer)",
        """CREATE TABLE metastore.db.calls WITH (format = 'PARQUET', partitioned_by = ARRAY['port', 'day'])
            AS SELECT * FROM (VALUES (1, 'a', DATE '2024-01-01'), (2, NULL, DATE '2024-01-02')) v(id, port, day)""",
    )
    [[kept]] = lakehouse.trino('SELECT snapshot_id FROM lake.db."berths$refs"')
    lakehouse.spark(
        "INSERT INTO lake.db.berths VALUES (3, NULL)",
        "ALTER TABLE lake.db.berths CREATE TAG audited RETAIN 7 DAYS",
        "ALTER TABLE lake.db.berths CREATE BRANCH trial WITH SNAPSHOT RETENTION 3 SNAPSHOTS 2 DAYS",
        f"CALL lake.system.rollback_to_snapshot('db.berths', {kept})",
        "ALTER TABLE lake.db.berths ADD PARTITION FIELD bucket(4, id)",
        "INSERT INTO lake.db.berths VALUES (4, 'c'), (5, 'c')",
        "ALTER TABLE lake.db.berths DROP PARTITION FIELD bucket(4, id)",
    )
    return lakehouse


def in_both(house, *statements: str) -> list:
    """What the last statement gives in Trino and in Holdfast: its columns and rows, or the name of its error."""

    def outcome(engine: str):
        cursor = house.connect(engine).cursor()
        try:
            rows = [cursor.execute(sql).fetchall() for sql in statements][-1]
        except trino.exceptions.TrinoUserError as error:
            return error.error_name
        return [column[:2] for column in cursor.description], sorted(rows, key=repr)

    return [outcome("trino"), outcome("holdfast")]


@pytest.mark.parametrize("kind", ["partitions", "history", "manifests", "refs", "properties"])
def test_metadata_tables(house, kind):
    for table in ("trips", "berths", "vacant"):
        theirs, ours = in_both(house, f'TABLE lake.db."{table}${kind}"')
        assert ours == theirs and not isinstance(ours, str), table


def test_hive_partitions_and_the_files_of_rows(house):
    house.agree(
        house.trino,
        'TABLE metastore.db."calls$partitions"',
        'SELECT id, "$file_size", "$file_modified_time" FROM metastore.db.calls',
        'SELECT id, "$path", "$file_modified_time" FROM lake.db.trips',
        """SELECT count(*) FROM lake.db.trips WHERE "$file_modified_time" < TIMESTAMP '2020-01-01 00:00 UTC'""",
    )
    assert "$entries is not supported" in str(house.failure('TABLE lake.db."trips$entries"'))


def test_statistics(house):
    for table in ("trips", "vacant"):
        answers = in_both(house, f"ANALYZE lake.db.{table}", f"SHOW STATS FOR lake.db.{table}")
        # Each engine guesses the size of text in its own memory.
        theirs, ours = ((columns, [row[:1] + row[2:] for row in rows]) for columns, rows in answers)
        assert ours == theirs
    narrowed = house.holdfast("SHOW STATS FOR (SELECT id, id + 1 AS next FROM lake.db.trips WHERE id >= 3)")
    assert narrowed[0][5:] == ["3", "4"] and narrowed[1] == ["next", *[None] * 6] and narrowed[2][4] == 2
    assert house.failure("ANALYZE lake.db.trips WITH (columns = ARRAY['nope'])").code == "COLUMN_NOT_FOUND"


def test_explain_io_names_the_tables_and_their_constraints(house):
    def facts(answer) -> tuple:
        plan = json.loads(answer[1][0][0])
        [table] = plan["inputTableColumnInfos"]
        constraints = sorted(table["constraint"]["columnConstraints"], key=lambda it: it["columnName"])
        return table["table"], constraints, plan.get("outputTable"), set(plan["estimate"]), set(table["estimate"])

    for sql in (
        "SELECT id FROM lake.db.trips WHERE port IN ('b', 'a') AND id > 1 AND id <= 7 AND due < DATE '2025-01-01'",
        "SELECT count(*) FROM lake.db.trips",
        "INSERT INTO lake.db.vacant SELECT id FROM lake.db.trips",
    ):
        theirs, ours = map(facts, in_both(house, f"EXPLAIN (TYPE IO, FORMAT JSON) {sql}"))
        assert ours == theirs, sql
    assert json.loads(house.holdfast("EXPLAIN (TYPE IO) TABLE lake.db.trips")[0][0])["estimate"]["outputRowCount"] == 4
    assert house.holdfast("TABLE lake.db.vacant") == []


def test_a_required_partition_filter_rejects_what_trino_rejects(house):
    guards = [f"SET SESSION {catalog}.query_partition_filter_required = true" for catalog in ("lake", "metastore")]
    rejected = [
        "SELECT count(*) FROM lake.db.trips",
        "SELECT id FROM lake.db.trips WHERE id = 1",
        "SELECT id FROM metastore.db.calls LIMIT 1",
        "SELECT 1 FROM lake.db.trips JOIN lake.db.berths USING (port)",
        "SELECT id FROM lake.db.trips WHERE port = (SELECT max(port) FROM lake.db.berths)",
        "SELECT id FROM lake.db.trips WHERE port IN (SELECT port FROM lake.db.berths)",
        "SELECT id FROM lake.db.trips WHERE port = 'a' AND id < (SELECT max(id) FROM lake.db.trips)",
        "EXPLAIN TABLE lake.db.trips",
        "INSERT INTO lake.db.vacant SELECT id FROM lake.db.trips",
        "DELETE FROM lake.db.trips WHERE id = 77",
    ]
    for sql in rejected:
        assert in_both(house, *guards, sql) == ["QUERY_REJECTED"] * 2, sql
    for sql in (
        "SELECT id FROM lake.db.trips WHERE upper(port) = 'A'",
        "SELECT count(*) FROM lake.db.trips WHERE at > TIMESTAMP '2024-01-01 01:30:00'",
        "SELECT t.id FROM lake.db.trips t JOIN lake.db.berths b ON t.port = b.port WHERE b.port = 'a'",
        "WITH t AS (TABLE lake.db.trips) SELECT id FROM t WHERE port = 'a' UNION SELECT id FROM t WHERE port IS NULL",
        "SELECT id FROM metastore.db.calls WHERE day = DATE '2024-01-02'",
        "SELECT id FROM lake.db.trips LIMIT 0",
        "TABLE lake.db.berths",
    ):
        theirs, ours = in_both(house, *guards, sql)
        assert ours == theirs != "QUERY_REJECTED", sql
    elsewhere = "SET SESSION lake.query_partition_filter_required_schemas = ARRAY['other']"
    assert [rows for _, rows in in_both(house, *guards, elsewhere, rejected[1])] == [[[1]]] * 2
    # That answer is not reused for a session that forbids the query.
    assert in_both(house, *guards, rejected[1]) == ["QUERY_REJECTED"] * 2


def test_what_jdbc_asks_of_tables_and_of_prepared_statements(house):
    house.agree(
        house.trino,
        "SELECT * FROM system.jdbc.columns WHERE table_cat = 'lake' AND table_schem = 'db' AND table_name = 'trips'",
        "SELECT * FROM system.jdbc.types WHERE type_name IN ('bigint', 'date', 'double', 'uuid', 'varbinary')",
        "SELECT node_version, state FROM system.runtime.nodes WHERE coordinator",
    )
    prepare = """PREPARE p FROM SELECT id, id + 1 AS next, t.port AS place, ? FROM lake.db.trips t
        WHERE id = ? AND due BETWEEN ? AND ? AND port IN (?, 'x') LIMIT ?"""
    for question in ("DESCRIBE INPUT p", "DESCRIBE OUTPUT p", "SHOW FUNCTIONS FROM lake.db"):
        theirs, ours = in_both(house, prepare, question)
        assert ours[1] == theirs[1] and not isinstance(ours, str), question
