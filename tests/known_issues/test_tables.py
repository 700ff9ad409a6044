"""What a metastore, or a table's own metadata, does not show of the table."""

from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import QueryFailed
from harness.known_issues import outcome, scene
from harness.tables.iceberg import NAMESPACE, data_files, delete_positions, folder_catalog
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/tables-overwrite-that-fits-the-manifest.md")
def test_an_overwrite_that_keeps_the_figures_of_an_iceberg_manifest_is_noticed(new_cluster, tmp_path):
    with scene():
        catalog, tables = folder_catalog(tmp_path)
        table = catalog.create_table(f"{NAMESPACE}.t", pa.schema({"n": pa.int64()}))
        table.append(pa.table({"n": [1, 2]}))
        deletes = Path(delete_positions(table, data_files(table)[0], [0]).file_path.removeprefix("file://"))
        cluster = new_cluster(tables).start(1, 0)
        query = cluster.client().submit("TABLE t")["id"]
        old = pq.read_table(deletes)
        pq.write_table(pa.table([old["file_path"], [1]], schema=old.schema), deletes, compression="zstd")
        cluster.add_worker()

    try:
        assert cluster.client().result(query).rows == [(2,)]
    except QueryFailed as failure:
        with scene():
            assert failure.code == "SNAPSHOT_GONE"
