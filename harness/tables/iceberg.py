"""Iceberg tables, written by pyiceberg: in a folder, or behind the S3 service's REST catalog."""

import uuid
from collections.abc import Sequence
from pathlib import Path
from unittest import mock

import boto3
import pyarrow as pa
import pyarrow.parquet as pq
from pyiceberg.catalog import Catalog
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.io.pyarrow import (
    PyArrowFileIO,
    compute_statistics_plan,
    data_file_statistics_from_parquet_metadata,
    parquet_path_to_id_mapping,
    schema_to_pyarrow,
)
from pyiceberg.manifest import (
    DataFile,
    DataFileContent,
    FileFormat,
    ManifestContent,
    ManifestFile,
    ManifestWriterV2,
    write_manifest_list,
)
from pyiceberg.partitioning import PartitionSpec
from pyiceberg.schema import Schema
from pyiceberg.table import Table
from pyiceberg.table.metadata import new_table_metadata
from pyiceberg.table.snapshots import Snapshot
from pyiceberg.table.sorting import UNSORTED_SORT_ORDER
from pyiceberg.typedef import Record

from ..services.s3 import CREDENTIALS, S3

NAMESPACE = "tables"
POSITION_DELETES = pa.schema(
    pa.field(name, kind, False, {"PARQUET:field_id": id})
    for name, kind, id in [("file_path", pa.string(), "2147483546"), ("pos", pa.int64(), "2147483545")]
)


def folder_catalog(folder: Path) -> tuple[Catalog, Path]:
    """A catalog for the writer, and the folder for --tables in which the tables of `NAMESPACE` appear."""
    tables = folder / NAMESPACE
    tables.mkdir(parents=True)
    catalog = SqlCatalog("writer", uri=f"sqlite:///{folder}/catalog.db", warehouse=f"file://{folder}")
    catalog.create_namespace(NAMESPACE, {"location": f"file://{tables}"})
    return catalog, tables


def rest_catalog(s3: S3, allows_ddl: bool = True) -> tuple[Catalog, str, dict[str, str]]:
    """A fresh warehouse: a catalog for the writer, the URL for --tables, and the variables that coordinators need."""
    key, secret = CREDENTIALS.values()
    region, bucket = s3.env["AWS_REGION"], f"warehouse-{uuid.uuid4().hex[:12]}"
    keys = {"aws_access_key_id": key, "aws_secret_access_key": secret}
    boto3.client("s3tables", endpoint_url=s3.endpoint, region_name=region, **keys).create_table_bucket(name=bucket)
    files = {"s3.endpoint": s3.endpoint, "s3.region": region, "s3.access-key-id": key, "s3.secret-access-key": secret}
    credential, warehouse = f"{key}:{secret}", f"s3://{bucket}"
    login = {"credential": credential, "oauth2-server-uri": f"{s3.catalog_url}/v1/oauth/tokens"}
    catalog = RestCatalog("writer", uri=s3.catalog_url, warehouse=warehouse, **login, **files)
    catalog.create_namespace(NAMESPACE)
    url = f"{s3.catalog_url}?warehouse={warehouse}" + "&allow-unsafe-ddl=true" * allows_ddl
    return catalog, url, {"ICEBERG_CREDENTIAL": credential}


def data_files(table: Table) -> list[DataFile]:
    """Oldest first."""
    manifests = [m for m in table.current_snapshot().manifests(table.io) if m.content == ManifestContent.DATA]
    entries = [entry for manifest in manifests for entry in manifest.fetch_manifest_entry(table.io)]
    return [entry.data_file for entry in sorted(entries, key=lambda entry: entry.sequence_number)]


def append_files(
    table: Table, parts: Sequence[tuple[Sequence, list[dict]]], metrics: str, **claims: object
) -> list[DataFile]:
    """Commits a file of tiny row groups for each partition and its rows.

    `metrics` says which statistics the manifest records, and `claims` replace some of them.
    """
    schema, files = table.schema(), []
    plan = compute_statistics_plan(schema, {"write.metadata.metrics.default": metrics})
    for partition, rows in parts:
        footers: list[pq.FileMetaData] = []
        data = pa.Table.from_pylist(rows, schema_to_pyarrow(schema))
        basics = _write(table, "rows", data, store_decimal_as_integer=True, metadata_collector=footers)
        found = data_file_statistics_from_parquet_metadata(footers[0], plan, parquet_path_to_id_mapping(schema))
        description = basics | found.to_serialized_dict() | {"partition": Record(*partition)} | claims
        files.append(DataFile.from_args(content=DataFileContent.DATA, **description))
        files[-1].spec_id = table.spec().spec_id
    _commit(table, files)
    return files


