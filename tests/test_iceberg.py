"""Iceberg tables that pyiceberg wrote, read through a real cluster."""

import datetime as dt
import json
import re
import shutil
import uuid
from decimal import Decimal
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyiceberg import transforms, types
from pyiceberg.manifest import FileFormat, ManifestFile, ManifestWriter, PartitionFieldSummary
from pyiceberg.table import Table
from pyiceberg.typedef import Record

from harness import Cluster, QueryFailed
from harness.cluster import DISTRIBUTE
from harness.tables.footers import File
from harness.tables.iceberg import (
    NAMESPACE,
    append_files,
    commit_files,
    data_files,
    delete_equal,
    delete_positions,
    folder_catalog,
)

SMALL_ROW_GROUPS = {"write.parquet.row-group-limit": "10"}


class Lake:
    code_of_missing_manifest = "CORRUPT_FILE"

    def __init__(self, catalog, folder: Path, client):
        self.catalog, self.folder, self.client = catalog, folder, client

    def create(self, schema: pa.Schema, **properties: str) -> Table:
        name = f"{NAMESPACE}.t{uuid.uuid4().hex[:8]}"
        return self.catalog.create_table(name, schema, properties=SMALL_ROW_GROUPS | properties)

    def rows(self, table: Table, sql: str) -> list[tuple]:
        """`{}` stands for the table."""
        return self.client.query(sql.format(table.name()[-1])).rows

    def ids(self, table: Table, where: str = "true") -> list[int]:
        return [id for (id,) in self.rows(table, f"SELECT id FROM {{}} WHERE {where} ORDER BY id")]

    def files_scanned(self, table: Table, where: str) -> int:
        plan = str(self.rows(table, f"EXPLAIN SELECT id FROM {{}} WHERE {where}"))
        return int(re.search(r"files=(\d+)", plan)[1])

    def failure(self, table: Table) -> QueryFailed:
        with pytest.raises(QueryFailed) as failure:
            self.rows(table, "SELECT * FROM {}")
        return failure.value


class LakePlannedByWorkers(Lake):
    # A worker cannot ask the catalog whether the snapshot has expired, as for a missing data file.
    code_of_missing_manifest = "SNAPSHOT_GONE"

    def files_scanned(self, table: Table, where: str) -> int:
        """The stage that reads manifests makes a row for each run of splits, and each of these files is one."""
        plan = str(self.rows(table, f"EXPLAIN ANALYZE SELECT id FROM {{}} WHERE {where}"))
        return 0 if "files=0" in plan else int(re.search(r"\(read manifests\).*?makes (\d+) rows", plan)[1])


PLANNERS = {
    "coordinator": (Lake, {"split_bytes": 1}),
    "workers": (LakePlannedByWorkers, {"split_bytes": "4MiB", "listed_files": 0}),
}


@pytest.fixture(scope="module", params=PLANNERS)
def lake(tmp_path_factory, request):
    """Once for each kind of node that may read a scan's manifests."""
    folder, (kind, settings) = tmp_path_factory.mktemp("iceberg"), PLANNERS[request.param]
    catalog, tables = folder_catalog(folder)
    with Cluster(folder / "cluster", tables, coordinator=DISTRIBUTE | settings) as cluster:
        yield kind(catalog, tables, cluster.start(workers=2).client())


def numbered(ids, **columns) -> pa.Table:
    return pa.table({"id": pa.array(ids, pa.int64()), **columns})


@pytest.mark.parametrize("version", ["1", "2"])
def test_every_type_and_every_commit_is_read(lake, version):
    values = {
        "flag": (pa.bool_(), True),
        "small": (pa.int32(), -7),
        "real": (pa.float32(), 1.5),
        "money": (pa.decimal128(20, 2), Decimal("-12.34")),
        "day": (pa.date32(), dt.date(1969, 12, 31)),
        "time": (pa.time64("us"), dt.time(1, 2, 3, 4)),
        "local": (pa.timestamp("us"), dt.datetime(2026, 1, 2, 3, 4, 5, 6)),
        "instant": (pa.timestamp("us", "UTC"), dt.datetime(2026, 1, 2, tzinfo=dt.UTC)),
        "text": (pa.string(), "Ünïcode, and longer than a bound"),
        "blob": (pa.binary(), b"\0\xff"),
        "list": (pa.list_(pa.string()), ["a", None]),
        "record": (pa.struct([("x", pa.int64())]), {"x": 1}),
        "map": (pa.map_(pa.string(), pa.int64()), [("k", 1)]),
    }
    data = numbered([1, 2], **{name: pa.array([value, None], kind) for name, (kind, value) in values.items()})
    table = lake.create(data.schema, **{"format-version": version})
    assert lake.ids(table) == []
    table.append(data)
    read = lake.client.query(f"SELECT * FROM {table.name()[-1]} ORDER BY id").table
    assert read.to_pylist() == data.to_pylist()
    table.delete("id = 1")
    assert lake.ids(table) == [2]


