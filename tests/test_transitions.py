"""After any change of a table's definition its columns read as what was written, and other engines can read it."""

import json

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import requests
from pyiceberg.typedef import Record

from harness import Cluster, QueryFailed
from harness.tables.iceberg import commit_files, delete_equal, rest_catalog
from harness.workloads.writes import Place

pytestmark = pytest.mark.xdist_group("transitions")
through_rest = pytest.mark.parametrize("place", ["lake"], indirect=True)
MAPPING = "schema.name-mapping.default"


@pytest.fixture(scope="module")
def urls(tmp_path_factory, iceberg_rest) -> dict[str, str]:
    return {"local": f"warehouse:{tmp_path_factory.mktemp('warehouse')}", "lake": iceberg_rest.url}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, urls):
    settings = {"catalog": [f"{name}={url}" for name, url in urls.items()]}
    with Cluster(tmp_path_factory.mktemp("transitions"), None, coordinator=settings) as cluster:
        yield cluster.start(1, 1)


@pytest.fixture(params=["local", "lake"])
def place(request, cluster, urls) -> Place:
    return Place(cluster.client(), request.param, urls[request.param])


@pytest.fixture
def load(place, iceberg_rest):
    """The table `t`, for another engine to change."""
    return lambda: iceberg_rest.pyiceberg().load_table((place.schema, "t"))


@pytest.fixture
def add_file(load, tmp_path):
    def add(**columns) -> None:
        file = tmp_path / f"{len(list(tmp_path.iterdir()))}.parquet"
        pq.write_table(pa.table(columns), file, write_statistics=list(columns)[:1])
        load().add_files([str(file)])

    return add


def refused(place: Place, sql: str, words: str) -> None:
    with pytest.raises(QueryFailed, match=words) as failure:
        place.run(sql)
    assert failure.value.code == "NOT_SUPPORTED"


def current(place: Place) -> int:
    return place.iceberg("t").current_snapshot().snapshot_id


@through_rest
def test_imports_before_and_after_a_replacement_keep_their_values(place, add_file):
    place.run("CREATE TABLE t (a bigint)")
    add_file(a=[1])
    first = current(place)
    place.run("CREATE OR REPLACE TABLE t (a bigint, b varchar)")
    add_file(a=[2], b=["x"])
    assert place.run("TABLE t") == [(2, "x")]
    refused(place, "CREATE OR REPLACE TABLE t (a varchar)", "name mapping")
    assert place.run(f"SELECT * FROM t FOR VERSION AS OF {first}") == [(1,)]


@through_rest
def test_a_name_goes_to_a_new_column_while_no_file_is_read_by_it(place, add_file):
    mapping = json.dumps([{"field-id": 1, "names": ["a"]}])
    place.run(f"CREATE TABLE t WITH (extra_properties = MAP(ARRAY['{MAPPING}'], ARRAY['{mapping}'])) AS SELECT 1 AS a")
    place.run("CREATE OR REPLACE TABLE t (a varchar)")
    add_file(a=["x"])
    assert place.run("TABLE t") == [("x",)]


@through_rest
def test_no_property_gives_imported_columns_each_others_values(place, add_file):
    place.run("CREATE TABLE t (a bigint, b bigint)")
    add_file(a=[1], b=[2])
    setting = f"ALTER TABLE t SET PROPERTIES extra_properties = MAP(ARRAY['{MAPPING}'], ARRAY['%s'])"
    swapped = json.dumps([{"field-id": 1, "names": ["b"]}, {"field-id": 2, "names": ["a"]}])
    refused(place, setting % swapped, "name mapping")
    with pytest.raises(QueryFailed, match="no name mapping"):
        place.run(setting % "nonsense")
    assert place.run("TABLE t") == [(1, 2)]


def test_imported_files_keep_their_meaning_where_the_server_forgets_earlier_names(new_cluster, s3):
    catalog, url, env = rest_catalog(s3, allows_ddl=False)
    client = new_cluster(None, env=s3.env | env, coordinator={"catalog": f"lake={url}"}).start(1, 1).client()
    rows = pa.table({"id": [1], "note": ["old"]})
    catalog.create_table("tables.written", rows.schema).append(rows)
    table = catalog.create_table("tables.imported", rows.schema)
    with (file := table.io.new_output(f"{table.location()}/data/0.parquet")).create() as stream:
        pq.write_table(rows, stream)
    table.add_files([file.location])
    for name in ("written", "imported"):
        client.query(f"ALTER TABLE lake.tables.{name} DROP COLUMN note")
    client.query("ALTER TABLE lake.tables.written ADD COLUMN note varchar")
    assert client.query("TABLE lake.tables.written").rows == [(1, None)]
    with pytest.raises(QueryFailed, match="name mapping"):
        client.query("ALTER TABLE lake.tables.imported ADD COLUMN note varchar")
    before = f"SELECT * FROM lake.tables.imported FOR VERSION AS OF {table.current_snapshot().snapshot_id}"
    assert client.query(before).rows == [(1, "old")]
    client.query("ALTER TABLE lake.tables.imported RENAME COLUMN id TO number")
    assert client.query("TABLE lake.tables.imported").rows == [(1,)]


