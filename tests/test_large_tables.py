"""A table that is large in any way, or only says so, is read or fails its query. No node passes its memory for it."""

import io
import json
import os
from collections.abc import Callable, Iterator
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyiceberg.manifest import DataFileContent
from pyiceberg.table import Table

from harness import Client, Cluster, QueryFailed
from harness.system.process import memory_bytes
from harness.tables.footers import BINARY, I32, File
from harness.tables.iceberg import NAMESPACE, commit_files, delete_positions, folder_catalog

MIB = 1 << 20
MEMORY = 512 * MIB
KEYS = pa.schema([pa.field("a", pa.int64(), metadata={"PARQUET:field_id": "1"})])
EQUALITY = {"content": DataFileContent.EQUALITY_DELETES, "equality_ids": [1]}


def keys(*values: int, **options: object) -> File:
    return File(pa.table({"a": values}, KEYS), **options)


@pytest.fixture
def table(tmp_path) -> Table:
    catalog, _ = folder_catalog(tmp_path)
    table = catalog.create_table(f"{NAMESPACE}.t", KEYS)
    commit_files(table, [bytes(keys(1, 2, -3))])
    return table


@pytest.fixture
def tables(table) -> Path:
    return Path(table.location().removeprefix("file://")).parent


@pytest.fixture
def client(new_cluster: Callable[..., Cluster], tables) -> Iterator[Client]:
    cluster = new_cluster(tables, worker={"memory": MEMORY, "cores": 2}).start(workers=1)
    yield cluster.client(patience=60)
    for node in (*cluster.coordinators, *cluster.workers):
        assert memory_bytes(node.pid, "VmHWM") < 1.25 * MEMORY


def test_each_of_many_data_files_has_many_delete_files(table, client):
    # With such paths, a list of the delete files for each data file would be more than a message can hold.
    folder, count = "/".join(["x" * 200] * 10), 400
    commit_files(table, [bytes(keys(10 + n)) for n in range(count)])
    commit_files(table, [bytes(keys(10 + 2 * n)) for n in range(count)], folder, **EQUALITY)
    commit_files(table, [bytes(keys(10))])
    assert client.query("SELECT count(*) FROM t").rows == [(3 + count // 2 + 1,)]


def test_a_row_group_is_read_only_if_it_fits(tables, client):
    for name, pages in {"fits": 40, "huge": 1000}.items():
        plain = {"compression": "none", "use_dictionary": False, "write_statistics": False}
        file = File({"b": [bytes(MIB)]}, **plain)
        page, file.body = file.body[4:], b""
        file.claim_rows(pages)
        file.chunk()[6][1] = file.chunk()[7][1] = pages * len(page)
        (tables / name).mkdir()
        with (tables / name / "a.parquet").open("wb") as sparse:
            sparse.write(b"PAR1")
            for _ in range(pages):
                sparse.write(page[:-MIB])
                sparse.seek(MIB, os.SEEK_CUR)
            sparse.write(bytes(file))
    assert client.query("SELECT sum(length(b)) FROM fits").rows == [(40 * MIB,)]
    with pytest.raises(QueryFailed, match=r"MEMORY_LIMIT_EXCEEDED.*huge/a.parquet"):
        client.query("SELECT sum(length(b)) FROM huge")


def test_equality_deletes_that_do_not_fit_fail_only_their_query(table, client):
    out = io.BytesIO()
    with pq.ParquetWriter(out, KEYS, use_dictionary=False, column_encoding="DELTA_BINARY_PACKED") as writer:
        for million in range(30):
            writer.write_table(pa.table({"a": np.arange(10**6) + million * 10**6}, KEYS))
    before = table.current_snapshot().snapshot_id
    commit_files(table, [out.getvalue()], **EQUALITY)
    with pytest.raises(QueryFailed, match="MEMORY"):
        client.query("SELECT sum(a) FROM t")
    assert client.query(f"SELECT sum(a) FROM t FOR VERSION AS OF {before}").rows == [(0,)]


@pytest.mark.parametrize(("padding", "code"), [(4 * MIB, "CORRUPT_FILE"), (32 * MIB, "MEMORY_LIMIT_EXCEEDED")])
def test_a_footer_that_would_not_fit_a_worker_once_it_is_decoded(table, client, padding, code):
    file = keys(1)
    group = {3: [I32, 0], 4: [BINARY, b"g" * 100_000], 5: [I32, 8000]}
    file.schema[1:] = [group, *(file.schema[1] | {4: [BINARY, b"%d" % n]} for n in range(8000))]
    file.footer[6][1] = bytes(padding)
    # A coordinator reads only the footers of the two files with the most rows.
    commit_files(table, [bytes(keys(*range(9)))] * 2, record_count=9)
    commit_files(table, [bytes(file)])
    with pytest.raises(QueryFailed, match=code):
        client.query("SELECT sum(a) FROM t")


def test_a_delete_file_that_claims_a_huge_dictionary(table, client):
    file = keys(1, compression="none")
    file.claim_values_in_first_page(2**31 - 1)
    commit_files(table, [bytes(file)], **EQUALITY)
    with pytest.raises(QueryFailed, match=r"MEMORY_LIMIT_EXCEEDED|CORRUPT_FILE"):
        client.query("SELECT sum(a) FROM t")


@pytest.mark.parametrize("rows", [2**31 - 1, 2**45])
def test_files_with_position_deletes_that_claim_too_many_rows(table, client, rows):
    file = keys(1)
    file.claim_rows(rows)
    for added in commit_files(table, [bytes(file)] * 4):
        delete_positions(table, added, [0])
    with pytest.raises(QueryFailed, match=r"MEMORY|CORRUPT_FILE"):
        client.query("SELECT sum(a) FROM t")


def test_columns_that_claim_a_huge_fixed_size(table, tables, client):
    file = File({"a": pa.array([b"abc", None], pa.binary(3))}, store_schema=False)
    file.schema[1][2][1] = 2**31 - 1
    (tables / "wide").mkdir()
    (tables / "wide/a.parquet").write_bytes(bytes(file))
    assert client.query("SELECT count(*) FROM wide").rows == [(2,)]

    path = Path(table.metadata_location.removeprefix("file://"))
    metadata = json.loads(path.read_text()) | {"last-column-id": 2}
    metadata["schemas"][0]["fields"].append({"id": 2, "name": "f", "required": False, "type": "fixed[2000000000]"})
    path.write_text(json.dumps(metadata))
    assert client.query("SELECT sum(a), count(f) FROM t").rows == [(0, 0)]
