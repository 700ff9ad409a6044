"""What a table that cannot be read in full keeps from being deleted, and what it does not hold up."""

import json
import re
import shutil
import tempfile

import pyarrow as pa
import pytest
import requests

from harness import wait_until
from harness.services.gateway import Answer, Gateway
from harness.services.s3 import s3_env
from harness.workloads.lake import ALWAYS, Lake
from harness.workloads.shared_files import files_below, import_files, needed_files, on_disk
from tests.test_shared_files import (
    EXPIRE,
    ONE,
    ORPHANS,
    create,
    create_in_warehouse,
    deny,
    lake_cluster,
    missing,
    plant_orphan,
)

pytestmark = pytest.mark.xdist_group("unreadable_tables")


@pytest.fixture(scope="module")
def folder_of_tables(tmp_path_factory):
    return tmp_path_factory.mktemp("folder-of-tables")


@pytest.fixture(scope="module")
def own(tmp_path_factory, iceberg_rest, folder_of_tables):
    folder = tmp_path_factory.mktemp("unreadable-tables")
    more = [f"local=warehouse:{folder}/warehouse", f"files={folder_of_tables}"]
    with lake_cluster(folder / "cluster", iceberg_rest.url, more_catalogs=more, reuse="off") as own:
        yield own


@pytest.fixture
def lake(own, iceberg_rest, folder_of_tables):
    iceberg_rest.clear()
    yield Lake(*own, iceberg_rest.pyiceberg())
    for table in folder_of_tables.iterdir():
        shutil.rmtree(table)


def data_files(table):
    return {file for file in needed_files([table]) if file.suffix == ".parquet"}


def source_with_an_importer(lake: Lake, **options):
    """`u` has imported the first of the two files that `t` has had."""
    lake.direct("CREATE TABLE t AS SELECT 1 AS n")
    import_files(importer := create(lake, "u", **options), lake.table())
    lake.direct("INSERT INTO t VALUES 2", "TRUNCATE TABLE t")
    return importer, data_files(importer), data_files(lake.table())


def deny_to_one_check(lake: Lake, table: str) -> None:
    def failed_checks() -> int:
        return lake.cluster.coordinators[0].process.log.read_text().count(f'"lake.{lake.schema}.{table}"')

    before = failed_checks()
    lake.gateway.on(
        rf"^GET \S+/tables/{table} ", lambda it: it.forward() if failed_checks() > before else deny(it), ALWAYS
    )


def rewrite_metadata(table, change) -> None:
    change(metadata := json.loads((file := on_disk(table.metadata_location)).read_text()))
    file.write_text(json.dumps(metadata))
    file.with_name(f".{file.name}.crc").unlink(missing_ok=True)


@pytest.mark.parametrize("fault", ["moved", "damaged", "ambiguous"])
def test_an_importer_in_a_folder_of_tables_keeps_its_files_and_stops_nothing(lake, fault, tmp_path, folder_of_tables):
    folder = (tmp_path if fault == "moved" else folder_of_tables) / "u"
    importer, imported, all_files = source_with_an_importer(lake, location=f"file://{folder}")
    lake.other.drop_table(importer.name())
    file = on_disk(importer.metadata_location)
    match fault:
        case "moved":
            folder.rename(folder_of_tables / "u")
        case "damaged":
            file.write_text("{")
        case "ambiguous":
            shutil.copy(file, file.with_name(f"{file.name[:5]}-rival.metadata.json"))
    lake.direct(f"ALTER TABLE t {EXPIRE}")
    assert missing(all_files) == all_files - imported


def test_a_copy_in_a_folder_of_tables_keeps_no_file_of_its_original(lake, folder_of_tables):
    lake.direct("CREATE TABLE t AS SELECT 1 AS n")
    shutil.copytree(on_disk(lake.table().location()), folder_of_tables / "copy")
    files = data_files(lake.table())
    lake.direct("TRUNCATE TABLE t", f"ALTER TABLE t {EXPIRE}")
    assert (missing(files), lake.direct("TABLE files.default.copy")) == (files, [(1,)])