@pytest.mark.parametrize(
    "columns", ["DATE '2020-01-01' p, 8 v, r", "7 p, 'x' v, r", "p, v, CAST((1, 'x') AS row(a int, b varchar)) r"]
)
def test_no_rollback_crosses_a_change_of_type(columns, place):
    row = "7 p, 8 v, CAST((1, 2) AS row(a int, b int)) r"
    place.run(f"CREATE TABLE t WITH (partitioning = ARRAY['p']) AS SELECT {row}")
    first, rows = current(place), place.run("TABLE t")
    place.run(f"CREATE OR REPLACE TABLE t AS SELECT {columns} FROM t")
    refused(place, f"ALTER TABLE t EXECUTE rollback_to_snapshot({first})", "FOR VERSION AS OF")
    place.run(f"CREATE OR REPLACE TABLE t AS SELECT * FROM t FOR VERSION AS OF {first}")
    assert place.run("TABLE t") == rows


def test_a_rollback_crosses_a_widening_and_a_column_that_was_added_again(place):
    place.run("CREATE TABLE t AS SELECT 7 a, 8 b")
    rollback = f"ALTER TABLE t EXECUTE rollback_to_snapshot({current(place)})"
    for sql in ("CREATE OR REPLACE TABLE t (a bigint, b int, c date)", rollback):
        place.run(sql)
    assert place.run("TABLE t") == [(7, 8, None)]
    for sql in ("ALTER TABLE t DROP COLUMN b", "ALTER TABLE t ADD COLUMN b varchar", rollback):
        place.run(sql)
    assert place.run("TABLE t") == [(7, None, None)]


@through_rest
def test_after_another_engines_rollback_a_number_is_not_read_as_a_date(place, load):
    place.run("CREATE TABLE t WITH (partitioning = ARRAY['p']) AS SELECT 7 p, 8 v")
    first = current(place)
    place.run("CREATE OR REPLACE TABLE t AS SELECT DATE '2020-01-01' p, 9 v")
    load().manage_snapshots().create_branch(first, "main").commit()
    for sql in ("SELECT p FROM t", "ALTER TABLE t EXECUTE optimize"):
        refused(place, sql, "column p is date, but is int")
    assert place.run("SELECT v FROM t") == [(8,)]


def test_a_replacement_takes_its_format_version(place):
    place.run("CREATE TABLE t WITH (format_version = 1, partitioning = ARRAY['x']) AS SELECT 1 x")
    for asked, version in [("", 1), ("WITH (format_version = 2)", 2), ("WITH (format_version = 3)", 3), ("", 3)]:
        place.run(f"CREATE OR REPLACE TABLE t {asked} AS SELECT {version} x")
        assert f"format_version = {version}" in place.run("SHOW CREATE TABLE t")[0][0]
        assert place.run("TABLE t") == [(version,)]
    refused(place, "CREATE OR REPLACE TABLE t WITH (format_version = 2) AS SELECT 1 x", "lowered")


@pytest.mark.parametrize("place", ["local"], indirect=True)
def test_the_least_integer_is_found_after_its_truncated_column_is_widened(place):
    place.run("CREATE TABLE t (id integer) WITH (partitioning = ARRAY['truncate(id, 10)'])")
    place.run("INSERT INTO t VALUES 5, -2147483648")
    for sql in [
        "ALTER TABLE t ALTER COLUMN id SET DATA TYPE bigint",
        "INSERT INTO t VALUES 5000000000",
        "ALTER TABLE t EXECUTE optimize_manifests",
    ]:
        place.run(sql)
        assert place.run("SELECT id FROM t WHERE id < 0") == [(-(2**31),)], sql
    assert place.run("DELETE FROM t WHERE id < 0") == [(1,)]


