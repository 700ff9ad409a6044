"""What a deletion of files cannot know of other tables."""

import json

import pytest

from harness.known_issues import scene
from harness.workloads.lake import ALWAYS, Lake, lake_cluster
from harness.workloads.shared_files import import_files, needed_files, on_disk
from tests.test_shared_files import EXPIRE, ONE, create, create_in_warehouse, deny, load, missing


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-import-races-a-deletion.md")
def test_files_that_are_imported_while_their_purge_is_on_its_way_stay(tmp_path, iceberg_rest):
    def import_first(request):
        import_files(create(lake, "u"), source)
        imported.update(needed_files([load(lake, "u")]))
        return request.forward()

    iceberg_rest.clear()
    with scene(), lake_cluster(tmp_path, iceberg_rest.url) as own:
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/tables-snapshot-without-a-manifest-list.md")
def test_a_table_with_a_snapshot_without_a_manifest_list_is_read_and_dropped(tmp_path, iceberg_rest):
    with scene(), lake_cluster(tmp_path, iceberg_rest.url) as own:
        table = create(lake := Lake(*own, iceberg_rest.pyiceberg()), "t", properties={"format-version": "1"})
        table.append(ONE), table.append(ONE)
        metadata = json.loads((file := on_disk(table.metadata_location)).read_text())
        metadata["snapshots"][0]["manifests"] = [it.manifest_path for it in table.snapshots()[0].manifests(table.io)]
        del metadata["snapshots"][0]["manifest-list"]
        file.write_text(json.dumps(metadata))
        file.with_name(f".{file.name}.crc").unlink()
        endings = [lake.run("TABLE t"), lake.run("DROP TABLE t")]
    assert endings == ["complete"] * 2


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/writes-expiry-without-the-disk-of-the-data.md"
)
def test_an_expiry_that_cannot_see_its_data_files_is_not_complete(tmp_path, iceberg_rest):
    iceberg_rest.clear()
    with scene(), lake_cluster(tmp_path, iceberg_rest.url) as own:
        lake = Lake(*own, iceberg_rest.pyiceberg())
        create(lake, "t", properties={"write.data.path": f"file://{tmp_path}/disk/t"}).append(ONE)
        lake.direct("TRUNCATE TABLE t")
        (tmp_path / "disk").rename(tmp_path / "away")
        ending = lake.run(f"ALTER TABLE t {EXPIRE}")
    assert ending != "complete"
