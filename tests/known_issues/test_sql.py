"""Answers that are not those that docs/sql.md promises."""

import pytest

from harness.known_issues import outcome, scene


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/sql-condition-on-a-partition-of-floats.md")
def test_a_window_fails_for_no_partition_that_is_dropped(new_cluster, tables):
    rows = "(VALUES (0e0, 0), (2e0, 2)) t(f, k)"
    sql = "SELECT x FROM (SELECT f, k, sum(6 / k) OVER (PARTITION BY {0}) x FROM {1}) WHERE {0} > 1"
    with scene():
        client = new_cluster(tables).start(1, 1).client()
        assert outcome(client, sql.format("k", rows)) == [(3,)]

    assert outcome(client, sql.format("f", rows)) == [(3,)]
