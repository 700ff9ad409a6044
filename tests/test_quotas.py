"""The history has each statement's groups, and a CPU quota queues a group's queries."""

import pytest

from harness import Client, QueryFailed, tpc, wait_until
from harness.cluster.security import Security

COUNT = "SELECT count(*) FROM nation WHERE n_name > 'B'"
ENDLESS = "SELECT max(a.l_partkey + b.l_suppkey) FROM lineitem a, lineitem b"
LIMITS = """
    default = {{ cpu_quota_period = "{period}" }}
    group = [{{ name = "analysts", users = ["ann", "bob"], hard_cpu_limit = "1s" }}]
"""


@pytest.fixture
def cluster(new_cluster, tmp_path):
    (tmp_path / "limits.toml").write_text(LIMITS.format(period="1000d"))
    settings = {"sweep_seconds": 1, "limits": tmp_path / "limits.toml", "reuse": "off"}
    return new_cluster(tpc.tables("tpch", 0.1), coordinator=settings)


def test_a_group_that_has_used_its_quota_waits_on_every_coordinator_until_it_has_some_again(cluster, tmp_path):
    security = Security(tmp_path / "security")
    admin = security.protect(cluster)
    cluster.start(2, 1, **admin)

    def client(user: str, coordinator: int) -> Client:
        return Client([cluster.urls()[coordinator]], **security.client_options(user))

    def is_held_back(bob: Client) -> str | None:
        status = bob.submit(COUNT)
        return status["id"] if status["waiting_for"] == "admission" else None

    ann = client("ann", 0)
    endless = ann.submit(ENDLESS)["id"]
    # A query that has started runs on beyond the quota.
    ann.wait_for(endless, lambda status: status["bill"]["core_seconds"] > 3)
    ann.cancel(endless)
    wait_until(lambda: is_held_back(client("bob", 1)), "the quota", interval=0.5)
    assert client("root", 1).query(COUNT).rows == [(23,)]

    cluster.coordinators[0].kill()
    cluster.add_coordinator()
    bob = client("bob", 1)
    waiting = wait_until(lambda: is_held_back(bob), "the new coordinator to learn of the quota", interval=0.5)
    assert client("root", 0).query(COUNT).rows == [(23,)]
    assert bob.status(waiting)["state"] == "queued"

    (tmp_path / "limits.toml").write_text(LIMITS.format(period="1s"))
    wait_until(lambda: not is_held_back(bob), "the new period", interval=0.5)
    assert bob.result(waiting).rows == [(23,)]


def test_a_takeover_charges_no_cpu_time_again(cluster, tmp_path):
    security = Security(tmp_path / "security")
    cluster.start(2, 1, **security.protect(cluster))
    ann, bob = (cluster.client(**security.client_options(user)) for user in ("ann", "bob"))

    def is_held_back() -> bool:
        status = bob.submit(COUNT)
        bob.cancel(status["id"])
        return status["waiting_for"] == "admission"

    endless = ann.submit(ENDLESS)["id"]
    before = ann.wait_for(endless, lambda status: status["bill"]["core_seconds"] > 6)
    cluster.node(before["owner"]).kill()
    ann.wait_for(endless, lambda it: it["owner"] != before["owner"] and it["bill"]["core_seconds"] > 7)
    ann.cancel(endless)
    ann.wait_for(endless, lambda status: status["state"] == "cancelled")
    wait_until(is_held_back, "the quota", interval=0.5)

    all_used = cluster.workers[0].cpu_seconds()
    (tmp_path / "limits.toml").write_text(LIMITS.format(period="1000d").replace('"1s"', f'"{int(all_used) + 2}s"'))
    wait_until(lambda: not is_held_back(), "a quota above all that the worker has used", interval=0.5)


def test_the_history_has_each_statements_groups(cluster, tmp_path):
    security = Security(tmp_path / "security")
    (tmp_path / "access.toml").write_text(
        'group = [{name = "finance", users = ["ann"]}]\nrule = [{allow = ["read"]}]\n'
    )
    cluster.settings["coordinator"]["access"] = tmp_path / "access.toml"
    cluster.start(1, 1, **security.protect(cluster))
    ann, bob, root = (cluster.client(**security.client_options(user)) for user in ("ann", "bob", "root"))
    for client in ann, bob, root:
        client.query("SELECT 42")
    with pytest.raises(QueryFailed):
        bob.query("SELECT 42 FROM nowhere")

    sql = """SELECT "user", state, groups FROM system.runtime.history WHERE query LIKE 'SELECT 42%' ORDER BY 1, 2"""
    assert wait_until(lambda: len(rows := root.query(sql).rows) == 4 and rows, "the history", interval=0.3) == [
        ("ann", "complete", ["analysts", "finance"]),
        ("bob", "complete", ["analysts"]),
        ("bob", "refused", ["analysts"]),
        ("root", "complete", []),
    ]