def test_an_importer_in_a_folder_of_tables_whose_manifest_is_damaged_is_named(lake, folder_of_tables):
    importer, _, all_files = source_with_an_importer(lake, location=f"file://{folder_of_tables}/u")
    lake.other.drop_table(importer.name())
    next(folder_of_tables.rglob("*-m0.avro")).write_text("damaged")
    error = lake.client.wait_ended(lake.submit(f"ALTER TABLE t {EXPIRE}"))["error"]
    assert "'files.default.u'" in error["message"] and not missing(all_files)


def test_a_denied_table_in_a_folder_of_tables_is_named(new_cluster, s3, iceberg_rest):
    iceberg_rest.clear()
    bucket, prefix = (root := s3.new_url()).removeprefix("s3://").split("/", 1)
    s3.client.put_object(Bucket=bucket, Key=f"{prefix}/u/metadata/v1.metadata.json", Body=b"{}")
    with Gateway(s3.endpoint) as gateway:
        gateway.on(
            r"^GET \S*prefix=\S*(/|%2F)u(/|%2F)",
            lambda _: Answer(403, b"<Error><Code>AccessDenied</Code></Error>"),
            ALWAYS,
        )
        settings = {"catalog": [f"files={root}", f"lake={iceberg_rest.url}"]}
        client = new_cluster(None, env=s3_env(gateway.url), coordinator=settings).start(1, 1).client()
        for sql in ("CREATE SCHEMA lake.s", "CREATE TABLE lake.s.t AS SELECT 1 AS n", "TRUNCATE TABLE lake.s.t"):
            client.query(sql)
        error = client.wait_ended(client.submit(f"ALTER TABLE lake.s.t {EXPIRE}")["id"])["error"]
    assert error["code"] == "PERMISSION_DENIED" and "'files.default.u'" in error["message"]


@pytest.mark.parametrize("lost", ["list", "manifest"])
def test_an_earlier_snapshot_that_lacks_a_file_keeps_what_it_has_imported_and_stops_nothing(lake, lost):
    importer, imported, all_files = source_with_an_importer(lake)
    first = importer.current_snapshot()
    importer.delete()
    on_disk(first.manifest_list if lost == "list" else first.manifests(importer.io)[0].manifest_path).unlink()
    lake.direct(f"ALTER TABLE t {EXPIRE}")
    assert missing(all_files) == all_files - imported


@pytest.mark.parametrize("fault", ["two current versions", "a lost list"])
def test_an_unfinished_list_that_no_snapshot_has_stops_nothing(lake, fault, folder_of_tables, tmp_path):
    folder = (tmp_path if fault == "a lost list" else folder_of_tables) / "u"
    importer, imported, all_files = source_with_an_importer(lake, location=f"file://{folder}")
    importer.append(ONE)
    first, current = (on_disk(it.manifest_list) for it in importer.snapshots())
    if fault == "a lost list":
        first.unlink()
    else:
        lake.other.drop_table(importer.name())
        shutil.copy(file := on_disk(importer.metadata_location), file.with_name(f"{file.name[:5]}-rival.metadata.json"))
    whole = current.read_bytes()
    for number, size in enumerate([0, 100, len(whole) - 20]):
        current.with_name(f"snap-{number}-0-stray.avro").write_bytes(whole[:size])
    current.write_bytes(whole[:100])
    assert (lake.run(f"ALTER TABLE t {EXPIRE}"), missing(all_files)) == ("CORRUPT_FILE", set())
    current.write_bytes(whole)
    assert (lake.run(f"ALTER TABLE t {EXPIRE}"), missing(all_files)) == ("complete", all_files - imported)


def test_an_earlier_snapshot_on_a_disk_that_is_not_mounted_stops_deletion(lake, tmp_path):
    importer, _, all_files = source_with_an_importer(lake, properties={"write.metadata.path": f"{tmp_path}/disk/u"})
    importer.transaction().remove_properties("write.metadata.path").commit_transaction()
    lake.direct("CREATE OR REPLACE TABLE u AS SELECT 3 AS n")
    (tmp_path / "disk").rename(tmp_path / "away")
    ending = lake.run(f"ALTER TABLE t {EXPIRE}")
    (tmp_path / "away").rename(tmp_path / "disk")
    assert (ending, missing(all_files)) == ("CORRUPT_FILE", set())


