"""No statement or collector deletes a file that a table or a query needs, and true garbage goes all the same."""

import functools
import itertools
import os
import random
import re
import threading
import time
from pathlib import Path

import boto3
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyiceberg.table import StaticTable

from harness import wait_until
from harness.known_issues import outcome
from harness.services import emulators
from harness.services.gateway import Answer
from harness.system.files import matches
from harness.workloads import lake as workload
from harness.workloads.lake import ALWAYS, Lake
from harness.workloads.shared_files import files_below, import_files, needed_files, on_disk
from tests.faults.test_rest_commits import kill_owner_at, replace_owner

pytestmark = pytest.mark.xdist_group("shared_files")
EXPIRE = "EXECUTE expire_snapshots(retention_threshold => '0s')"
ORPHANS = "EXECUTE remove_orphan_files"
NO_GC = "WITH (extra_properties = MAP(ARRAY['gc.enabled'], ARRAY['false']))"
OWN_FILE = r"(metadata|data|data/[0-9a-f]{32})/[^/]+\.(avro|parquet)"
SEEDS = range(int(os.environ.get("SHARED_FILES_SEEDS", 3)))
ONE = pa.table({"n": pa.array([1], pa.int32())})
# With a delay, a file would still be there when a test looks, whatever the gate had decided.
# test_delayed_deletion.py has the search below with a delay.
lake_cluster = functools.partial(workload.lake_cluster, deletion_delay_seconds=0)


@pytest.fixture(scope="module")
def own(tmp_path_factory, iceberg_rest):
    folder = tmp_path_factory.mktemp("shared-files")
    more = [f"local=warehouse:{folder}/warehouse"]
    settings = {"retention_seconds": 8, "reuse": "off"}
    with lake_cluster(folder / "cluster", iceberg_rest.url, more_catalogs=more, **settings) as own:
        yield own


@pytest.fixture
def lake(own, iceberg_rest) -> Lake:
    iceberg_rest.clear()
    return Lake(*own, iceberg_rest.pyiceberg())


def load(lake: Lake, name: str):
    return lake.other.load_table((lake.schema, name))


def create(lake: Lake, name: str, **options):
    return lake.other.create_table((lake.schema, name), ONE.schema, **options)


def create_in_warehouse(lake: Lake, options: str = "") -> tuple[str, StaticTable]:
    name = f"local.default.{lake.schema}"
    files = lake.direct(
        f"CREATE TABLE {name} {options} AS SELECT 1 AS n",
        f'SELECT file FROM local.default."{lake.schema}$metadata_log_entries"',
    )
    return name, StaticTable.from_metadata(max(files)[0])


def drop_and_collect(lake: Lake, table: str) -> None:
    query = lake.submit(f"DROP TABLE {table}")
    assert lake.ending(query) == "complete"
    notes = lake.cluster.folder / "store/writes" / query
    assert notes.parent.exists()
    # The folder itself may go while it is listed.
    wait_until(lambda: not any(folders or files for _, folders, files in os.walk(notes)), "the drop to be collected")


def make_old(folder: Path) -> None:
    for file in files_below(folder):
        os.utime(file, (time.time() - 8 * 86_400,) * 2)


def plant_orphan(table) -> Path:
    orphan = on_disk(table.location()) / "data/orphan.parquet"
    orphan.parent.mkdir(exist_ok=True)
    orphan.touch()
    make_old(on_disk(table.location()))
    return orphan


def missing(files: set[Path]) -> set[Path]:
    return {file for file in files if not file.exists()}


def deny(_) -> Answer:
    return Answer.of_catalog(403, "ForbiddenException")


@pytest.mark.parametrize("sharing", ["registered", "imported"])
@pytest.mark.parametrize("statement", ["DROP TABLE t", f"ALTER TABLE t {EXPIRE}"])
def test_only_the_files_that_no_other_table_has_are_deleted(lake, sharing, statement):
    lake.direct("CREATE TABLE t AS SELECT 1 AS n")
    if sharing == "registered":
        lake.other.register_table((lake.schema, "u"), lake.table().metadata_location)
    else:
        import_files(create(lake, "u"), lake.table())
    lake.direct("CREATE OR REPLACE TABLE t AS SELECT 2 AS n", "CREATE OR REPLACE TABLE t AS SELECT 3 AS n")
    folder, shared = on_disk(lake.table().location()), needed_files([load(lake, "u")])
    assert lake.run(statement) == "complete"
    lake.wait_until_tidy()
    assert not missing(shared)
    assert files_below(folder) <= needed_files(map(lake.other.load_table, lake.other.list_tables(lake.schema)))


