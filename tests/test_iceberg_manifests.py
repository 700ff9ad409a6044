"""Manifests that are wrong in ways that other engines pass over: in their headers, bounds and sizes of files."""

import json
from decimal import Decimal
from pathlib import Path
from unittest import mock

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyiceberg import types
from pyiceberg.io.pyarrow import schema_to_pyarrow
from pyiceberg.manifest import ManifestWriterV2

from harness import QueryFailed
from harness.tables.iceberg import NAMESPACE, append_files, commit_files, delete_equal, delete_positions, folder_catalog
from tests import test_iceberg

lake = test_iceberg.lake


def struct(*kinds: object) -> str:
    fields = [{"id": id, "name": f"f{id}", "required": False, "type": kind} for id, kind in enumerate(kinds, 1)]
    return json.dumps({"type": "struct", "schema-id": 0, "fields": fields})


HEADERS = {
    "absent": {},
    "malformed": {"schema": "{", "partition-spec": "["},
    "partly Avro, as by DuckDB 1.4": {"schema": struct({"type": "array", "items": "int"}), "partition-spec": "[]"},
    "of another table": {"schema": struct("float"), "partition-spec": "[]"},
}


@pytest.mark.parametrize("header", HEADERS.values(), ids=HEADERS)
def test_types_and_partitions_come_from_the_table_whatever_a_manifests_header_says(lake, header):
    table = lake.create(pa.schema({"id": pa.int32(), "shop": pa.string()}))
    with table.update_spec() as spec:
        spec.add_identity("shop")
    parts = [((shop,), [{"id": id, "shop": shop}]) for id, shop in enumerate(["a", "b", None, None], 1)]
    with mock.patch.object(ManifestWriterV2, "_meta", header):
        append_files(table, parts, "full")
    delete_equal(table, {"id": [3]}, [None])
    with table.update_schema() as schema:
        schema.update_column("id", types.LongType())
    assert lake.rows(table, "SELECT * FROM {} ORDER BY id") == [(1, "a"), (2, "b"), (4, None)]
    for where in ("id = 2", "shop = 'b'"):
        assert (lake.ids(table, where), lake.files_scanned(table, where)) == ([2], 1)


@pytest.mark.parametrize("end", ["lower_bounds", "upper_bounds"])
def test_a_bound_that_does_not_decode_rules_nothing_out(lake, end):
    cases = [
        (pa.string(), "東京", "'東京'", "東京".encode()[:4]),
        (pa.int32(), 5, "5", bytes(8)),
        (pa.int64(), 5, "5", b"5"),
        (pa.float64(), 0.5, "0.5", b""),
        (pa.date32(), 1, "DATE '1970-01-02'", b"1970-01-02"),
        (pa.timestamp("us"), 10**6, "TIMESTAMP '1970-01-01 00:00:01'", bytes(4)),
        (pa.bool_(), False, "false", b""),
        (pa.decimal128(9, 1), Decimal("1.5"), "1.5", b""),
        (pa.decimal128(9, 1), Decimal("1.5"), "1.5", b"\x01" * 17),
    ]
    table = lake.create(pa.schema({"id": pa.int32()} | {f"c{n}": case[0] for n, case in enumerate(cases)}))
    row = {"id": 1} | {f"c{n}": case[1] for n, case in enumerate(cases)}
    bounds = {1: (1).to_bytes(4, "little")} | {id: case[3] for id, case in enumerate(cases, 2)}
    append_files(table, [((), [row])], "full", **{end: bounds})
    assert lake.ids(table, " AND ".join(f"c{n} = {case[2]}" for n, case in enumerate(cases))) == [1]
    assert lake.files_scanned(table, "id < 1 OR id > 1") == 0


@pytest.mark.parametrize("size", [0, 5, 100, 10**9])
def test_files_are_read_to_their_real_end_whatever_size_the_manifest_records(lake, size):
    table = lake.create(pa.schema({"id": pa.int64()}))
    rows = [{"id": id} for id in range(20)]
    (file,) = append_files(table, [((), rows)], "full", file_size_in_bytes=size, split_offsets=[4, 50, 300])
    delete_positions(table, file, [2, 18], file_size_in_bytes=size, column_sizes={2147483546: 1, 2147483545: 1})
    assert lake.ids(table) == [id for id in range(20) if id not in (2, 18)]
    assert lake.ids(table, "id > 16") == [17, 19]


