"""Valid SQL and sound files that are refused, and values that differ from Trino's."""

import subprocess
import sys

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import trino

from harness.known_issues import outcome, scene
from harness.tables import footers
from harness.trino import tools


@pytest.fixture
def client(new_cluster, tables):
    return new_cluster(tables).start(1, 1).client()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/clients-validate-disagrees-with-running.md")
@pytest.mark.parametrize("sql", ["EXECUTE IMMEDIATE 'SELECT ?' USING 1", "SELECT word_stem(name, 'eu') FROM t"])
def test_a_statement_is_valid_if_it_is_taken(new_cluster, tables, write_table, sql):
    def is_taken(sql: str) -> bool:
        try:
            return bool(cursor.execute(sql).fetchall())
        except trino.exceptions.TrinoUserError:
            return False

    with scene():
        write_table("t", "SELECT 'a' AS name")
        cursor = trino.dbapi.connect(new_cluster(tables).start(1, 1).urls()[0], user="ann").cursor()
        assert is_taken("EXPLAIN (TYPE VALIDATE) TABLE t") and is_taken("TABLE t")
    assert is_taken(f"EXPLAIN (TYPE VALIDATE) {sql}") == is_taken(sql)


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/exec-long-texts-cannot-be-read-back.md")
def test_one_row_of_many_long_texts_is_read(new_cluster, tables):
    with scene():
        (tables / "t").mkdir()
        texts = pa.table({"text": [str(n).ljust(20_000, "x") for n in range(1000)]})
        rows = pa.concat_tables([texts] * 64)
        pq.write_table(rows, tables / "t/0.parquet", use_dictionary=False, compression="zstd", write_batch_size=50)
        client = new_cluster(tables, worker={"memory": "512MiB"}).start(1, 1).client()
    assert outcome(client, "SELECT length(text) FROM t LIMIT 1") == [(20_000,)]