def test_a_file_that_only_an_importer_has_is_no_orphan(lake):
    lake.direct("CREATE TABLE t AS SELECT 1 AS n")
    import_files(create(lake, "u"), lake.table())
    first = lake.table().current_snapshot().snapshot_id
    lake.direct("CREATE OR REPLACE TABLE t AS SELECT 2 AS n")
    lake.table().maintenance.expire_snapshots().by_id(first).commit()
    shared, orphan = needed_files([load(lake, "u")]), plant_orphan(lake.table())
    lake.direct(f"ALTER TABLE t {ORPHANS}")
    assert missing(shared | {orphan}) == {orphan}


@pytest.mark.parametrize("catalog", ["lake", "local"])
def test_a_drop_deletes_nothing_of_a_table_without_gc(lake, catalog):
    lake.direct(f"CREATE TABLE t {NO_GC} AS SELECT 1 AS n")
    name, table = ("t", lake.table()) if catalog == "lake" else create_in_warehouse(lake, NO_GC)
    files = needed_files([table])
    drop_and_collect(lake, name)
    assert (missing(files), lake.leftovers()) == (set(), [])


def test_a_drop_spares_what_a_table_of_another_catalog_has(lake):
    name, table = create_in_warehouse(lake)
    files = needed_files([table])
    lake.other.register_table((lake.schema, "twin"), table.metadata_location)
    drop_and_collect(lake, "twin")
    assert not missing(files)
    import_files(create(lake, "u"), table)
    drop_and_collect(lake, name)
    assert missing(files) == {file for file in files if file.suffix != ".parquet"}


def test_a_drop_spares_the_running_write_of_a_table_in_the_same_folder(lake):
    name, table = create_in_warehouse(lake)
    with lake.other.register_table((lake.schema, "t"), table.metadata_location).transaction() as write:
        write.append(ONE)
        drop_and_collect(lake, name)
    assert lake.contents() == {"t": [1, 1]}


def test_an_importer_is_found_though_it_takes_a_name_that_has_been_checked(tmp_path, iceberg_rest):
    def publish(request):
        assert loaded.wait(60)
        lake.other.rename_table((lake.schema, "u"), (lake.schema, "u_old"))
        lake.other.rename_table((lake.schema, "u_new"), (lake.schema, "u"))
        return request.forward()

    with lake_cluster(tmp_path, iceberg_rest.url, assume_unshared="direct") as own:
        lake, loaded = Lake(*own, iceberg_rest.pyiceberg()), threading.Event()
        lake.direct("CREATE TABLE t AS SELECT 1 AS n", "CREATE TABLE u (n int)")
        import_files(create(lake, "u_new"), lake.table())
        lake.gateway.on(rf"^GET \S+{lake.schema}/tables/u ", lambda request: (request.forward(), loaded.set())[0])
        lake.gateway.on(rf"^GET \S+{lake.schema}/tables/u_new ", publish)
        assert lake.run("DROP TABLE t") == "complete"
        lake.wait_until_tidy()
        assert load(lake, "u").snapshots() and not missing(needed_files([load(lake, "u"), load(lake, "u_old")]))


def test_a_drop_goes_by_the_dropped_tables_own_properties(lake):
    name, table = create_in_warehouse(lake, NO_GC)
    # One that is dropped stands for a table of a catalog that the cluster lacks.
    moved = lake.other.register_table((lake.schema, "t"), table.metadata_location)
    moved.transaction().set_properties({"gc.enabled": "true"}).commit_transaction()
    files = needed_files([moved])
    lake.other.drop_table((lake.schema, "t"))
    drop_and_collect(lake, name)
    assert not missing(files)


def test_an_importer_keeps_its_files_while_a_drop_that_is_denied_hides_it(lake):
    def expire_and_deny(request):
        lake.direct(f"ALTER TABLE t {EXPIRE}")
        return deny(request)

    lake.direct("CREATE TABLE t AS SELECT 1 AS n")
    import_files(create(lake, "u"), lake.table())
    lake.direct("CREATE OR REPLACE TABLE t AS SELECT 2 AS n")
    lake.gateway.on(r"^DELETE \S*/tables/", deny, ALWAYS)
    lake.gateway.on(r"^DELETE \S*/tables/", expire_and_deny)
    files = needed_files([load(lake, "u")])
    lake.run("DROP TABLE u")
    wait_until(lambda: lake.table().snapshots()[0].sequence_number > 1, "the expiry")
    assert not missing(files)


