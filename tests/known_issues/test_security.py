"""Statements by which one user ends a coordinator, or keeps others' queries from running."""

import pytest

from harness import Cluster, wait_until
from harness.known_issues import Submission, happens, outcome, scene

GIB = 1 << 30
# What docs/security.md gives a statement's planning.
PLANNING_SECONDS = 30
LISTING = "SELECT * FROM w.information_schema.schemata WHERE "


@pytest.fixture
def cluster(new_cluster, tables, tmp_path) -> Cluster:
    (warehouse := tmp_path / "warehouse").mkdir()
    return new_cluster(tables, coordinator={"catalog": f"w=warehouse:{warehouse}"}).start(1, 1)


def assert_survives(cluster: Cluster, machines, sql: str) -> None:
    status = Submission(cluster.urls()[0], sql).wait()
    assert not machines.outgrown()
    assert status in (201, 400)
    assert outcome(cluster.client(), "SELECT 1") == [(1,)]


def copies_of_a_literal(length: int, branches: int) -> str:
    """The condition is pushed into each branch."""
    union = " UNION ALL ".join(f"SELECT CAST(value + {n} AS varchar) x FROM range(2)" for n in range(branches))
    return f"SELECT x FROM ({union}) WHERE contains(ARRAY['{'7' * length}'], x)"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/security-08-chains-overflow-the-stack.md")
def test_chains_of_set_operations_in_brackets_overflow_no_stack(cluster, small_machines):
    def chains(brackets: int) -> str:
        return "(" * brackets + "VALUES 1" + f"{' INTERSECT VALUES 1' * 990})" * brackets

    machines = small_machines(cluster)
    with scene():
        assert_survives(cluster, machines, chains(1))

    assert_survives(cluster, machines, chains(83))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/security-09-conditions-on-listings.md")
def test_a_condition_on_a_listing_has_a_limit_on_memory(cluster, small_machines):
    def padded(length: int) -> str:
        texts = ", ".join(f"lpad(catalog_name, {length + n}, 'x')" for n in range(30))
        return f"{LISTING} cardinality(ARRAY[{texts}]) > 0"

    machines = small_machines(cluster)
    with scene():
        assert cluster.client().query(padded(50)).rows

    assert_survives(cluster, machines, padded(100_000_000))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/security-09-conditions-on-listings.md")
def test_a_condition_on_a_listing_has_a_limit_on_time(cluster):
    def loops(n: int) -> str:
        inner = f"reduce(sequence(1, {n}), b * d, (e, f) -> e + length(catalog_name), e -> e)"
        middle = f"reduce(sequence(1, {n}), 0, (c, d) -> c + {inner}, c -> c)"
        return f"{LISTING} reduce(sequence(1, {n}), 0, (a, b) -> a + {middle}, a -> a) > 0"

    with scene():
        assert cluster.client().query(loops(3)).rows

    assert Submission(cluster.urls()[0], loops(10_000)).wait(PLANNING_SECONDS + 3) in (201, 400)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/security-10-copies-of-a-large-constant.md")
def test_copies_of_a_large_constant_count_against_the_budget_of_planning(cluster, small_machines):
    machines = small_machines(cluster)
    with scene():
        assert outcome(cluster.client(), copies_of_a_literal(1, 300)) == [("7",), ("7",)]

    assert_survives(cluster, machines, copies_of_a_literal(3_000_000, 300))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/security-11-large-stage-jams-links.md")
def test_a_stage_that_is_too_large_to_send_holds_up_no_other_query(cluster):
    client = cluster.client()
    with scene():
        assert outcome(client, copies_of_a_literal(1, 270)) == [("7",), ("7",)]
        large = Submission(cluster.urls()[0], copies_of_a_literal(1 << 20, 270))
        assert large.wait() in (201, 400)
        if large.status == 201:
            wait_until(lambda: (status := client.status(large.id))["state"] != "queued" or status["error"], "its start")
        query = client.submit("SELECT 1")["id"]

    assert happens(lambda: client.status(query)["state"] == "complete", 8)
    assert large.status == 400 or happens(lambda: client.status(large.id)["state"] in ("complete", "failed"), 8)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/security-13-one-user-fills-planning.md")