@pytest.mark.parametrize("place", ["beside it", "elsewhere", "behind a link"])
def test_a_table_without_its_folder_counts_as_deleted_only_beside_the_deleter(lake, tmp_path, iceberg_rest, place):
    for name in ("u", "another"):
        (tmp_path / "disk" / name).mkdir(parents=True)
    (schema := iceberg_rest.warehouse / lake.schema).mkdir(exist_ok=True)
    folder = schema / "u" if place == "beside it" else tmp_path / "disk/u"
    if place == "behind a link":
        (schema / "u").symlink_to(folder)
    _, _, all_files = source_with_an_importer(
        lake, location=f"file://{folder if place == 'elsewhere' else schema / 'u'}"
    )
    folder.rename(tmp_path / "away")
    ending = lake.run(f"ALTER TABLE t {EXPIRE}")
    (tmp_path / "away").rename(folder)
    assert (ending, missing(all_files)) == (
        ("complete", all_files) if place == "beside it" else ("CORRUPT_FILE", set())
    )


def test_a_link_to_a_disk_that_is_away_in_a_folder_of_tables_stops_deletion(lake, tmp_path, folder_of_tables):
    lake.direct("CREATE TABLE t AS SELECT 1 AS n", "TRUNCATE TABLE t")
    (folder_of_tables / "u").symlink_to(tmp_path / "disk/u")
    error = lake.client.wait_ended(lake.submit(f"ALTER TABLE t {EXPIRE}"))["error"]
    (folder_of_tables / "u").unlink()
    assert "'files.default'" in error["message"]


def test_a_folder_of_tables_that_is_left_as_an_empty_mount_point_stops_deletion(tmp_path, iceberg_rest):
    """A link that leads to one file system or another stands in for the mount."""

    def mount(target):
        root.unlink(missing_ok=True)
        root.symlink_to(target)

    iceberg_rest.clear()
    root, disk = tmp_path / "tables", tmp_path / "disk"
    (disk / "u").mkdir(parents=True)
    mount(disk)
    with (
        tempfile.TemporaryDirectory(dir="/dev/shm") as empty,
        lake_cluster(tmp_path / "cluster", iceberg_rest.url, more_catalogs=[f"files={root}"]) as own,
    ):
        lake = Lake(*own, iceberg_rest.pyiceberg())
        importer, imported, all_files = source_with_an_importer(lake, location=f"file://{root}/u")
        lake.other.drop_table(importer.name())
        mount(empty)
        assert (lake.run(f"ALTER TABLE t {EXPIRE}"), missing(all_files)) == ("CORRUPT_FILE", set())
        mount(disk)
        assert (lake.run(f"ALTER TABLE t {EXPIRE}"), missing(all_files)) == ("complete", all_files - imported)
        # A disk whose tables were removed stops nothing, mounted or not.
        shutil.rmtree(disk / "u")
        for target in (disk, empty):
            mount(target)
            lake.direct("INSERT INTO t VALUES 3", "TRUNCATE TABLE t", f"ALTER TABLE t {EXPIRE}")


def test_a_denial_of_another_table_that_passes_after_the_commit_fails_no_expiry(lake):
    def commit(request):
        deny_to_one_check(lake, "u")
        return request.forward()

    _, imported, all_files = source_with_an_importer(lake)
    lake.gateway.on("^POST .*remove-snapshots", commit)
    assert (lake.run(f"ALTER TABLE t {EXPIRE}"), missing(all_files)) == ("complete", all_files - imported)


def test_a_catalog_that_is_down_is_not_waited_for(tmp_path, iceberg_rest):
    iceberg_rest.clear()
    with lake_cluster(tmp_path, iceberg_rest.url, more_catalogs=[f"local=warehouse:{tmp_path}/local"]) as own:
        lake = Lake(*own, iceberg_rest.pyiceberg())
        name, table = create_in_warehouse(lake)
        lake.direct(f"DELETE FROM {name}")
        lake.gateway.on("^GET ", lambda _: Answer.of_catalog(503, "ServiceUnavailableException"), ALWAYS)
        assert lake.run(f"ALTER TABLE {name} {ORPHANS}") == "complete"
        query = lake.submit(f"ALTER TABLE {name} {EXPIRE}")
        assert "'lake'" in lake.client.wait_ended(query)["error"]["message"] and not missing(data_files(table))
        # A minute would be a dozen tries.
        assert (
            len(re.findall(f"could not commit yet.*{query}", lake.cluster.coordinators[0].process.log.read_text())) < 8
        )