@pytest.mark.parametrize("within", ["", "year=2030", "2030"])
def test_a_drop_spares_the_folder_of_a_hive_table(tmp_path, iceberg_rest, within):
    package, folder = "org.apache.hadoop.hive.ql.io.parquet", tmp_path / "spark"
    (folder / within).mkdir(parents=True)
    pq.write_table(ONE, file := folder / within / "part-0.parquet")
    descriptor = {
        "Location": f"file://{folder}-__PLACEHOLDER__",
        "InputFormat": f"{package}.MapredParquetInputFormat",
        "Columns": [{"Name": "n", "Type": "int"}],
        "SerdeInfo": {"SerializationLibrary": f"{package}.serde.ParquetHiveSerDe", "Parameters": {"path": str(folder)}},
    }
    with (
        emulators.moto(tmp_path) as url,
        lake_cluster(
            tmp_path / "cluster", iceberg_rest.url, more_catalogs=[f"g=glue://us-east-1?endpoint={url}"]
        ) as own,
    ):
        keys = {"aws_access_key_id": "key", "aws_secret_access_key": "not-a-secret"}
        lake, glue = Lake(*own, iceberg_rest.pyiceberg()), boto3.client("glue", "us-east-1", endpoint_url=url, **keys)
        glue.create_database(DatabaseInput={"Name": "db"})
        spark = {"spark.sql.sources.provider": "parquet"}
        glue.create_table(
            DatabaseName="db", TableInput={"Name": "h", "StorageDescriptor": descriptor, "Parameters": spark}
        )
        create(lake, "t", location=f"file://{file.parent}").add_files([f"file://{file}"])
        assert lake.run("DROP TABLE t") == "complete"
        lake.wait_until_tidy()
        assert file.exists()


def test_a_drop_spares_an_imported_file_outside_its_table(lake, tmp_path):
    pq.write_table(ONE, imported := tmp_path / "imported.parquet")
    create(lake, "t").add_files([str(imported)])
    files = needed_files([lake.table()])
    drop_and_collect(lake, "t")
    assert missing(files) == files - {imported}


def test_an_expiry_spares_a_table_that_lies_within_its_own(lake):
    lake.direct("CREATE TABLE t (n int)")
    create(lake, "nested", location=f"{lake.table().location()}/staging").append(ONE)
    import_files(lake.table(), load(lake, "nested"))
    files = needed_files([load(lake, "nested")])
    lake.direct("DELETE FROM t", f"ALTER TABLE t {EXPIRE}")
    assert not missing(files)


def test_a_table_that_cannot_be_checked_stops_deletion_until_it_can(lake):
    lake.direct("CREATE TABLE t AS SELECT 1 AS n", "CREATE OR REPLACE TABLE t AS SELECT 2 AS n")
    create(lake, "guest", properties={"write.data.path": f"{lake.table().location()}/data/guest"}).append(ONE)
    plant_orphan(before := lake.table())
    folder, guests = on_disk(before.location()), needed_files([load(lake, "guest")])
    files, named = files_below(folder), needed_files([before])
    lake.gateway.on(r"^GET \S+/tables/guest", deny, ALWAYS)
    for procedure in (ORPHANS, EXPIRE):
        error = lake.client.wait_ended(lake.submit(f"ALTER TABLE t {procedure}"))["error"]
        assert error and error["code"] == "PERMISSION_DENIED" and f"lake.{lake.schema}.guest" in error["message"]
    assert lake.table().metadata_location == before.metadata_location
    assert (lake.run("DROP TABLE t"), files_below(folder)) == ("complete", files)
    lake.gateway.on(r"^GET \S+/tables/guest", lambda request: request.forward(), ALWAYS)
    lake.wait_until_tidy()
    assert missing(named | guests) == named


def test_a_table_that_is_assumed_unshared_stops_nothing(tmp_path, iceberg_rest):
    with lake_cluster(tmp_path, iceberg_rest.url, assume_unshared="lake.unshared") as own:
        lake = Lake(*own, iceberg_rest.pyiceberg())
        lake.other.create_namespace("unshared")
        lake.other.create_table("unshared.denied", ONE.schema)
        lake.gateway.on(r"^GET \S+/tables/denied", deny, ALWAYS)
        lake.direct("CREATE TABLE t AS SELECT 1 AS n")
        orphan = plant_orphan(lake.table())
        assert (lake.run(f"ALTER TABLE t {ORPHANS}"), orphan.exists()) == ("complete", False)


def test_a_live_query_keeps_its_files_through_a_second_expiry_and_a_drop(lake):
    lake.direct("CREATE TABLE t AS SELECT 1 AS n", "INSERT INTO t VALUES 2", "ALTER TABLE t EXECUTE optimize")
    first, folder = lake.table().history()[0].snapshot_id, on_disk(lake.table().location())
    # Without a worker, the query stays live.
    worker, readers = lake.cluster.workers[-1], []
    worker.kill()
    lake.cluster.wait_until_gone(worker)

    def read(request):
        readers.append(lake.submit(f"SELECT n FROM t FOR VERSION AS OF {first} ORDER BY n", "direct"))
        return request.forward()

    try:
        lake.gateway.on("^POST .*remove-snapshots", read)
        for sql in (f"ALTER TABLE t {EXPIRE[:-1]}, retain_last => 2)", f"ALTER TABLE t {EXPIRE}", "DROP TABLE t"):
            assert lake.run(sql) == "complete"
        assert lake.leftovers()
    finally:
        lake.cluster.add_worker()
    assert lake.client.result(readers[0]).rows == [(1,)]
    lake.wait_until_tidy()
    assert not list(folder.rglob("*.metadata.json"))


