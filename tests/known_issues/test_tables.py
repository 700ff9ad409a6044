"""What a metastore, or a table's own metadata, does not show of the table."""

import pyarrow as pa
import pytest

from harness.known_issues import outcome, scene
from harness.tables.iceberg import NAMESPACE, folder_catalog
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
