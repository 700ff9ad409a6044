"""Compaction, expiry, the removal of orphan files and rollback, in a warehouse and through REST."""

import os
import time
from collections import Counter
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import trino

from harness import Cluster, QueryFailed
from harness.cluster import DISTRIBUTE
from harness.services.iceberg_rest import IcebergRest
from harness.tables.iceberg import NAMESPACE, delete_equal, folder_catalog
from harness.workloads.writes import EVERY_TYPE, Place, live_files, reachable_files, stored_files
from tests.test_manifest_lists import overcount_as_java_does

pytestmark = pytest.mark.xdist_group("upkeep")
OPTIMIZE = "ALTER TABLE t EXECUTE optimize"
EXPIRE = "ALTER TABLE t EXECUTE expire_snapshots(retention_threshold => '0s')"
ORPHANS = "ALTER TABLE t EXECUTE remove_orphan_files"
both = pytest.mark.parametrize("place", ["local", "lake"], indirect=True)
rest = pytest.mark.parametrize("place", ["lake"], indirect=True)


@pytest.fixture(scope="module")
def iceberg_rest(tmp_path_factory):
    """A catalog of its own, since the removal of orphan files loads every table."""
    with IcebergRest(tmp_path_factory.mktemp("iceberg-rest")) as server:
        yield server


@pytest.fixture(scope="module")
def urls(tmp_path_factory, iceberg_rest) -> dict[str, str]:
    return {"local": f"warehouse:{tmp_path_factory.mktemp('warehouse')}", "lake": iceberg_rest.url}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, tpch, urls):
    settings = {**DISTRIBUTE, "catalog": [f"{name}={url}" for name, url in urls.items()]}
    with Cluster(tmp_path_factory.mktemp("upkeep"), tpch, coordinator=settings) as cluster:
        yield cluster.start(1, 2)


@pytest.fixture
def place(request, cluster, urls) -> Place:
    catalog = getattr(request, "param", "local")
    return Place(cluster.client(), catalog, urls[catalog])


def rows(place: Place, table: str = "t") -> Counter:
    """As both Holdfast and PyIceberg read them."""
    ours = Counter(place.run(f"TABLE {table}"))
    assert ours == Counter(tuple(row.values()) for row in place.iceberg(table).scan().to_arrow().to_pylist())
    return ours


def paths(place: Place) -> set[str]:
    return {file.file_path for file in live_files(place.iceberg("t"))}


def folder(place: Place) -> Path:
    return Path(place.iceberg("t").location().removeprefix("file:"))


def make_old(files) -> None:
    for file in files:
        os.utime(file, (time.time() - 8 * 86_400,) * 2)


def refusal(place: Place, sql: str) -> QueryFailed:
    with pytest.raises(QueryFailed) as caught:
        place.run(sql)
    return caught.value


@pytest.mark.parametrize(("place", "version"), [("local", 1), ("lake", 2), ("local", 3)], indirect=["place"])
def test_optimize_leaves_one_file_in_each_chosen_partition_and_no_deletes(place, version):
    place.run(f"CREATE TABLE t (n int, part int) WITH (format_version = {version}, partitioning = ARRAY['part'])")
    assert place.run(OPTIMIZE) == [(0,)]
    for first in (0, 30, 60):
        place.run(f"INSERT INTO t SELECT n, n % 3 FROM UNNEST(sequence({first}, {first + 29})) AS s(n)")
    place.run("INSERT INTO t VALUES (100, NULL)")
    expected, before = rows(place), paths(place)
    for nothing in ["(file_size_threshold => '1B')", " WHERE false", " WHERE part IS NULL", " WHERE \"$path\" = 'x'"]:
        assert (place.run(OPTIMIZE + nothing), paths(place)) == ([(0,)], before), nothing
    assert place.run(f"{OPTIMIZE} WHERE part = 1") == [(30,)]
    assert (len(before - paths(place)), len(paths(place) - before), rows(place)) == (3, 1, expected)
    # A condition chooses whole files, and never rows.
    assert place.run(f"{OPTIMIZE} WHERE n IN (3, 33) AND part = 0") == [(20,)]
    assert rows(place) == expected
    if version > 1:
        place.run("DELETE FROM t WHERE n IN (1, 2)")
        expected = rows(place)
        assert place.run(f"{OPTIMIZE}(file_size_threshold => '1B') WHERE part = 1") == [(29,)]
        assert (sum(it.content for it in live_files(place.iceberg("t"))), rows(place)) == (1, expected)
    place.run(OPTIMIZE)
    table = place.iceberg("t")
    assert (len(paths(place)), len(paths(place) & before), rows(place)) == (4, 1, expected)
    summary = table.current_snapshot().summary
    assert (summary.operation.value, int(summary["total-records"])) == ("replace", expected.total())
    assert (place.run(OPTIMIZE), place.metadata_file("t")) == ([(0,)], table.metadata_location)


