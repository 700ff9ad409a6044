"""DELETE, UPDATE, MERGE and TRUNCATE, in a warehouse and through Apache's REST catalog, in format versions 2 and 3."""

import random
from collections import Counter
from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import trino

import holdfast
from harness import Cluster, QueryFailed
from harness.cluster import DISTRIBUTE
from harness.workloads.writes import EVERY_TYPE, Place, data_files, live_files

pytestmark = pytest.mark.xdist_group("row_changes")
ORDERS = "holdfast.default.orders"
versions = pytest.mark.parametrize("version", [2, 3])


@pytest.fixture(scope="module")
def urls(tmp_path_factory, iceberg_rest) -> dict[str, str]:
    return {"local": f"warehouse:{tmp_path_factory.mktemp('warehouse')}", "lake": iceberg_rest.url}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, tpch, urls):
    settings = {**DISTRIBUTE, "catalog": [f"{name}={url}" for name, url in urls.items()], "sweep_seconds": 1}
    with Cluster(tmp_path_factory.mktemp("row-changes"), tpch, coordinator=settings) as cluster:
        yield cluster.start(1, 2)


@pytest.fixture
def place(request, cluster, urls) -> Place:
    catalog = getattr(request, "param", "local")
    return Place(cluster.client(), catalog, urls[catalog])


def random_statement(draw: random.Random) -> str:
    """In the SQL of both engines, for `t(id, part, n, word)`. No two rows of a source have one id."""

    def rows(count: int) -> str:
        def row(key: int) -> str:
            part, n = draw.choice(["NULL", 0, 1, 2]), draw.choice(["NULL", *range(9)])
            return f"({key}, CAST({part} AS int), CAST({n} AS int), '{draw.choice('abcé') * draw.randint(0, 20)}')"

        return ", ".join(row(key) for key in draw.sample(range(80), count))

    def condition() -> str:
        simple = [f"t.part = {draw.randint(0, 2)}", f"t.n < {draw.randint(0, 9)}", f"t.id % 7 = {draw.randint(0, 6)}"]
        simple += ["t.n IS NULL", "t.word LIKE 'é%'", f"t.id BETWEEN {draw.randint(0, 70)} AND 70"]
        return f"({draw.choice(simple)} {draw.choice(['AND', 'OR', 'AND NOT'])} {draw.choice(simple)})"

    subqueries = ["t.id IN (SELECT n * 7 FROM t)", "t.n > (SELECT avg(n) FROM t)"]
    subqueries.append("NOT EXISTS (SELECT 1 FROM t AS u WHERE u.id = t.id + 1)")
    where = draw.choice([condition(), condition(), draw.choice(subqueries)])
    sets = ["n = t.n + 1", "part = (t.part + 1) % 3", "word = t.word || 'x'"]

    def update(choices: list[str]) -> str:
        return ", ".join(draw.sample(choices, draw.randint(1, 3)))

    clauses = [
        f"WHEN MATCHED AND {condition()} THEN DELETE",
        f"WHEN MATCHED AND s.n > t.n THEN UPDATE SET {update(sets)}",
        "WHEN NOT MATCHED AND s.n < 3 THEN INSERT (word, id) VALUES ('new', s.id)",
        f"WHEN MATCHED THEN UPDATE SET {update(['n = s.n + t.n', 'part = s.part', 'word = s.word'])}",
        "WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.part, s.n, s.word)",
    ]
    chosen = " ".join(clauses[it] for it in sorted(draw.sample(range(5), draw.randint(1, 5))))
    merge = f"MERGE INTO t USING (VALUES {rows(30)}) AS s(id, part, n, word) ON t.id = s.id {chosen}"
    others = [f"INSERT INTO t VALUES {rows(25)}", f"DELETE FROM t WHERE {where}"]
    return draw.choice([merge, merge, f"UPDATE t SET {update(sets)} WHERE {where}", *others])


