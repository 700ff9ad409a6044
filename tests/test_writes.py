"""CREATE, INSERT, DROP, RENAME, schemas and views, in a warehouse and through Apache's REST catalog.

What is written is read back by Holdfast, and by PyIceberg with the pruning that its statistics and partitions allow.
"""

import datetime
import json
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import requests
import trino
from pyiceberg.manifest import MANIFEST_LIST_FILE_SCHEMAS, read_manifest_list, write_manifest_list

from harness import Cluster, QueryFailed, wait_until
from harness.cluster import DISTRIBUTE
from harness.services.trap import Trap
from harness.workloads.writes import EVERY_TYPE, Place, data_files, named_files

pytestmark = pytest.mark.xdist_group("writes")
ORDERS = "holdfast.default.orders"


@pytest.fixture(scope="module")
def urls(tmp_path_factory, iceberg_rest) -> dict[str, str]:
    return {"local": f"warehouse:{tmp_path_factory.mktemp('warehouse')}", "lake": iceberg_rest.url}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, tpch, urls):
    settings = {**DISTRIBUTE, "catalog": [f"{name}={url}" for name, url in urls.items()], "sweep_seconds": 1}
    with Cluster(tmp_path_factory.mktemp("writes"), tpch, coordinator=settings) as cluster:
        yield cluster.start(2, 2)


@pytest.fixture(params=["local", "lake"])
def place(request, cluster, urls) -> Place:
    return Place(cluster.client(), request.param, urls[request.param])


def refusal(place: Place, sql: str) -> QueryFailed:
    with pytest.raises(QueryFailed) as caught:
        place.run(sql)
    return caught.value


def test_a_table_is_created_added_to_renamed_replaced_and_dropped(place):
    assert place.run(f"CREATE TABLE a AS SELECT * FROM {ORDERS} WHERE o_orderkey % 2 = 0") == [(75_000,)]
    assert place.run(f"INSERT INTO a SELECT * FROM {ORDERS} WHERE o_orderkey % 2 = 1") == [(75_000,)]
    assert place.run("INSERT INTO a SELECT * FROM a WHERE false") == [(0,)]
    assert place.run("ALTER TABLE a RENAME TO b") == [(0,)]
    assert place.run("SHOW TABLES") == [("b",)]
    digest = "SELECT count(*), checksum(ROW(o_orderkey, o_totalprice, o_orderdate, o_comment)) FROM "
    assert place.run(digest + "b") == place.run(digest + ORDERS)
    assert place.iceberg("b").scan().to_arrow().num_rows == 150_000

    assert place.run("CREATE OR REPLACE TABLE b (n, o_comment) AS SELECT count(*), 7 FROM b") == [(1,)]
    assert place.run("SELECT * FROM b") == [(150_000, 7)]
    assert place.iceberg("b").scan().to_arrow().to_pylist() == [{"n": 150_000, "o_comment": 7}]
    assert len(place.iceberg("b").snapshots()) == 4
    assert place.run("CREATE TABLE IF NOT EXISTS b AS SELECT 1 AS x") == [(0,)]

    assert refusal(place, f"DROP SCHEMA {place.schema}").code == "SCHEMA_NOT_EMPTY"
    for sql in ["DROP TABLE b", "DROP TABLE IF EXISTS b", f"DROP SCHEMA {place.schema}"]:
        place.run(sql)
    assert (place.schema,) not in place.run("SHOW SCHEMAS")


def test_every_type_comes_back_as_it_went_in(place):
    place.run(f"CREATE TABLE t AS {EVERY_TYPE}")
    place.run("INSERT INTO t SELECT * FROM t")
    place.run("INSERT INTO t (id) VALUES 9")
    types = {name: type for name, type, *_ in place.run("DESCRIBE t")}
    widened = {"tiny": "integer", "short": "varchar", "moment": "timestamp(6)", "clock": "time(6)"}
    assert {name: types[name] for name in widened} == widened
    # Iceberg keeps the instant, and not its zone.
    cast = ", ".join(
        f"CAST({name} AS {type})" + " AT TIME ZONE 'UTC'" * (name == "instant") for name, type in types.items()
    )
    expected = place.run(f"SELECT {cast} FROM ({EVERY_TYPE}) ORDER BY id")
    assert repr(place.run("SELECT * FROM t WHERE id < 9 ORDER BY id")[::2]) == repr(expected)
    assert place.run("SELECT * FROM t WHERE id = 9") == [(9, *[None] * (len(types) - 1))]

    first = place.iceberg("t").scan(row_filter="id = 1").to_arrow().to_pylist()[0]
    assert first["huge"] == Decimal("-12345678901234567890.123456789")
    assert first["instant"] == datetime.datetime(2024, 3, 5, 13, 7, 9, 123000, datetime.UTC)
    assert first["nested"] == {"a": 1, "b": [{"c": "x"}]}