START = dt.datetime(1969, 12, 30)
DAY = "at >= TIMESTAMP '1970-01-02 00:00:00' AND at < TIMESTAMP '1970-01-03 00:00:00'"


@pytest.mark.parametrize(
    ("column", "transform", "where", "expected", "most_files"),
    [
        ("at", transforms.DayTransform(), DAY, range(12, 16), 1),
        ("at", transforms.HourTransform(), DAY, range(12, 16), 4),
        ("at", transforms.MonthTransform(), "at < TIMESTAMP '1969-12-31 00:00:00'", range(4), 2),
        ("at", transforms.YearTransform(), DAY, range(12, 16), 1),
        ("id", transforms.BucketTransform(8), "id IN (3, 30)", [3, 30], 2),
        ("id", transforms.TruncateTransform(10), "id BETWEEN 19 AND 20", [19, 20], 2),
        ("name", transforms.TruncateTransform(2), "name = 'n25'", [25], 1),
        ("name", transforms.BucketTransform(8), "name = 'n25'", [25], 1),
        ("name", transforms.IdentityTransform(), "name IS NULL", [39], 1),
    ],
    ids=str,
)
def test_partitions_prune_without_statistics(lake, column, transform, where, expected, most_files):
    times = [START + dt.timedelta(hours=6 * n) for n in range(40)]
    data = numbered(range(40), at=times, name=[f"n{n:02}" for n in range(39)] + [None])
    table = lake.create(data.schema, **{"write.metadata.metrics.default": "none"})
    with table.update_spec() as spec:
        spec.add_field(column, transform, "part")
    table.append(data)
    where = where.replace("at ", '"at" ')
    assert lake.ids(table, where) == list(expected)
    assert lake.files_scanned(table, where) <= most_files
    assert lake.ids(table) == list(range(40))


@pytest.mark.parametrize(
    ("name", "kind", "values"),
    [
        ("ship-to", pa.string(), ["Oslo", "Riga"]),
        ("2nd leg", pa.int64(), [1, 2]),
        ("money", pa.decimal128(20, 2), [Decimal("-12.34"), Decimal("0.01")]),
        ("day", pa.date32(), [dt.date(1969, 12, 31), dt.date(2026, 1, 2)]),
    ],
)
@pytest.mark.parametrize("codec", ["gzip", "zstd", "null"])
def test_a_partition_keeps_its_values_whatever_its_name(lake, name, kind, values, codec):
    data = numbered([0, 1, 2], **{name: pa.array([*values, None], kind)})
    table = lake.create(data.schema, **{"write.avro.compression-codec": codec})
    with table.update_spec() as spec:
        spec.add_identity(name)
    table.append(data)
    assert lake.rows(table, "SELECT * FROM {} ORDER BY id") == list(enumerate([*values, None]))
    assert lake.ids(table, f'"{name}" IS NOT NULL') == [0, 1]


def test_version_1_keeps_a_dropped_partition_field_and_is_read_all_the_same(lake):
    table = lake.create(numbered([], region=pa.array([], pa.string())).schema, **{"format-version": "1"})
    table.update_spec().add_identity("region").add_field("id", transforms.TruncateTransform(2), "pair").commit()
    table.append(numbered([0, 2], region=["a", "b"]))
    table.update_spec().remove_field("region").commit()
    table.append(numbered([4, 6], region=["a", "b"]))
    assert lake.ids(table) == [0, 2, 4, 6]
    assert lake.ids(table, "region = 'a'") == [0, 4]
    assert lake.ids(table, "region IS NULL") == []
    assert lake.files_scanned(table, "id = 6") == 1


def test_statistics_prune_and_ruled_out_manifests_are_not_read(lake):
    table = lake.create(numbered([], part=pa.array([], pa.int64())).schema)
    table.append(numbered([0, 1], part=[0, 0]))
    with table.update_spec() as spec:
        spec.add_identity("part")
    for part in (1, 2):
        table.append(numbered([10 * part], part=[part]))
    newest = table.current_snapshot().manifests(table.io)[0]
    Path(newest.manifest_path.removeprefix("file://")).unlink()

    assert lake.files_scanned(table, "part < 2 AND id < 5") == 1
    assert lake.ids(table, "part < 2") == [0, 1, 10]
    error = lake.failure(table)
    assert error.code == lake.code_of_missing_manifest and Path(newest.manifest_path).name in error.message


