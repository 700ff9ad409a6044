"""ALTER TABLE, COMMENT ON, table properties and DROP SCHEMA ... CASCADE, in a warehouse and through REST."""

from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import Cluster, QueryFailed
from harness.cluster import DISTRIBUTE
from harness.workloads.writes import Place, live_files

pytestmark = pytest.mark.xdist_group("alter")
in_a_warehouse = pytest.mark.parametrize("place", ["local"], indirect=True)


@pytest.fixture(scope="module")
def urls(tmp_path_factory, iceberg_rest) -> dict[str, str]:
    return {"local": f"warehouse:{tmp_path_factory.mktemp('warehouse')}", "lake": iceberg_rest.url}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, tpch, urls):
    settings = {**DISTRIBUTE, "catalog": [f"{name}={url}" for name, url in urls.items()]}
    with Cluster(tmp_path_factory.mktemp("alter"), tpch, coordinator=settings) as cluster:
        yield cluster.start(2, 2)


@pytest.fixture(params=["local", "lake"])
def place(request, cluster, urls) -> Place:
    return Place(cluster.client(), request.param, urls[request.param])


def refusal(place: Place, sql: str) -> str:
    with pytest.raises(QueryFailed) as failure:
        place.run(sql)
    return f"{failure.value.code}: {failure.value}"


def test_old_rows_are_read_by_the_new_columns(place):
    place.run("CREATE TABLE t (k int NOT NULL, a real, b decimal(4, 2), c varchar) WITH (partitioning = ARRAY['k'])")
    place.run("INSERT INTO t VALUES (1, 0.5, 1.25, 'old')")
    first = place.iceberg("t").current_snapshot().snapshot_id
    for change in [
        "ALTER COLUMN k SET DATA TYPE bigint",
        "ALTER COLUMN k DROP NOT NULL",
        "ALTER COLUMN a SET DATA TYPE double",
        "ALTER COLUMN b SET DATA TYPE decimal(30, 2)",
        "RENAME COLUMN k TO id",
        "DROP COLUMN c",
        "ADD COLUMN c varchar AFTER id",
        "ADD COLUMN z int FIRST",
        "ADD COLUMN IF NOT EXISTS z date",
        "DROP COLUMN IF EXISTS nothing",
        "RENAME COLUMN IF EXISTS nothing TO z",
    ]:
        assert place.run(f"ALTER TABLE t {change}") == [(0,)]
    place.run("ALTER TABLE IF EXISTS nothing ADD COLUMN z int")
    place.run("INSERT INTO t VALUES (7, 5000000000, 'new', 0.1, 1e20), (8, NULL, NULL, NULL, NULL)")
    expected = [(None, 1, None, 0.5, 1.25), (7, 5_000_000_000, "new", 0.1, 10**20), (8, None, None, None, None)]
    assert place.run("SELECT * FROM t ORDER BY id") == expected
    assert place.run("SELECT * FROM t WHERE id = 1 AND a = 0.5 AND b = 1.25 AND c IS NULL") == expected[:1]
    assert {tuple(row.values()) for row in place.iceberg("t").scan().to_arrow().to_pylist()} == set(expected)
    assert place.run(f"SELECT k, c FROM t FOR VERSION AS OF {first}") == [(1, "old")]


def test_fields_change_within_rows_arrays_and_maps(place):
    pair = "CAST(ROW(1, 'x') AS ROW(n int, s varchar))"
    place.run(f"CREATE TABLE t AS SELECT {pair} AS r, ARRAY[{pair}] AS l, MAP(ARRAY[5], ARRAY[{pair}]) AS m")
    for row in ("r", "l.element", "m.value"):
        place.run(f"ALTER TABLE t DROP COLUMN {row}.s")
        place.run(f"ALTER TABLE t ADD COLUMN {row}.s array(row(deep int))")
        place.run(f"ALTER TABLE t RENAME COLUMN {row}.n TO wide")
    place.run("ALTER TABLE t ALTER COLUMN m.value.wide SET DATA TYPE bigint")
    place.run("ALTER TABLE t ALTER COLUMN l SET DATA TYPE array(row(fresh date, wide bigint))")
    assert [row[1] for row in place.run("DESCRIBE t")] == [
        "row(wide integer, s array(row(deep integer)))",
        "array(row(fresh date, wide bigint))",
        "map(integer, row(wide bigint, s array(row(deep integer))))",
    ]
    assert place.run("SELECT r.wide, r.s, l[1].wide, l[1].fresh, m[5].wide, m[5].s FROM t") == [(1, None) * 3]
    assert place.iceberg("t").scan().to_arrow()["l"].to_pylist() == [[{"fresh": None, "wide": 1}]]


