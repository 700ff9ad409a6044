"""The judge of answers calls a difference luck only where the statement leaves it open."""

import itertools

import pytest

from harness.trino.answers import Answer, Endpoint, Verdict, judge


def verdict(sql: str, ours: list[list], *trinos: list[list]) -> Verdict:
    def answer(rows: list[list]) -> Answer:
        return Answer(["a", "b"], ["any", "any"], rows)

    draws = itertools.cycle(map(answer, trinos))
    return judge(sql, answer(ours), next(draws), lambda _: next(draws))


def test_chance_excuses_only_what_changes_in_trino_too():
    sql = "SELECT a, rand() b FROM t"
    assert verdict(sql, [[1, 7]], [[1, 8]], [[1, 9]]) is Verdict.OPEN
    assert verdict(sql, [], [[1, 8]], [[1, 8], [2, 8]]) is Verdict.OPEN
    assert verdict(sql, [[2, 7]], [[1, 8]], [[1, 9]]) is Verdict.DIFFERENT
    assert verdict(sql, [], [[1, 8]], [[1, 9]]) is Verdict.DIFFERENT
    assert verdict("SELECT a, b FROM t WHERE rand() < 5", [], [[1, 8]]) is Verdict.DIFFERENT


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT a, now() b FROM t",
        "SELECT a, any_value(f(x)) b FROM t GROUP BY a",
        "SELECT a, (SELECT x FROM (SELECT x FROM u ORDER BY y LIMIT 9) LIMIT 1) b FROM t",
    ],
)
def test_the_clock_and_a_free_choice_excuse_only_what_depends_on_them(sql):
    assert verdict(sql, [[1, 7]], [[1, 8]], [[1, 9]]) is Verdict.OPEN
    assert verdict(sql, [[2, 7]], [[1, 8]], [[1, 9]]) is Verdict.DIFFERENT


@pytest.mark.parametrize("condition", ["now() = now()", "d < current_date", "b = (SELECT any_value(x) FROM u)"])
def test_the_clock_and_a_chosen_value_excuse_no_lost_row(condition):
    assert verdict(f"SELECT a, b FROM t WHERE {condition}", [], [[1, 8]], []) is Verdict.DIFFERENT


def test_another_count_of_rows_excuses_no_value_that_never_changes():
    sql, trinos = "SELECT a, b FROM t WHERE rand() < 0.5", ([[1, 8]], [[1, 8], [2, 8]], [])
    assert verdict(sql, [[2, 8]], *trinos) is Verdict.OPEN
    assert verdict(sql, [[2, 7]], *trinos) is Verdict.DIFFERENT
    assert verdict(sql, [[1, 8], [2, 7]], *trinos) is Verdict.DIFFERENT


@pytest.mark.xdist_group("trino")
@pytest.mark.parametrize(
    ("sql", "ours", "expected"),
    [
        ("SELECT count(*) FROM {} WHERE now() = now()", 7, Verdict.DIFFERENT),
        ("SELECT count(*) FROM {} WHERE current_date = date(now()) AND version() = version()", 7, Verdict.DIFFERENT),
        ("SELECT max(to_unixtime(now())) FROM {}", 7.0, Verdict.OPEN),
        ("SELECT to_unixtime(current_date)", 7.0, Verdict.OPEN),
        ("SELECT version()", "ours", Verdict.OPEN),
        ("SELECT n FROM (SELECT n FROM {} LIMIT 1)", 70, Verdict.OPEN),
        ("SELECT n FROM (SELECT n FROM {} LIMIT 1)", 700, Verdict.DIFFERENT),
        ("SELECT sum(n) FROM (SELECT n FROM {} LIMIT 9)", 700, Verdict.OPEN),
    ],
)
def test_the_clock_and_a_limit_excuse_no_value_that_they_cannot_give(sql, ours, expected, trino_url):
    sql, ask = sql.format("UNNEST(sequence(1, 99)) t(n)"), Endpoint(trino_url).ask
    theirs = ask(sql)
    assert judge(sql, Answer(theirs.names, theirs.types, [[ours]]), theirs, ask) is expected


@pytest.mark.parametrize(
    ("call", "expected"),
    [
        ("array_agg(f(x))", Verdict.OPEN),
        ("array_agg(f(x)) OVER (PARTITION BY y)", Verdict.OPEN),
        ("array_agg(f(x) ORDER BY y)", Verdict.DIFFERENT),
        ("multimap_agg(k, x ORDER BY y)['k']", Verdict.DIFFERENT),
        ("array_agg(x) FILTER (WHERE f(x)) OVER (ORDER BY y)", Verdict.DIFFERENT),
    ],
)
def test_an_order_that_was_asked_for_is_no_luck(call, expected):
    assert verdict(f"SELECT a, {call} b FROM t ORDER BY a", [[1, [2, 3]]], [[1, [3, 2]]]) is expected
