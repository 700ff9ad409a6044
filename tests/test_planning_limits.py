"""Planning has a budget and a deadline, so that no statement ends a coordinator or keeps others from being planned."""

import json
import time
from urllib.request import Request, urlopen

import pyarrow as pa
import pytest
from pyiceberg.typedef import Record

from harness import Cluster, wait_until
from harness.cluster.illness import ahead_of_other_programs
from harness.known_issues import Submission, happens, is_computing, outcome
from harness.services.s3 import s3_env
from harness.services.trap import Trap
from harness.system.process import starved_seconds
from harness.system.wire import Connections
from harness.tables.iceberg import NAMESPACE, commit_files, folder_catalog

# What docs/security.md gives a statement's planning.
PLANNING_SECONDS = 30
LISTING = "SELECT * FROM w.information_schema.schemata WHERE "


@pytest.fixture
def cluster(new_cluster, tables, tmp_path) -> Cluster:
    (warehouse := tmp_path / "warehouse").mkdir()
    # Planning's deadline is on the wall clock, so a coordinator that is kept off its core refuses sound statements.
    with ahead_of_other_programs():
        return new_cluster(tables, coordinator={"catalog": f"w=warehouse:{warehouse}"}).start(1, 1)


def assert_survives(cluster: Cluster, machines, sql: str) -> None:
    status = Submission(cluster.urls()[0], sql).wait()
    assert not machines.outgrown()
    assert status in (201, 400)
    assert outcome(cluster.client(), "SELECT 1") == [(1,)]


def assert_is_answered_in_time(cluster: Cluster, sql: str) -> None:
    """By the time that the coordinator computes, which a busy machine does not stretch."""
    [coordinator] = cluster.coordinators
    before, began = coordinator.cpu_seconds(), time.monotonic()
    submission, starved = Submission(cluster.urls()[0], sql), 0.0
    while submission.wait(0.5) is None:
        starved = max(starved, starved_seconds(coordinator.pid))
        assert time.monotonic() - began < 2 * PLANNING_SECONDS + starved or submission.wait(0)
    assert submission.status in (201, 400)
    answered = coordinator.cpu_seconds()
    assert answered - before < PLANNING_SECONDS + 3
    wait_until(lambda: not is_computing(coordinator.pid), "the planning to stop")
    assert coordinator.cpu_seconds() - answered < 10


def copies_of_a_literal(length: int, branches: int) -> str:
    """The condition is pushed into each branch."""
    union = " UNION ALL ".join(f"SELECT CAST(value + {n} AS varchar) x FROM range(2)" for n in range(branches))
    return f"SELECT x FROM ({union}) WHERE contains(ARRAY['{'7' * length}'], x)"


def test_chains_of_set_operations_in_brackets_overflow_no_stack(cluster, small_machines):
    def chains(brackets: int) -> str:
        return "(" * brackets + "VALUES 1" + f"{' INTERSECT VALUES 1' * 990})" * brackets

    machines = small_machines(cluster)
    assert_survives(cluster, machines, chains(1))

    assert_survives(cluster, machines, chains(83))


def test_a_condition_on_a_listing_has_a_limit_on_memory(cluster, small_machines):
    def padded(length: int) -> str:
        texts = ", ".join(f"lpad(catalog_name, {length + n}, 'x')" for n in range(30))
        return f"{LISTING} cardinality(ARRAY[{texts}]) > 0"

    machines = small_machines(cluster)
    assert cluster.client().query(padded(50)).rows

    assert_survives(cluster, machines, padded(100_000_000))


def test_a_condition_on_a_listing_has_a_limit_on_time(cluster):
    def loops(n: int) -> str:
        inner = f"reduce(sequence(1, {n}), b * d, (e, f) -> e + length(catalog_name), e -> e)"
        middle = f"reduce(sequence(1, {n}), 0, (c, d) -> c + {inner}, c -> c)"
        return f"{LISTING} reduce(sequence(1, {n}), 0, (a, b) -> a + {middle}, a -> a) > 0"

    assert cluster.client().query(loops(3)).rows

    assert_is_answered_in_time(cluster, loops(10_000))


def test_copies_of_a_large_constant_count_against_the_budget_of_planning(cluster, small_machines):
    machines = small_machines(cluster)
    assert outcome(cluster.client(), copies_of_a_literal(1, 300)) == [("7",), ("7",)]

    assert_survives(cluster, machines, copies_of_a_literal(3_000_000, 300))


