"""What a deletion of files cannot know of other tables."""

import pytest

from harness.known_issues import scene
from harness.workloads.lake import ALWAYS, Lake, lake_cluster
from harness.workloads.shared_files import import_files, needed_files
from tests.test_shared_files import EXPIRE, create, create_in_warehouse, deny, load, missing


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