# Each with a condition that selects some rows.
PARTITIONINGS = {
    "flag": "flag = true",
    "day(moment)": "moment < '1970-01-01T00:00:00'",
    "hour(instant)": "instant >= '1970-01-01T05:00:00+00:00'",
    "month(day)": "day = '1969-12-02'",
    "year(day)": "day >= '1971-01-01'",
    "bucket(n, 7)": "n = -13",
    "bucket(text, 5)": "text = 'é-3'",
    "bucket(amount, 4)": "amount = -3.25",
    "bucket(day, 4)": "day = '1969-12-02'",
    "truncate(n, 10)": "n <= -11",
    "truncate(text, 3)": "text = 'é-13'",
    "truncate(amount, 500)": "amount < -1.00",
    "amount": "amount = -3.25",
    "day', 'text": "text IS NULL",
    "instant": "instant = '1970-01-01T05:00:00+00:00'",
}
SPREAD = """
    SELECT n, n % 2 = 0 AS flag, CAST(n * 0.25 AS decimal(12, 2)) AS amount,
        'é' || CAST(nullif(n, 0) AS varchar) AS text,
        date_add('day', n * 30, DATE '1970-01-01') AS day,
        date_add('hour', n * 7, TIMESTAMP '1970-01-01 00:00:00') AS moment,
        date_add('hour', n, TIMESTAMP '1970-01-01 00:00:00 UTC') AS instant
    FROM UNNEST(sequence(-20, 20)) AS t(n)
"""


def test_another_reader_finds_every_row_in_its_partition_and_within_its_bounds(place):
    def check(number: int, partitioning: str) -> None:
        place.run(f"CREATE TABLE p{number} WITH (partitioning = ARRAY['{partitioning}']) AS {SPREAD}")
        table, condition = place.iceberg(f"p{number}"), PARTITIONINGS[partitioning]
        pruned = table.scan(row_filter=condition)
        expected = sorted(plain.scan(row_filter=condition).to_arrow()["n"].to_pylist())
        assert expected and sorted(pruned.to_arrow()["n"].to_pylist()) == expected, partitioning
        assert len(list(pruned.plan_files())) < len(list(table.scan().plan_files())), partitioning
        assert place.run(f"SELECT * FROM p{number} ORDER BY n") == everything, partitioning

    place.run(f"CREATE TABLE plain AS {SPREAD}")
    plain, everything = place.iceberg("plain"), place.run("SELECT * FROM plain ORDER BY n")
    assert not list(plain.scan(row_filter="n > 20 OR amount < -5.00 OR text > 'éa' OR day IS NULL").plan_files())
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(check, range(len(PARTITIONINGS)), PARTITIONINGS))


def test_files_are_as_large_as_the_rows_allow(place):
    place.run(f"CREATE TABLE few AS SELECT * FROM {ORDERS} WHERE o_comment LIKE '%zzle%special%'")
    assert len(named_files(place.iceberg("few"))) == 1
    place.run(
        f"CREATE TABLE months WITH (partitioning = ARRAY['month(o_orderdate)']) AS SELECT o_orderdate FROM {ORDERS}"
    )
    assert len(named_files(place.iceberg("months"))) == 80
    size = "extra_properties = MAP(ARRAY['write.target-file-size-bytes'], ARRAY['1'])"
    place.run(f"CREATE TABLE rolled WITH ({size}) AS SELECT * FROM generate_series(1, 20000) t(n)")
    assert len(named_files(place.iceberg("rolled"))) > 1
    assert place.run("SELECT count(DISTINCT n) FROM rolled") == [(20_000,)]


def test_a_write_that_fails_leaves_no_row_and_no_file(place):
    place.run("CREATE TABLE t (k bigint NOT NULL, v varchar) WITH (partitioning = ARRAY['bucket(k, 8)'])")
    place.run("INSERT INTO t VALUES (1, 'kept')")
    sql = f"INSERT INTO t SELECT nullif(o_orderkey, 600000), o_comment FROM {ORDERS}"
    assert refusal(place, sql).code == "CONSTRAINT_VIOLATION"
    assert (
        refusal(place, f"CREATE TABLE u AS SELECT 1 / (o_orderkey - 600000) AS x FROM {ORDERS}").code
        == "DIVISION_BY_ZERO"
    )
    assert place.run("SELECT * FROM t") == [(1, "kept")] and place.run("SHOW TABLES") == [("t",)]
    table = place.iceberg("t")
    wait_until(lambda: data_files(table) == named_files(table), "the failed write's files to go")


def test_writers_side_by_side_all_get_their_rows_in_once(place):
    place.run("CREATE TABLE t (n bigint)")
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda n: place.run(f"INSERT INTO t VALUES {n}"), range(80)))
        creators = [pool.submit(place.run, f"CREATE TABLE once AS SELECT {n} AS n") for n in range(8)]
    assert place.run("SELECT n FROM t ORDER BY n") == [(n,) for n in range(80)]
    (winner,) = [n for n, creator in enumerate(creators) if not creator.exception()]
    assert {creator.exception().code for creator in creators if creator.exception()} == {"ALREADY_EXISTS"}
    assert place.run("SELECT n FROM once") == [(winner,)]


