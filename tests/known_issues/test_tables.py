"""What a metastore, or a table's own metadata, does not show of the table."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.known_issues import outcome, scene
from harness.tables.iceberg import NAMESPACE, folder_catalog
from harness.workloads.writes import Place
from tests.test_manifest_lists import overcount_as_java_does


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/tables-high-totals-after-expiry.md")
def test_a_table_whose_total_is_too_high_is_read_after_javas_snapshot_has_expired(new_cluster, tmp_path):
    with scene():
        catalog, tables = folder_catalog(tmp_path)
        table = catalog.create_table(f"{NAMESPACE}.t", pa.schema({"n": pa.int64()}))
        table.append(pa.table({"n": [1]}))
        overcount_as_java_does(table)
        by_java = table.current_snapshot().snapshot_id
        table.append(pa.table({"n": [2]}))
        client = new_cluster(tables).start(1, 1).client()
        assert outcome(client, "SELECT sum(n) FROM t") == [(3,)]
        table.maintenance.expire_snapshots().by_id(by_java).commit()

    assert outcome(client, "SELECT sum(n) FROM t") == [(3,)]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/tables-import-after-a-name-is-used-again.md"
)
def test_an_import_fills_a_column_that_was_dropped_and_added_again(new_cluster, iceberg_rest, tmp_path):
    with scene():
        cluster = new_cluster(None, coordinator={"catalog": f"lake={iceberg_rest.url}"}).start(1, 1)
        place = Place(cluster.client(), "lake", iceberg_rest.url)
        for n in (1, 2):
            pq.write_table(rows := pa.table({"k": [n], "v": [n]}), tmp_path / f"{n}.parquet")
        table = iceberg_rest.pyiceberg().create_table((place.schema, "t"), rows.schema)
        table.add_files([str(tmp_path / "1.parquet")])
        place.run("ALTER TABLE t DROP COLUMN v")
        place.run("ALTER TABLE t ADD COLUMN v bigint")
        assert place.run("TABLE t") == [(1, None)]
        table.refresh().add_files([str(tmp_path / "2.parquet")])

    assert place.run("SELECT * FROM t ORDER BY k") == [(1, None), (2, 2)]
