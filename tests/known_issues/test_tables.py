"""What a metastore, or a table's own metadata, does not show of the table."""

import json
from collections.abc import Callable
from pathlib import Path

import boto3
import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyiceberg.table import Table

from harness.known_issues import outcome, scene
from harness.services import emulators
from harness.services.s3 import BUCKET
from harness.tables.footers import BINARY, I32, File
from harness.tables.iceberg import NAMESPACE, folder_catalog
from tests.catalogs.test_clouds import PARQUET


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/tables-hive-rename-in-a-bucket.md")
def test_a_table_that_is_half_way_through_a_rename_in_a_bucket_gives_all_rows_or_an_error(new_cluster, s3, tmp_path):
    with scene(), emulators.moto(tmp_path) as endpoint:
        (tmp_path / "t").mkdir()
        for n in range(4):
            pq.write_table(pa.table({"n": [n]}), tmp_path / "t" / f"{n}.parquet")
        location, keys = s3.upload(tmp_path / "t"), {"aws_access_key_id": "any", "aws_secret_access_key": "any"}
        glue = boto3.client("glue", endpoint_url=endpoint, region_name="eu-west-1", **keys)
        folder = PARQUET | {"Location": location, "Columns": [{"Name": "n", "Type": "bigint"}]}
        glue.create_database(DatabaseInput={"Name": "db"})
        glue.create_table(
            DatabaseName="db", TableInput={"Name": "t", "TableType": "MANAGED_TABLE", "StorageDescriptor": folder}
        )
        settings = {"catalog": f"glue=glue://eu-west-1?endpoint={endpoint}"}
        client = new_cluster(None, env=s3.env, coordinator=settings).start(1, 1).client()
        assert outcome(client, "SELECT count(*) FROM glue.db.t") == [(4,)]

        old = location.removeprefix(f"s3://{BUCKET}/")
        for file in (f"{old}/0.parquet", f"{old}/1.parquet"):
            s3.client.copy_object(Bucket=BUCKET, CopySource=f"{BUCKET}/{file}", Key=file.replace(old, f"{old}_renamed"))
            s3.client.delete_object(Bucket=BUCKET, Key=file)
        found = outcome(client, "SELECT count(*) FROM glue.db.t")

    assert found != [(2,)]


def path_of(url: str) -> Path:
    return Path(url.removeprefix("file://"))


def change_summary(table: Table, change: Callable[[dict], dict]) -> None:
    """Of its latest snapshot."""
    metadata = json.loads(path_of(table.metadata_location).read_text())
    metadata["snapshots"][-1]["summary"] = change(metadata["snapshots"][-1]["summary"])
    path_of(table.metadata_location).write_text(json.dumps(metadata))
    table.refresh()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/tables-whole-list-taken-for-cut.md")
def test_a_table_whose_total_java_has_left_too_high_is_read_after_pyiceberg_has_added_to_it(new_cluster, tmp_path):
    with scene():
        catalog, tables = folder_catalog(tmp_path)
        table = catalog.create_table(f"{NAMESPACE}.t", pa.schema({"n": pa.int64()}))
        table.append(pa.table({"n": [1]}))
        change_summary(table, lambda summary: summary | {"total-data-files": "2"})
        # One more property in the header, by which Java's lists are known.
        file = path_of(table.current_snapshot().manifest_list)
        file.write_bytes(file.read_bytes().replace(b"Obj\x01", b"Obj\x01\x02\x1ciceberg.schema\x00", 1))
        client = new_cluster(tables).start(1, 1).client()
        assert outcome(client, "SELECT sum(n) FROM t") == [(1,)]
        table.append(pa.table({"n": [2]}))
        assert table.scan().to_arrow().num_rows == 2

    assert outcome(client, "SELECT sum(n) FROM t") == [(3,)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/tables-cut-list-without-totals.md")
def test_a_manifest_list_that_was_cut_short_is_refused_though_its_snapshot_has_no_totals(new_cluster, tmp_path):
    """It has no parent either, and does not say what it has added."""
    with scene():
        catalog, tables = folder_catalog(tmp_path)
        for name in ("counted", "uncounted"):
            table = catalog.create_table(f"{NAMESPACE}.{name}", pa.schema({"n": pa.int64()}))
            table.append(pa.table({"n": [1]}))
            whole = (file := path_of(table.current_snapshot().manifest_list)).read_bytes()
            file.write_bytes(whole[: whole.index(whole[-16:]) + 16])
        change_summary(table, lambda summary: {"operation": summary["operation"]})
        client = new_cluster(tables).start(1, 1).client()
        assert outcome(client, "TABLE counted") == "CORRUPT_FILE"

    assert outcome(client, "TABLE uncounted") == "CORRUPT_FILE"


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