@pytest.mark.parametrize(
    ("place", "version", "partitioning"),
    [("local", 2, ["part"]), ("local", 3, []), ("lake", 2, ["truncate(word, 1)"]), ("lake", 3, ["bucket(word, 3)"])],
    indirect=["place"],
)
def test_random_changes_leave_the_rows_that_duckdb_has(place, version, partitioning):
    draw, oracle = random.Random(f"{version}{partitioning}"), duckdb.connect()
    create = "CREATE TABLE t (id int, part int, n int, word varchar)"
    oracle.execute(create)
    place.run(f"{create} WITH (format_version = {version}, partitioning = ARRAY{partitioning})")
    for _ in range(25):
        sql = random_statement(draw)
        assert place.run(sql) == oracle.execute(sql).fetchall(), sql
        expected = Counter(oracle.execute("SELECT * FROM t").fetchall())
        assert Counter(place.run("SELECT * FROM t")) == expected, sql
    table = place.iceberg("t")
    assert expected and Counter(tuple(row.values()) for row in table.scan().to_arrow().to_pylist()) == expected
    summary = table.current_snapshot().summary
    assert int(summary["total-records"]) - int(summary["total-position-deletes"]) == expected.total()


@versions
def test_many_tasks_leave_each_data_file_with_one_delete_file_at_most(place, version):
    small = "extra_properties = MAP(ARRAY['write.parquet.row-group-size-bytes'], ARRAY['50000'])"
    source = f"SELECT o_orderkey AS k, 0 AS n, o_comment AS v FROM {ORDERS}"
    place.run(f"CREATE TABLE t WITH (format_version = {version}, {small}) AS {source} WHERE o_orderkey % 2 = 0")
    merge = f"""MERGE INTO t USING ({source} WHERE o_orderkey % 3 > 0) s ON t.k = s.k
        WHEN MATCHED AND s.k % 5 = 0 THEN DELETE WHEN MATCHED THEN UPDATE SET n = t.n + 1
        WHEN NOT MATCHED THEN INSERT VALUES (k, 10, v)"""
    assert place.run(merge) == [(100_000,)]
    place.run("UPDATE t SET n = n + 100 WHERE k % 7 = 0")
    n = "IF(k % 2 = 1, 10, IF(k % 3 > 0, 1, 0)) + IF(k % 7 = 0, 100, 0)"
    expected = f"SELECT k, {n} AS n, v FROM ({source}) WHERE IF(k % 2 = 1, k % 3 > 0, k % 3 = 0 OR k % 5 > 0)"
    digest = "SELECT count(*), checksum(ROW(k, n, v)) FROM "
    assert place.run(digest + "t") == place.run(f"{digest} ({expected})")
    files = live_files(place.iceberg("t"))
    deletes = [file for file in files if file.content]
    assert len({Path(file.file_path).name.split("_")[0] for file in deletes}) > 1, "several tasks have deleted"
    stored = sum(file.record_count for file in files if not file.content)
    assert [(stored - sum(file.record_count for file in deletes),)] == place.run("SELECT count(*) FROM t")


@versions
def test_a_delete_of_whole_files_changes_only_metadata(place, version):
    rows = "SELECT n, n % 3 AS part FROM UNNEST(sequence(1, 30)) AS s(n)"
    place.run(f"CREATE TABLE t WITH (format_version = {version}, partitioning = ARRAY['part']) AS {rows}")
    place.run("DELETE FROM t WHERE n IN (1, 2)")
    before = data_files(place.iceberg("t"))
    for sql, count, left, files in [
        ("DELETE FROM t WHERE part = 0", 10, 18, 4),
        ("DELETE FROM t WHERE n % 3 = 1", 9, 9, 2),
        ("TRUNCATE TABLE t", 0, 0, 0),
    ]:
        assert place.run(sql) == [(count,)]
        table = place.iceberg("t")
        assert (data_files(table), len(live_files(table))) == (before, files), sql
        assert table.current_snapshot().summary.operation.value == "delete"
        assert place.run("SELECT count(*) FROM t") == [(left,)] == [(table.scan().to_arrow().num_rows,)]


