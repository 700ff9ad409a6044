"""Operators that fail for memory where they should spill, and a worker that passes its own."""

import pytest

from harness import Client
from harness.known_issues import outcome, scene

MIB = 1 << 20
ROWS, WIDTH = 700_000, 400
WINDOW = "SELECT count(*), sum(length(c)) FROM (SELECT {} AS c FROM t)"
REST = "max(s) OVER (ORDER BY CAST(id AS {}) ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING)"
# Each with the number of its rows that have no value.
SPILLING = {
    "lag": (WINDOW.format("lag(s) OVER (ORDER BY id)"), 1),
    "ordered by a double": (WINDOW.format(REST.format("double")), 0),
}
NOT_SPILLING = {
    "ordered by a real": (WINDOW.format(REST.format("real")), 0),
    "lag by a column": (WINDOW.format("lag(s, least(g + 1, 1)) OVER (ORDER BY id)"), 1),
    "lag with a column as its default": (WINDOW.format("lag(s, 1, s) OVER (ORDER BY id)"), 0),
    "ASOF join": (
        "SELECT count(*), sum(length(b.s)) FROM t a ASOF JOIN t b MATCH_CONDITION (a.id >= b.id) ON a.g = b.g",
        0,
    ),
}


@pytest.fixture
def small_worker(new_cluster, tables, write_table) -> Client:
    """Its memory is less than the table `t`."""
    text = f"md5(i::varchar) || repeat('-', {WIDTH - 32})"
    write_table("t", f"SELECT i AS id, i % 1000 AS g, {text} AS s FROM range({ROWS}) t(i)", 20_480)
    return new_cluster(tables, worker={"memory": "256MiB"}).start(1, 1).client()


@pytest.mark.parametrize(("sql", "nulls"), SPILLING.values(), ids=SPILLING.keys())
def test_the_neighbours_of_those_that_do_not_spill_do(small_worker, sql, nulls):
    assert outcome(small_worker, sql) == [(ROWS, (ROWS - nulls) * WIDTH)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/exec-07-operators-that-do-not-spill.md")
@pytest.mark.parametrize(("sql", "nulls"), NOT_SPILLING.values(), ids=NOT_SPILLING.keys())
def test_every_window_and_join_spills(small_worker, sql, nulls):
    assert outcome(small_worker, sql) == [(ROWS, (ROWS - nulls) * WIDTH)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/sql-guarded-bound-fails.md")
def test_a_comparison_of_both_sides_guards_the_bound_of_a_range(new_cluster, tables):
    join = "SELECT count(*) FROM range(3) a(n) JOIN range(7) b(k) ON {} AND 2 / n < k + 2"
    with scene():
        client = new_cluster(tables).start(1, 1).client()
        assert outcome(client, join.format("n > 0 AND n > k")) == [(2,)]

    assert outcome(client, join.format("n > k")) == [(2,)]


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="journal/bugs/exec-06-worker-passes-its-memory.md")
def test_tasks_that_grow_at_once_keep_a_worker_within_its_machine(new_cluster, tables, write_table, small_machines):
    """A race between the tasks and the worker's guard. The machine is a tenth larger, as docs/operations.md asks."""
    window = """
        SELECT count(*), sum(length(c)) FROM (
            SELECT max(s || s || s) OVER (
                PARTITION BY id % {} ORDER BY CAST(f AS real) ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING
            ) AS c FROM t WHERE id < {}
        )"""
    with scene():
        rows, memory = 4_000_000, 1024 * MIB
        columns = "i AS id, md5(i::varchar) || repeat('-', 28) AS s, (hash(i) % 100000000000) / 7 AS f"
        write_table("t", f"SELECT {columns} FROM range({rows}) t(i)")
        cluster = new_cluster(tables, worker={"cores": 4, "memory": memory}).start(1, 1)
        client, machines = cluster.client(), small_machines(cluster, memory / 0.9)
        assert outcome(client, window.format(64, 400_000)) == [(400_000, 72_000_000)]
        assert not machines.outgrown()

    for _ in range(2):
        query = client.submit(window.format(4, rows))["id"]
        status = client.wait_for(query, lambda status: machines.outgrown() or status["state"] in ("complete", "failed"))
        assert not machines.outgrown()
        with scene():
            assert status["state"] == "failed", "this window spills now: find other memory that no pool sees"
