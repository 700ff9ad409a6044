"""Tables that have imported files, and that the deletion gate passes over."""

import pyarrow as pa
import pytest

from harness.known_issues import scene
from harness.workloads.lake import Lake, lake_cluster
from harness.workloads.shared_files import import_files, needed_files, on_disk


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-unreadable-importer-in-a-folder.md")
@pytest.mark.parametrize("fault", ["moved", "damaged"])
def test_an_importer_in_a_folder_of_tables_keeps_its_files(fault, tmp_path, tables, iceberg_rest):
    iceberg_rest.clear()
    with lake_cluster(tmp_path / "cluster", iceberg_rest.url, more_catalogs=[f"files={tables}"]) as own:
        with scene():
            lake, rows = Lake(*own, iceberg_rest.pyiceberg()), pa.table({"n": [1]})
            folder = (tmp_path if fault == "moved" else tables) / "u"
            lake.other.create_table((lake.schema, "t"), rows.schema).append(rows)
            importer = lake.other.create_table((lake.schema, "u"), rows.schema, location=f"file://{folder}")
            import_files(importer, lake.table())
            lake.other.drop_table(importer.name())
            [imported] = [file for file in needed_files([importer]) if file.suffix == ".parquet"]
            if fault == "moved":
                folder.rename(tables / "u")
            else:
                on_disk(importer.metadata_location).write_text("{")
            lake.direct("TRUNCATE TABLE t")
            lake.run("ALTER TABLE t EXECUTE expire_snapshots(retention_threshold => '0s')")
        assert imported.exists()
