"""Joins that try every pair of rows. To run them would take too long, so their plans are read."""

import pytest

from harness.known_issues import scene

EITHER = "t.a = u.a OR t.b = 2 * u.b"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/sql-outer-join-on-either-key.md")
@pytest.mark.parametrize("join", [f"LEFT JOIN t u ON {EITHER}", f"WHERE EXISTS (SELECT 1 FROM t u WHERE {EITHER})"])
def test_a_join_on_either_of_two_keys_is_hashed_like_the_inner_one(join, new_cluster, tables, write_table):
    def tries_every_pair(clause: str) -> bool:
        # A hashed plan has a nested loop too, for the rows whose key fails. Its run shows that this gets no others.
        sql = f"SELECT count(*) FROM t {clause}"
        return "HashJoin" not in str(client.query(f"EXPLAIN {sql}").rows) or not client.query(sql).rows

    with scene():
        write_table("t", "SELECT i AS a, -i AS b FROM range(1000000) t(i)")
        client = new_cluster(tables).start(1, 1).client()
        assert not tries_every_pair(f"JOIN t u ON {EITHER}")
    assert not tries_every_pair(join)
