"""A query whose owner has gone, and for which no other coordinator has room."""

from harness import Client, wait_until

ENDLESS = "SELECT max(a.value + b.value) FROM range(10000000) a, range(10000000) b"
SHORT = "SELECT value FROM range(10)"
# No text with it fits a coordinator that has 1 MiB for live queries.
COMMENT = f"/*{' ' * 1_000_000}*/"


def test_a_query_that_nobody_has_claimed_never_runs_beside_another_under_a_limit_of_one(new_cluster, tables, tmp_path):
    def held_back(client: Client) -> str | None:
        """Until a heartbeat has told the peer of the running query, others pass."""
        status = client.submit(SHORT)
        if status["waiting_for"] == "admission":
            return status["id"]
        client.wait_ended(status["id"])
        return None

    (tmp_path / "limits.toml").write_text("[default]\nqueries_at_once = 1\n")
    cluster = new_cluster(tables, coordinator={"limits": tmp_path / "limits.toml"}).start(1, 1)
    (owner,), (worker,) = cluster.coordinators, cluster.workers
    cluster.client().submit(ENDLESS + COMMENT)
    wait_until(lambda: worker.metric("running_attempts"), "its tasks")
    client = Client([cluster.add_coordinator(live_query_memory="1MiB").url])
    waiting = wait_until(lambda: held_back(client), "the limit")

    owner.kill()

    # It keeps its place for as long as its tasks run.
    client.wait_for(waiting, lambda status: status["waiting_for"] != "admission", "its turn")
    assert worker.metric('events_total{event="abandoned_attempt_stopped"}') > 0
    assert len(client.result(waiting).rows) == 10