def test_a_large_file_whose_size_is_understated_keeps_its_last_row_groups_under_a_filter(lake):
    """A scan of so much is planned by the file's footer."""
    table = lake.create(pa.schema({"id": pa.int64()}))
    rows, out = pa.table({"id": np.arange(10**6)}, schema_to_pyarrow(table.schema())), pa.BufferOutputStream()
    pq.write_table(rows, out, row_group_size=10**5, compression="none", use_dictionary=False)
    commit_files(table, [out.getvalue().to_pybytes()], record_count=len(rows), file_size_in_bytes=5 << 20)
    assert lake.ids(table, "id IN (1, 850000, 999999)") == [1, 850_000, 999_999]


@pytest.mark.parametrize("damage", ["fewer rows", "other values", "truncated", "fewer deletes"])
def test_a_file_that_has_another_size_because_it_changed_is_an_error(lake, damage):
    table = lake.create(pa.schema({"id": pa.int64()}))
    (data,) = append_files(table, [((), [{"id": id} for id in range(20)])], "full")
    deletes = delete_positions(table, data, range(9))
    file = deletes if damage == "fewer deletes" else data
    rows = pq.read_table(path := Path(file.file_path.removeprefix("file://")))
    if damage == "truncated":
        path.write_bytes(path.read_bytes()[:-9])
    else:
        pq.write_table(rows.take([0] * 20) if damage == "other values" else rows[:2], path)
    failure = lake.failure(table)
    assert failure.code == "SNAPSHOT_GONE"
    assert f"{path.stat().st_size} bytes, and its manifest says {file.file_size_in_bytes}" in str(failure)


def test_an_overwrite_that_keeps_the_figures_of_a_manifest_fails_only_earlier_queries(new_cluster, tmp_path):
    catalog, tables = folder_catalog(tmp_path)
    overwritten = {}
    for name in ("data", "positions", "keys"):
        table = catalog.create_table(f"{NAMESPACE}.{name}", pa.schema({"id": pa.int64()}))
        (data,) = append_files(table, [((), [{"id": 0}, {"id": 1}])], "full", column_sizes={})
        if name == "data":
            overwritten[name] = data
        elif name == "positions":
            overwritten[name] = delete_positions(table, data, [0])
        else:
            overwritten[name] = delete_equal(table, {"id": [0]})
    cluster = new_cluster(tables).start(1, 0)
    client = cluster.client()
    before = [client.submit(f"TABLE {name}")["id"] for name in overwritten]
    for file in overwritten.values():
        old = pq.read_table(path := file.file_path.removeprefix("file://"))
        schema = old.schema.with_metadata({"padding": "x" * 5000})
        pq.write_table(pa.table([*old.columns[:-1], [1] * len(old)], schema=schema), path)
        assert Path(path).stat().st_size != file.file_size_in_bytes
    cluster.add_worker()

    for query in before:
        with pytest.raises(QueryFailed, match="and its manifest says") as failure:
            client.result(query)
        assert failure.value.code == "SNAPSHOT_GONE"
    after = [client.result(client.submit(f"TABLE {name}")["id"]).rows for name in overwritten]
    assert after == [[(1,), (1,)], [(0,)], [(0,)]]


def test_many_small_manifests_are_pruned_by_file_as_their_table_changes(lake):
    table = lake.create(pa.schema({"id": pa.int32(), "shop": pa.string()}))
    for id in range(12):
        if id == 4:
            with table.update_schema() as schema:
                schema.update_column("id", types.LongType())
            delete_equal(table, {"id": [2]})
        if id == 8:
            with table.update_spec() as spec:
                spec.add_identity("shop")
        shop = "ab"[id % 2]
        append_files(table, [((shop,) if id >= 8 else (), [{"id": id, "shop": shop}])], "full")
        assert lake.ids(table, "id > 0") == [n for n in range(1, id + 1) if n != 2 or id < 4]
    for where, ids in {"id IN (1, 6, 9)": [1, 6, 9], "shop = 'b'": [1, 3, 5, 7, 9, 11]}.items():
        assert (lake.ids(table, where), lake.files_scanned(table, where)) == (ids, len(ids))