def test_a_statement_is_not_planned_after_all_those_of_another_user(cluster_with_users, security):
    """By the order of the answers, which a busy machine does not change."""
    slow = f"SELECT '{'1' * 200_000}' LIKE '%{'1' * 2000}_x%'"
    with scene():
        url = cluster_with_users(coordinator={"planning_threads": 1}).urls()[0]
        flood = [Submission(url, slow, token=security.tokens["bob"]) for _ in range(24)]
        wait_until(lambda: any(sent.wait(0) for sent in flood), "an answer")
        waiting = [sent for sent in flood if not sent.wait(0)]
        assert len(waiting) >= 8 or any(sent.status == 429 for sent in flood)
        assert Submission(url, "SELECT 1", token=security.tokens["ann"]).wait() == 201

    assert sum(sent.wait(0) == 201 for sent in waiting) <= 4


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/security-18-texts-of-live-queries.md")
def test_the_texts_of_live_queries_fit_a_coordinator(new_cluster, tables, small_machines):
    def send(blanks: int) -> int:
        return Submission(url, f"SELECT value FROM range(10) /*{' ' * blanks}*/").wait()

    with scene():
        cluster = new_cluster(tables).start(1, 0)
        url, machines = cluster.urls()[0], small_machines(cluster, GIB // 2)
        assert [send(10) for _ in range(160)] == [201] * 160

    for _ in range(160):
        status = send(4_000_000)
        assert not machines.outgrown()
        assert status in (201, 429)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/security-22-lowering-has-no-deadline.md")
def test_all_of_planning_has_a_deadline(cluster):
    def ordered_by(keys: int) -> str:
        return "SELECT * FROM range(3) ORDER BY " + ", ".join(f"value + {n}" for n in range(keys))

    with scene():
        assert outcome(cluster.client(), ordered_by(100)) == [(0,), (1,), (2,)]

    assert Submission(cluster.urls()[0], ordered_by(60_000)).wait(PLANNING_SECONDS + 3) in (201, 400)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/security-23-each-view-has-a-budget.md")
def test_the_views_of_a_query_share_one_budget(cluster, small_machines):
    def of_views(count: int) -> str:
        return "SELECT 1 FROM " + ", ".join(f"w.default.v{n}" for n in range(count))

    large = f"WITH unused AS (SELECT 1 IN ({','.join('a' * 120_000)}) FROM (SELECT 1 a)) SELECT 1 x"
    client, machines = cluster.client(), small_machines(cluster)
    with scene():
        for n in range(64):
            assert Submission(cluster.urls()[0], f"CREATE VIEW w.default.v{n} AS {large}", id=f"v{n}").wait() == 201
            assert client.wait_ended(f"v{n}")["state"] == "complete"
        assert_survives(cluster, machines, of_views(3))

    assert_survives(cluster, machines, of_views(64))


def deep_row(depth: int) -> str:
    return "{a: " * depth + "value" + "}" * depth


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/security-24-deep-types.md")
def test_a_type_that_is_too_deep_is_refused_within_an_expression(cluster):
    with scene():
        assert outcome(cluster.client(), f"SELECT {deep_row(5)} IS NULL FROM range(1)") == [(False,)]

    assert outcome(cluster.client(), f"SELECT {deep_row(90)} IS NULL FROM range(1)") in (
        "QUERY_TOO_COMPLEX",
        [(False,)],
    )


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/security-24-deep-types.md")
@pytest.mark.parametrize("depth", [20, 40])
def test_no_view_is_made_with_a_type_that_is_too_deep(cluster, depth):
    with scene():
        cluster.client().query(f"CREATE VIEW w.default.shallow AS SELECT {deep_row(5)} x FROM range(1)")

    sent = Submission(cluster.urls()[0], f"CREATE VIEW w.default.deep AS SELECT {deep_row(depth)} x FROM range(1)")

    assert (sent.wait(), sent.code) == (400, "QUERY_TOO_COMPLEX")