@in_a_warehouse
def test_a_change_that_would_lose_or_misread_values_is_refused(place):
    columns = "k bigint, d date, s int, p decimal(9, 2), b varbinary, r row(x int), m map(row(y int), int)"
    place.run(f"CREATE TABLE t ({columns}) WITH (partitioning = ARRAY['day(d)'], sorted_by = ARRAY['s'])")
    place.run("ALTER TABLE t SET PROPERTIES partitioning = DEFAULT")
    place.run("CREATE VIEW v AS SELECT 1 AS k")
    before = place.metadata_file("t")
    for change, expected in [
        ("t ALTER COLUMN k SET DATA TYPE int", "bigint cannot become integer"),
        ("t ALTER COLUMN k SET DATA TYPE double", "cannot become"),
        ("t ALTER COLUMN p SET DATA TYPE decimal(12, 3)", "cannot become"),
        ("t ALTER COLUMN b SET DATA TYPE uuid", "cannot become"),
        ("t ALTER COLUMN m SET DATA TYPE map(row(y bigint), int)", "NOT_SUPPORTED"),
        ("t ALTER COLUMN k DROP NOT NULL", "already nullable"),
        ("t ALTER COLUMN k SET NOT NULL", "SET NOT NULL"),
        ("t ADD COLUMN m.key.z int", "NOT_SUPPORTED"),
        ("t ADD COLUMN k.z int", "NOT_SUPPORTED"),
        ("t ADD COLUMN IF NOT EXISTS nothing.z int", "COLUMN_NOT_FOUND"),
        ("t ADD COLUMN K int", "ALREADY_EXISTS"),
        ("t ADD COLUMN z int AFTER nothing", "COLUMN_NOT_FOUND"),
        ("t ADD COLUMN z json", "Iceberg has no type"),
        ("t ADD COLUMN d_day int", "partition field"),
        ("t RENAME COLUMN d TO d_day", "partition field"),
        ("t RENAME COLUMN k TO s", "ALREADY_EXISTS"),
        ("t DROP COLUMN nothing", "COLUMN_NOT_FOUND"),
        ("t DROP COLUMN d", "partitioned by it"),
        ("t DROP COLUMN s", "sorted by it"),
        ("t DROP COLUMN r.x", "the only one"),
        ("t SET PROPERTIES format = 'ORC'", "PARQUET"),
        ("t SET PROPERTIES format_version = 1", "cannot be lowered"),
        ("t SET PROPERTIES sorted_by = ARRAY['k sideways']", "cannot sort by"),
        ("t SET PROPERTIES sorted_by = ARRAY['r']", "cannot sort by"),
        ("t SET PROPERTIES data_location = '/tmp'", "NOT_SUPPORTED"),
        ("t SET PROPERTIES max_commit_retry = 'many'", "is a count"),
        ("t SET PROPERTIES extra_properties = MAP(ARRAY['write.data.path'], ARRAY['/tmp'])", "NOT_SUPPORTED"),
        ("t SET PROPERTIES extra_properties = MAP(ARRAY['write.format.default'], ARRAY['orc'])", "NOT_SUPPORTED"),
        ("v ADD COLUMN z int", "is a view"),
        ("nothing ADD COLUMN z int", "TABLE_NOT_FOUND"),
    ]:
        assert expected in refusal(place, f"ALTER TABLE {change}"), change
    place.run("EXPLAIN ALTER TABLE t DROP COLUMN k")
    assert place.metadata_file("t") == before


def test_alterations_side_by_side_all_take_effect_and_spare_the_inserts_between_them(place):
    place.run("CREATE TABLE t (k int)")
    statements = [
        sql for n in range(6) for sql in (f"ALTER TABLE t ADD COLUMN c{n} int", f"INSERT INTO t (k) VALUES {n}")
    ]
    with ThreadPoolExecutor(12) as pool:
        list(pool.map(place.run, statements))
    assert place.run("SELECT * FROM t ORDER BY k") == [(n, *[None] * 6) for n in range(6)]
    assert sorted(field.field_id for field in place.iceberg("t").schema().fields) == list(range(1, 8))


