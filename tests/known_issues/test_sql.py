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
