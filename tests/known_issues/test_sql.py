"""Answers that are not those that docs/sql.md promises."""

import pytest

from harness.known_issues import outcome, scene


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/sql-correlation-does-not-guard-every-item.md"
)
def test_any_correlation_guards_the_select_list(new_cluster, tables):
    sql = "SELECT 5 IN (SELECT 10 / k FROM (VALUES 0, 1, 2) b(k) WHERE k = {}) FROM (VALUES 1, 2) a(id) ORDER BY id"
    with scene():
        client = new_cluster(tables).start(1, 1).client()
        assert outcome(client, sql.format("id")) == [(False,), (True,)]

    assert outcome(client, sql.format("3 - id")) == [(True,), (False,)]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/sql-item-fails-for-a-row-that-is-dropped-later.md"
)
def test_a_shared_select_list_fails_for_no_row_that_its_readers_drop(new_cluster, tables):
    rows = "WITH t AS (SELECT k, 10 / k r, rank() OVER (ORDER BY k) n FROM (VALUES 0, 1, 2) u(k))"
    reader = "SELECT r FROM t WHERE n > 2"
    with scene():
        client = new_cluster(tables).start(1, 1).client()
        assert outcome(client, f"{rows} {reader}") == [(5,)]

    assert outcome(client, f"{rows} {reader} UNION ALL {reader}") == [(5,), (5,)]
