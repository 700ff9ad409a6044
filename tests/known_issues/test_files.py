"""What no client can keep apart from a deletion of files."""

import pytest

from harness.known_issues import scene
from harness.workloads.lake import Lake, lake_cluster
from harness.workloads.shared_files import import_files, needed_files
from tests.test_shared_files import create, load, missing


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
