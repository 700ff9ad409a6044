"""Answers that are not those that docs/sql.md promises."""

import pytest

from harness.known_issues import happens, outcome, scene
from tests.test_runaways import start_burning, threads_stand_still


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/sql-condition-on-a-partition-of-floats.md")
def test_a_window_fails_for_no_partition_that_is_dropped(new_cluster, tables):
    rows = "(VALUES (0e0, 0), (2e0, 2)) t(f, k)"
    sql = "SELECT x FROM (SELECT f, k, sum(6 / k) OVER (PARTITION BY {0}) x FROM {1}) WHERE {0} > 1"
    with scene():
        client = new_cluster(tables).start(1, 1).client()
        assert outcome(client, sql.format("k", rows)) == [(3,)]

    assert outcome(client, sql.format("f", rows)) == [(3,)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/sql-correlation-does-not-guard.md")
def test_a_correlation_guards_the_condition_to_its_right(new_cluster, tables):
    rows = "WITH a(id) AS (VALUES 1, 2), v(k, s) AS (VALUES (1, '7'), (2, '3'), (3, 'red'))"
    condition = "v.k = a.id AND CAST(v.s AS integer) > 5"
    with scene():
        client = new_cluster(tables).start(1, 1).client()
        assert outcome(client, f"{rows} SELECT id FROM a JOIN v ON {condition}") == [(1,)]

    assert outcome(client, f"{rows} SELECT id FROM a WHERE EXISTS (SELECT 1 FROM v WHERE {condition})") == [(1,)]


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/security-loops-of-libraries.md")
def test_a_cancel_stops_a_like_on_one_huge_text_that_a_join_repeats(new_cluster, tables):
    sql = """SELECT count(*) FROM (SELECT rpad('', 100000000 + value, 'a') s FROM range(1)), range({}) r(n)
        WHERE IF(n < 0, 'x', s) LIKE '%a_b%'"""
    with scene():
        cluster = new_cluster(tables, worker={"cores": 1, "memory": "2GiB"}).start(1, 1)
        # One row shows what it costs to make the text. After much more than that, the LIKE has begun.
        assert outcome(cluster.client(), sql.format(1)) == [(0,)]
        cpu_seconds = 2 + 2 * cluster.workers[0].cpu_seconds()
        cluster.client().cancel(start_burning(cluster, sql.format(100_000_000), cpu_seconds))
    assert happens(lambda: threads_stand_still(cluster), 20)
