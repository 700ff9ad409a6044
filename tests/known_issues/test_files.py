"""What upkeep and commits still remove too soon, or too late."""

import pytest

from harness.known_issues import scene
from harness.tables.iceberg import delete_equal
from harness.workloads.lake import Lake, lake_cluster
from harness.workloads.shared_files import on_disk
from tests.test_erasure import EXPIRE, holders
from tests.test_shared_files import create_in_warehouse

pytestmark = pytest.mark.xdist_group("known_files")


@pytest.fixture(scope="module")
def own(tmp_path_factory, iceberg_rest):
    folder = tmp_path_factory.mktemp("known-files")
    with lake_cluster(folder / "cluster", iceberg_rest.url, more_catalogs=[f"local=warehouse:{folder}/local"]) as own:
        yield own


@pytest.fixture
def lake(own, iceberg_rest) -> Lake:
    iceberg_rest.clear()
    return Lake(*own, iceberg_rest.pyiceberg())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-expiry-removes-a-new-tag.md")
def test_a_tag_that_is_made_while_an_expiry_commits_stays(lake):
    def tag(request):
        lake.table().manage_snapshots().create_tag(lake.table().history()[0].snapshot_id, "audit").commit()
        tagged.append(request)
        return request.forward()

    with scene():
        tagged = []
        lake.direct("CREATE TABLE t AS SELECT 1 AS n", "INSERT INTO t VALUES 2")
        lake.gateway.on("^POST .*remove-snapshots", tag)
        lake.run(f"ALTER TABLE t {EXPIRE}")
        assert tagged
    assert "audit" in lake.table().refs()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-metadata-files-go-by-count.md")
def test_a_metadata_file_that_another_table_is_registered_from_stays(lake):
    with scene():
        name, table = create_in_warehouse(lake, "WITH (max_previous_versions = 1)")
        lake.other.register_table((lake.schema, "t"), table.metadata_location)
        assert lake.contents() == {"t": [1]}
        lake.direct(*[f"INSERT INTO {name} VALUES 2"] * 2)
    assert on_disk(table.metadata_location).exists()


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/writes-compaction-keeps-an-erased-partition.md"
)
def test_one_compaction_erases_a_partition_that_equality_deletes_have_emptied(lake):
    with scene():
        lake.direct("CREATE TABLE t (n, mail) WITH (partitioning = ARRAY['mail']) AS VALUES (1, 'ann@'), (2, 'zoe@')")
        delete_equal(lake.table(), {"n": [2]}, ["zoe@"])
        assert lake.direct("ALTER TABLE t EXECUTE optimize", f"ALTER TABLE t {EXPIRE}", "TABLE t") == [(1, "ann@")]
    assert not holders(on_disk(lake.table().location()), "zoe@")