def test_a_partition_that_wrapped_round_is_not_ruled_out_with_its_manifest(lake):
    table = lake.create(pa.schema({"id": pa.int32()}))
    with table.update_spec() as spec:
        spec.add_field("id", transforms.TruncateTransform(10), "part")
    # Rounding the least integer down to a multiple of ten overflows.
    append_files(table, [([2**31 - 2], [{"id": -(2**31)}]), ([0], [{"id": 5}])], "none")
    assert lake.ids(table, "id < 0") == [-(2**31)]


@pytest.mark.parametrize("sign", [1, -1])
def test_an_hour_that_wrapped_round_rules_no_row_out(lake, sign):
    table = lake.create(pa.schema({"id": pa.int64(), "at": pa.timestamp("us")}))
    with table.update_spec() as spec:
        spec.add_field("at", transforms.HourTransform(), "part")
    # Iceberg's libraries count hours in 32 bits.
    hour, micros = sign * 2_500_000_000, 3_600_000_000
    parts = [([hour - sign * 2**32], [{"id": 1, "at": hour * micros}]), ([5], [{"id": 2, "at": 5 * micros}])]
    with mock.patch("pyiceberg.utils.datetime.to_human_hour", str):
        append_files(table, parts, "none")
    beyond = "> TIMESTAMP '2000-01-01'" if sign > 0 else "< TIMESTAMP '1900-01-01'"
    assert lake.ids(table, f"at {beyond}") == [1]


@pytest.mark.parametrize("partitioned", [False, True])
def test_bounds_of_uuids_in_signed_order_rule_nothing_out(lake, partitioned):
    low, high = b"\x01" * 16, b"\xf0" * 16
    table = lake.create(pa.schema({"id": pa.int64(), "key": pa.uuid()}))
    rows = [{"id": 1, "key": low}, {"id": 2, "key": high}]
    if partitioned:
        with table.update_spec() as spec:
            spec.add_identity("key")
        summary = PartitionFieldSummary.from_args(contains_null=False, lower_bound=high, upper_bound=low)
        with mock.patch("pyiceberg.manifest.construct_partition_summaries", return_value=[summary]):
            append_files(table, [([row["key"]], [row]) for row in rows], "none")
    else:
        append_files(table, [([], rows)], "none", lower_bounds={2: high}, upper_bounds={2: low})
    assert lake.ids(table, f"key = UUID '{uuid.UUID(bytes=low)}'") == [1]


def test_a_uuid_is_one_and_sixteen_fixed_bytes_are_not(lake):
    key = uuid.UUID(int=2**127 + 1)
    data = numbered([1], key=pa.array([key.bytes], pa.uuid()), digest=pa.array([key.bytes], pa.binary(16)))
    table = lake.create(data.schema)
    table.append(data)
    sql = (
        f"SELECT TRY_CAST(key AS varchar), typeof(digest) FROM {{}} WHERE key = UUID '{key}' AND digest = X'{key.hex}'"
    )
    assert lake.rows(table, sql) == [(str(key), "varbinary")]


def test_field_ids_are_those_of_parquets_own_schema(lake):
    row = {"id": 1, "record": {"x": 5}}
    table = lake.create(pa.Table.from_pylist([row]).schema)
    file = File(pa.Table.from_pylist([row], table.schema().as_arrow()))
    file.footer[5] = File(pa.Table.from_pylist([row])).footer[5]
    [added] = append_files(table, [([], [row])], "full", file_size_in_bytes=len(bytes(file)))
    Path(added.file_path.removeprefix("file://")).write_bytes(bytes(file))
    assert lake.rows(table, "SELECT id, record.x FROM {}") == [(1, 5)]


def test_new_permissions_of_its_files_fail_no_later_query(lake, new_cluster):
    table = lake.create(numbered([0], n=[0]).schema)
    append_files(table, [([], [{"id": id, "n": 1}]) for id in range(200)], "none")
    client = new_cluster(lake.folder, worker={"cores": 1}).start(workers=1).client()
    assert client.query(f"SELECT max(id) FROM {table.name()[-1]}").rows == [(199,)]
    for file in data_files(table):
        Path(file.file_path.removeprefix("file://")).chmod(0o444)
    assert client.query(f"SELECT sum(n) FROM {table.name()[-1]}").rows == [(200,)]