@pytest.mark.parametrize("inline", [1, 2], ids=["earlier", "current"])
def test_a_table_whose_snapshots_have_no_manifest_list_is_like_any_other(lake, inline):
    def drop_lists(metadata):
        for snapshot, written in zip(table.snapshots()[:inline], metadata["snapshots"], strict=False):
            written["manifests"] = [it.manifest_path for it in snapshot.manifests(table.io)]
            on_disk(written.pop("manifest-list")).unlink()

    lake.direct("CREATE TABLE u WITH (partitioning = ARRAY['n']) AS SELECT 7 AS n")
    table = create(lake, "t", properties={"format-version": "1"})
    table.append(ONE)
    table.update_spec().add_identity("n").commit()
    table.append(pa.table({"n": [2, 3]}, ONE.schema))
    first, files, folder = table.history()[0].snapshot_id, data_files(table), on_disk(table.location())
    rewrite_metadata(table, drop_lists)
    assert lake.direct(f"SELECT n FROM t FOR VERSION AS OF {first}") == [(1,)]
    assert lake.direct("SELECT n FROM t WHERE n > 1 ORDER BY n") == [(2,), (3,)]
    orphan = plant_orphan(table)
    lake.direct(f"ALTER TABLE t {ORPHANS}", "TRUNCATE TABLE u", f"ALTER TABLE u {EXPIRE}")
    assert missing(files | {orphan}) == {orphan}
    lake.direct("INSERT INTO t VALUES 4", f"ALTER TABLE t {EXPIRE}")
    assert lake.contents()["t"] == [1, 2, 3, 4]
    assert files_below(folder) <= needed_files([lake.table()])
    lake.direct("DROP TABLE t")
    wait_until(lambda: missing(files) == files, "the dropped table's files to go")


@pytest.mark.parametrize("version", ["1", "2"])
def test_an_expiry_that_cannot_see_its_data_files_changes_nothing(tmp_path, iceberg_rest, version):
    iceberg_rest.clear()
    with lake_cluster(tmp_path, iceberg_rest.url, stall_seconds=4) as own:
        lake = Lake(*own, iceberg_rest.pyiceberg())
        create(
            lake, "t", properties={"write.data.path": f"file://{tmp_path}/disk/t", "format-version": version}
        ).append(ONE)
        lake.direct("TRUNCATE TABLE t")
        files = data_files(lake.table())
        (tmp_path / "disk").rename(tmp_path / "away")
        assert lake.run(f"ALTER TABLE t {EXPIRE}") == "STORE_UNAVAILABLE"
        (tmp_path / "disk").exists() and (tmp_path / "disk").rename(tmp_path / "beneath")
        (tmp_path / "away").rename(tmp_path / "disk")
        lake.direct(f"ALTER TABLE t {EXPIRE}")
        assert missing(files) == files
        # The folder has gone with its last file, and no snapshot leads there.
        lake.direct(f"ALTER TABLE t {EXPIRE}")


def test_a_damaged_table_of_a_warehouse_stops_nothing(lake):
    name, damaged = create_in_warehouse(lake)
    on_disk(damaged.metadata_location).write_text("{")
    lake.direct("CREATE TABLE t AS SELECT 1 AS n", "TRUNCATE TABLE t")
    files = data_files(lake.table())
    lake.direct(f"ALTER TABLE t {EXPIRE}", f"DROP TABLE {name}")
    assert missing(files) == files


def test_an_expiry_that_is_denied_to_its_first_try_alone_is_complete(lake):
    lake.direct("CREATE TABLE t AS SELECT 1 AS n", "TRUNCATE TABLE t", "CREATE TABLE u (n int)")
    deny_to_one_check(lake, "u")
    assert lake.run(f"ALTER TABLE t {EXPIRE}") == "complete"


