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