def test_columns_are_followed_by_id_through_schema_changes(lake):
    record = pa.array([{"x": 1, "y": 2}], pa.struct([("x", pa.int32()), ("y", pa.int32())]))
    data = numbered([1], a=["a"], b=["b"], reborn=["old"], n=pa.array([5], pa.int32()), record=record)
    table = lake.create(data.schema)
    table.append(data)
    for change in (
        lambda schema: schema.rename_column("a", "spare").delete_column("reborn").delete_column("record.y"),
        lambda schema: schema.rename_column("b", "a").update_column("n", types.LongType()),
        lambda schema: schema.rename_column("spare", "b").add_column("reborn", types.StringType()),
        lambda schema: schema.rename_column("record.x", "z").add_column(("record", "y"), types.IntegerType()),
    ):
        with table.update_schema() as schema:
            change(schema)
    new = {"id": 2, "a": "A", "b": "B", "reborn": "new", "n": 2**40, "record": {"z": 3, "y": 4}}
    table.append(pa.Table.from_pylist([new], table.schema().as_arrow()))

    assert lake.rows(table, "SELECT a, b, reborn, n, record FROM {} ORDER BY id") == [
        ("b", "a", None, 5, {"z": 1, "y": None}),
        ("A", "B", "new", 2**40, {"z": 3, "y": 4}),
    ]
    assert lake.ids(table, "a = 'b' AND reborn IS NULL AND n = 5") == [1]


def test_a_file_without_field_ids_needs_the_name_mapping(lake, tmp_path):
    data = numbered([1], old=["x"])
    pq.write_table(data, tmp_path / "imported.parquet")
    table = lake.create(data.schema)
    table.add_files([f"file://{tmp_path}/imported.parquet"])
    with table.update_schema() as schema:
        schema.rename_column("old", "new")
    assert lake.rows(table, "SELECT id, new FROM {}") == [(1, "x")]

    table.transaction().remove_properties("schema.name-mapping.default").commit_transaction()
    error = lake.failure(table)
    assert error.code == "NOT_SUPPORTED" and "imported.parquet" in error.message


@pytest.mark.parametrize("unit", ["ms", "us", "ns"])
def test_an_imported_file_is_found_though_its_bounds_are_in_its_own_unit(lake, unit):
    """As Spark's `add_files` records them."""
    times = pa.array([dt.datetime(2024, 6, 1)], pa.timestamp(unit))
    schema = numbered([1], at=times.cast(pa.timestamp("us"))).schema
    bounds = {2: times[0].value.to_bytes(8, "little")}
    table = imported(lake, schema, numbered([1], at=times), lower_bounds=bounds, upper_bounds=bounds)

    assert lake.ids(table, "at BETWEEN TIMESTAMP '2024-03-01' AND TIMESTAMP '2024-09-01'") == [1]


def test_fields_without_ids_within_a_column_need_the_name_mapping(lake):
    rows = numbered([1], r=[{"a": 5}])
    table = lake.create(rows.schema)
    fields = [field.with_metadata({"PARQUET:field_id": str(id)}) for id, field in enumerate(rows.schema, 1)]
    pq.write_table(rows.cast(pa.schema(fields)), file := pa.BufferOutputStream())
    commit_files(table, [file.getvalue().to_pybytes()])

    for condition in ("r.a = 5", "r = ROW(5)"):
        with pytest.raises(QueryFailed, match="field a has no id"):
            lake.ids(table, condition)


def imported(lake: Lake, schema: pa.Schema, rows: pa.Table, **entry) -> Table:
    """A table with a name mapping, and a file without ids."""
    table = lake.create(schema)
    mapping = {"schema.name-mapping.default": table.schema().name_mapping.model_dump_json()}
    table.transaction().set_properties(mapping).commit_transaction()
    pq.write_table(rows, file := pa.BufferOutputStream())
    commit_files(table, [file.getvalue().to_pybytes()], **entry)
    return table