def delete_positions(table: Table, file: DataFile, positions: Sequence[int], **description: object) -> DataFile:
    rows = pa.table({"file_path": [file.file_path] * len(positions), "pos": sorted(positions)}, POSITION_DELETES)
    content = DataFileContent.POSITION_DELETES
    return _commit_deletes(table, rows, file.spec_id, content=content, partition=file.partition, **description)


def delete_equal(table: Table, keys: dict[str, list], partition: Sequence = ()) -> DataFile:
    schema = table.schema().select(*keys)
    rows, ids = pa.table(keys, schema_to_pyarrow(schema)), [field.field_id for field in schema.fields]
    content = DataFileContent.EQUALITY_DELETES
    return _commit_deletes(
        table, rows, table.spec().spec_id, content=content, partition=Record(*partition), equality_ids=ids
    )


def commit_files(table: Table, files: Sequence[bytes], folder: str = "data", **description: object) -> list[DataFile]:
    """Commits these bytes as data files of an unpartitioned table, or as whatever `description` says."""
    description = {"content": DataFileContent.DATA, "file_format": FileFormat.PARQUET, "record_count": 1} | description
    added = []
    for contents in files:
        output = table.io.new_output(f"{table.location()}/{folder}/{uuid.uuid4()}.parquet")
        with output.create() as stream:
            stream.write(contents)
        sizes = {"file_path": output.location, "file_size_in_bytes": len(contents), "partition": Record()}
        added.append(DataFile.from_args(**sizes | description))
        added[-1].spec_id = table.spec().spec_id
    writer = ManifestWriterV2 if description["content"] == DataFileContent.DATA else DeleteManifestWriter
    with mock.patch("pyiceberg.manifest.ManifestWriterV2", writer):
        _commit(table, added)
    return added


def write_only_snapshot(
    folder: Path, location: str, schema: Schema, spec: PartitionSpec, manifests: list[ManifestFile]
) -> None:
    """Makes a table in `folder` of manifests that were written for snapshot 1, with paths below `location`."""
    listing = PyArrowFileIO().new_output(str(folder / "metadata/snap.avro"))
    with write_manifest_list(2, listing, 1, None, 1, "deflate") as writer:
        writer.add_manifests(manifests)
    current = Snapshot(snapshot_id=1, sequence_number=1, manifest_list=f"{location}/metadata/snap.avro")
    rows = sum(it.added_rows_count + it.existing_rows_count for it in manifests if it.content == ManifestContent.DATA)
    snapshots = [current.model_dump() | {"summary": {"operation": "append", "total-records": str(rows)}}]
    state = {"snapshots": snapshots, "current-snapshot-id": 1, "last-sequence-number": 1}
    metadata = new_table_metadata(schema, spec, UNSORTED_SORT_ORDER, location)
    metadata = type(metadata).model_validate(metadata.model_dump() | state)
    (folder / "metadata/v1.metadata.json").write_text(metadata.model_dump_json())


class DeleteManifestWriter(ManifestWriterV2):
    def content(self) -> ManifestContent:
        return ManifestContent.DELETES

    @property
    def _meta(self) -> dict[str, str]:
        return super()._meta | {"content": "deletes"}


def _commit_deletes(table: Table, rows: pa.Table, spec_id: int, **description: object) -> DataFile:
    """pyiceberg deletes only by rewriting data files, so its append is made to write a manifest of deletes."""
    file = DataFile.from_args(**_write(table, "deletes", rows) | description)
    file.spec_id = spec_id
    with mock.patch("pyiceberg.manifest.ManifestWriterV2", DeleteManifestWriter):
        _commit(table, [file])
    return file


def _write(table: Table, prefix: str, rows: pa.Table, **options: object) -> dict[str, object]:
    """Returns what every manifest says of a file."""
    output = table.io.new_output(f"{table.location()}/data/{prefix}-{uuid.uuid4()}.parquet")
    with output.create() as stream:
        pq.write_table(rows, stream, row_group_size=3, **options)
    sizes = {"record_count": len(rows), "file_size_in_bytes": len(output)}
    return {"file_path": output.location, "file_format": FileFormat.PARQUET} | sizes


def _commit(table: Table, files: Sequence[DataFile]) -> None:
    """All of one partition spec. pyiceberg would give their manifest the table's latest."""
    spec = table.specs()[files[0].spec_id]
    with (
        mock.patch.object(type(table.metadata), "spec", lambda _: spec),
        table.transaction() as transaction,
        transaction.update_snapshot().fast_append() as append,
    ):
        for file in files:
            append.append_data_file(file)
