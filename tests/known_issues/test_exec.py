"""Operators that fail where they should not."""

import pytest

from harness.known_issues import outcome, scene


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/sql-guarded-bound-fails.md")
def test_a_comparison_of_both_sides_guards_the_bound_of_a_range(new_cluster, tables):
    join = "SELECT count(*) FROM range(3) a(n) JOIN range(7) b(k) ON {} AND 2 / n < k + 2"
    with scene():
        client = new_cluster(tables).start(1, 1).client()
        assert outcome(client, join.format("n > 0 AND n > k")) == [(2,)]

    assert outcome(client, join.format("n > k")) == [(2,)]
