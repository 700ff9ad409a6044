"""A query whose owner has gone, and for which no other coordinator has room."""

from harness import Client, wait_until

ENDLESS = "SELECT max(a.value + b.value) FROM range(10000000) a, range(10000000) b"
# A kept result would wait for no place.
SHORT = "SELECT value, random() FROM range(10)"
# No text with it fits a coordinator that has 1 MiB for live queries.
COMMENT = f"/*{' ' * 1_000_000}*/"


def is_admitted(status: dict) -> bool:
    """A live query has no `waits` while its owner, after a pause, makes sure that it still owns it."""
    return status["state"] == "complete" or (status["waits"] is not None and status["waiting_for"] != "admission")


def test_a_query_that_nobody_has_claimed_never_runs_beside_another_under_a_limit_of_one(new_cluster, tables, tmp_path):
    def held_back(client: Client) -> str | None:
        """Until a heartbeat has told the peer of the running query, others pass."""
        status = client.wait_for(client.submit(SHORT)["id"], lambda it: it["waits"] or is_admitted(it))
        if not is_admitted(status):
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
    client.wait_for(waiting, is_admitted, "its turn")
    assert worker.metric('events_total{event="abandoned_attempt_stopped"}') > 0
    assert len(client.result(waiting).rows) == 10


def test_a_running_query_goes_on_after_a_restart_though_others_are_queued(new_cluster, tables, write_table, tmp_path):
    write_table("t", "SELECT range i, md5(range::text) s FROM range(500000)", 20_000)
    (limits := tmp_path / "limits.toml").write_text('[default]\nqueries_at_once = 1\nresult_max_unread_size = "2MB"\n')
    settings = {"limits": limits, "split_bytes": "256KiB", "single_task_bytes": 0}
    cluster = new_cluster(tables, coordinator=settings, worker={"cores": 1}).start(1, 1)
    client, (old,) = cluster.client(), cluster.coordinators
    first = client.submit("TABLE t")["id"]
    client.wait_for(first, lambda status: status["waiting_for"] == "reader", "its pause")
    for n in range(6):
        client.submit(f"SELECT i + {n}, s FROM t")

    old.notice(2)
    wait_until(lambda: not old.alive, "its exit")
    cluster.workers[0].kill()
    cluster.add_coordinator()
    cluster.add_worker()

    assert len(cluster.client(patience=60).result(first).rows) == 500_000
