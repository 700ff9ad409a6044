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
@pytest.mark.parametrize(
    "sql", ["SELECT max(r) FILTER (WHERE k <> 0) FROM {}", "SELECT r FROM {} ORDER BY k = 1 DESC LIMIT 1"]
)
def test_a_select_list_fails_for_no_row_that_is_dropped_later(sql, new_cluster, tables):
    rows = "(SELECT k, 10 / k r FROM (VALUES 0, 1, 2) t(k))"
    with scene():
        client = new_cluster(tables).start(1, 1).client()
        assert outcome(client, f"SELECT max(r) FROM {rows} WHERE k <> 0") == [(10,)]

    assert outcome(client, sql.format(rows)) == [(10,)]