@pytest.mark.parametrize("zone", [None, "UTC"])
def test_an_imported_file_of_nanoseconds_in_early_1970_is_not_pruned_by_its_unscaled_bounds(lake, zone):
    """They are 2054 as microseconds, which the other column really is in."""
    early = pa.array([dt.datetime(1970, 2, 1)], pa.timestamp("ns", zone))
    late = pa.array([early[0].value], pa.timestamp("us", zone))
    bounds = dict.fromkeys([2, 3], early[0].value.to_bytes(8, "little"))
    schema, rows = numbered([1], early=late, late=late).schema, numbered([1], early=early, late=late)
    table = imported(lake, schema, rows, lower_bounds=bounds, upper_bounds=bounds)

    assert lake.ids(table, "early = TIMESTAMP '1970-02-01'") == [1]
    assert lake.ids(table, "early < TIMESTAMP '1971-01-01' AND late > TIMESTAMP '2050-01-01'") == [1]
    table.append(numbered([2], early=(now := pa.array([dt.datetime(2024, 6, 1)], late.type)), late=now))
    assert lake.files_scanned(table, "late BETWEEN TIMESTAMP '2024-01-01' AND TIMESTAMP '2025-01-01'") == 1


def test_an_imported_file_is_found_though_its_statistics_of_text_are_wrong(lake):
    """Old releases of pyarrow give categories such statistics, and importers copy them."""
    rows, bounds = numbered([1, 2, 3], word=["m", "a", None]), {2: b"m"}
    claims = {"lower_bounds": bounds, "upper_bounds": bounds, "null_value_counts": {2: 0}}
    table = imported(lake, rows.schema, rows, folder="imported", **claims)

    assert lake.ids(table, "word = 'a' OR word IS NULL") == [2, 3]


def test_an_imported_file_is_found_though_its_bounds_are_in_its_own_scale(lake):
    wide, narrow = (numbered([1], amount=pa.array([Decimal(11)], pa.decimal128(8 + scale, scale))) for scale in (4, 2))
    bounds = {2: (1100).to_bytes(2, "big")}
    table = imported(lake, wide.schema, narrow, lower_bounds=bounds, upper_bounds=bounds)
    assert lake.ids(table, "amount > 10") == [1]


@pytest.mark.parametrize("within", [False, True])
@pytest.mark.parametrize(
    ("mapped", "stored", "expected"),
    [
        (["username"], {"userName": 1}, [1]),
        (["name"], {"Name": 1, "name": 2}, [2]),
        (["name", "Name"], {"Name": 1}, [None, 1]),
    ],
)
def test_a_mapped_name_is_found_in_other_capitals_unless_they_tell_two_apart(lake, within, mapped, stored, expected):
    """Trino's `migrate` maps the names of Hive's metastore, which are in lower case."""

    def rows(fields: dict) -> pa.Table:
        return pa.Table.from_pylist([{"record": fields} if within else fields])

    table = imported(lake, rows(dict.fromkeys(mapped, 0)).schema, rows(stored))
    [row] = lake.rows(table, "SELECT record.* FROM {}" if within else "TABLE {}")
    assert list(row) == expected


@pytest.mark.parametrize("within", ["", "record."])
def test_a_file_with_two_names_of_one_column_is_refused(lake, tmp_path, within):
    data = numbered([1], dropped=["wrong"], kept=["right"], record=[{"dropped": "wrong", "kept": "right"}])
    pq.write_table(data, tmp_path / "imported.parquet")
    table = lake.create(data.schema)
    table.add_files([f"file://{tmp_path}/imported.parquet"])
    table.update_schema().delete_column(f"{within}dropped").commit()
    table.update_schema().rename_column(f"{within}kept", "dropped").commit()
    error = lake.failure(table)
    assert "dropped and kept" in error.message and "imported.parquet" in error.message
    assert lake.ids(table) == [1]


def test_fields_within_lists_and_maps_are_followed_by_id(lake):
    item, kind = {"x": 1, "y": 2}, pa.struct({"x": pa.int32(), "y": pa.int32()})
    data = numbered([1], l=pa.array([[item]], pa.list_(kind)), m=pa.array([[("k", item)]], pa.map_(pa.string(), kind)))
    table = lake.create(data.schema)
    table.append(data)
    for parent in [("l", "element"), ("m", "value")]:
        table.update_schema().delete_column((*parent, "y")).commit()
        table.update_schema().rename_column((*parent, "x"), "y").commit()
        table.update_schema().add_column((*parent, "x"), types.IntegerType()).commit()
    now = {"y": 1, "x": None}
    assert lake.rows(table, "SELECT l, m FROM {}") == [([now], [("k", now)])]
    assert lake.rows(table, "SELECT m['k'] FROM {}") == [(now,)]


