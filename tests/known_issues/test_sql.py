"""Answers that are not those that docs/sql.md promises."""

import pytest

from harness.known_issues import outcome, scene


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/sql-correlation-does-not-guard-every-item.md"
)
def test_any_correlation_guards_the_select_list(new_cluster, tables):
    sql = "SELECT (SELECT max(10 / k) FROM (VALUES 0, 1, 2) b(k) WHERE k = {}) FROM (VALUES 1, 2) a(id) ORDER BY id"
    with scene():
        client = new_cluster(tables).start(1, 1).client()
        assert outcome(client, sql.format("id")) == [(10,), (5,)]

    assert outcome(client, sql.format("3 - id")) == [(5,), (10,)]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/exec-many-underestimated-distinct-counts.md"
)
def test_nine_distinct_counts_spill_though_their_rows_were_underestimated(new_cluster, tables, write_table):
    def counts(count: int) -> list[tuple] | str:
        columns = ", ".join(f"count(DISTINCT CAST(i * 4000 + x + {n} AS varchar))" for n in range(count))
        return outcome(client, f"SELECT {columns} FROM t, UNNEST(sequence(0, 3999)) u(x)")

    with scene():
        write_table("t", "SELECT range AS i FROM range(1000)")
        client = new_cluster(tables, worker={"memory": "256MiB", "cores": 2}).start(1, 1).client()
        assert counts(1) == [(4_000_000,)]

    assert counts(9) == [(4_000_000,) * 9]