def test_writes_follow_the_new_partitioning_sort_order_and_format_version(place):
    rows = "SELECT o_orderkey AS k, nullif(o_custkey % 50, 0) AS c, o_comment AS s FROM holdfast.default.orders"
    place.run(f"CREATE TABLE t WITH (format_version = 1) AS {rows} WHERE o_orderkey < 100")
    old = {file.file_path for file in live_files(place.iceberg("t"))}
    layout = "partitioning = ARRAY['bucket(k, 2)'], sorted_by = ARRAY['c DESC', '\"S\"']"
    place.run(f"ALTER TABLE t SET PROPERTIES {layout}, format_version = 2, compression_codec = 'SNAPPY'")
    place.run(f"INSERT INTO t {rows} WHERE o_orderkey BETWEEN 100 AND 80000")
    place.run("ALTER TABLE t SET PROPERTIES format_version = 3, partitioning = ARRAY[]")
    place.run("UPDATE t SET k = -k WHERE k % 3 = 0")
    new = [file for file in live_files(place.iceberg("t")) if file.file_path not in old and not file.content]
    assert {len(file.partition) for file in new} == {0, 1}
    for file in (pq.ParquetFile(it.file_path.removeprefix("file:")) for it in new):
        keys = [(-(row["c"] or 0), row["s"]) for row in file.read().to_pylist()]
        assert keys == sorted(keys) and file.metadata.row_group(0).column(0).compression == "SNAPPY"
    digest = "SELECT count(*), checksum(ROW(abs(k), c, s)) FROM "
    assert place.run(digest + "t") == place.run(f"{digest} ({rows}) WHERE k <= 80000")
    assert "sorted_by = ARRAY['c DESC NULLS LAST','s ASC NULLS FIRST']" in place.run("SHOW CREATE TABLE t")[0][0]


def test_hints_are_stored_and_follow_their_column(place):
    hints = "parquet_bloom_filter_columns = ARRAY['a', 'b'], object_store_layout_enabled = true, max_commit_retry = 7"
    private = "extra_properties = MAP(ARRAY['write.metadata.metrics.column.a'], ARRAY['none'])"
    place.run(f"CREATE TABLE t (a int, b int) WITH ({hints}, {private})")
    for change in ("RENAME COLUMN a TO z", "DROP COLUMN b", "SET PROPERTIES max_commit_retry = DEFAULT"):
        place.run(f"ALTER TABLE t {change}")
    stored = place.iceberg("t").properties.items()
    assert {key: value for key, value in stored if any(word in key for word in ("column", "object", "retry"))} == {
        "write.parquet.bloom-filter-enabled.column.z": "true",
        "write.metadata.metrics.column.z": "none",
        "write.object-storage.enabled": "true",
    }


def test_like_copies_columns_and_on_request_their_arrangement(place):
    arrangement = "partitioning = ARRAY['k'], sorted_by = ARRAY['s']"
    place.run(f"CREATE TABLE t (k int NOT NULL COMMENT 'key', s varchar) WITH ({arrangement})")
    place.run("CREATE TABLE u (LIKE t INCLUDING PROPERTIES)")
    place.run("CREATE TABLE w (a date, LIKE t, z real)")
    t, u, w = (place.run(f"SHOW CREATE TABLE {name}")[0][0].partition("(")[2] for name in "tuw")
    assert t == u and "sorted_by" in u and "ARRAY" not in w
    assert w.startswith("\n   a date,\n   k integer NOT NULL COMMENT 'key',\n   s varchar,\n   z real\n")
    assert "given twice" in refusal(place, "CREATE TABLE x (k int, LIKE t)")


def test_comments_are_set_changed_and_removed(place):
    place.run("CREATE TABLE t AS SELECT 1 AS k")
    place.run("CREATE VIEW v AS SELECT k FROM t")
    of_tables = f"SELECT comment FROM system.metadata.table_comments WHERE catalog_name = '{place.catalog}' AND"
    for text in ("it's é", "other", "it's é", None):
        literal = "NULL" if text is None else "'" + text.replace("'", "''") + "'"
        for target in ("TABLE t", "VIEW v", "COLUMN t.k", f"COLUMN {place.catalog}.{place.schema}.v.k"):
            place.run(f"COMMENT ON {target} IS {literal}")
        assert place.run(f"{of_tables} schema_name = '{place.schema}'") == [(text,)] * 2
        assert (
            place.run(f"SELECT comment FROM information_schema.columns WHERE table_schema = '{place.schema}'")
            == [(text,)] * 2
        )
    assert place.run("TABLE v") == [(1,)] and "SECURITY DEFINER" in place.run("SHOW CREATE VIEW v")[0][0]
    assert "COLUMN_NOT_FOUND" in refusal(place, "COMMENT ON COLUMN v.nothing IS ''")
    assert "is a table" in refusal(place, "COMMENT ON VIEW t IS ''")