def test_a_field_that_is_read_without_its_struct_is_followed_by_id(lake):
    kind = pa.struct({"inner": pa.struct({"x": pa.int32(), "y": pa.int32()})})
    data = numbered([1, 2, 3], s=pa.array([{"inner": {"x": 1, "y": 2}}, {"inner": None}, None], kind))
    table = lake.create(data.schema)
    table.append(data)
    table.update_schema().delete_column("s.inner.y").commit()
    table.update_schema().rename_column("s.inner.x", "y").commit()
    table.update_schema().update_column("s.inner.y", types.LongType()).commit()
    table.update_schema().add_column(("s", "inner", "x"), types.IntegerType()).commit()
    table.update_schema().rename_column("s.inner", "part").rename_column("s", "t").commit()
    assert lake.rows(table, "SELECT t.part.y, t.part.x FROM {} ORDER BY id") == [(1, None), (None, None), (None, None)]
    assert lake.ids(table, "t.part.y = 1 AND t.part.x IS NULL") == [1]
    assert lake.ids(table, "t.part IS NULL") == [2, 3]


def test_position_deletes_apply_across_row_groups(lake):
    table = lake.create(numbered([]).schema)
    table.append(numbered(range(50)))
    table.append(numbered(range(50, 100)))
    first, second = data_files(table)
    delete_positions(table, first, [0, 9, 10, 33, 49])
    delete_positions(table, first, [33, 34])
    delete_positions(table, second, [1])
    live = sorted(set(range(100)) - {0, 9, 10, 33, 34, 49, 51})
    assert lake.ids(table) == live
    assert lake.ids(table, "id >= 30") == [id for id in live if id >= 30]
    assert lake.rows(table, "SELECT count(*), min(id) FROM {}") == [(93, 1)]


def test_a_delete_that_is_filed_under_a_later_spec_applies_to_the_file_that_it_names(lake):
    """As DuckDB 1.5.5 writes it."""
    table = lake.create(numbered([0], part=[7]).schema)
    table.append(numbered([1, 2], part=[7, 7]))
    with table.update_spec() as spec:
        spec.add_identity("part")
    table.append(numbered([3], part=[5]))
    old, new = data_files(table)
    misfiled = SimpleNamespace(file_path=old.file_path, spec_id=new.spec_id, partition=new.partition)
    bounds = {2147483646: old.file_path.encode()}
    delete_positions(table, misfiled, [0], lower_bounds=bounds, upper_bounds=bounds)
    assert (lake.ids(table), lake.ids(table, "part = 7")) == ([2, 3], [2])


@pytest.mark.parametrize("names_its_file", [True, False])
def test_a_delete_without_the_partition_of_its_manifests_spec_is_read_if_it_names_its_file(lake, names_its_file):
    table = lake.create(numbered([0], part=[7]).schema)
    table.append(numbered([1, 2], part=[7, 7]))
    with table.update_spec() as spec:
        spec.add_identity("part")
    [old], listed = data_files(table), ManifestFile.from_args
    latest = {"partition_spec_id": table.spec().spec_id}
    bounds = {2147483646: old.file_path.encode()} if names_its_file else {}
    with mock.patch.object(ManifestFile, "from_args", lambda **fields: listed(**fields | latest)):
        delete_positions(table, old, [0], lower_bounds=bounds, upper_bounds=bounds)
    if names_its_file:
        assert lake.ids(table) == [2]
    else:
        with pytest.raises(QueryFailed, match="lack the partition"):
            lake.ids(table)


def test_a_delete_applies_although_its_manifests_header_has_a_later_spec(lake):
    table = lake.create(numbered([0], part=[7]).schema)
    table.append(numbered([1, 2], part=[7, 7]))
    with table.update_spec() as spec:
        spec.add_identity("part")
    said = ManifestWriter._meta.fget
    latest = {"partition-spec": json.dumps([field.model_dump() for field in table.spec().fields])}
    with mock.patch.object(ManifestWriter, "_meta", property(lambda writer: said(writer) | latest)):
        delete_positions(table, data_files(table)[0], [0])
    assert lake.ids(table) == [2]


def test_equality_deletes_apply_to_older_rows_in_their_scope(lake):
    def rows(ids):
        return numbered(ids, part=[id % 2 for id in ids], key=[("a", "b", None)[id % 3] for id in ids])

    table = lake.create(rows([0]).schema)
    with table.update_spec() as spec:
        spec.add_identity("part")
    table.append(rows(range(12)))
    delete_equal(table, {"key": ["a"]}, partition=[0])
    assert lake.ids(table) == [1, 2, 3, 4, 5, 7, 8, 9, 10, 11]

    with table.update_spec() as spec:
        spec.remove_field("part")
    delete_equal(table, {"part": [1, 0], "key": [None, "b"]})
    table.append(rows([16, 17, 18]))
    with table.update_schema() as schema:
        schema.delete_column("key")
    assert lake.ids(table) == [1, 2, 3, 7, 8, 9, 16, 17, 18]
    assert lake.ids(table, "part = 1") == [1, 3, 7, 9, 17]
    assert lake.rows(table, "SELECT count(*) FROM {}") == [(9,)]