def test_a_stage_that_is_too_large_to_send_holds_up_no_other_query(cluster):
    client = cluster.client()
    assert outcome(client, copies_of_a_literal(1, 270)) == [("7",), ("7",)]
    large = Submission(cluster.urls()[0], copies_of_a_literal(1 << 20, 270))
    assert large.wait() in (201, 400)
    if large.status == 201:
        wait_until(lambda: (status := client.status(large.id))["state"] != "queued" or status["error"], "its start")
    query = client.submit("SELECT 1")["id"]

    assert happens(lambda: client.status(query)["state"] == "complete", 8)
    assert large.status == 400 or happens(lambda: client.status(large.id)["state"] in ("complete", "failed"), 8)


def test_a_statement_is_not_planned_after_all_those_of_another_user(cluster_with_users, security):
    """By the order of the answers, which a busy machine does not change."""
    slow = f"SELECT '{'1' * 200_000}' LIKE '%{'1' * 2000}_x%'"
    url = cluster_with_users(coordinator={"planning_threads": 1}).urls()[0]
    flood = [Submission(url, slow, token=security.tokens["bob"]) for _ in range(24)]
    wait_until(lambda: any(sent.wait(0) for sent in flood), "an answer")
    waiting = [sent for sent in flood if not sent.wait(0)]
    assert len(waiting) >= 8 or any(sent.status == 429 for sent in flood)
    assert Submission(url, "SELECT 1", token=security.tokens["ann"]).wait() == 201

    assert sum(sent.wait(0) == 201 for sent in waiting) <= 4


def test_a_sort_by_very_many_keys_is_answered_and_leaves_nothing_running(cluster):
    def ordered_by(keys: int) -> str:
        return "SELECT * FROM range(3) ORDER BY " + ", ".join(f"value + {n}" for n in range(keys))

    assert outcome(cluster.client(), ordered_by(100)) == [(0,), (1,), (2,)]

    assert_is_answered_in_time(cluster, ordered_by(60_000))


def test_the_views_of_a_query_share_one_budget(cluster, small_machines):
    def of_views(count: int) -> str:
        return "SELECT 1 FROM " + ", ".join(f"w.default.v{n}" for n in range(count))

    large = f"WITH unused AS (SELECT 1 IN ({','.join('a' * 120_000)}) FROM (SELECT 1 a)) SELECT 1 x"
    client, machines = cluster.client(), small_machines(cluster)
    for n in range(64):
        assert Submission(cluster.urls()[0], f"CREATE VIEW w.default.v{n} AS {large}", id=f"v{n}").wait() == 201
        assert client.wait_ended(f"v{n}")["state"] == "complete"
    assert_survives(cluster, machines, of_views(3))

    assert_survives(cluster, machines, of_views(64))


def deep_row(depth: int) -> str:
    return "{a: " * depth + "value" + "}" * depth


def test_a_type_that_is_too_deep_is_refused_within_an_expression(cluster):
    assert outcome(cluster.client(), f"SELECT {deep_row(24)} IS NULL FROM range(1)") == [(False,)]

    assert outcome(cluster.client(), f"SELECT {deep_row(90)} IS NULL FROM range(1)") in (
        "QUERY_TOO_COMPLEX",
        [(False,)],
    )


@pytest.mark.parametrize("depth", [20, 40])
def test_no_view_is_made_with_a_type_that_is_too_deep(cluster, depth):
    cluster.client().query(f"CREATE VIEW w.default.shallow AS SELECT {deep_row(5)} x FROM range(1)")

    sent = Submission(cluster.urls()[0], f"CREATE VIEW w.default.deep AS SELECT {deep_row(depth)} x FROM range(1)")

    assert (sent.wait(), sent.code) == (400, "QUERY_TOO_COMPLEX")


def test_submissions_for_a_catalog_that_is_down_keep_no_others_waiting(cluster_with_users, write_table, security):
    with Trap("http://127.0.0.1:9") as bucket:
        write_table("t", "SELECT 1 AS a")
        bucket.down = True
        settings = {"catalog": "far=s3://lake/far", "planning_threads": 2}
        url = cluster_with_users(coordinator=settings, env=s3_env(bucket.url)).urls()[0]
        ann, bob = security.tokens["ann"], security.tokens["bob"]
        assert Submission(url, "SELECT a FROM t", token=bob).wait() == 201
        stuck = [Submission(url, "SELECT a FROM far.default.t", token=ann) for _ in range(60)]
        assert wait_until(lambda: [sent.status for sent in stuck if sent.wait(0)], "an answer")[0] in (429, 503)

        assert Submission(url, "SELECT a FROM t", token=bob).wait(8) == 201