def test_a_statement_that_is_sent_again_under_its_id_has_its_effect_once(place):
    for sql in ["CREATE TABLE t AS SELECT 1 AS n", "INSERT INTO t VALUES 2", "ALTER TABLE t RENAME TO u"]:
        query = uuid.uuid4().hex
        assert place.run(sql, id=query) == place.run(sql, id=query)
    assert place.run("SELECT sum(n) FROM u") == [(3,)]


def test_a_view_is_its_query_as_the_tables_are_now(place):
    place.run("CREATE TABLE t AS SELECT 1 AS n")
    place.run("CREATE VIEW v COMMENT 'twice' SECURITY INVOKER AS SELECT n * 2 AS m, 'a' AS s FROM t")
    place.run("CREATE VIEW w AS WITH t AS (SELECT 0 AS n) SELECT sum(m) AS total FROM v, t")
    place.run("INSERT INTO t VALUES 2")
    elsewhere = f"WITH t AS (SELECT 9 AS n), v AS (SELECT 9 AS m) SELECT w.total FROM {place.catalog}.{place.schema}.w"
    assert place.client.query(elsewhere).rows == [(6,)]
    kinds = f"SELECT table_name, table_type FROM information_schema.tables WHERE table_schema = '{place.schema}'"
    assert sorted(place.run(kinds)) == [("t", "BASE TABLE"), ("v", "VIEW"), ("w", "VIEW")]
    assert "COMMENT 'twice' SECURITY INVOKER AS\nSELECT n * 2" in place.run("SHOW CREATE VIEW v")[0][0]

    place.run("CREATE OR REPLACE VIEW v AS SELECT n * 4 AS m FROM t")
    place.run("CREATE OR REPLACE VIEW v AS SELECT n * 3 AS m FROM t")
    place.run("ALTER VIEW w RENAME TO x")
    assert place.run("SELECT * FROM x") == [(9,)]
    place.run("CREATE OR REPLACE VIEW v AS SELECT total AS m FROM x")
    assert "defined by itself" in refusal(place, "SELECT * FROM x").message
    place.run("CREATE VIEW everything AS SELECT * FROM t")
    place.run("CREATE OR REPLACE TABLE t AS SELECT 1 AS other")
    assert "stale" in refusal(place, "SELECT * FROM everything").message
    place.run("DROP VIEW x")
    assert refusal(place, "SELECT * FROM v").code == "TABLE_NOT_FOUND"


def test_a_view_changes_no_value_to_fit_icebergs_types(place):
    rows = """SELECT t, ARRAY[t] AS a, TIMESTAMP '2020-01-01 23:59:59.999999999' AS n, CAST('a' AS char(3)) AS c
        FROM (VALUES TIMESTAMP '2020-01-01 03:00:00 UTC' AT TIME ZONE 'America/New_York') t(t)"""
    place.run(f"CREATE VIEW v AS {rows}")
    probe = "SELECT hour(t), day(a[1]), day(n), c = 'a' FROM "
    assert place.run(probe + "v") == place.run(f"{probe} ({rows})") == [(22, 31, 1, True)]


@pytest.mark.parametrize(
    ("before", "after"),
    [
        ("1", "1.6e0"),
        ("1.5", "1.55"),
        ("DATE '2020-01-01'", "TIMESTAMP '2020-01-01 10:00:00'"),
        ("CAST(ROW(1, 2) AS row(a int, b int))", "CAST(ROW(2, 1) AS row(b int, a int))"),
    ],
)
def test_a_view_is_stale_rather_than_round_or_swap_what_its_table_now_holds(place, before, after):
    place.run(f"CREATE TABLE t AS SELECT {before} AS x")
    place.run("CREATE VIEW v AS SELECT x FROM t")
    place.run(f"CREATE OR REPLACE TABLE t AS SELECT {after} AS x")
    assert "stale" in refusal(place, "TABLE v").message


def test_a_view_keeps_the_meaning_that_anti_had_when_it_was_made(place):
    place.run("CREATE TABLE t AS SELECT * FROM (VALUES 1, 2) t(k)")
    place.run("CREATE TABLE u AS SELECT 2 AS k")
    place.run("CREATE VIEW aliased AS SELECT k FROM t anti JOIN u USING (k)")
    place.run("CREATE VIEW joined AS SELECT t.* FROM t ANTI JOIN u ON u.k = 3")
    place.run("CREATE TABLE copy AS SELECT t.* FROM t SEMI JOIN u ON u.k = 2")
    assert place.run("TABLE aliased") == [(2,)]
    assert sorted(place.run("TABLE joined")) == sorted(place.run("TABLE copy")) == [(1,), (2,)]
    assert "t AS anti JOIN" in place.run("SHOW CREATE VIEW aliased")[0][0]
    assert "t LEFT ANTI JOIN" in place.run("SHOW CREATE VIEW joined")[0][0]