def test_optimize_writes_sorted_files_of_the_target_size_in_many_tasks(place):
    sizes = "ARRAY['write.target-file-size-bytes', 'write.parquet.row-group-size-bytes'], ARRAY['800000', '100000']"
    properties = f"sorted_by = ARRAY['v DESC'], extra_properties = MAP({sizes})"
    place.run(f"CREATE TABLE t (k bigint, v varchar) WITH ({properties})")
    for part in range(12):
        place.run(
            f"INSERT INTO t SELECT o_orderkey, o_comment FROM holdfast.default.orders WHERE o_custkey % 12 = {part}"
        )
    digest = "SELECT count(*), checksum(ROW(k, v)) FROM t"
    expected, before = place.run(digest), paths(place)
    assert (place.run(OPTIMIZE), place.run(digest)) == ([(150_000,)], expected)
    assert 1 < len({Path(path).name.split("_")[0] for path in paths(place)}) <= len(paths(place)) < len(before)
    for path in paths(place):
        values = pq.read_table(path.removeprefix("file:"))["v"].to_pylist()
        assert values == sorted(values, reverse=True)


def test_optimize_keeps_every_type(place):
    place.run(
        f"CREATE TABLE t WITH (format_version = 3, partitioning = ARRAY['clock', 'day(instant)']) AS {EVERY_TYPE}"
    )
    place.run("INSERT INTO t TABLE t")
    before = repr(place.run("SELECT * FROM t ORDER BY id"))
    assert (place.run(OPTIMIZE), len(paths(place))) == ([(4,)], 2)
    assert repr(place.run("SELECT * FROM t ORDER BY id")) == before


@rest
def test_optimize_keeps_text_that_is_not_utf8_when_it_partitions_anew(place, iceberg_rest):
    text = pa.array([b"a", b"m\xff\x80", b"z"]).view(pa.string())
    given = pa.table({"n": [1, 1, 1], "word": text, "words": pa.ListArray.from_arrays([0, 1, 2, 3], text)})
    table = iceberg_rest.pyiceberg().create_table((place.schema, "t"), given.schema)
    table.append(given)
    table.update_spec().add_identity("n").commit()
    assert place.run(OPTIMIZE) == [(3,)]
    [file] = live_files(place.iceberg("t"))
    stored = pq.read_table(file.file_path.removeprefix("file:")).to_batches()[0]
    assert file.partition[0] == 1 and stored["word"].equals(text) and stored["words"].values.equals(text)


@rest
def test_an_equality_delete_goes_with_the_last_file_that_it_applies_to(place, iceberg_rest):
    place.run("CREATE TABLE t (k) AS VALUES BIGINT '1', 2")
    place.run("INSERT INTO t VALUES 11, 12")
    delete_equal(iceberg_rest.pyiceberg().load_table((place.schema, "t")), {"k": [1, 11]})
    for condition, deletes in [("k < 10", 1), ("k > 10", 0)]:
        assert place.run(f"{OPTIMIZE} WHERE {condition}") == [(1,)]
        assert sum(file.content > 0 for file in live_files(place.iceberg("t"))) == deletes
        assert place.run("SELECT k FROM t ORDER BY k") == [(2,), (12,)]


