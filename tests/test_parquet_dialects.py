"""Sound files that the Parquet library alone would refuse."""

import subprocess
import sys

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.known_issues import outcome
from harness.tables import footers
from harness.trino import tools


@pytest.fixture
def client(new_cluster, tables):
    (tables / "t").mkdir()
    return new_cluster(tables).start(1, 1).client()


def test_polars_int128_is_bytes_and_the_columns_beside_it_keep_their_types(client, tables):
    program = f"""
import polars as pl
types = dict(wide=pl.Int128, nested=pl.List(pl.Int128), took=pl.Duration("ms"))
pl.DataFrame(dict(wide=[-2], nested=[[1]], took=[1500]), types).write_parquet("{tables}/t/0.parquet")
"""
    subprocess.run([sys.executable, "-c", program], env={"PYTHONPATH": tools.install() / "packages"}, check=True)
    rows = outcome(client, "SELECT wide, cardinality(nested), to_milliseconds(took) FROM t")
    assert rows == [((-2).to_bytes(16, "little", signed=True), 1, 1500)]


@pytest.mark.parametrize("compression", ["snappy", "zstd"])
def test_duckdbs_integers_with_differences_of_33_bits_are_read(client, tables, compression):
    hashes = "SELECT i, (i * 2654435761 % 4294967296)::uinteger AS u FROM range(50000) t(i)"
    columns = "*, (u::bigint - 2147483648)::integer AS v, if(i % 3 = 0, v, NULL) AS some, [v, NULL, -v // 2] AS l"
    with duckdb.connect() as db:
        db.sql(f"CREATE TABLE t AS SELECT {columns} FROM ({hashes}) WHERE i > 0")
        db.sql(f"COPY t TO '{tables}/t/0.parquet' (PARQUET_VERSION v2, COMPRESSION {compression})")
        for sql in "SELECT * FROM t WHERE i % 20000 = 19998 ORDER BY i", "SELECT * FROM t ORDER BY i":
            assert outcome(client, sql) == db.sql(sql).fetchall()


def test_a_footers_field_of_another_type_is_skipped(client, tables):
    """Dremio has a list of its own where Parquet now has the length of a Bloom filter."""
    file = footers.File({"v": [1, 2], "s": ["a", "b"]})
    file.chunk()[15] = [footers.LIST, [footers.STRUCT, [{1: [footers.I32, 1]}]]]
    (tables / "t/0.parquet").write_bytes(bytes(file))
    assert outcome(client, "SELECT * FROM t ORDER BY v") == [(1, "a"), (2, "b")]
    assert "files=0" in str(outcome(client, "EXPLAIN SELECT * FROM t WHERE v = 3"))
    # The offset of the first page is not optional.
    file.chunk()[9] = file.chunk()[15]
    (tables / "t/1.parquet").write_bytes(bytes(file))
    assert outcome(client, "TABLE t") == "CORRUPT_FILE"


def test_a_required_struct_may_be_in_a_null_element(client, tables):
    inner = pa.struct([pa.field("x", pa.int32(), nullable=False)])
    outer = pa.struct([pa.field("i", inner, nullable=False)])
    lists = [[{"i": {"x": 1}}, None, {"i": {"x": 3}}], None, []]
    maps = [[("a", None), ("b", {"i": {"x": 2}})], [], None]
    rows = {"id": [1, 2, 3], "l": pa.array(lists, pa.list_(outer)), "m": pa.array(maps, pa.map_(pa.string(), outer))}
    pq.write_table(pa.table(rows), tables / "t/0.parquet")
    assert outcome(client, "SELECT l FROM t ORDER BY id") == [(it,) for it in lists]
    assert outcome(client, "SELECT m['a'].i.x, m['b'].i.x FROM t WHERE id = 1") == [(None, 2)]
