"""Equality deletes whose keys are fields of structs."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyiceberg.io.pyarrow import schema_to_pyarrow
from pyiceberg.manifest import DataFileContent
from pyiceberg.table import Table

from harness.tables.iceberg import commit_files
from tests import test_iceberg

lake = test_iceberg.lake

KEYS = [
    {"shop": 1, "item": {"size": 1, "sku": "a"}},
    {"shop": 1, "item": {"size": 2, "sku": "b"}},
    {"shop": 2, "item": {"size": 3, "sku": "a"}},
    {"shop": None, "item": {"size": 4, "sku": None}},
    {"shop": 2, "item": None},
    None,
]


@pytest.fixture
def table(lake) -> Table:
    rows = pa.table({"id": range(len(KEYS)), "key": KEYS, "tags": [[1]] * len(KEYS)})
    table = lake.create(rows.schema)
    table.append(rows)
    return table


def delete(table: Table, fields: list[str], row: dict, stored: list[str] | None = None) -> None:
    schema, out = table.schema(), pa.BufferOutputStream()
    pq.write_table(pa.Table.from_pylist([row], schema_to_pyarrow(schema.select(*stored or fields))), out)
    ids = [schema.find_field(name).field_id for name in fields]
    commit_files(table, [out.getvalue().to_pybytes()], content=DataFileContent.EQUALITY_DELETES, equality_ids=ids)


@pytest.mark.parametrize("stored", [None, ["id", "key"]], ids=["keys alone", "whole rows"])
@pytest.mark.parametrize(
    ("fields", "key", "deleted"),
    [
        (["key.shop"], KEYS[0], [0, 1]),
        (["key.item.sku"], KEYS[0], [0, 2]),
        (["key.item.sku", "key.shop"], KEYS[0], [0]),
        (["id", "key.shop"], KEYS[0], [1]),
        (["key.item.sku"], None, [3, 4, 5]),
        (["key.shop"], KEYS[3], [3, 5]),
    ],
)
def test_a_key_may_be_at_any_depth_and_is_null_within_a_null_struct(lake, table, fields, key, deleted, stored):
    delete(table, fields, {"id": 1, "key": key}, stored)
    assert lake.ids(table) == [id for id in range(len(KEYS)) if id not in deleted]


def test_a_nested_key_still_deletes_after_it_is_dropped_and_its_struct_renamed(lake, table):
    delete(table, ["key.item.sku"], {"key": KEYS[0]})
    with table.update_schema() as schema:
        schema.delete_column("key.item.sku").rename_column("key", "place")
    assert lake.rows(table, "SELECT id, place.shop FROM {} WHERE id < 4 ORDER BY id") == [(1, 1), (3, None)]


@pytest.mark.parametrize(("field", "stored"), [("key.item.sku", "key.item.size"), ("tags.element", "tags")])
def test_a_key_that_its_file_lacks_or_that_is_in_a_list_is_an_error(lake, table, field, stored):
    delete(table, [field], {"key": KEYS[0], "tags": [1]}, [stored])
    assert lake.failure(table).code == "CORRUPT_FILE"
