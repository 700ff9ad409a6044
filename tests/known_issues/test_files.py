"""What a deletion of files cannot know of other tables."""

import shutil

import pyarrow.parquet as pq
import pytest

from harness import wait_until
from harness.known_issues import Submission, scene
from harness.system.files import matches
from harness.workloads.lake import ALWAYS, Lake, lake_cluster
from harness.workloads.shared_files import import_files, needed_files, on_disk
from tests.faults.test_rest_commits import PUBLISH, kill_owner_at, replace_owner
from tests.test_shared_files import EXPIRE, ONE, create, create_in_warehouse, deny, load, missing
from tests.test_unreadable_tables import source_with_an_importer
from tests.test_valid_writes import read_beside_a_cascade_on_seaweedfs


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-import-races-a-deletion.md")
def test_files_that_are_imported_while_their_purge_is_on_its_way_stay(tmp_path, iceberg_rest):
    """The import outlasts the deletion delay."""

    def import_first(request):
        import_files(create(lake, "u"), source)
        imported.update(needed_files([load(lake, "u")]))
        return request.forward()

    iceberg_rest.clear()
    with scene(), lake_cluster(tmp_path, iceberg_rest.url, deletion_delay_seconds=0) as own:
        lake, imported = Lake(*own, iceberg_rest.pyiceberg()), set()
        lake.direct("CREATE TABLE t AS SELECT 1 AS n")
        source = lake.table()
        lake.gateway.on("^DELETE .*purgeRequested", import_first)
        assert lake.run("DROP TABLE t") == "complete"
        lake.wait_until_tidy()
        assert imported
    assert not missing(imported)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-down-catalog-stops-upkeep.md")
def test_a_catalog_that_cannot_be_listed_stops_no_expiry_in_another(tmp_path, iceberg_rest):
    with scene(), lake_cluster(tmp_path, iceberg_rest.url, more_catalogs=[f"local=warehouse:{tmp_path}/local"]) as own:
        lake = Lake(*own, iceberg_rest.pyiceberg())
        name, _ = create_in_warehouse(lake)
        lake.direct(f"DELETE FROM {name}")
        lake.gateway.on("^GET ", deny, ALWAYS)
        ending = lake.run(f"ALTER TABLE {name} {EXPIRE}")
    assert ending == "complete"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-private-name-awaits-a-lease.md")
def test_a_create_that_is_taken_over_and_denied_leaves_no_private_name(iceberg_rest, tmp_path):
    with scene(), lake_cluster(tmp_path / "cluster", iceberg_rest.url) as own:
        lake = Lake(*own, iceberg_rest.pyiceberg())
        query = kill_owner_at(lake, "CREATE TABLE t AS SELECT 1 AS n", PUBLISH, arrives=False)
        lake.gateway.on(PUBLISH, deny, ALWAYS)
        replace_owner(lake, lake.gateway.url, iceberg_rest.url)
        assert lake.ending(query) == "PERMISSION_DENIED"
        log = lake.cluster.coordinators[0].process.log
        wait_until(lambda: not lake.leftovers() or "files are kept" in log.read_text(), "a sweep")
        leftovers = lake.leftovers()
    assert leftovers == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-garbage-beside-stray-metadata.md")
def test_an_inserts_lost_files_go_though_its_table_has_left_the_catalog(iceberg_rest, tmp_path):
    def commit_and_unregister(request):
        [file] = folder.rglob("s*.parquet")
        file.with_name(lost).touch()
        answer = request.forward()
        lake.other.drop_table((lake.schema, "t"))
        return answer

    with scene(), lake_cluster(tmp_path / "cluster", iceberg_rest.url) as own:
        lake, lost = Lake(*own, iceberg_rest.pyiceberg()), "s9-t9-e9-a9_0.parquet"
        folder, ledger = on_disk(create(lake, "t").location()), lake.cluster.folder / "ledger"
        lake.gateway.on("^POST .*add-snapshot", commit_and_unregister)
        query = lake.submit("INSERT INTO t VALUES 1")
        assert lake.ending(query) == "complete"
        wait_until(lambda: not (ledger / "live" / query).exists(), "the write to be retired")
        wait_until(lambda: not list(ledger.glob(f"verdict/{query}.*")), "the write to be collected")
    assert not list(folder.rglob(lost))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-seaweedfs-cascade-and-a-reader.md")