@pytest.mark.parametrize("tables_named", ["far.default.t", "t, far.default.t u"])
def test_submissions_for_a_catalog_that_is_down_hold_up_no_other_of_their_user(
    tables_named, new_cluster, tables, write_table
):
    with Trap("http://127.0.0.1:9") as bucket:
        write_table("t", "SELECT 1 AS a")
        bucket.down = True
        settings = {"catalog": "far=s3://lake/far", "planning_threads": 2}
        url = new_cluster(tables, coordinator=settings, env=s3_env(bucket.url)).start(1, 1).urls()[0]
        assert Submission(url, "SELECT a FROM t").wait() == 201
        stuck = [Submission(url, f"SELECT 1 FROM {tables_named}") for _ in range(60)]
        assert wait_until(lambda: [sent.status for sent in stuck if sent.wait(0)], "an answer")[0] in (429, 503)

        assert Submission(url, "SELECT a FROM t").wait(8) == 201


def test_a_task_that_no_link_could_carry_fails_its_query(new_cluster, tmp_path):
    """A file's partition is a part of its split, and files this small go to one task."""
    catalog, tables = folder_catalog(tmp_path)
    table = catalog.create_table(f"{NAMESPACE}.t", pa.schema([("k", pa.string()), ("a", pa.int64())]))
    with table.update_spec() as spec:
        spec.add_identity("k")
    for letter in "xyz":
        commit_files(table, [b"never read"] * 50, partition=Record(letter * 1_000_000))
    cluster = new_cluster(tables).start(1, 1)

    sent = Submission(cluster.urls()[0], "SELECT max(k), max(a) FROM t")

    assert (sent.wait(), sent.code) == (400, "QUERY_TOO_COMPLEX")
    assert outcome(cluster.client(), "SELECT 1") == [(1,)]


def test_a_wide_union_whose_types_settle_one_by_one_is_answered(new_cluster, tables):
    width = range(110)
    operands = ["SELECT " + ", ".join("1" if column == own else "NULL" for column in width) for own in width]
    client = new_cluster(tables).start(1, 1).client()
    assert client.query(" UNION ALL ".join(operands)).table.num_rows == len(width)


def test_what_trinos_protocol_parses_for_the_session_has_a_limit_on_memory(cluster, small_machines):
    def explain(depth: int) -> dict:
        sql = "EXPLAIN SELECT " + "mode() WITHIN GROUP (ORDER BY " * depth + "1" + ")" * depth
        with urlopen(Request(f"{cluster.urls()[0]}/v1/statement", sql.encode(), {"X-Trino-User": "ann"})) as reply:
            next_uri = json.load(reply)["nextUri"]
        with urlopen(Request(next_uri, headers={"X-Trino-User": "ann"})) as reply:
            return json.load(reply)

    machines = small_machines(cluster)
    assert "error" not in explain(1)

    assert explain(36)["error"]["failureInfo"]["type"] == "QUERY_TOO_COMPLEX"
    assert not machines.outgrown()


def test_stars_that_double_the_columns_are_refused_and_leave_nothing_running(cluster):
    def doubled(times: int) -> str:
        return "SELECT *, * FROM (" * times + "SELECT value FROM range(1)" + ")" * times

    assert outcome(cluster.client(), doubled(8)) == [(0,) * 256]

    assert_is_answered_in_time(cluster, doubled(18))


@pytest.mark.parametrize("kind", ["TABLE", "VIEW"])
def test_nothing_is_made_with_a_long_name_over_very_many_fields(cluster, kind):
    def create(length: int) -> int:
        row = ", ".join(f"f{n} int" for n in range(500))
        sql = f'CREATE {kind} w.default.t{length} AS SELECT CAST(NULL AS row({row})) "{"n" * length}"'
        return Submission(cluster.urls()[0], sql).wait()

    assert create(255) == 201

    assert create(30_000) == 400


def test_a_comment_makes_no_room_for_a_long_name_over_very_many_fields(cluster):
    row = ", ".join(f"f{n} int" for n in range(500))
    sql = f"""CREATE TABLE w.default.t ("{"n" * 30_000}" row({row}) COMMENT '{"x" * 1_000_000}')"""
    assert Submission(cluster.urls()[0], sql).wait() == 400


def test_joins_do_not_add_up_more_columns_than_can_be_planned(cluster):
    def joined(times: int) -> str:
        wide = f"SELECT {', '.join('*' * 125)} FROM (SELECT {', '.join('*' * 128)} FROM range(1))"
        return f"WITH t AS ({wide}) SELECT 1 FROM " + ", ".join(f"t t{n}" for n in range(times))

    # Binding so many columns takes seconds, which on a busy machine is longer than a client waits for one answer.
    answer = Connections().request("PUT", cluster.urls()[0], "/v1/queries/q", {"sql": joined(4)}, timeout=120)
    assert "a join of more than" in answer.json()["error"]["message"]