def test_an_expiry_that_cannot_give_a_new_tag_back_says_so_and_keeps_its_files(lake):
    lake.direct("CREATE TABLE t AS SELECT 1 AS n", "CREATE OR REPLACE TABLE t AS SELECT 2 AS n")
    files = needed_files([lake.table()])

    def tag(request):
        lake.table().manage_snapshots().create_tag(lake.table().history()[0].snapshot_id, "audit").commit()
        return request.forward()

    lake.gateway.on("^POST .*remove-snapshots", tag)
    lake.gateway.on('^POST .*"ref-name":"audit"', deny, ALWAYS)
    error = lake.client.wait_ended(lake.submit(f"ALTER TABLE t {EXPIRE}"))["error"]
    assert not missing(files)
    assert error["code"] == "COMMIT_UNKNOWN" and "'audit'" in error["message"]
    [file] = [word for word in error["message"].split() if word.endswith(".metadata.json")]
    lake.other.register_table((lake.schema, "u"), file)
    assert lake.direct("SELECT n FROM u FOR VERSION AS OF 'audit'") == [(1,)]


def add_table(lake: Lake, rng: random.Random, names: list[str], new: str) -> None:
    source = load(lake, rng.choice(names)) if names else None
    match rng.choice(["plain", "twin", "importer", "nested", "guest"]) if source else "plain":
        case "plain":
            lake.direct(f"CREATE TABLE {new} AS SELECT 0 AS n")
        case "twin":
            lake.other.register_table((lake.schema, new), source.metadata_location)
        case "importer":
            import_files(create(lake, new), source)
        case "nested":
            create(lake, new, location=f"{source.location()}/{rng.choice(['data/', ''])}{new}").append(ONE)
            import_files(source, load(lake, new))
        case "guest":
            create(lake, new, properties={"write.data.path": f"{source.location()}/data/{new}"}).append(ONE)
    names.append(new)


def break_a_lookup(lake: Lake, rng: random.Random, names: list[str], target: str) -> None:
    others = [rf"/tables/{name}\b" for name in names if name != target]
    route = rng.choice([*others, r"/namespaces(\?\S*)? ", rf"/{lake.schema}/tables(\?\S*)? "])
    answer, times = rng.choice(
        [
            (Answer.of_catalog(403, "ForbiddenException"), ALWAYS),
            (Answer.of_catalog(400, "BadRequestException"), 1),
            (Answer.of_catalog(404, "NoSuchTableException"), 1),
            (Answer.of_catalog(429, "TooManyRequests"), 4),
            (Answer.of_catalog(503, "ServiceUnavailableException"), 4),
            (Answer(200, b"<html>Sign in</html>"), 2),
            (None, 2),
        ]
    )
    lake.gateway.on(rf"^GET \S*{route}", lambda _: answer, times)


def own_files(table) -> set[Path]:
    """A deleter answers for the files that its table had in its own location."""
    return {it for it in needed_files([table]) if re.fullmatch(rf"{on_disk(table.location())}/{OWN_FILE}", str(it))}


@pytest.mark.parametrize("seed", SEEDS)
def test_random_deleters_over_tables_that_share_files_while_lookups_fail(lake, seed):
    rng, numbers = random.Random(seed), itertools.count()
    names: list[str] = []

    def needed() -> set[Path]:
        return needed_files(load(lake, name) for name in names)

    for step in range(24):
        while len(names) < 2 or (len(names) < 5 and rng.random() < 0.3):
            add_table(lake, rng, names, f"t{next(numbers)}")
        table = load(lake, name := rng.choice(names))
        earlier = rng.choice(table.snapshots()).snapshot_id
        changes = [f"INSERT INTO {name} VALUES {step}", f"CREATE OR REPLACE TABLE {name} AS SELECT {step} AS n"]
        changes += [f"ALTER TABLE {name} EXECUTE {it}" for it in ("optimize", f"rollback_to_snapshot({earlier})")]
        deleters = [f"DROP TABLE {name}", f"ALTER TABLE {name} {EXPIRE}", f"ALTER TABLE {name} {ORPHANS}"]
        sql, before = rng.choice(rng.choice([changes, deleters])), needed()
        own = {plant_orphan(table)} if sql.endswith(ORPHANS) else own_files(table) if sql in deleters else set()
        is_faulty = sql in deleters and rng.random() < 0.6
        if is_faulty:
            break_a_lookup(lake, rng, names, name)
        ending = lake.run(sql)
        lake.gateway.on("^GET ", lambda request: request.forward(), ALWAYS)
        lake.wait_until_tidy()
        has_twin = [load(lake, it).location() for it in names if it != name].count(table.location())
        assert ending == "complete" or is_faulty or (ending == "NOT_SUPPORTED" and has_twin), (step, sql, ending)
        if sql.startswith("DROP") and ending == "complete":
            names.remove(name)
        after = needed()
        assert not missing(after), (step, sql)
        assert missing(own) == own - after if ending == "complete" else not missing(before), (step, sql, ending)