@pytest.mark.parametrize("place", ["local"], indirect=True)
@pytest.mark.parametrize("kind", ["TABLE", "VIEW"])
def test_anti_does_not_become_a_join_because_its_rows_are_stored(place, kind):
    place.run("CREATE TABLE t AS SELECT * FROM (VALUES (1, 0), (2, 0)) t(k, v)")
    query = "SELECT * FROM t ANTI JOIN (SELECT 2 AS k, 3 AS v) u USING (k)"
    assert place.run(query) == [(2, 0, 3)]
    assert "'v'" in refusal(place, f"CREATE {kind} stored AS {query}").message


@pytest.mark.parametrize("place", ["local"], indirect=True)
def test_an_earlier_builds_view_with_anti_keeps_its_meaning_or_is_refused(place):
    place.run("CREATE TABLE t AS SELECT * FROM (VALUES 1, 2) t(k)")
    place.run("CREATE TABLE u AS SELECT 2 AS k, 3 AS j")
    for name, columns in {"by_name": "t.k", "by_columns": "*", "unclear": "k"}.items():
        place.run(f"CREATE VIEW {name} AS SELECT {columns} FROM t LEFT ANTI JOIN u USING (k)")
        file = Path(place.metadata_file(name).removeprefix("file://"))
        file.write_text(file.read_text().replace("LEFT ANTI", "ANTI"))
    assert place.run("TABLE by_name") == place.run("TABLE by_columns") == [(1,)]
    assert "ambiguous" in refusal(place, "TABLE unclear").message


def test_a_view_that_took_uuids_for_bytes_goes_on_giving_bytes(place):
    place.run("CREATE TABLE t AS SELECT X'00' AS x")
    place.run("CREATE VIEW v AS SELECT x FROM t")
    place.run("CREATE OR REPLACE TABLE t AS SELECT UUID '00000000-0000-0000-0000-000000000001' AS x")
    assert place.run("SELECT typeof(t.x), typeof(v.x), v.x FROM t, v") == [("uuid", "varbinary", (1).to_bytes(16))]


def test_what_cannot_be_done_is_refused_by_name(place):
    place.run("CREATE TABLE t (n bigint)")
    place.run("CREATE VIEW v AS SELECT 1 AS n")
    for sql, code, words in [
        ("CREATE TABLE u WITH (partitioning = ARRAY['id']) AS SELECT uuid() AS id", "NOT_SUPPORTED", "field id"),
        ("ALTER TABLE t ADD COLUMN m bigint NOT NULL", "NOT_SUPPORTED", "NOT NULL"),
        ("CREATE MATERIALIZED VIEW m AS SELECT 1", "NOT_SUPPORTED", "MATERIALIZED VIEW"),
        ("CREATE TABLE holdfast.default.x (n bigint)", "NOT_SUPPORTED", "read-only"),
        ("CREATE TABLE x (n bigint) WITH (location = '/tmp')", "NOT_SUPPORTED", "location"),
        (
            "CREATE TABLE x (n int) WITH (extra_properties = MAP(ARRAY['write.data.path'], ARRAY['/']))",
            "NOT_SUPPORTED",
            "path",
        ),
        ("CREATE TABLE x AS SELECT NULL AS n", "NOT_SUPPORTED", "unknown"),
        ("CREATE TABLE x AS SELECT 1", "INVALID_QUERY", "no name"),
        ('CREATE TABLE "../x" (n bigint)', "INVALID_QUERY", "cannot be the name"),
        ("CREATE TABLE x (n bigint) WITH (partitioning = ARRAY['day(n)'])", "INVALID_QUERY", "bigint"),
        ("CREATE TABLE nowhere.x (n bigint)", "SCHEMA_NOT_FOUND", "nowhere"),
        ("CREATE TABLE v (n bigint)", "ALREADY_EXISTS", "view"),
        ("ALTER TABLE t RENAME TO v", "ALREADY_EXISTS", "view"),
        ("DROP TABLE v", "TABLE_NOT_FOUND", "is a view"),
        ("INSERT INTO v VALUES 1", "NOT_SUPPORTED", "view"),
        ("INSERT INTO t VALUES 'a'", "INVALID_QUERY", "of type bigint"),
        ("INSERT INTO t (m) VALUES 1", "COLUMN_NOT_FOUND", "'m'"),
        ("EXPLAIN ANALYZE INSERT INTO t VALUES 1", "NOT_SUPPORTED", "EXPLAIN ANALYZE"),
    ]:
        error = refusal(place, sql)
        assert (error.code, words in error.message) == (code, True), (sql, error.message)
    place.run("EXPLAIN INSERT INTO t VALUES 1")
    place.run("EXPLAIN DROP TABLE t")
    assert place.run("SELECT count(*) FROM t") == [(0,)]


