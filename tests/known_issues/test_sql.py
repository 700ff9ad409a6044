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
    "sql",
    [
        "SELECT r FROM {0} JOIN (VALUES 0, 2) v(k) USING (k) ORDER BY k DESC LIMIT 1",
        "SELECT r FROM ({0} UNION ALL {0}) ORDER BY k DESC LIMIT 1",
        "WITH t AS ({0} LIMIT 5) SELECT r FROM t WHERE k = (SELECT max(k) FROM t)",
    ],
)
def test_an_item_fails_for_no_row_that_is_dropped_beyond_a_join_a_union_or_a_shared_query(sql, new_cluster, tables):
    rows = "(SELECT k, {} r FROM (VALUES 0, 1, 2) u(k))"
    with scene():
        client = new_cluster(tables).start(1, 1).client()
        assert outcome(client, sql.format(rows.format("try(10 / k)"))) == [(5,)]

    assert outcome(client, sql.format(rows.format("10 / k"))) == [(5,)]