def test_lost_files_go_though_their_table_cannot_be_read(lake, iceberg_rest):
    def damage(request) -> Answer:
        (file,) = folder.rglob("*.parquet")
        file.with_name(lost).touch()
        answer = request.forward()
        [manifest.write_bytes(b"damaged") for manifest in folder.rglob("manifest-*.avro")]
        return answer

    folder, lost = iceberg_rest.warehouse / lake.schema, "s9-t9-e9-a9_0.parquet"
    lake.direct("CREATE TABLE t (n int)")
    lake.gateway.on("^POST .*add-snapshot", damage)
    query = lake.submit("INSERT INTO t VALUES 1")
    assert lake.ending(query) == "complete"
    wait_until(lambda: not matches(folder, f"**/{lost}"), "the lost file to go")
    assert len(list(folder.rglob("*.parquet"))) == 1
    lake.other.drop_table((lake.schema, "t"))


def test_an_import_during_a_slow_check_of_the_other_tables_is_seen(tmp_path, iceberg_rest):
    def import_and_dawdle(request):
        assert loaded.wait(60)
        import_files(load(lake, "u"), source)
        time.sleep(3)
        return request.forward()

    iceberg_rest.clear()
    with lake_cluster(tmp_path, iceberg_rest.url, assume_unshared="direct") as own:
        lake, loaded = Lake(*own, iceberg_rest.pyiceberg()), threading.Event()
        lake.direct("CREATE TABLE t AS SELECT 1 AS n")
        source, _, _ = lake.table(), create(lake, "u"), create(lake, "slow")
        lake.gateway.on(r"^GET \S+/tables/u ", lambda request: (request.forward(), loaded.set())[0])
        lake.gateway.on(r"^GET \S+/tables/slow ", import_and_dawdle)
        assert lake.run("DROP TABLE t") == "complete"
        lake.wait_until_tidy()
        assert load(lake, "u").snapshots() and not missing(needed_files([load(lake, "u")]))


@pytest.mark.parametrize("damaged", ["snap-*.avro", "*-m0.avro"])
def test_a_table_that_broke_long_ago_stops_deletion_only_where_it_may_have_files(
    tmp_path, tables, iceberg_rest, damaged
):
    iceberg_rest.clear()
    with lake_cluster(tmp_path / "cluster", iceberg_rest.url, more_catalogs=[f"files={tables}"]) as own:
        lake, then = Lake(*own, iceberg_rest.pyiceberg()), int(time.time()) - 3 * 86_400
        (broken := create(lake, "broken", location=f"file://{tables}/broken")).append(ONE)
        lake.other.drop_table(broken.name())
        file = on_disk(broken.metadata_location)
        file.write_text(re.sub(r'-ms" ?: ?\d+', f'-ms":{1000 * then}', file.read_text()))
        next(tables.rglob(damaged)).write_text("damaged")
        os.utime(file, (then, then))
        lake.direct("CREATE TABLE t AS SELECT 1 AS n")
        first = needed_files([lake.table()])
        lake.direct("CREATE OR REPLACE TABLE t AS SELECT 2 AS n")
        assert lake.run(f"ALTER TABLE t {EXPIRE}") == "complete" and missing(first)
        orphan = plant_orphan(lake.table())
        assert (lake.run(f"ALTER TABLE t {ORPHANS}"), orphan.exists()) == ("CORRUPT_FILE", True)


@pytest.mark.parametrize("catalog", ["direct", "local"])
def test_no_commit_deletes_a_metadata_file(lake, catalog):
    lake.direct("CREATE TABLE t WITH (max_previous_versions = 1) AS SELECT 1 AS n")
    name, table = (
        ("t", lake.table()) if catalog == "direct" else create_in_warehouse(lake, "WITH (max_previous_versions = 1)")
    )
    lake.direct(*[f"INSERT INTO {name} VALUES 2"] * 3)
    assert on_disk(table.metadata_location).exists()