@pytest.mark.parametrize("version", [1, 2])
@pytest.mark.parametrize("place", ["lake"], indirect=True)
def test_a_table_that_another_engine_made_is_added_to(version, place, iceberg_rest):
    rows = pa.table({"old": [1], "Mixed": ["a"]})
    table = iceberg_rest.pyiceberg().create_table(
        f"{place.schema}.t", rows.schema, properties={"format-version": version}
    )
    table.append(rows)
    table.update_schema().rename_column("old", "n").commit()
    table.update_spec().add_identity("n").commit()
    place.run("INSERT INTO t (mixed, n) VALUES ('b', 2)")
    table.refresh().append(pa.table({"n": [3], "Mixed": ["c"]}))
    assert sorted(table.scan().to_arrow()["Mixed"].to_pylist()) == ["a", "b", "c"]
    assert place.run("SELECT mixed FROM t WHERE n = 2") == [("b",)]


@pytest.mark.parametrize("version", [1, 2])
@pytest.mark.parametrize("place", ["local"], indirect=True)
def test_a_warehouses_table_is_replaced_with_any_columns_and_partitioning(version, place):
    for columns, fields in [
        ("1 a, 2 b", ["a"]),
        ("1 a, 2 b", ["b", "a"]),
        ("3 c" if version > 1 else "1 a, 2 b, 3 c", ["c"]),
        ("'x' a, 'y' b, 'z' c, ARRAY[1] d", ["a"]),
    ]:
        properties = f"format_version = {version}, partitioning = ARRAY{fields}"
        place.run(f"CREATE OR REPLACE TABLE t WITH ({properties}) AS SELECT {columns}")
        place.run("INSERT INTO t TABLE t")
        (row,) = place.run(f"SELECT {columns}")
        assert place.run("TABLE t") == [row, row]
    first = place.run('SELECT min_by(snapshot_id, committed_at) FROM "t$snapshots"')[0][0]
    assert place.run(f"SELECT * FROM t FOR VERSION AS OF {first} WHERE a = 1") == [(1, 2)]


@pytest.mark.parametrize(
    ("version", "columns"), [(2, "1 a, current_date d, 2 d_day"), (2, "ARRAY[1] a, current_date d"), (1, "1 a")]
)
def test_a_table_is_not_replaced_by_one_that_other_engines_cannot_read(version, columns, place):
    properties = f"format_version = {version}, partitioning = ARRAY['a', 'day(d)']"
    place.run(f"CREATE TABLE t WITH ({properties}) AS SELECT 7 a, current_date d")
    assert "other engines could not" in refusal(place, f"CREATE OR REPLACE TABLE t AS SELECT {columns}").message
    assert place.run("SELECT a FROM t") == [(7,)]


def test_show_create_table_gives_the_statement_that_makes_the_table(place):
    statement = f"""CREATE TABLE {place.catalog}.{place.schema}.t (
   id integer NOT NULL COMMENT 'it''s the key',
   "two ""words"" (2)" varchar,
   sent date COMMENT 'when'
)
COMMENT 'ann''s orders'
WITH (
   format = 'PARQUET',
   format_version = 1,
   partitioning = ARRAY['month(sent)','bucket(id, 4)','truncate("two ""words"" (2)", 2)','id']
)"""
    place.run(statement)
    assert place.run("SHOW CREATE TABLE t") == [(statement,)]

    comments = ["it's the key", None, "when"]
    assert [row[3] for row in place.run("DESCRIBE t")] == [comment or "" for comment in comments]
    assert place.run("DESCRIBE SELECT 1 AS id FROM t") == [("id", "integer", "", "")]
    for listing in (
        "comment FROM information_schema.columns WHERE table_schema",
        "remarks FROM system.jdbc.columns WHERE table_schem",
    ):
        assert place.run(f"SELECT {listing} = '{place.schema}' ORDER BY ordinal_position") == [(it,) for it in comments]

    # Version 1 keeps the fields that were dropped, as void ones.
    place.run(f"{statement.replace('CREATE', 'CREATE OR REPLACE').partition('ARRAY')[0]} ARRAY['id'])")
    assert place.run("SHOW CREATE TABLE t")[0][0].endswith("partitioning = ARRAY['id']\n)")


def test_a_replacement_leaves_no_metrics_mode_for_a_column_that_is_gone(place):
    prefix = "write.metadata.metrics.column."
    names = [prefix + name for name in ("gone", "kept", "r.gone", "r.kept")]
    properties = f"extra_properties = MAP(ARRAY{names}, ARRAY{['none'] * 4})"
    place.run(f"CREATE TABLE t (gone int, kept int, r row(gone int, kept int)) WITH ({properties})")
    place.run("CREATE OR REPLACE TABLE t (kept int, r row(kept int))")
    assert sorted(name for name in place.iceberg("t").properties if name.startswith(prefix)) == names[1::2]