def test_a_folder_of_tables_that_has_gone_stops_deletion(lake, folder_of_tables, tmp_path):
    importer, _, all_files = source_with_an_importer(lake, location=f"file://{folder_of_tables}/u")
    lake.other.drop_table(importer.name())
    folder_of_tables.rename(tmp_path / "away")
    ending = lake.run(f"ALTER TABLE t {EXPIRE}")
    (tmp_path / "away").rename(folder_of_tables)
    assert (ending, missing(all_files)) == ("CORRUPT_FILE", set())


def test_a_twin_in_a_folder_of_tables_keeps_what_it_has_inherited_though_its_next_version_is_half_written(
    lake, folder_of_tables, iceberg_rest
):
    lake.direct("CREATE TABLE t AS SELECT 1 AS n")
    twin = lake.other.register_table((lake.schema, "u"), lake.table().metadata_location)
    move = {"requirements": [], "updates": [{"action": "set-location", "location": f"file://{folder_of_tables}/u"}]}
    requests.post(f"{iceberg_rest.url}/v1/namespaces/{lake.schema}/tables/u", json=move).raise_for_status()
    twin.refresh().append(ONE)
    needed = needed_files([twin])
    lake.other.drop_table(twin.name())
    on_disk(twin.metadata_location).with_name("00009-next.metadata.json").write_text("{")
    lake.direct("TRUNCATE TABLE t", f"ALTER TABLE t {EXPIRE}")
    assert not missing(needed)


@pytest.mark.parametrize("look", ["SHOW TABLES FROM files.default", "DESCRIBE files.default.u"])
def test_a_disk_whose_first_table_came_after_the_start_is_missed_too(tmp_path, iceberg_rest, look):
    iceberg_rest.clear()
    root, disk = tmp_path / "tables", tmp_path / "disk"
    disk.mkdir()
    root.symlink_to(disk)
    with (
        tempfile.TemporaryDirectory(dir="/dev/shm") as empty,
        lake_cluster(tmp_path / "cluster", iceberg_rest.url, more_catalogs=[f"files={root}"]) as own,
    ):
        lake = Lake(*own, iceberg_rest.pyiceberg())
        importer, _, all_files = source_with_an_importer(lake, location=f"file://{root}/u")
        lake.other.drop_table(importer.name())
        assert lake.run(look) == "complete"
        root.unlink()
        root.symlink_to(empty)
        assert (lake.run(f"ALTER TABLE t {EXPIRE}"), missing(all_files)) == ("CORRUPT_FILE", set())


@pytest.mark.parametrize("mount_point", ["empty", "with a stray folder", "of one table"])
def test_a_disk_is_missed_by_a_coordinator_that_has_started_without_it(tmp_path, iceberg_rest, mount_point):
    """A link that leads to one file system or another stands in for the mount."""

    def mount(target):
        link.unlink(missing_ok=True)
        link.symlink_to(target)

    iceberg_rest.clear()
    root, disk, bare = tmp_path / "tables", tmp_path / "disk", tempfile.TemporaryDirectory(dir="/dev/shm")
    link = root / "u" if mount_point == "of one table" else root
    disk.mkdir(), link.parent.mkdir(exist_ok=True), mount(disk)
    with bare, lake_cluster(tmp_path / "cluster", iceberg_rest.url, more_catalogs=[f"files={root}"]) as own:
        lake = Lake(*own, iceberg_rest.pyiceberg())
        importer, imported, all_files = source_with_an_importer(lake, location=f"file://{root}/u")
        lake.other.drop_table(importer.name())
        # A longer name is that of a file which is still being written.
        notes = lake.cluster.folder / "store/cluster"
        wait_until(lambda: list(notes.glob("mounts-" + "?" * 32)), "a sweep to see the table")
        lake.cluster.coordinators[0].kill()
        mount(bare.name)
        if mount_point == "with a stray folder":
            (root / "stray").mkdir()
        lake.cluster.add_coordinator()
        assert (lake.run(f"ALTER TABLE t {EXPIRE}"), missing(all_files)) == ("CORRUPT_FILE", set())
        mount(disk)
        assert (lake.run(f"ALTER TABLE t {EXPIRE}"), missing(all_files)) == ("complete", all_files - imported)