def test_an_equality_delete_tells_apart_texts_that_are_not_utf8(lake):
    keys = pa.array([b"a", b"m\xfc", b"m\xe4", b"z"]).view(pa.string())
    rows = numbered(range(4), key=keys)
    table = lake.create(rows.schema)
    table.append(rows)
    delete_equal(table, {"key": keys.take([0, 1, 3])})
    assert lake.rows(table, "SELECT id, key FROM {}") == [(2, "m\ufffd")]


def test_upserts_of_many_commits_leave_the_last_row_of_each_key(lake):
    def rows(ids):
        return numbered(ids, part=[id % 2 for id in ids], key=[id % 10 for id in ids])

    table = lake.create(rows([0]).schema)
    with table.update_spec() as spec:
        spec.add_identity("part")
    table.append(rows(range(10)))
    newest = list(range(10))
    for id in [13, 24, 33, 40, 57, 64, 73]:
        delete_equal(table, {"key": [id % 10]}, partition=[id % 2])
        table.append(rows([id]))
        newest[id % 10] = id
        # The newest files first, so that a worker's table of keys must later grow by older deletes.
        assert lake.ids(table, "id >= 30") == sorted(id for id in newest if id >= 30)
        assert lake.ids(table) == sorted(newest)

    with table.update_spec() as spec:
        spec.remove_field("part")
    delete_equal(table, {"key": [3, 8]})
    table.append(rows([83]))
    assert lake.ids(table) == [1, 2, 5, 6, 9, 40, 57, 64, 83]


def test_deletion_vectors_are_refused_by_name(lake):
    table = lake.create(numbered([]).schema)
    table.append(numbered([1]))
    delete_positions(table, data_files(table)[0], [0], file_format=FileFormat.PUFFIN)
    error = lake.failure(table)
    assert error.code == "NOT_SUPPORTED" and "deletion vector" in error.message


@pytest.mark.parametrize("pattern", ["data/0*", "data/deletes-*"])
def test_a_missing_file_is_named(lake, pattern):
    table = lake.create(numbered([]).schema)
    table.append(numbered([1, 2]))
    delete_positions(table, data_files(table)[0], [0])
    (file,) = (lake.folder / table.name()[-1]).glob(pattern)
    file.unlink()
    error = lake.failure(table)
    assert error.code == "SNAPSHOT_GONE" and file.name in error.message


@pytest.mark.parametrize("pattern", ["*-m0.avro", "snap-*.avro", "00001-*.json"])
def test_metadata_that_is_cut_short_is_named(lake, pattern):
    table = lake.create(numbered([]).schema)
    table.append(numbered([1]))
    (file,) = (lake.folder / table.name()[-1] / "metadata").glob(pattern)
    contents = file.read_bytes()
    # Avro ends its header and each block with the same marker, and a header alone is a valid file without records.
    file.write_bytes(contents[: contents.index(contents[-16:]) + 16] if file.suffix == ".avro" else contents[:-9])
    error = lake.failure(table)
    assert error.code == "CORRUPT_FILE" and file.name in error.message


def test_a_moved_table_is_read_where_it_is(lake):
    table = lake.create(numbered([]).schema)
    table.append(numbered([1, 2]))
    delete_positions(table, data_files(table)[0], [0])
    shutil.move(lake.folder / table.name()[-1], lake.folder / "moved")
    assert lake.client.query("SELECT id FROM moved").rows == [(2,)]


def test_a_table_made_anew_beside_the_files_of_a_dropped_one_is_refused(lake):
    table = lake.create(numbered([]).schema)
    table.append(numbered([1]))
    lake.catalog.drop_table(table.name())
    table = lake.catalog.create_table(table.name(), numbered([]).schema)
    assert lake.failure(table).code == "NOT_SUPPORTED"