@both
def test_expiry_erases_deleted_rows_and_leaves_just_the_files_of_the_remaining_snapshots(place):
    place.run("CREATE TABLE t (n, word) WITH (compression_codec = 'NONE') AS VALUES (1, 'secret'), (2, 'b')")
    for n in range(3, 7):
        place.run(f"INSERT INTO t VALUES ({n}, 'c')")
    first = place.iceberg("t").history()[0].snapshot_id
    place.run("DELETE FROM t WHERE n = 1")
    expected, before = rows(place), place.metadata_file("t")
    place.run("ALTER TABLE t EXECUTE expire_snapshots")
    assert place.metadata_file("t") == before
    place.run("ALTER TABLE t EXECUTE optimize_manifests")
    table = place.iceberg("t")
    assert (len(table.current_snapshot().manifests(table.io)), rows(place)) == (2, expected)
    place.run(OPTIMIZE)
    # Through REST, the commit adds a snapshot without files.
    added = place.catalog == "lake"
    place.run("ALTER TABLE t EXECUTE expire_snapshots(retention_threshold => '0s', retain_last => 3)")
    assert len(place.iceberg("t").snapshots()) == 3 + added
    place.run(EXPIRE)
    table = place.iceberg("t")
    assert (len(table.snapshots()), len(table.history()), rows(place)) == (1 + added, 1 + added, expected)
    assert stored_files(table) == reachable_files(table)
    assert not any(b"secret" in file.read_bytes() for file in (folder(place) / "data").rglob("*.parquet"))
    assert "snapshot" in str(refusal(place, f"SELECT * FROM t FOR VERSION AS OF {first}"))
    place.run("INSERT INTO t VALUES (7, 'd')")
    assert rows(place).total() == 6


@rest
def test_expiry_spares_tags_branches_and_files_outside_the_table(place, iceberg_rest, tmp_path):
    table = iceberg_rest.pyiceberg().create_table((place.schema, "t"), pa.schema([("n", pa.int64())]))
    pq.write_table(pa.table({"n": [0]}), imported := tmp_path / "imported.parquet")
    table.add_files([str(imported)])
    for n in range(1, 5):
        place.run(f"CREATE OR REPLACE TABLE t AS SELECT BIGINT '{n}' AS n")
    ids = [entry.snapshot_id for entry in table.refresh().history()]
    table.manage_snapshots().create_tag(ids[1], "audit").create_branch(ids[3], "draft").commit()
    place.run(EXPIRE)
    assert set(ids) & {it.snapshot_id for it in table.refresh().snapshots()} == {ids[1], ids[3], ids[4]}
    assert [place.run(f"SELECT n FROM t FOR VERSION AS OF '{it}'") for it in ("audit", "draft")] == [[(1,)], [(3,)]]
    assert imported.exists() and stored_files(table) == reachable_files(table)


@rest
def test_expiry_spares_the_snapshot_that_shows_a_later_ones_totals_to_be_too_high(place, iceberg_rest, tmp_path):
    table = folder_catalog(tmp_path)[0].create_table(f"{NAMESPACE}.t", pa.schema({"n": pa.int64()}))
    table.append(pa.table({"n": [1]}))
    overcount_as_java_does(table)
    table.append(pa.table({"n": [2]}))
    table = iceberg_rest.pyiceberg().register_table((place.schema, "t"), table.metadata_location)
    place.run(EXPIRE)
    assert place.run(f"SELECT sum(n) FROM t FOR VERSION AS OF {table.current_snapshot().snapshot_id}") == [(3,)]
    # The expiry's own snapshot has the right totals.
    place.run(EXPIRE)
    assert (len(table.refresh().snapshots()), place.run("SELECT sum(n) FROM t")) == (2, [(3,)])
    iceberg_rest.pyiceberg().drop_table((place.schema, "t"))


