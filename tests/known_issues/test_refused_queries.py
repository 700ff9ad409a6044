"""Valid SQL and sound files that are refused, and values that differ from Trino's."""

import subprocess
import sys

import duckdb
import pytest

from harness.known_issues import outcome, scene
from harness.tables import footers
from harness.trino import tools


@pytest.fixture
def client(new_cluster, tables):
    return new_cluster(tables).start(1, 1).client()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/tables-int128-makes-a-table-corrupt.md")
def test_the_columns_beside_polars_int128_are_read(client, tables):
    with scene():
        (tables / "t").mkdir()
        frame = "pl.DataFrame({'amount': [1, 2], 'wide': pl.Series([1, 2], dtype=pl.Int128)})"
        program = f"import polars as pl; {frame}.write_parquet('{tables}/t/0.parquet')"
        subprocess.run([sys.executable, "-c", program], env={"PYTHONPATH": tools.install() / "packages"}, check=True)
    assert outcome(client, "SELECT sum(amount) FROM t") == [(3,)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/tables-duckdbs-wide-deltas.md")
def test_integers_with_differences_of_33_bits_are_read(client, tables):
    hashes = "SELECT (i * 2654435761 % 4294967296 - 2147483648)::integer AS v FROM range(5000) t(i)"
    with scene(), duckdb.connect() as db:
        for version in "v1", "v2":
            (tables / version).mkdir()
            db.sql(f"COPY ({hashes}) TO '{tables}/{version}/0.parquet' (PARQUET_VERSION {version})")
        expected = db.sql(f"SELECT sum(v) FROM '{tables}/v2/0.parquet'").fetchall()
        assert outcome(client, "SELECT sum(v) FROM v1") == expected
    assert outcome(client, "SELECT sum(v) FROM v2") == expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/tables-footer-with-a-forks-field.md")
def test_a_footers_field_of_another_type_is_skipped(client, tables):
    with scene():
        file = footers.File({"v": [1, 2]})
        file.chunk()[15] = [footers.LIST, [footers.STRUCT, [{1: [footers.I32, 1]}]]]
        (tables / "t").mkdir()
        (tables / "t/0.parquet").write_bytes(bytes(file))
        assert duckdb.connect().sql(f"SELECT sum(v) FROM '{tables}/t/0.parquet'").fetchall() == [(3,)]
    assert outcome(client, "SELECT sum(v) FROM t") == [(3,)]