def test_tables_in_the_order_of_their_key_are_joined_without_a_shuffle(lake, new_cluster):
    orders, lines = lake.create(numbered([]).schema), lake.create(numbered([]).schema)
    for start in range(0, 480, 40):
        orders.append(numbered(range(start, start + 40)))
        lines.append(numbered([n // 2 + 110 for n in range(2 * start, 2 * start + 80)]))
    delete_positions(orders, data_files(orders)[5], [0, 39])
    client = new_cluster(lake.folder, coordinator={"single_task_bytes": 0}).start(workers=2).client()

    result = client.query(f"SELECT a.id, b.id FROM {orders.name()[-1]} a FULL JOIN {lines.name()[-1]} b ON a.id = b.id")

    kept = set(range(480)) - {200, 239}
    expected = [(id, None) for id in range(110)] + [(id if id in kept else None, id) for id in range(110, 590)] * 2
    assert sorted(result.rows, key=str) == sorted(expected, key=str)
    (stage,) = client.profile(result.id).stages
    assert stage["tasks"] > 1


@pytest.mark.parametrize("lake", ["coordinator"], indirect=True)
def test_a_scan_of_a_few_large_files_is_planned_by_their_row_groups(lake):
    noise = np.random.default_rng(1).random(600_000)
    table = lake.create(numbered([0], noise=[0.0]).schema, **{"write.parquet.row-group-limit": "20000"})
    table.append(numbered(range(len(noise)), noise=noise))
    delete_positions(table, data_files(table)[0], [300_001])
    with table.update_schema() as schema:
        schema.rename_column("noise", "old")
    with table.update_schema() as schema:
        schema.add_column("noise", types.DoubleType())

    result = lake.client.query(
        f"SELECT id FROM {table.name()[-1]} WHERE id BETWEEN 300000 AND 300002 AND noise IS NULL"
    )
    assert sorted(result.rows) == [(300_000,), (300_002,)]
    assert lake.client.status(result.id)["stats"]["tasks"] <= 2


def test_the_data_folder_of_a_table_is_no_table_of_its_own(new_cluster, tmp_path):
    catalog, tables = folder_catalog(tmp_path)
    table = catalog.create_table(f"{NAMESPACE}.t", pa.schema({"n": pa.int64()}))
    table.append(pa.table({"n": [0, 1, 2]}))
    table.delete("n = 1")
    client = new_cluster(tables / "t").start(1, 1).client()

    with pytest.raises(QueryFailed, match="a part of the Iceberg table"):
        client.query("TABLE data")

    shutil.rmtree(tables / "t/metadata")
    (tables / "t/metadata").mkdir()
    (tables / "t/metadata/columns.metadata.json").touch()
    assert client.query("SELECT count(*) FROM data").rows == [(5,)]


@pytest.mark.parametrize("source", [{"source-id": 2}, {"source-ids": [2, 3]}], ids=["one", "several"])
def test_an_unknown_transform_rules_nothing_out_but_still_confines_deletes(lake, source):
    table = lake.create(pa.schema({"id": pa.int64(), "part": pa.int64(), "key": pa.int64()}))
    table.update_spec().add_field("part", transforms.TruncateTransform(10), "curve").commit()
    append_files(table, [([1000 * id], [{"id": id, "part": 7, "key": 0}]) for id in (1, 2)], "none")
    delete_equal(table, {"key": [0]}, [1000])
    file = Path(table.metadata_location.removeprefix("file://"))
    metadata, unknown = json.loads(file.read_text()), source | {"transform": "zorder"}
    metadata["partition-specs"][-1]["fields"] = [unknown | {"field-id": 1000, "name": "curve"}]
    order = unknown | {"direction": "asc", "null-order": "nulls-first"}
    metadata["sort-orders"].append({"order-id": 1, "fields": [order]})
    file.write_text(json.dumps(metadata))
    assert lake.ids(table) == lake.ids(table, "part = 7") == [2]
    assert lake.rows(table, 'SELECT count(*) FROM "{}$partitions"') == [(2,)]


def test_partitions_whose_texts_a_manifest_has_made_one_are_not_counted_as_one(lake):
    table = lake.create(pa.schema({"name": pa.string()}))
    table.update_spec().add_identity("name").commit()
    schema, files = pa.schema([pa.field("name", pa.string(), metadata={"PARQUET:field_id": "1"})]), []
    for name in b"caf\xe8", b"caf\xe9":
        names = pa.array([name] * 100_000).view(pa.string())
        pq.write_table(pa.table([names], schema), file := pa.BufferOutputStream())
        files.append(file.getvalue().to_pybytes())
    commit_files(table, files, record_count=100_000, partition=Record("caf\ufffd"))
    assert lake.rows(table, "SELECT name, count(*) FROM {} GROUP BY name") == [("caf\ufffd", 100_000)] * 2
