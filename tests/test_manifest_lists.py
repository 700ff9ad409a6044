"""A manifest list that is cut between two Avro blocks is refused, and a complete one is read whatever its totals."""

import json
import uuid
from collections.abc import Callable
from pathlib import Path

import pyarrow as pa
import pytest
from pyiceberg.manifest import read_manifest_list, write_manifest_list
from pyiceberg.table import Table

from harness import Cluster, QueryFailed
from harness.known_issues import outcome
from harness.tables.iceberg import NAMESPACE, folder_catalog

SCHEMA = pa.schema({"n": pa.int64()})


@pytest.fixture(scope="module")
def lake(tmp_path_factory):
    """A catalog for PyIceberg, and a client to whom its tables are in both `holdfast` and `trusted`."""
    catalog, tables = folder_catalog(folder := tmp_path_factory.mktemp("lists"))
    settings = {"catalog": f"trusted={tables}", "trust_manifest_lists": "trusted"}
    with Cluster(folder / "cluster", tables, coordinator=settings) as cluster:
        yield catalog, cluster.start(1, 1).client()


@pytest.fixture
def table(lake) -> Table:
    return lake[0].create_table(f"{NAMESPACE}.t{uuid.uuid4().hex[:8]}", SCHEMA)


@pytest.fixture
def total(lake, table):
    def sum_or_error(catalog: str = "holdfast") -> int | str | None:
        found = outcome(lake[1], f"SELECT sum(n) FROM {catalog}.default.{table.name()[-1]}")
        return found if isinstance(found, str) else found[0][0]

    return sum_or_error


def path_of(url: str) -> Path:
    return Path(url.removeprefix("file://"))


def append(table: Table, *numbers: int) -> None:
    """Makes a commit for each number."""
    for n in numbers:
        table.append(pa.table({"n": [n]}))


def change_summary(table: Table, change: Callable[[dict], dict]) -> None:
    """Edits the summary of the latest snapshot."""
    metadata = json.loads(path_of(table.metadata_location).read_text())
    metadata["snapshots"][-1]["summary"] = change(metadata["snapshots"][-1]["summary"])
    path_of(table.metadata_location).write_text(json.dumps(metadata))
    table.refresh()


def rewrite_list(table: Table, kept: slice) -> None:
    snapshot = table.current_snapshot()
    manifests = list(read_manifest_list(table.io.new_input(snapshot.manifest_list)))
    path_of(snapshot.manifest_list).unlink()
    output = table.io.new_output(snapshot.manifest_list)
    with write_manifest_list(2, output, snapshot.snapshot_id, None, snapshot.sequence_number, "null") as writer:
        writer.add_manifests(manifests[kept])


def overcount_as_java_does(table: Table) -> None:
    change_summary(table, lambda it: it | {"total-data-files": str(int(it["total-data-files"]) + 1)})
    # One more property in the header, by which Java's lists are known.
    file = path_of(table.current_snapshot().manifest_list)
    file.write_bytes(file.read_bytes().replace(b"Obj\x01", b"Obj\x01\x02\x1ciceberg.schema\x00", 1))


@pytest.mark.parametrize("has_empty_parent", [False, True])
def test_a_list_that_nothing_verifies_is_read_only_in_a_catalog_that_trusts_it(lake, table, total, has_empty_parent):
    if has_empty_parent:
        table.append(SCHEMA.empty_table())
        assert total() is None
    append(table, 1)
    whole = (file := path_of(table.current_snapshot().manifest_list)).read_bytes()
    file.write_bytes(whole[: whole.index(whole[-16:]) + 16])
    assert total() == total("trusted") == "CORRUPT_FILE"

    change_summary(table, lambda _: {"operation": "append"})
    assert total("trusted") is None
    with pytest.raises(QueryFailed, match="--trust-manifest-lists") as failure:
        lake[1].query(f"TABLE {table.name()[-1]}")
    assert failure.value.code == "CORRUPT_FILE"


@pytest.mark.parametrize("operation", ["append", "delete", "overwrite"])
@pytest.mark.parametrize(("kept", "expected"), [(3, 7), (2, "CORRUPT_FILE")])
def test_a_list_like_those_of_duckdb_1_4_needs_neither_totals_nor_a_parent(table, total, operation, kept, expected):
    """Its summary has nothing but the operation, and its own manifest comes last."""
    append(table, 1, 2)
    parents = path_of(table.current_snapshot().manifest_list)
    append(table, 4)
    parents.unlink()
    change_summary(table, lambda _: {"operation": operation})
    rewrite_list(table, slice(None, -kept - 1, -1))
    assert total() == expected


def test_an_empty_append_without_totals_is_verified_by_its_parent(table, total):
    append(table, 1)
    table.append(SCHEMA.empty_table())
    change_summary(table, lambda _: {"operation": "append"})
    assert total() == 1


@pytest.mark.parametrize(("kept", "expected"), [(3, 7), (2, "CORRUPT_FILE")])
def test_totals_that_are_too_low_verify_nothing(table, total, kept, expected):
    """DuckDB 1.5 counts from zero after a snapshot without totals."""
    append(table, 1, 2, 4)
    change_summary(table, lambda it: it | {"total-data-files": "1"})
    rewrite_list(table, slice(kept))
    assert total() == expected


def test_a_total_that_java_has_left_too_high_is_explained_by_the_ancestors(table, total):
    append(table, 1)
    overcount_as_java_does(table)
    append(table, 2)
    assert total() == 3
    append(table, *[4] * 10)
    assert total() == 43


@pytest.mark.parametrize("then", ["nothing", "an append", "the total is mended"])
def test_a_total_that_is_too_high_does_not_hide_a_cut(table, total, then):
    append(table, 1)
    overcount_as_java_does(table)
    append(table, 2, 4)
    rewrite_list(table, slice(2))
    if then == "an append":
        append(table, 8)
    elif then == "the total is mended":
        change_summary(table, lambda it: it | {"total-data-files": "3"})
    assert total() == "CORRUPT_FILE"


def test_a_list_that_ends_in_a_full_block_must_account_for_its_parents_files(table, total):
    append(table, 1, 2, 4)
    change_summary(table, lambda _: {"operation": "overwrite"})
    snapshot = table.current_snapshot()
    manifests = list(read_manifest_list(table.io.new_input(snapshot.manifest_list)))
    # A long spelling of one path fills the block.
    manifests[0][0] = manifests[0].manifest_path.replace("/metadata/", "/metadata/" + "./" * 8_000)
    path_of(snapshot.manifest_list).unlink()
    with write_manifest_list(
        2, table.io.new_output(snapshot.manifest_list), snapshot.snapshot_id, None, 3, "null"
    ) as it:
        it.add_manifests(manifests[:2])
    assert (total(), total("trusted")) == ("CORRUPT_FILE", 6)
