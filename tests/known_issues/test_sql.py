"""Statements that an extension should take."""

import pytest

from harness.known_issues import outcome, scene


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/sql-semi-join-without-alias.md")
def test_anti_is_a_join_wherever_trino_rejects_it_as_an_alias(new_cluster, tables):
    sql = "WITH t(k) AS (VALUES 1, 2), u(j) AS (VALUES 2) SELECT t.k FROM t {} JOIN u ON k = j"
    with scene():
        client = new_cluster(tables).start(workers=1).client()
        assert outcome(client, sql.format("LEFT ANTI")) == [(1,)]

    assert outcome(client, sql.format("ANTI")) == [(1,)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/sql-window-over-elements.md")
def test_a_window_may_be_over_the_elements_of_an_unnest_in_the_list(new_cluster, tables):
    with scene():
        client = new_cluster(tables).start(workers=1).client()
        in_from = "SELECT e FROM UNNEST(ARRAY[3, 1, 2]) t(e) QUALIFY row_number() OVER (ORDER BY e) = 1"
        assert outcome(client, in_from) == [(1,)]

    assert outcome(client, "SELECT unnest(ARRAY[3, 1, 2]) e QUALIFY row_number() OVER (ORDER BY e) = 1") == [(1,)]
