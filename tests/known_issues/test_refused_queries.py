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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/sql-word-boundary-differs.md")
def test_a_word_boundary_is_where_trino_has_it(client):
    sql = r"SELECT regexp_like('{}', '\b\d+ m\b')"
    with scene():
        assert outcome(client, sql.format("40 m")) == [(True,)]
    assert outcome(client, sql.format("40 m²")) == [(False,)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/sql-json-replaces-a-lone-surrogate.md")
def test_json_keeps_the_escape_of_a_lone_surrogate(client):
    sql = r"""SELECT count(DISTINCT json_parse(j)) FROM (VALUES '"\ud83d{0}"', '"\ud83c{0}"', '"?"') t(j)"""
    with scene():
        assert outcome(client, sql.format(r"\ude00")) == [(3,)]
    assert outcome(client, sql.format("")) == [(3,)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/sql-bare-numeric-drops-the-fraction.md")
def test_a_cast_to_numeric_keeps_the_fraction_or_is_refused(client):
    sql = "SELECT CAST(round(12.35e0::{}, 2) AS double)"
    with scene():
        assert outcome(client, sql.format("numeric(18, 6)")) == [(12.35,)]
    assert outcome(client, sql.format("numeric")) in ([(12.35,)], "NOT_SUPPORTED")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/sql-division-fails-for-a-dropped-row.md")
def test_a_division_by_a_constant_fails_for_no_row_that_a_join_drops(client, write_table):
    sql = "SELECT count(*) FROM t JOIN good USING (id) WHERE {}"
    with scene():
        huge = "CASE WHEN i % 100 <> 7 THEN i::varchar ELSE repeat('9', 36) END::decimal(38, 2)"
        write_table("t", f"SELECT i AS id, {huge} AS w FROM range(30000) t(i)")
        write_table("good", "SELECT i AS id FROM range(30000) t(i) WHERE i % 100 <> 7")
        assert outcome(client, sql.format("w * 200 > 5")) == [(29699,)]
    assert outcome(client, sql.format("w / 0.5 > 100")) == [(29650,)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/sql-in-list-with-subquery-and-null.md")
def test_a_list_may_have_a_subquery_beside_null(client, write_table):
    sql = "SELECT count(*) FROM t WHERE g IN ((SELECT max(id) FROM u), {}) OR g > (SELECT max(id) FROM u)"
    with scene():
        write_table("t", "SELECT i::int AS g FROM range(10) t(i)")
        write_table("u", "SELECT i AS id FROM range(5) t(i)")
        assert outcome(client, sql.format(99)) == [(6,)]
    assert outcome(client, sql.format("NULL")) == [(6,)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/sql-in-list-of-pairs-is-not-hashed.md")
def test_a_list_of_pairs_costs_about_what_it_does_after_values(new_cluster, tables, write_table):
    def cpu_seconds(items: str) -> float:
        before = cluster.workers[0].cpu_seconds()
        assert outcome(cluster.client(), f"SELECT count(*) FROM t WHERE (id, s) IN ({items})") == [(2500,)]
        return cluster.workers[0].cpu_seconds() - before

    with scene():
        write_table("t", "SELECT i AS id, i::varchar AS s FROM range(200000) t(i)")
        cluster = new_cluster(tables).start(1, 1)
        pairs = ", ".join(f"({n}, '{n}')" for n in range(0, 200_000, 80))
        hashed, listed = cpu_seconds(f"VALUES {pairs}"), cpu_seconds(pairs)
    assert listed < 0.5 + 3 * hashed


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/exec-full-join-of-null-keys.md")
def test_a_full_join_of_mostly_null_keys_spills(new_cluster, tables, write_table):
    with scene():
        rows = "SELECT if(i % 10 = 0, i, NULL) AS k, rpad(i::varchar, 100, 'x') AS s FROM range(6000000) t(i)"
        write_table("t", rows)
        client = new_cluster(tables, worker={"memory": "512MiB"}).start(1, 1).client()
    sql = "SELECT count(*), count(a.s || b.s) FROM t a FULL JOIN t b ON a.k = b.k"
    assert outcome(client, sql) == [(11_400_000, 600_000)]
