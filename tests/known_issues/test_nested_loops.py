"""Joins that try every pair of rows."""

import pytest

from harness.known_issues import outcome, scene


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/sql-outer-join-on-either-key.md")
def test_an_outer_join_on_either_of_two_keys_fits_the_cpu_limit_of_the_inner_one(new_cluster, tables, write_table):
    def count(join: str) -> list[tuple] | str:
        sql = f"SELECT count(*) FROM t {join} JOIN t u ON t.a = u.a OR t.b = u.b"
        return outcome(client, sql, limits={"query_max_cpu_time": "10s"})

    with scene():
        write_table("t", "SELECT i AS a, -i AS b FROM range(1000000) t(i)")
        client = new_cluster(tables).start(1, 1).client()
        assert count("INNER") == [(1_000_000,)]
        answer = count("LEFT")
    assert answer == [(1_000_000,)]