def test_a_reader_outlasts_the_drop_of_its_schema_on_seaweedfs(new_cluster, s3):
    with scene():
        has_ended = lambda drop, _: drop["state"] == "complete"  # noqa: E731
        reader, _ = read_beside_a_cascade_on_seaweedfs(new_cluster, s3, has_ended)
        assert reader in ("complete", "SNAPSHOT_GONE")
    assert reader == "complete"


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/writes-unloadable-table-cannot-be-dropped.md"
)
def test_a_table_whose_folder_has_been_deleted_can_be_dropped(iceberg_rest, tmp_path):
    with scene(), lake_cluster(tmp_path / "cluster", iceberg_rest.url) as own:
        lake = Lake(*own, iceberg_rest.pyiceberg())
        shutil.rmtree(on_disk(create(lake, "t").location()))
        status = Submission(lake.cluster.coordinators[0].url, f"DROP TABLE lake.{lake.schema}.t").wait()
        lake.other.drop_table((lake.schema, "t"))
    assert status == 201


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-empty-mount-point-of-tables.md")
def test_an_importer_in_a_folder_of_tables_that_is_not_mounted_keeps_its_files(tmp_path, tables, iceberg_rest):
    """No coordinator has ever seen its disk."""

    iceberg_rest.clear()
    with scene(), lake_cluster(tmp_path / "cluster", iceberg_rest.url, more_catalogs=[f"files={tables}"]) as own:
        lake = Lake(*own, iceberg_rest.pyiceberg())
        importer, imported, _ = source_with_an_importer(lake, location=f"file://{tables}/u")
        lake.other.drop_table(importer.name())
        (tables / "u").rename(tmp_path / "away")
        lake.run(f"ALTER TABLE t {EXPIRE}")
    assert not missing(imported)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-vended-drop-leaves-files.md")
def test_with_vended_credentials_a_dropped_tables_files_go_though_the_coordinator_dies(tmp_path, iceberg_rest):
    """The catalog may not purge it, since it has imported a file."""

    iceberg_rest.clear()
    option = "?vended-credentials=true"
    with scene(), lake_cluster(tmp_path / "cluster", iceberg_rest.url + option, deletion_delay_seconds=0) as own:
        lake = Lake(*own, iceberg_rest.pyiceberg())
        pq.write_table(ONE, imported := tmp_path / "imported.parquet")
        create(lake, "t").add_files([str(imported)])
        lake.direct("INSERT INTO t VALUES 2")
        files = needed_files([lake.table()])
        query = kill_owner_at(lake, "DROP TABLE t", r"^DELETE \S*/tables/", arrives=True)
        replace_owner(lake, lake.gateway.url + option, iceberg_rest.url + option, retention_seconds=8)
        notes = lake.cluster.folder / "store" / "writes" / query
        wait_until(lambda: not matches(notes, "*"), "the collector's last look")
    assert missing(files) == files - {imported}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-expiry-cannot-give-a-tag-back.md")
def test_a_tag_that_is_made_during_an_expiry_stays_though_the_catalog_then_refuses_commits(tmp_path, iceberg_rest):
    def tag_first(request):
        lake.table().manage_snapshots().create_tag(lake.table().history()[0].snapshot_id, "audit").commit()
        lake.gateway.on("^POST ", deny, ALWAYS)
        return request.forward()

    iceberg_rest.clear()
    with scene(), lake_cluster(tmp_path, iceberg_rest.url) as own:
        lake = Lake(*own, iceberg_rest.pyiceberg())
        lake.direct("CREATE TABLE t AS SELECT 1 AS n", "CREATE OR REPLACE TABLE t AS SELECT 2 AS n")
        lake.gateway.on("^POST .*remove-snapshots", tag_first)
        assert lake.run(f"ALTER TABLE t {EXPIRE}") == "COMMIT_UNKNOWN"
        references = lake.table().refs()
    assert "audit" in references


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-hidden-table-comes-back.md")
def test_a_twin_that_another_cluster_hides_and_puts_back_has_its_files(tmp_path, iceberg_rest):
    iceberg_rest.clear()
    with scene(), lake_cluster(tmp_path, iceberg_rest.url, deletion_delay_seconds=0) as own:
        lake, holding = Lake(*own, iceberg_rest.pyiceberg()), f"holdfast_private_{'0' * 32}"
        lake.direct("CREATE TABLE t AS SELECT 1 AS n")
        files = needed_files([lake.other.register_table((lake.schema, "u"), lake.table().metadata_location)])
        lake.other.create_namespace(holding)
        lake.other.rename_table((lake.schema, "u"), (holding, "held"))
        assert lake.run("DROP TABLE t") == "complete"
        lake.wait_until_tidy()
    assert not missing(files)