def test_cascade_drops_a_schema_with_all_in_it_and_nothing_else(place):
    other = Place(place.client, place.catalog, place.url)
    for sql in ("CREATE TABLE t AS SELECT 1 AS k", "CREATE TABLE u AS TABLE t", "CREATE VIEW v AS TABLE t"):
        place.run(sql)
    place.run(f"ALTER TABLE u RENAME TO {other.schema}.u")
    assert "SCHEMA_NOT_EMPTY" in refusal(place, f"DROP SCHEMA {place.schema} RESTRICT")
    place.run(f"DROP SCHEMA {place.schema} CASCADE")
    assert (place.schema,) not in other.run("SHOW SCHEMAS") and other.run("TABLE u") == [(1,)]
    assert "SCHEMA_NOT_FOUND" in refusal(place, f"DROP SCHEMA {place.schema} CASCADE")
    place.run(f"DROP SCHEMA IF EXISTS {place.schema} CASCADE")
    place.run(f"CREATE SCHEMA {place.schema}")
    assert place.run("SHOW TABLES") == []


@pytest.mark.parametrize(("place", "version"), [("local", 1), ("lake", 2), ("local", 3)], indirect=["place"])
def test_commits_merge_manifests_and_every_snapshot_keeps_its_rows(place, version):
    eager = "extra_properties = MAP(ARRAY['commit.manifest.min-count-to-merge'], ARRAY['3'])"
    place.run(f"CREATE TABLE t (k int, p int) WITH (format_version = {version}, partitioning = ARRAY['p'], {eager})")
    keys, history = set(), {}
    for n in range(9):
        place.run(f"INSERT INTO t VALUES ({n}, nullif({n - 4}, 0)), ({n + 100}, nullif({n - 4}, 0))")
        keys |= {n, n + 100}
        if version > 1 and n % 2 == 0:
            place.run(f"DELETE FROM t WHERE k = {n}")
            keys.remove(n)
        history[place.iceberg("t").current_snapshot().snapshot_id] = sorted(keys)
    table = place.iceberg("t")
    assert len(table.current_snapshot().manifests(table.io)) <= (3 if version == 1 else 6)
    for snapshot, expected in history.items():
        assert sorted(table.scan(snapshot_id=snapshot).to_arrow()["k"].to_pylist()) == expected
    for condition, first in [("p = -4", 0), ("p IS NULL", 4), ("p = 1", 5)]:
        expected = sorted(keys & {first, first + 100})
        assert [k for (k,) in place.run(f"SELECT k FROM t WHERE {condition} ORDER BY k")] == expected
        assert sorted(table.scan(row_filter=condition).to_arrow()["k"].to_pylist()) == expected


@pytest.mark.parametrize("place", ["lake"], indirect=True)
def test_a_file_that_is_imported_after_a_change_of_columns_is_read_by_their_new_names(place, iceberg_rest, tmp_path):
    first = pa.table({"a": [1], "gone": [2], "r": [[{"x": 3}]]})
    table = iceberg_rest.pyiceberg().create_table((place.schema, "t"), first.schema)
    pq.write_table(first, tmp_path / "first.parquet")
    table.add_files([str(tmp_path / "first.parquet")])
    for change in [
        "RENAME COLUMN a TO b",
        "ADD COLUMN r.element.y bigint",
        "ADD COLUMN c array(bigint)",
        "DROP COLUMN gone",
        "ADD COLUMN other bigint",
    ]:
        place.run(f"ALTER TABLE t {change}")
    for change in ["ADD COLUMN gone bigint", "ADD COLUMN a bigint", "RENAME COLUMN other TO gone"]:
        with pytest.raises(QueryFailed, match="name mapping"):
            place.run(f"ALTER TABLE t {change}")
    pq.write_table(pa.table({"b": [4], "r": [[{"x": 5, "y": 6}]], "c": [[7]]}), tmp_path / "second.parquet")
    table.refresh().add_files([str(tmp_path / "second.parquet")])
    expected = [(1, [{"x": 3, "y": None}], None, None), (4, [{"x": 5, "y": 6}], [7], None)]
    assert place.run("SELECT * FROM t ORDER BY b") == expected
    assert [tuple(row.values()) for row in table.scan().to_arrow().sort_by("b").to_pylist()] == expected
