"""A query that crashes its owners is stopped at the third. One whose owners are merely lost is never blamed."""

import pytest

from harness import Cluster, paths, wait_until
from harness.cluster import DISTRIBUTE
from harness.known_issues import Submission, outcome

ENDLESS = "SELECT count(*) FROM generate_series(1, 1000000000000) WHERE value % 7 = 9"
IN_STEPS = "SELECT o_custkey, count(*) FROM orders GROUP BY 1 ORDER BY 2"


@pytest.fixture
def cluster(new_cluster, tpch, tmp_path) -> Cluster:
    """In this build a scheduler panics on a query named `crash-PHASE-owner`, once that is in the phase. It aborts on
    `abort-running-owner`, and `overflow-WORK-owner` overflows a stack in a step of planning or in a commit.

    Only an owner that has exited loses its queries, and not one that is slow to write its last words.
    """
    (warehouse := tmp_path / "warehouse").mkdir()
    settings = DISTRIBUTE | {"catalog": f"w=warehouse:{warehouse}", "takeover_after_ms": 60_000}
    return new_cluster(tpch, coordinator=settings, binary=paths.SABOTAGE_BINARY).start(5, 1)


def ending_of(cluster: Cluster, query: str, sql: str) -> tuple[str, str | None]:
    client = cluster.client()
    client.submit(sql, id=query)
    status = client.wait_ended(query)
    wait_until(lambda: len(cluster.coordinators) <= 2, "three coordinators to have died")
    assert outcome(cluster.client(), "SELECT 1") == [(1,)]
    assert len(cluster.coordinators) == 2
    return status["state"], status["error"] and status["error"]["code"]


@pytest.mark.parametrize(
    ("query", "sql"),
    [("crash-running-owner", ENDLESS), ("abort-running-owner", ENDLESS), ("overflow-planning-owner", IN_STEPS)],
    ids=["panic", "abort", "overflow"],
)
def test_a_query_fails_at_the_third_owner_that_it_crashes_and_its_neighbours_do_not(cluster, query, sql):
    client = cluster.client()
    for number, url in enumerate(cluster.urls()):
        assert client.request("PUT", f"/v1/queries/n{number}", {"sql": ENDLESS}, url=url).status == 201

    assert ending_of(cluster, query, sql) == ("failed", "QUERY_CRASHES_COORDINATORS")

    left = {node.id for node in cluster.coordinators}
    for number in range(5):
        assert client.wait_for(f"n{number}", lambda status: status["owner"] in left)["error"] is None


@pytest.mark.parametrize(
    ("query", "ending", "rows"),
    [
        ("crash-committing-owner", ("failed", "QUERY_CRASHES_COORDINATORS"), []),
        ("overflow-committing-owner", ("failed", "QUERY_CRASHES_COORDINATORS"), []),
        ("crash-ending-owner", ("complete", None), [(7,)]),
    ],
)
def test_a_write_that_crashes_its_owners_past_its_point_of_no_return_ends_as_its_table_says(
    cluster, query, ending, rows
):
    cluster.client().query("CREATE TABLE w.default.t (n bigint)")

    assert ending_of(cluster, query, "INSERT INTO w.default.t VALUES 7") == ending

    assert cluster.client().query("SELECT n FROM w.default.t").rows == rows


def test_no_number_of_lost_owners_is_blamed_on_a_query(new_cluster, tables):
    cluster = new_cluster(tables).start(6, 0)
    client = cluster.client()
    status = client.submit("SELECT 1", id="q")
    for _ in range(5):
        (owner := cluster.node(status["owner"])).kill()
        status = client.wait_for("q", lambda status, owner=owner: status["owner"] != owner.id)

    cluster.add_worker()

    assert client.result("q").rows == [(1,)]


def test_a_query_that_has_its_owners_killed_does_not_end_them_all(new_cluster, tables):
    """In this build a coordinator ends without a word when it runs a query of that name.

    The fifth owner's hold, of 8 s, is longer than a query may stall.
    """
    settings = {"stall_seconds": 6, "takeover_after_ms": 60_000}
    cluster = new_cluster(tables, coordinator=settings, binary=paths.SABOTAGE_BINARY).start(5, 1)
    Submission(cluster.urls()[0], ENDLESS, id="kill-running-owner").wait()
    wait_until(lambda: len(cluster.coordinators) <= 1, "four coordinators to have died")

    error = cluster.client(patience=60).wait_ended("kill-running-owner")["error"]

    assert (error["code"], error["retryable"]) == ("NO_PROGRESS", True) and "vanished" in error["message"]
    assert outcome(cluster.client(), "SELECT 1") == [(1,)]