@pytest.mark.parametrize("catalog", ["direct", "local"])
def test_outdated_metadata_is_collected_unless_a_table_is_registered_from_it(tmp_path, iceberg_rest, catalog):
    iceberg_rest.clear()
    more, options = [f"local=warehouse:{tmp_path}/local"], "WITH (max_previous_versions = 1)"
    with lake_cluster(tmp_path, iceberg_rest.url, more_catalogs=more, least_orphan_age_seconds=1) as own:
        lake = Lake(*own, iceberg_rest.pyiceberg())
        lake.direct(f"CREATE TABLE t {options} AS SELECT 1 AS n")
        name, table = ("t", lake.table()) if catalog == "direct" else create_in_warehouse(lake, options)
        lake.other.register_table((lake.schema, "twin"), table.metadata_location)
        lake.direct(*[f"INSERT INTO {name} VALUES 2"] * 6)
        file, kept = on_disk(table.metadata_location), 3 + len(table.metadata.metadata_log)
        wait_until(lambda: len(list(file.parent.glob("*.metadata.json"))) <= kept, "the outdated files to go")
        assert file.exists() and lake.direct("TABLE twin") == [(1,)]


def test_an_importer_is_found_in_a_deeply_nested_namespace(lake):
    lake.direct("CREATE TABLE t AS SELECT 1 AS n")
    levels = [(lake.schema, *"n" * depth) for depth in range(1, 10)]
    for namespace in levels:
        lake.other.create_namespace(namespace)
    import_files(importer := lake.other.create_table((*levels[-1], "u"), ONE.schema), lake.table())
    lake.direct("TRUNCATE TABLE t", f"ALTER TABLE t {EXPIRE}")
    lake.other.drop_table(importer.name())
    for namespace in reversed(levels):
        lake.other.drop_namespace(namespace)
    assert not missing(needed_files([importer]))


@pytest.mark.parametrize("pattern", ["snap-*.avro", "*-m0.avro"])
def test_an_importer_whose_manifests_are_away_stops_deletion(lake, tmp_path, pattern):
    lake.direct("CREATE TABLE t AS SELECT 1 AS n")
    import_files(importer := create(lake, "u"), lake.table())
    files, [file] = needed_files([importer]), on_disk(importer.location()).rglob(pattern)
    lake.direct("TRUNCATE TABLE t")
    file.rename(tmp_path / "away")
    ending = lake.run(f"ALTER TABLE t {EXPIRE}")
    (tmp_path / "away").rename(file)
    assert (ending, missing(files)) == ("CORRUPT_FILE", set())


def test_a_table_in_a_folder_of_tables_keeps_what_it_has_imported_and_no_more(tmp_path, tables, iceberg_rest):
    iceberg_rest.clear()
    with lake_cluster(tmp_path / "cluster", iceberg_rest.url, more_catalogs=[f"files={tables}"]) as own:
        lake = Lake(*own, iceberg_rest.pyiceberg())
        create(lake, "t", location=f"file://{tables}/t").append(ONE)
        import_files(importer := create(lake, "u", location=f"file://{tables}/u"), lake.table())
        lake.other.drop_table(importer.name())
        files, imported = needed_files([lake.table()]), needed_files([importer])
        lake.direct("TRUNCATE TABLE t", f"ALTER TABLE t {EXPIRE}")
        assert missing(files | imported) == {file for file in files if file.suffix == ".avro"}


def test_a_drop_through_rest_leaves_no_metadata_files(lake):
    lake.direct("CREATE TABLE t WITH (max_previous_versions = 5) AS SELECT 1 AS n", *["INSERT INTO t VALUES 2"] * 7)
    folder = on_disk(lake.table().location()) / "metadata"
    assert len(list(folder.glob("*.metadata.json"))) > 6
    lake.direct("DROP TABLE t")
    wait_until(lambda: not list(folder.glob("*.metadata.json")), "the metadata files to go")


@pytest.mark.parametrize("name", [pytest.param(b"cafe.txt", id="control"), b"caf\xe9.txt"])
def test_a_stray_file_in_a_folder_of_parquet_files_stops_no_expiry_elsewhere(
    new_cluster, tables, write_table, tmp_path, name
):
    write_table("a", "SELECT 1 AS n")
    (tables / "a" / os.fsdecode(name)).write_text("a note")
    settings = {"catalog": f"w=warehouse:{tmp_path}/w", "stall_seconds": 8}
    client = new_cluster(tables, coordinator=settings).start(1, 1).client()
    client.query("CREATE TABLE w.default.t AS SELECT 1 AS n")
    client.query("INSERT INTO w.default.t VALUES 2")
    assert outcome(client, f"ALTER TABLE w.default.t {EXPIRE}") == [(0,)]