@versions
def test_an_update_keeps_and_sets_every_type(place, version):
    place.run(f"CREATE TABLE t WITH (format_version = {version}) AS {EVERY_TYPE}")
    place.run("CREATE TABLE u AS SELECT * FROM t")
    before, names = repr(place.run("SELECT * FROM t ORDER BY id")), [name for name, *_ in place.run("DESCRIBE t")]
    assert place.run("UPDATE t SET id = -id") == place.run("UPDATE t SET id = -id") == [(2,)]
    assert repr(place.run("SELECT * FROM t ORDER BY id")) == before
    place.run(f"UPDATE t SET {', '.join(f'{name} = NULL' for name in names[1:])} WHERE id = 1")
    place.run(f"""MERGE INTO t USING u ON t.id = u.id WHEN MATCHED AND t.id = 2 THEN UPDATE SET id = 2
        WHEN MATCHED AND t.id = 3 THEN UPDATE SET lookup = MAP(ARRAY['a'], ARRAY[ARRAY[1]]), nested = NULL
        WHEN MATCHED THEN UPDATE SET {", ".join(f"{name} = u.{name}" for name in names)}""")
    assert repr(place.run("SELECT * FROM t ORDER BY id")) == before


def test_a_merge_keeps_a_map_of_rows_in_one_clause_and_sets_it_in_another(place):
    place.run("CREATE TABLE t AS SELECT 1 AS id, MAP(ARRAY['k'], ARRAY[CAST(ROW('é') AS ROW(a varchar))]) AS m")
    place.run("""MERGE INTO t USING (SELECT k, m FROM t, UNNEST(ARRAY[1, 2]) u(k)) s ON id = k
        WHEN MATCHED THEN UPDATE SET id = 3 WHEN NOT MATCHED THEN INSERT VALUES (k, m)""")
    assert place.run("SELECT id, m['k'].a FROM t ORDER BY id") == [(2, "é"), (3, "é")]


@pytest.mark.parametrize("place", ["lake"], indirect=True)
def test_an_update_keeps_the_bytes_of_text_that_is_not_utf8(place, iceberg_rest):
    text = pa.array([b"a", b"m\xff\x80", b"z"]).view(pa.string())
    rows = pa.table({"n": [1, 2, 3], "word": text, "words": pa.ListArray.from_arrays([0, 1, 2, 3], text)})
    iceberg_rest.pyiceberg().create_table((place.schema, "t"), rows.schema).append(rows)
    assert place.run("UPDATE t SET n = length(word) WHERE word > ''") == [(3,)]
    [file] = live_files(place.iceberg("t"))
    stored = pq.read_table(file.file_path.removeprefix("file:")).to_batches()[0]
    assert stored["word"].equals(text) and stored["words"].values.equals(text)
    assert place.run("SELECT word FROM t WHERE n = 3") == [("m\ufffd\ufffd",)]