def manifest_list(place: Place, table: str) -> Path:
    return Path(place.iceberg(table).current_snapshot().manifest_list.removeprefix("file://"))


def test_rows_are_not_added_to_a_manifest_list_that_was_cut_short(place):
    place.run("CREATE TABLE t AS SELECT 1 AS n")
    whole = (file := manifest_list(place, "t")).read_bytes()
    file.write_bytes(whole[: whole.index(whole[-16:]) + 16])
    assert refusal(place, "INSERT INTO t VALUES 2").code == refusal(place, "TABLE t").code == "CORRUPT_FILE"
    file.write_bytes(whole)
    assert place.run("TABLE t") == [(1,)]


def keep_of_summaries(place: Place, table: str, *names: str) -> None:
    file = Path(place.iceberg(table).metadata_location.removeprefix("file://"))
    metadata = json.loads(file.read_text())
    for snapshot in metadata["snapshots"]:
        snapshot["summary"] = {name: snapshot["summary"][name] for name in names}
    file.write_text(json.dumps(metadata))


@pytest.mark.parametrize("place", ["local"], indirect=True)
@pytest.mark.parametrize(("kept", "names"), [(1, ["operation"]), (2, ["operation", "added-data-files"])])
def test_the_list_of_an_append_without_totals_is_held_against_its_parents(place, kept, names):
    place.run("CREATE TABLE t AS SELECT 1 AS n")
    place.run("INSERT INTO t VALUES 2")
    place.run("INSERT INTO t VALUES 3")
    keep_of_summaries(place, "t", *names)
    table, whole = place.iceberg("t"), (file := manifest_list(place, "t")).read_bytes()
    snapshot, manifests = table.current_snapshot(), list(read_manifest_list(table.io.new_input(str(file))))
    file.unlink()
    output = table.io.new_output(snapshot.manifest_list)
    with write_manifest_list(2, output, snapshot.snapshot_id, None, snapshot.sequence_number, "null") as it:
        it.add_manifests(manifests[:kept])
    assert refusal(place, "INSERT INTO t VALUES 4").code == refusal(place, "TABLE t").code == "CORRUPT_FILE"
    file.write_bytes(whole)
    place.run("INSERT INTO t VALUES 4")
    assert place.run("SELECT sum(n) FROM t") == [(10,)]


@pytest.mark.parametrize("place", ["local"], indirect=True)
@pytest.mark.parametrize("damage", ["lost", "no Avro", "a loop of links"])
def test_an_append_without_totals_does_not_need_its_parents_list(place, damage):
    place.run("CREATE TABLE t AS SELECT 1 AS n")
    parents = manifest_list(place, "t")
    place.run("INSERT INTO t VALUES 2")
    keep_of_summaries(place, "t", "operation", "added-data-files")
    parents.unlink()
    if damage == "no Avro":
        parents.write_text(damage)
    elif damage == "a loop of links":
        parents.symlink_to(parents)
    assert place.run("SELECT sum(n) FROM t") == [(3,)]
    place.run("INSERT INTO t VALUES 3")
    parents.unlink(missing_ok=True)


@pytest.mark.parametrize("place", ["local"], indirect=True)
def test_a_total_that_java_has_left_too_high_is_passed_over_and_mended(place):
    place.run("CREATE TABLE t AS SELECT 1 AS n")
    file, metadata = manifest_list(place, "t"), Path(place.iceberg("t").metadata_location.removeprefix("file://"))
    metadata.write_text(metadata.read_text().replace('"total-data-files":"1"', '"total-data-files":"5"'))
    assert refusal(place, "TABLE t").code == "CORRUPT_FILE"
    # One more property in the header, by which Java's lists are known.
    file.write_bytes(file.read_bytes().replace(b"Obj\x01", b"Obj\x01\x02\x1ciceberg.schema\x00", 1))
    assert place.run("TABLE t") == [(1,)]
    place.run("INSERT INTO t VALUES 2")
    assert place.run("SELECT sum(n) FROM t") == [(3,)]
    assert place.iceberg("t").current_snapshot().summary["total-data-files"] == "2"


def test_the_history_of_a_table_is_read_though_its_current_manifest_list_is_lost(place):
    place.run("CREATE TABLE t AS SELECT 1 AS n")
    place.run("INSERT INTO t VALUES 2")
    manifest_list(place, "t").unlink()
    first = place.run('SELECT min_by(snapshot_id, committed_at) FROM "t$snapshots"')[0][0]
    assert place.run(f"SELECT n FROM t FOR VERSION AS OF {first}") == [(1,)]


