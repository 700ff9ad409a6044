"""What a metastore, or a table's own metadata, does not show of the table."""

import duckdb
import pyarrow as pa
import pytest

from harness.known_issues import outcome, scene
from harness.tables.footers import BINARY, I32, File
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/tables-legacy-array-of-maps.md")
def test_an_array_of_maps_in_two_levels_is_read(new_cluster, tables):
    with scene():
        maps = pa.list_(pa.field("element", pa.map_(pa.int32(), pa.int32()), nullable=False))
        file = File({"id": [1], "g": pa.array([[[(1, 2)]]], maps)}, store_schema=False)
        repetition, name, repeated = 3, 4, 2
        assert file.schema.pop(3)[name][1] == b"list"
        file.schema[3] |= {repetition: [I32, repeated], name: [BINARY, b"array"]}
        (tables / "t").mkdir()
        (tables / "t" / "0.parquet").write_bytes(bytes(file))
        assert duckdb.sql(f"SELECT id FROM '{tables}/t/0.parquet'").fetchall() == [(1,)]
        client = new_cluster(tables).start(1, 1).client()
    assert outcome(client, "SELECT id, g[1][1] FROM t") == [(1, 2)]