def test_a_statement_that_fails_changes_nothing(place):
    place.run("CREATE TABLE t (id int NOT NULL, n int)")
    place.run("INSERT INTO t VALUES (1, 0), (2, 2)")
    place.run("CREATE TABLE old WITH (format_version = 1) AS SELECT 1 AS n")
    place.run("CREATE VIEW v AS SELECT * FROM t")
    merge = "MERGE INTO t USING (VALUES 1, 1, 3) s(id) ON t.id = s.id"
    for sql, code, words in [
        (f"{merge} WHEN MATCHED THEN DELETE", "CONSTRAINT_VIOLATION", "matched more than one source row"),
        (f"{merge} WHEN NOT MATCHED THEN INSERT (n) VALUES (1)", "CONSTRAINT_VIOLATION", "NOT NULL"),
        (f"{merge} WHEN NOT MATCHED THEN INSERT VALUES (1)", "INVALID_QUERY", "2 columns"),
        (f"{merge} WHEN NOT MATCHED BY SOURCE THEN DELETE", "NOT_SUPPORTED", "NOT MATCHED BY"),
        (merge, "SYNTAX_ERROR", "WHEN MATCHED"),
        ("UPDATE t SET n = 1 / n", "DIVISION_BY_ZERO", ""),
        ("UPDATE t SET id = NULL", "CONSTRAINT_VIOLATION", "NOT NULL"),
        ("UPDATE t SET n = 1, n = 2", "INVALID_QUERY", "twice"),
        ("UPDATE t SET m = 1", "COLUMN_NOT_FOUND", "'m'"),
        ("UPDATE t SET n = 'a'", "INVALID_QUERY", "of type integer"),
        ("UPDATE t SET n = sum(n)", "INVALID_QUERY", "UPDATE"),
        ("UPDATE t SET n = row_number() OVER ()", "INVALID_QUERY", "UPDATE"),
        ('DELETE FROM t WHERE "$pos" = 0', "COLUMN_NOT_FOUND", "$pos"),
        ("DELETE FROM t expired", "SYNTAX_ERROR", "WHERE"),
        ("DELETE FROM t LIMIT 1", "SYNTAX_ERROR", "LIMIT"),
        ("DELETE FROM t FOR VERSION AS OF 'main'", "NOT_SUPPORTED", "earlier version"),
        ('DELETE FROM "t$files"', "TABLE_NOT_FOUND", ""),
        ("DELETE FROM v", "NOT_SUPPORTED", "view"),
        ("TRUNCATE TABLE v", "NOT_SUPPORTED", "view"),
        ("TRUNCATE TABLE absent", "TABLE_NOT_FOUND", "absent"),
        ("DELETE FROM old", "NOT_SUPPORTED", "format version 1"),
        (f"DELETE FROM {ORDERS}", "NOT_SUPPORTED", "read-only"),
    ]:
        with pytest.raises(QueryFailed) as caught:
            place.run(sql)
        assert caught.value.code == code and words in str(caught.value), (sql, caught.value)
    assert place.run("EXPLAIN DELETE FROM t") and place.run("EXPLAIN TRUNCATE TABLE t")
    assert place.run("SELECT * FROM t ORDER BY id") == [(1, 0), (2, 2)]
    place.run("TRUNCATE TABLE old")
    assert place.run("SELECT * FROM old") == place.iceberg("old").scan().to_arrow().to_pylist() == []


def test_a_clause_is_computed_only_for_its_own_rows(place):
    for clause, expected in [
        ("MATCHED AND 10 / t.n > 0 THEN UPDATE SET n = 10 / t.n, m = 10 / t.n", [(5, 5)]),
        ("NOT MATCHED THEN INSERT (n) VALUES (40 / s.n)", [(2, 0), (8, None)]),
    ]:
        place.run("CREATE OR REPLACE TABLE t (n, m) AS VALUES (0, 0), (2, 0)")
        merge = "MERGE INTO t USING (VALUES 0, 2, 5) s(n) ON t.n = s.n WHEN MATCHED AND t.n = 0 THEN DELETE"
        assert place.run(f"{merge} WHEN {clause}") == [(2,)]
        assert place.run("SELECT * FROM t ORDER BY n") == expected


def test_trinos_clients_get_each_statements_type_and_count(place, cluster):
    cursor = trino.dbapi.connect(cluster.urls()[0], user="ann", catalog=place.catalog, schema=place.schema).cursor()
    place.run("CREATE TABLE t (n int)")
    merge = "MERGE INTO t USING (VALUES 1, 2, 3) s(n) ON t.n = s.n WHEN NOT MATCHED THEN INSERT VALUES (s.n)"
    for sql, parameters, expected in [
        ("DELETE FROM t", None, ("DELETE", 0)),
        (merge, None, ("MERGE", 3)),
        ("UPDATE t SET n = n + ? WHERE n > ?", (10, 1), ("UPDATE", 2)),
        ("DELETE FROM t WHERE n = 12", None, ("DELETE", 1)),
        ("TRUNCATE TABLE t", None, ("TRUNCATE TABLE", -1)),
    ]:
        cursor.execute(sql, parameters).fetchall()
        assert (cursor.update_type, cursor.rowcount) == expected, sql


def test_our_own_cursor_gets_the_count(place, cluster):
    cursor = holdfast.connect(cluster.urls()[0], catalog=place.catalog, schema=place.schema).cursor()
    assert cursor.execute("CREATE TABLE t (n) AS VALUES 1, 2, 3").rowcount == 3
    assert cursor.execute("UPDATE t SET n = ? WHERE n > 1", [5]).rowcount == 2
    assert cursor.execute("TABLE t").rowcount == -1
    cursor.executemany("DELETE FROM t WHERE n = ?", [[1], [2], [5]])
    assert cursor.rowcount == 3