def test_counts_that_a_manifest_list_lacks_are_made_good(place):
    place.run("CREATE TABLE t WITH (format_version = 1, partitioning = ARRAY['n']) AS SELECT * FROM (VALUES 1, 2) t(n)")
    table = place.iceberg("t")
    snapshot, (manifest,) = (
        table.current_snapshot(),
        read_manifest_list(table.io.new_input(str(manifest_list(place, "t")))),
    )
    fields = [field.field_id for field in MANIFEST_LIST_FILE_SCHEMAS[2].fields]
    for id in (504, 505, 506, 512, 513, 514):
        manifest[fields.index(id)] = None
    manifest_list(place, "t").unlink()
    with write_manifest_list(
        1, table.io.new_output(snapshot.manifest_list), snapshot.snapshot_id, None, 0, "null"
    ) as it:
        it.add_manifests([manifest])
    place.run("INSERT INTO t VALUES 3")
    listed = place.iceberg("t").current_snapshot().manifests(table.io)
    assert [(it.added_files_count, it.added_rows_count, it.existing_files_count) for it in listed] == [
        (1, 1, 0),
        (2, 2, 0),
    ]


@pytest.mark.parametrize("place", ["lake"], indirect=True)
def test_bytes_of_a_fixed_length_are_written(place, iceberg_rest):
    schema = pa.schema({"f": pa.binary(2), "g": pa.binary(2), "many": pa.list_(pa.binary(1))})
    table = iceberg_rest.pyiceberg().create_table(f"{place.schema}.t", schema)
    table.update_spec().add_identity("f").add_identity("g").commit()
    place.run("INSERT INTO t VALUES (X'0102', NULL, ARRAY[X'03'])")
    assert refusal(place, "INSERT INTO t (f) VALUES X'01'").code == "CONSTRAINT_VIOLATION"
    assert place.run("SELECT * FROM t WHERE f = X'0102'") == [(b"\1\2", None, [b"\3"])]
    assert table.refresh().scan().to_arrow().to_pylist() == [{"f": b"\1\2", "g": None, "many": [b"\3"]}]


def test_partition_fields_that_avro_cannot_tell_apart_are_refused(place):
    sql = """CREATE TABLE t WITH (partitioning = ARRAY['"1"', '_1']) AS SELECT 3 "1", 4 _1"""
    assert refusal(place, sql).code == "NOT_SUPPORTED" and place.run("SHOW TABLES") == []


def test_a_partition_value_that_outgrows_its_type_is_refused(place):
    sql = "CREATE TABLE t WITH (partitioning = ARRAY['truncate(d, 1000)']) AS SELECT CAST(-1 AS decimal(2, 0)) AS d"
    assert refusal(place, sql).code == "CONSTRAINT_VIOLATION" and place.run("SHOW TABLES") == []


@pytest.mark.parametrize("place", ["local"], indirect=True)
def test_manifests_say_as_much_of_a_column_as_the_table_allows(place):
    modes = {"hidden": "none", "counted": "counts", "cut": "truncate(2)", "whole": "full", "long": "full"}
    names = [f"write.metadata.metrics.column.{name}" for name in modes]
    columns = "'a' hidden, 'a' counted, 'aéé' AS cut, 'abc' whole, lpad('', 99, 'a') AS long, "
    columns += ", ".join(f"true AS c{id}" for id in range(6, 103))
    place.run(
        f"CREATE TABLE t WITH (extra_properties = MAP(ARRAY{names}, ARRAY{list(modes.values())})) AS SELECT {columns}"
    )
    (task,) = place.iceberg("t").scan().plan_files()
    assert sorted(task.file.null_value_counts) == list(range(2, 101))
    bounds = {id: (low.decode(), task.file.upper_bounds[id].decode()) for id, low in task.file.lower_bounds.items()}
    assert {id: both for id, both in bounds.items() if id < 6} == {3: ("aé", "aê"), 4: ("abc", "abc")}


@pytest.mark.parametrize("place", ["local"], indirect=True)
def test_a_write_too_large_to_commit_fails_before_its_point_of_no_return(place):
    """A partition's value is a part of its file's description, so few files make a large commit."""
    place.run("CREATE TABLE t (k varchar) WITH (partitioning = ARRAY['k'])")
    insert = "INSERT INTO t SELECT rpad(CAST(n AS varchar), 1000000, 'x') FROM UNNEST(sequence(1, {})) t(n)"
    error = refusal(place, insert.format(140))
    assert (error.code, "one commit" in error.message) == ("EXCEEDED_RESULT_LIMIT", True), error.message
    assert place.run(insert.format(12)) == place.run("SELECT count(DISTINCT k) FROM t") == [(12,)]
    table = place.iceberg("t")
    assert len(table.current_snapshot().manifests(table.io)) == 3
    wait_until(lambda: data_files(table) == named_files(table), "the failed write's files to go")