@pytest.mark.parametrize("deleter", [EXPIRE, ORPHANS])
def test_a_tag_that_is_given_back_beside_another_deleter_has_its_files(lake, deleter):
    def tag(request):
        lake.table().manage_snapshots().create_tag(first, "audit").commit()
        return request.forward()

    def delete_meanwhile(request):
        make_old(on_disk(lake.table().location()))
        endings.append(lake.ending(lake.submit(f"ALTER TABLE t {deleter}", "direct")))
        return request.forward()

    lake.direct("CREATE TABLE t AS SELECT 1 AS n")
    first, files, endings = lake.table().current_snapshot().snapshot_id, needed_files([lake.table()]), []
    lake.direct("INSERT INTO t VALUES 3", "TRUNCATE TABLE t", "INSERT INTO t VALUES 4")
    lake.wait_until_tidy()
    lake.gateway.on("^POST .*remove-snapshots", tag)
    lake.gateway.on("^POST .*first-committed-ms", delete_meanwhile)
    assert lake.run(f"ALTER TABLE t {EXPIRE[:-1]}, retain_last => 3)") == "complete"
    wait_until(lambda: endings, "the other deleter")
    assert (endings, missing(files)) == (["complete"], set())
    assert lake.direct("SELECT n FROM t FOR VERSION AS OF 'audit'") == [(1,)]


def test_the_server_no_longer_deletes_the_metadata_of_a_table_that_an_earlier_release_created(lake):
    lake.direct("CREATE TABLE t WITH (max_previous_versions = 1, delete_after_commit_enabled = true) AS SELECT 1 AS n")
    lake.table().transaction().remove_properties("holdfast.collects-metadata").commit_transaction()
    properties = {"write.metadata.delete-after-commit.enabled": "true"}
    create(lake, "of_another_engine", properties=properties)
    lake.other.register_table((lake.schema, "twin"), lake.table().metadata_location)
    lake.direct(*["INSERT INTO t VALUES 2"] * 3, "INSERT INTO of_another_engine VALUES 2")
    assert lake.direct("TABLE twin") == [(1,)]
    assert load(lake, "of_another_engine").properties.items() >= properties.items()


def test_the_files_of_a_table_that_its_catalog_has_forgotten_go_though_the_coordinator_dies(tmp_path, iceberg_rest):
    """The catalog may not purge it, since it has imported a file."""

    iceberg_rest.clear()
    with lake_cluster(tmp_path / "cluster", iceberg_rest.url) as own:
        lake = Lake(*own, iceberg_rest.pyiceberg())
        pq.write_table(ONE, imported := tmp_path / "imported.parquet")
        create(lake, "t").add_files([str(imported)])
        lake.direct("INSERT INTO t VALUES 2")
        files, folder = needed_files([lake.table()]), on_disk(lake.table().location())
        kill_owner_at(lake, "DROP TABLE t", r"^DELETE \S*/tables/", arrives=True)
        replace_owner(lake, lake.gateway.url, iceberg_rest.url)
        wait_until(lambda: missing(files) == files - {imported} and not matches(folder, "**/_*"), "the files to go")


def test_checks_that_run_side_by_side_share_their_loads(tmp_path, iceberg_rest):
    def hold(request):
        held.append(request)
        assert released.wait(60)
        return request.forward()

    iceberg_rest.clear()
    with lake_cluster(tmp_path, iceberg_rest.url, assume_unshared="direct") as own:
        lake, held, released = Lake(*own, iceberg_rest.pyiceberg()), [], threading.Event()
        orphans = {plant_orphan(create(lake, name)) for name in ("t", "u")}
        for number in range(20):
            create(lake, f"other{number}")
        lake.gateway.on(r"^GET \S+/tables/other", hold, 8)
        first = lake.submit(f"ALTER TABLE t {ORPHANS}")
        wait_until(lambda: len(held) == 8, "the first check to wait")
        lake.direct(f"ALTER TABLE u {ORPHANS}")
        before = len(lake.gateway.seen)
        released.set()
        assert (lake.ending(first), missing(orphans)) == ("complete", orphans)
        rest_of_pass = itertools.takewhile(lambda it: "/tables/" in it, map(str, lake.gateway.seen[before:]))
        # The catalog's client may have given up on the held ones, and sent them again.
        assert {it for it in rest_of_pass if "/tables/other" in it} <= set(map(str, held))


