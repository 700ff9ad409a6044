"""A schema to write in, and ways to look at what was written without the engine."""

import json
import os
import subprocess
import uuid
from pathlib import Path
from typing import Any

from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.manifest import DataFile
from pyiceberg.table import StaticTable

from .. import paths
from ..clients.client import Client

EVERY_TYPE = """
    SELECT * FROM (VALUES
        (1, true, TINYINT '-3', 9007199254740993, REAL '1.5', nan(), 9.5, DECIMAL '-12345678901234567890.123456789',
            'é', repeat_text, X'00ff', DATE '1582-10-04', TIME '23:59:59.999', TIMESTAMP '1969-12-31 23:59:59.999',
            TIMESTAMP '2024-03-05 14:07:09.123 Europe/Paris', ARRAY[1, NULL], MAP(ARRAY['k'], ARRAY[ARRAY[0.5e0]]),
            CAST(ROW(1, ARRAY[ROW('x')]) AS ROW(a integer, b array(ROW(c varchar))))),
        (2, false, TINYINT '4', -1, REAL '-0.0', -infinity(), -0.1, 0,
            '', 'b', X'', DATE '9999-12-31', TIME '00:00:00', TIMESTAMP '2300-01-01 00:00:00',
            TIMESTAMP '1900-01-01 00:00:00 UTC', ARRAY[], MAP(),
            CAST(ROW(NULL, NULL) AS ROW(a integer, b array(ROW(c varchar)))))
    ) AS t(id, truth, tiny, big, single, twice, small, huge, short, long, bytes, day, clock, moment,
        instant, list, lookup, nested)
""".replace("repeat_text", "lpad('', 200, 'zé')")


class Place:
    """A fresh schema of a catalog, in which statements run. `url` is a REST catalog's, or a warehouse's on disk."""

    def __init__(self, client: Client, catalog: str, url: str):
        self.client, self.catalog, self.schema, self.url = client, catalog, f"s{uuid.uuid4().hex[:12]}", url
        self.run(f"CREATE SCHEMA {self.schema}")

    def submit(self, sql: str, **options: Any) -> dict:
        return self.client.submit(sql, catalog=self.catalog, schema=self.schema, **options)

    def run(self, sql: str, **options: Any) -> list[tuple]:
        return self.client.result(self.submit(sql, **options)["id"]).rows

    def metadata_file(self, table: str) -> str:
        if not self.url.startswith("warehouse:"):
            return RestCatalog("reader", uri=self.url).load_table((self.schema, table)).metadata_location
        records = sorted(Path(self.url.removeprefix("warehouse:"), "_catalog").glob("*.json"))
        edits = [edit.get("set", {}) for record in records for edit in json.loads(record.read_text())["edits"]]
        return [it for it in edits if (it.get("schema"), it.get("name")) == (self.schema, table)][-1]["pointer"][
            "metadata"
        ]

    def iceberg(self, table: str) -> StaticTable:
        """As PyIceberg reads it."""
        return StaticTable.from_metadata(self.metadata_file(table))


def named_files(table: StaticTable) -> set[str]:
    """The data files of all its snapshots, by the last two parts of their paths."""
    tasks = (
        task for snapshot in table.snapshots() for task in table.scan(snapshot_id=snapshot.snapshot_id).plan_files()
    )
    return {"/".join(task.file.file_path.split("/")[-2:]) for task in tasks}


def live_files(table: StaticTable) -> list[DataFile]:
    """The data files and delete files of its current snapshot."""
    snapshot = table.current_snapshot()
    manifests = snapshot.manifests(table.io) if snapshot else []
    return [entry.data_file for manifest in manifests for entry in manifest.fetch_manifest_entry(table.io)]


def data_files(table: StaticTable) -> set[str]:
    """Whatever lies among the data of a table on disk, by the last two parts of each path."""
    data = Path(table.location().removeprefix("file:"), "data")
    return {f"{Path(folder).name}/{name}" for folder, _, names in os.walk(data) for name in names}


def stored_files(table: StaticTable) -> set[str]:
    """The names of all the files of a table on disk, but for its metadata files and Hadoop's checksums."""
    names = (name for _, _, names in os.walk(table.location().removeprefix("file:")) for name in names)
    return {name for name in names if not name.endswith((".json", ".crc"))}


def reachable_files(table: StaticTable) -> set[str]:
    """The names of the manifest lists, manifests, data files and delete files that its snapshots have."""
    manifests = [manifest for snapshot in table.snapshots() for manifest in snapshot.manifests(table.io)]
    files = [entry.data_file.file_path for manifest in manifests for entry in manifest.fetch_manifest_entry(table.io)]
    lists = [snapshot.manifest_list for snapshot in table.snapshots()]
    return {Path(path).name for path in lists + [manifest.manifest_path for manifest in manifests] + files}


def init_warehouse(url: str, *options: str, env: dict[str, str] | None = None) -> subprocess.CompletedProcess[str]:
    """Runs `holdfast init`."""
    command = [str(paths.BINARY), "init", url, *options]
    return subprocess.run(command, env=os.environ | (env or {}), capture_output=True, text=True, check=False)
