"""Answers that are not those that docs/sql.md promises."""

import pytest

from harness.known_issues import outcome, scene


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/sql-anti-join-beside-an-odd-value.md")
def test_anti_is_the_join_beside_a_value_that_trino_rejects(new_cluster, tables):
    sql = "SELECT k FROM (VALUES 1, 2) t(k), (SELECT {} AS at) ANTI JOIN (VALUES 1) u(n) ON n = 1 WHERE k = 1"
    with scene():
        client = new_cluster(tables).start(1, 1).client()
        assert outcome(client, sql.format("'1'::integer")) == []

    assert outcome(client, sql.format("TIMESTAMP '2024-01-01T00:00'")) == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/sql-try-cast-takes-etc-zulu.md")
def test_try_cast_takes_no_spelling_of_utc_that_trino_does_not(new_cluster, tables):
    sql = "SELECT TRY_CAST('2024-01-01 00:00 {}' AS timestamp with time zone) IS NULL"
    with scene():
        client = new_cluster(tables).start(1, 1).client()
        assert outcome(client, sql.format("UTC")) == [(False,)]

    assert outcome(client, sql.format("Etc/Zulu")) == [(True,)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/exec-underestimated-distinct-counts.md")
def test_two_distinct_counts_spill_though_their_rows_were_underestimated(new_cluster, tables, write_table):
    values = """(SELECT (i * 8 + x) * 1.5e0 AS n, CAST(i * 8 + x AS varchar) AS s
        FROM t, UNNEST(sequence(0, 7)) u(x) WHERE i < 1000000)"""
    with scene():
        write_table("t", "SELECT range AS i FROM range(8000000)")
        client = new_cluster(tables, worker={"memory": "256MiB", "cores": 2}).start(1, 1).client()
        assert outcome(client, f"SELECT count(DISTINCT s) FROM {values}") == [(8_000_000,)]

    assert outcome(client, f"SELECT count(DISTINCT n), count(DISTINCT s) FROM {values}") == [(8_000_000, 8_000_000)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/sql-limit-fails-for-a-dropped-row.md")
@pytest.mark.parametrize("cast", ["TRY_CAST(day AS {})", "try(CAST(CAST(day AS timestamp) AS {}))"])
def test_a_limit_of_ours_fails_no_row_that_a_join_drops(cast, new_cluster, tables, write_table):
    sql = f"SELECT count(*) FROM days JOIN kept ON lower(days.k) = kept.k WHERE {cast} IS NOT NULL"
    with scene():
        write_table("days", "FROM (VALUES ('a', DATE '2020-01-01'), ('b', DATE '9999-12-31')) t(k, day)")
        write_table("kept", "SELECT 'a' AS k")
        client = new_cluster(tables).start(1, 1).client()
        assert outcome(client, sql.format("timestamp(6)")) == [(1,)]

    assert outcome(client, sql.format("timestamp(9)")) == [(1,)]