@pytest.mark.parametrize(
    ("kind", "value", "path"),
    [
        ("%s", "ROW(5)", "c"),
        ("array(%s)", "ARRAY[ROW(5)]", "c.element"),
        ("map(int, %s)", "MAP(ARRAY[1], ARRAY[ROW(5)])", "c.value"),
    ],
)
@pytest.mark.parametrize("place", ["local"], indirect=True)
def test_the_last_field_that_a_file_has_of_a_row_stays_until_the_file_is_rewritten(kind, value, path, place):
    place.run(f"CREATE TABLE t (id int, c {kind % 'row(a int)'})")
    place.run(f"INSERT INTO t SELECT 1, {value}")
    place.run(f"ALTER TABLE t ADD COLUMN {path}.b int")
    refused(place, f"ALTER TABLE t DROP COLUMN {path}.a", "optimize")
    refused(place, f"ALTER TABLE t ALTER COLUMN c SET DATA TYPE {kind % 'row(b int)'}", "optimize")
    place.run("ALTER TABLE t EXECUTE optimize")
    place.run(f"ALTER TABLE t DROP COLUMN {path}.a")


@through_rest
def test_the_key_of_equality_deletes_stays_until_they_are_compacted(place, load):
    place.run("CREATE TABLE t AS SELECT * FROM (VALUES (1, 'a', 0), (2, 'b', 0)) v(id, code, other)")
    delete_equal(load(), {"code": ["a"]})
    place.run("ALTER TABLE t DROP COLUMN other")
    with_deletes = current(place)
    refused(place, "ALTER TABLE t DROP COLUMN code", "equality deletes.*optimize")
    place.run("ALTER TABLE t EXECUTE optimize")
    place.run("ALTER TABLE t DROP COLUMN code")
    refused(place, f"ALTER TABLE t EXECUTE rollback_to_snapshot({with_deletes})", "equality deletes")
    assert place.run("TABLE t") == [(2,)]


@through_rest
def test_no_partition_replaces_the_stored_bytes_of_text(place, add_file):
    names = [b"caf\xe8", b"caf\xe9"]

    def stored() -> list[bytes]:
        files = [path.removeprefix("file://") for (path,) in place.run('SELECT DISTINCT "$path" FROM t')]
        return sorted(name for file in files for name in pq.read_table(file)["name"].cast(pa.binary()).to_pylist())

    place.run("CREATE TABLE t (id bigint, name varchar)")
    add_file(id=[1, 2], name=pa.array(names).view(pa.string()))
    rewrites = ["ALTER TABLE t EXECUTE optimize", "UPDATE t SET id = id + 10"]
    place.run("ALTER TABLE t SET PROPERTIES partitioning = ARRAY['name']")
    for sql in rewrites:
        refused(place, sql, "not UTF-8")
    place.run("ALTER TABLE t SET PROPERTIES partitioning = ARRAY['truncate(name, 9)']")
    for sql in rewrites:
        place.run(sql)
        assert stored() == names


@through_rest
def test_a_rewrite_takes_text_from_the_file_if_its_partition_has_lost_bytes(place, load):
    place.run("CREATE TABLE t (name varchar) WITH (partitioning = ARRAY['name'])")
    schema = pa.schema([pa.field("name", pa.string(), metadata={"PARQUET:field_id": "1"})])
    pq.write_table(pa.table([pa.array([b"caf\xe9"]).view(pa.string())], schema), file := pa.BufferOutputStream())
    commit_files(load(), [file.getvalue().to_pybytes()], partition=Record("caf\ufffd"))
    place.run("ALTER TABLE t SET PROPERTIES partitioning = DEFAULT")
    place.run("ALTER TABLE t EXECUTE optimize")
    ((name, path),) = place.run('SELECT name, "$path" FROM t')
    assert place.iceberg("t").current_snapshot().summary["deleted-data-files"] == "1"
    stored = pq.read_table(path.removeprefix("file://"))["name"].cast(pa.binary())
    assert (name, stored.to_pylist()) == ("caf\ufffd", [b"caf\xe9"])


def test_truncate_of_version_1_records_which_files_went(place):
    place.run("CREATE TABLE t WITH (format_version = 1) AS SELECT 1 x")
    place.run("TRUNCATE TABLE t")
    table = place.iceberg("t")
    assert [it.deleted_files_count for it in table.current_snapshot().manifests(table.io)] == [1]
    assert place.run("TABLE t") == table.scan().to_arrow().to_pylist() == []


def test_a_view_keeps_the_capitals_of_its_columns(place, cluster):
    place.run('CREATE VIEW v AS SELECT 1 AS "OrderId", 2 AS TotalSales')
    place.run("COMMENT ON COLUMN v.orderid IS 'the key'")
    result = cluster.client().query(f"SELECT * FROM {place.catalog}.{place.schema}.v WHERE orderid = 1")
    assert [column["name"] for column in cluster.client().status(result.id)["columns"]] == ["OrderId", "TotalSales"]
    assert [(row[0], row[-1]) for row in place.run("DESCRIBE v")] == [("orderid", "the key"), ("totalsales", "")]