def test_lost_files_go_after_a_denial_that_outlasts_their_query(tmp_path, iceberg_rest):
    def lose_a_file_and_deny(request):
        [file] = folder.rglob("s*.parquet")
        file.with_name(lost).touch()
        lake.gateway.on(r"^GET \S+/tables/t ", lambda it: it.forward() if is_over.is_set() else deny(it), ALWAYS)
        return request.forward()

    with lake_cluster(tmp_path, iceberg_rest.url, retention_seconds=4) as own:
        lake, lost, is_over = Lake(*own, iceberg_rest.pyiceberg()), "s9-t9-e9-a9_0.parquet", threading.Event()
        folder = on_disk(create(lake, "t").location())
        lake.gateway.on("^POST .*add-snapshot", lose_a_file_and_deny)
        query = lake.submit("INSERT INTO t VALUES 1")
        wait_until(lambda: lake.client.request("GET", f"/v1/queries/{query}").status == 410, "the query to expire")
        assert list(folder.rglob(lost))
        is_over.set()
        wait_until(lambda: not matches(folder, f"**/{lost}"), "the lost file to go")
        assert lake.contents() == {"t": [1]}


def test_a_table_of_an_earlier_release_keeps_its_metadata_files_whatever_its_folders_name(lake, tmp_path):
    """`t` is as 0.3 has left it on a server that names folders by UUID. `u` is another engine's."""
    properties = {"write.metadata.delete-after-commit.enabled": "true", "write.metadata.previous-versions-max": "1"}
    create(lake, "t", location=f"file://{tmp_path}/folder")
    create(lake, "u", properties=properties)
    lake.direct("INSERT INTO t VALUES 1")
    lake.table().transaction().set_properties(properties).commit_transaction()
    twin = lake.other.register_table((lake.schema, "twin"), lake.table().metadata_location)
    lake.direct(*["INSERT INTO t VALUES 2"] * 3, *["INSERT INTO u VALUES 2"] * 2)
    assert on_disk(twin.metadata_location).exists()
    assert load(lake, "u").properties.items() >= properties.items()


@pytest.mark.parametrize("statement", ["DROP TABLE t", f"ALTER TABLE t {EXPIRE}"])
def test_the_files_of_a_hive_partition_outside_its_tables_folder_stay(tmp_path, iceberg_rest, statement):
    iceberg_rest.clear()
    with (
        emulators.moto(tmp_path) as url,
        lake_cluster(tmp_path / "c", iceberg_rest.url, more_catalogs=[f"g=glue://us-east-1?endpoint={url}"]) as own,
    ):
        keys = {"aws_access_key_id": "key", "aws_secret_access_key": "not-a-secret"}
        lake, glue = Lake(*own, iceberg_rest.pyiceberg()), boto3.client("glue", "us-east-1", endpoint_url=url, **keys)
        lake.direct("CREATE TABLE t AS SELECT 1 AS n")
        [shared] = (data := on_disk(lake.table().location()) / "data").rglob("*.parquet")
        lake.direct("INSERT INTO t VALUES 2", "TRUNCATE TABLE t")
        columns, day = [{"Name": "n", "Type": "int"}], [{"Name": "day", "Type": "string"}]
        descriptor = {"Location": f"file://{tmp_path}/hive", "Columns": columns}
        glue.create_database(DatabaseInput={"Name": "db"})
        table = {"Name": "h", "StorageDescriptor": descriptor, "PartitionKeys": day}
        glue.create_table(DatabaseName="db", TableInput=table)
        partition = {"Values": ["1"], "StorageDescriptor": descriptor | {"Location": f"file://{shared.parent}"}}
        glue.create_partition(DatabaseName="db", TableName="h", PartitionInput=partition)
        assert lake.run(statement) == "complete"
        wait_until(lambda: files_below(data) <= {shared}, "the other file to go")
        assert shared.exists()


@pytest.mark.parametrize("hidden", ["twin", "denied importer"])
def test_a_table_that_a_drop_has_hidden_and_puts_back_has_its_files(tmp_path, iceberg_rest, hidden):
    def drop_its_source_and_deny(request):
        if not endings:
            if hidden != "twin":
                lake.gateway.on(r"^GET \S+/tables/held ", lambda it: deny(it) if not endings else it.forward(), ALWAYS)
            endings.append(lake.ending(lake.submit("DROP TABLE t", "direct")))
        return deny(request)

    iceberg_rest.clear()
    # Only the gateway can deny a table, so the check must not see it through the other catalog.
    with lake_cluster(tmp_path, iceberg_rest.url, assume_unshared="direct") as own:
        lake, endings = Lake(*own, iceberg_rest.pyiceberg()), []
        lake.direct("CREATE TABLE t AS SELECT 1 AS n")
        if hidden == "twin":
            lake.other.register_table((lake.schema, "u"), lake.table().metadata_location)
        else:
            import_files(create(lake, "u"), lake.table())
        files = needed_files([load(lake, "u")])
        lake.gateway.on(r"^DELETE \S+/tables/", drop_its_source_and_deny, ALWAYS)
        assert (lake.run("DROP TABLE u"), endings) == ("PERMISSION_DENIED", ["complete"])
        wait_until(lambda: len(lake.other.list_namespaces()) == 1, "the drop of the source to be finished")
        assert not missing(files)