@both
def test_only_old_files_that_nothing_leads_to_are_orphans(place, tmp_path):
    place.run("CREATE TABLE t (n) WITH (format_version = 3) AS VALUES 1, 2")
    place.run("DELETE FROM t WHERE n = 1")
    place.run(OPTIMIZE)
    root = folder(place)
    orphans = [root / it for it in ("data/a.parquet", "data/x=1/b.parquet", "metadata/snap-1-0-c.avro")]
    spared = [root / it for it in ("notes.txt", "data/_SUCCESS", "data/d/_delta_log/0.json", "data/d/e.parquet")]
    spared += [root / "data/_checkpoint/offsets/0", root / "data/.staging/f.parquet"]
    orphans.append(root / "data/_day=1/g.parquet")
    for file in [*orphans, *spared, tmp_path / "linked.parquet"]:
        file.parent.mkdir(exist_ok=True, parents=True)
        file.write_text("x")
    (root / "data/link").symlink_to(tmp_path)
    make_old([*root.rglob("*"), tmp_path / "linked.parquet"])
    (root / "data/young.parquet").write_text("x")
    before = {file for file in root.rglob("*") if file.is_file()}
    place.run(f"{ORPHANS}(retention_threshold => '9d')")
    assert all(file.exists() for file in before)
    place.run(ORPHANS)
    assert {file for file in before if not file.exists()} == set(orphans)
    assert (tmp_path / "linked.parquet").exists() and rows(place) == {(2,): 1}


@rest
def test_the_removal_of_orphans_never_touches_another_table(place, iceberg_rest):
    catalog, one = iceberg_rest.pyiceberg(), pa.table({"n": [1]})
    place.run("CREATE TABLE t AS SELECT BIGINT '1' AS n")
    root = folder(place)

    def create(name: str, **options) -> None:
        catalog.create_table((place.schema, name), one.schema, **options).append(one)

    def sweep(run) -> None:
        make_old(before := list(root.rglob("*")))
        run()
        assert all(file.exists() for file in before)

    create("beside", location=f"{root}/beside")
    create("guest", properties={"write.data.path": f"{root}/data/guest"})
    # Those that are dropped stand for the tables of another catalog.
    create("nested", location=f"{root}/data/nested")
    catalog.drop_table((place.schema, "nested"))
    sweep(lambda: place.run(ORPHANS))

    def refused() -> None:
        assert "shares its folder" in str(refusal(place, ORPHANS))

    catalog.register_table((place.schema, "twin"), place.metadata_file("t")).append(one)
    sweep(refused)
    catalog.drop_table((place.schema, "twin"))
    sweep(lambda: place.run(ORPHANS))
    create("sharer", location=str(root))
    catalog.drop_table((place.schema, "sharer"))
    sweep(refused)


@both
def test_a_rollback_goes_to_any_snapshot_in_either_spelling(place, cluster):
    place.run("CREATE TABLE t (n) WITH (format_version = 3) AS VALUES 1, 2")
    place.run("UPDATE t SET n = 3 WHERE n = 2")
    first, second = [entry.snapshot_id for entry in place.iceberg("t").history()]
    cursor = trino.dbapi.connect(cluster.urls()[0], user="ann", catalog=place.catalog, schema=place.schema).cursor()
    call, named = "system.rollback_to_snapshot", f"schema => '{place.schema}', \"table\" => 't'"
    for sql, parameters, kind, values in [
        ("ALTER TABLE t EXECUTE rollback_to_snapshot(?)", [first], "ALTER TABLE EXECUTE", [1, 2]),
        (f"CALL {place.catalog}.{call}('{place.schema}', 't', {second})", None, "CALL", [1, 3]),
        (f"CALL {call}(snapshot_id => {first}, {named})", None, "CALL", [1, 2]),
    ]:
        cursor.execute(sql, parameters).fetchall()
        assert (cursor.update_type, sorted(rows(place))) == (kind, [(n,) for n in values])
    current = place.iceberg("t").current_snapshot()
    assert first == (current.snapshot_id if place.catalog == "local" else current.parent_snapshot_id)
    place.run("UPDATE t SET n = 4 WHERE n = 2")
    place.run(EXPIRE)
    table = place.iceberg("t")
    assert (sorted(rows(place)), stored_files(table)) == ([(1,), (4,)], reachable_files(table))