@pytest.mark.parametrize("place", ["local"], indirect=True)
def test_new_nested_columns_are_null_in_old_files(place):
    place.run("CREATE TABLE t AS SELECT 1 id")
    for n, kind in enumerate(["row(a row(b int))", "array(row(a int))", "map(row(a int), row(b varchar))"]):
        place.run(f"ALTER TABLE t ADD COLUMN c{n} {kind}")
    assert place.run("TABLE t") == [(1, None, None, None)]
    place.run("UPDATE t SET id = 2")
    assert place.run("TABLE t") == [(2, None, None, None)]


@through_rest
def test_no_copy_replaces_the_stored_bytes_of_text_unasked(place, add_file):
    place.run("CREATE TABLE t (id bigint, name varchar)")
    add_file(id=[1, 2], name=pa.array([b"caf\xe8", b"tea"]).view(pa.string()))
    place.run("CREATE TABLE u WITH (partitioning = ARRAY['bucket(name, 64)']) AS SELECT * FROM t WHERE id = 2")
    for sql in [
        "CREATE OR REPLACE TABLE t AS TABLE t",
        "UPDATE t SET name = trim(name)",
        "CREATE TABLE v AS SELECT ARRAY[upper(name)] AS names, to_utf8(name) AS bytes FROM t WHERE id = 1",
        "MERGE INTO u USING t ON t.id < u.id WHEN MATCHED THEN UPDATE SET name = t.name",
        "MERGE INTO u USING t ON t.id = u.id WHEN NOT MATCHED THEN INSERT VALUES (t.id, t.name)",
        "INSERT INTO u SELECT * FROM t WHERE id = 1",
    ]:
        place.run(sql)
    assert place.run("SELECT to_utf8(names[1]), bytes FROM v") == [(b"CAF\xe8", b"caf\xe8")]
    assert place.run("SELECT count(*) FROM u JOIN t USING (name)") == [(3,)]
    files = [path.removeprefix("file://") for (path,) in place.run('SELECT DISTINCT "$path" FROM u')]
    assert {name for it in files for name in pq.read_table(it)["name"].cast(pa.binary()).to_pylist()} == {b"caf\xe8"}
    refused(place, "CREATE TABLE w WITH (partitioning = ARRAY['name']) AS TABLE t", "not UTF-8")
    place.run("UPDATE t SET name = from_utf8(to_utf8(name))")
    assert place.run("SELECT to_utf8(name) FROM t ORDER BY id") == [("caf\ufffd".encode(),), (b"tea",)]


@through_rest
def test_a_stored_view_keeps_the_forms_that_a_new_one_may_not_have(place, iceberg_rest):
    sql = "SELECT k::numeric AS n FROM (VALUES 12.35) t(k) JOIN (VALUES 1) u(j)"
    refused(place, f"CREATE VIEW v AS {sql}", "numeric without a precision")
    schema = {"type": "struct", "fields": [{"id": 1, "name": "n", "required": False, "type": "decimal(38, 0)"}]}
    version = {"version-id": 1, "timestamp-ms": 1, "schema-id": 0, "summary": {}, "default-namespace": [place.schema]}
    version["representations"] = [{"type": "sql", "sql": sql, "dialect": "trino"}]
    view = {"name": "v", "schema": schema, "view-version": version, "properties": {"trino.run-as-owner": "ann"}}
    requests.post(f"{iceberg_rest.url}/v1/namespaces/{place.schema}/views", json=view).raise_for_status()
    assert place.run("TABLE v") == [(12,)]


@through_rest
def test_no_file_is_written_for_an_unknown_transform(place, iceberg_rest):
    def update(**change) -> None:
        route = f"{iceberg_rest.url}/v1/namespaces/{place.schema}/tables/t"
        requests.post(route, json={"requirements": [], "updates": [change]}).raise_for_status()

    place.run("CREATE TABLE t WITH (format_version = 3) AS SELECT 1 AS n")
    field = {"source-id": 1, "field-id": 1000, "name": "curve", "transform": "zorder"}
    update(action="add-spec", spec={"spec-id": 1, "fields": [field]})
    place.run("INSERT INTO t VALUES 2")
    update(action="set-default-spec", **{"spec-id": 1})
    refused(place, "INSERT INTO t VALUES 3", "partition field curve")
    assert place.run("SELECT n FROM t ORDER BY n") == [(1,), (2,)]