@pytest.mark.parametrize("place", ["local"], indirect=True)
def test_trinos_client_is_told_the_kind_of_statement_and_its_count(place, cluster):
    host, port = cluster.urls()[0].removeprefix("http://").split(":")
    cursor = trino.dbapi.connect(host, int(port), "ann", catalog="local", schema=place.schema).cursor()
    assert cursor.execute("CREATE TABLE t (n bigint, s varchar)").fetchall() == []
    assert cursor.update_type == "CREATE TABLE"
    assert cursor.execute("INSERT INTO t VALUES (?, ?), (?, ?)", [1, "a", 2, None]).fetchall() == [[2]]
    assert (cursor.update_type, cursor.rowcount) == ("INSERT", 2)


@pytest.mark.parametrize("place", ["local"], indirect=True)
@pytest.mark.parametrize("lost", ["^POST /v1/statement", "^GET .*/start"])
def test_trinos_client_inserts_once_though_it_repeats_a_request(lost, place, cluster):
    place.run("CREATE TABLE t (n bigint)")
    with Trap(cluster.urls()[0]) as trap, ThreadPoolExecutor(1) as pool:
        catch = trap.catch(lost, "after")
        cursor = trino.dbapi.connect(trap.url, user="ann", catalog="local", schema=place.schema).cursor()
        count = pool.submit(lambda: cursor.execute("/* a comment */ INSERT INTO t VALUES 1, 2").fetchall())
        catch.wait()
        catch.release(answer=False)
        assert count.result() == [[2]]
    wait_until(lambda: not place.run("SELECT * FROM system.runtime.queries WHERE state = 'RUNNING' AND user = 'ann'"))
    assert place.run("SELECT count(*) FROM t") == [(2,)]


@pytest.mark.parametrize("place", ["local"], indirect=True)
def test_a_cancel_by_trinos_protocol_that_races_the_start_tells_the_truth(place, cluster):
    def post(name: str) -> str:
        sql = f"CREATE TABLE local.{place.schema}.{name} (n bigint)"
        return requests.post(f"{cluster.urls()[0]}/v1/statement", sql, headers=ann).json()["nextUri"]

    def follow(link: str | None) -> dict:
        while link:
            link = (document := requests.get(link, headers=ann).json()).get("nextUri")
        return document

    ann = {"X-Trino-User": "ann"}
    assert requests.get(link := post("never"), headers={"X-Trino-User": "bob"}).status_code == 404
    assert requests.delete(link, headers=ann).status_code == 204
    assert "cancelled" in follow(link)["error"]["message"]
    made = []
    with ThreadPoolExecutor(1) as pool:
        for n in range(40):
            last = pool.submit(follow, link := post(f"t{n:02}"))
            time.sleep(n / 4000)
            answer = requests.delete(link.replace(*cluster.urls()[:2]), headers=ann)
            if "error" not in last.result():
                made.append((f"t{n:02}",))
                assert answer.status_code == 409
    assert place.run("SHOW TABLES") == made


@pytest.mark.parametrize("place", ["local"], indirect=True)
def test_views_that_are_too_large_together_are_refused_and_harm_nobody(place):
    """Each is as deep as a query may be, and reads the one before."""
    place.run("CREATE TABLE v0 AS SELECT 1 AS n")
    chain = ", ".join(f"c{n} AS (SELECT n + 1 AS n FROM c{n - 1} LIMIT 9)" for n in range(1, 40))
    nested = "(SELECT n FROM " * 45 + "c39" + " LIMIT 9)" * 45
    with pytest.raises(QueryFailed, match="QUERY_TOO_COMPLEX"):
        for n in range(1, 40):
            place.run(f"CREATE VIEW v{n} AS WITH c0 AS (TABLE v{n - 1}), {chain} SELECT n FROM {nested}")
    assert refusal(place, f"SELECT * FROM v{n - 1}").code in ("QUERY_TOO_COMPLEX", "NOT_SUPPORTED")


@pytest.mark.parametrize("place", ["local"], indirect=True)
def test_a_flipped_bit_in_a_written_page_is_noticed(place):
    rows = "SELECT n * 7919 AS k, CAST(n % 9 AS varchar) AS s, ARRAY[n] AS a FROM range(50000) t(n)"
    place.run(f"CREATE TABLE t WITH (compression_codec = 'NONE') AS {rows}")
    files = [Path(url.removeprefix("file:")) for (url,) in place.run('SELECT file_path FROM "t$files"')]
    assert sum(len(pq.read_table(file, page_checksum_verification=True)) for file in files) == 50000
    chunk = pq.read_metadata(files[0]).row_group(0).column(0)
    assert chunk.has_offset_index and chunk.has_column_index

    content = bytearray(files[0].read_bytes())
    content[chunk.dictionary_page_offset + 100] ^= 1
    files[0].write_bytes(content)
    assert refusal(place, "SELECT sum(k) FROM t").code == "CORRUPT_FILE"