def test_a_rollback_brings_no_null_into_a_column_that_is_now_not_null(place):
    place.run("CREATE TABLE t (a, b) AS VALUES (1, NULL), (2, 3)")
    roll_back = f"ALTER TABLE t EXECUTE rollback_to_snapshot({place.iceberg('t').current_snapshot().snapshot_id})"
    place.run("CREATE OR REPLACE TABLE t (a int, b int NOT NULL, c int NOT NULL, m map(int, int))")
    for column in "bc":
        assert f"column '{column}'" in str(refusal(place, roll_back))
        place.run(f"ALTER TABLE t ALTER COLUMN {column} DROP NOT NULL")
    place.run(roll_back)
    assert place.run("SELECT a FROM t WHERE b IS NULL AND c IS NULL") == [(1,)]


def test_a_procedure_that_is_refused_changes_nothing(place):
    place.run("CREATE TABLE t AS SELECT 1 AS n")
    place.run("INSERT INTO t VALUES 2")
    place.run("CREATE VIEW v AS TABLE t")
    place.run("CREATE TABLE lent (n int) WITH (extra_properties = MAP(ARRAY['gc.enabled'], ARRAY['false']))")
    before = place.metadata_file("t")
    for sql, code, words in [
        ("t EXECUTE optimise", "NOT_SUPPORTED", "optimize"),
        ("t EXECUTE optimize(size => '1MB')", "INVALID_QUERY", "file_size_threshold"),
        ("t EXECUTE optimize(file_size_threshold => 128)", "INVALID_QUERY", "128MB"),
        ("t EXECUTE optimize WHERE m = 1", "COLUMN_NOT_FOUND", "'m'"),
        ("t EXECUTE optimize WHERE n IN (SELECT n FROM t)", "NOT_SUPPORTED", "subquery"),
        ("t EXECUTE optimize_manifests(1)", "INVALID_QUERY", "no arguments"),
        ("t EXECUTE expire_snapshots WHERE n = 1", "SYNTAX_ERROR", "only optimize"),
        ("t EXECUTE expire_snapshots(retention_threshold => '-1d')", "INVALID_QUERY", "7d"),
        ("t EXECUTE expire_snapshots(retention_threshold => 7)", "INVALID_QUERY", "7d"),
        ("t EXECUTE expire_snapshots(retention_threshold => NULL)", "INVALID_QUERY", "7d"),
        ("t EXECUTE expire_snapshots(retain_last => 0)", "INVALID_QUERY", "from 1"),
        ("t EXECUTE remove_orphan_files(retention_threshold => '23h')", "INVALID_QUERY", "minimum"),
        ("t EXECUTE rollback_to_snapshot", "INVALID_QUERY", "snapshot_id"),
        ("t EXECUTE rollback_to_snapshot(7)", "INVALID_QUERY", "no snapshot 7"),
        ("lent EXECUTE expire_snapshots", "NOT_SUPPORTED", "gc.enabled"),
        ("lent EXECUTE remove_orphan_files", "NOT_SUPPORTED", "gc.enabled"),
        ("v EXECUTE optimize", "NOT_SUPPORTED", "view"),
        ("absent EXECUTE expire_snapshots", "TABLE_NOT_FOUND", "absent"),
        ("holdfast.default.orders EXECUTE optimize", "NOT_SUPPORTED", "read-only"),
    ]:
        error = refusal(place, f"ALTER TABLE {sql}")
        assert error.code == code and words in str(error), (sql, error)
    assert place.run(f"EXPLAIN {OPTIMIZE}") and place.run(f"EXPLAIN {EXPIRE}")
    assert place.metadata_file("t") == before
