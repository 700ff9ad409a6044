"""One coordinator is slow or cut off and its sound peers do not make up for it, and the collector falls behind."""

import uuid
from pathlib import Path

import pytest

from harness import Client, wait_until
from harness.known_issues import Submission, happens, outcome, scene
from harness.services.s3 import s3_env
from harness.services.trap import Trap


@pytest.fixture
def front_door(new_cluster, tables, write_table, s3, services, proxy) -> str:
    """The URL of a stable coordinator, whose one peer reaches the store through `proxy`, and gets its submissions."""
    write_table("shipments", "SELECT 1 AS a")
    cluster = new_cluster(s3.upload(tables), **services, worker_env=s3.env)
    door = cluster.add_coordinator(stable=True)
    cluster.env["coordinator"] = proxy.env
    peer = cluster.add_coordinator()
    cluster.add_worker()
    cluster.wait_ready()
    client = Client([door.url])
    wait_until(lambda: client.status(client.query("SELECT a FROM shipments").id)["owner"] == peer.id, "forwarding")
    return door.url


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/promises-12-front-door-never-refuses.md")
def test_a_stable_coordinator_refuses_wrong_sql_that_its_peer_takes_long_to_plan(front_door, proxy):
    def reaches_the_peer() -> Submission | None:
        sent = Submission(front_door, "SELECT typo FROM shipments")
        wait_until(lambda: proxy.count("held") or sent.wait(0), "the peer to list the table")
        return sent if proxy.count("held") else None

    with scene():
        assert outcome(Client([front_door]), "SELECT typo FROM shipments") == "COLUMN_NOT_FOUND"
        proxy.hold("shipments")
        sent = wait_until(reaches_the_peer, "forwarding")
        sent.wait(12)
        proxy.release()

    assert (sent.wait(), sent.code) == (400, "COLUMN_NOT_FOUND")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/promises-20-refused-coordinator.md")
def test_a_peer_that_the_store_refuses_fails_no_submission_at_a_sound_coordinator(front_door, proxy):
    proxy.set(refuse=True)

    # For longer than a busy machine could make the peer be passed over.
    assert not happens(lambda: outcome(Client([front_door]), "SELECT a FROM shipments") != [(1,)], 30)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/promises-21-cut-off-owner-keeps-commit.md")
def test_a_sound_peer_finishes_the_commit_of_an_owner_that_has_lost_the_store(new_cluster, tables, s3, services):
    with Trap(s3.endpoint) as trap:
        with scene():
            # No late heartbeat on a busy machine may bring the takeover about.
            settings = {"catalog": f"w=warehouse:{s3.new_url()}", "takeover_after_ms": 50_000}
            cluster = new_cluster(tables, **services, worker_env=s3.env, coordinator=settings)
            client = Client([cluster.add_coordinator().url])
            cluster.env["coordinator"] = s3_env(trap.url)
            owner = cluster.add_coordinator()
            cluster.add_worker()
            cluster.wait_ready()
            client.query("CREATE TABLE w.default.t AS SELECT 1 AS a")
            commit = trap.catch("PUT .*/_catalog/", "before")
            query = Client([owner.url]).submit("INSERT INTO w.default.t VALUES 2")["id"]
            commit.wait()
            trap.down = True

        ended_in_time = happens(lambda: client.status(query)["state"] == "complete", 15)

        with scene():
            owner.kill()
            assert client.wait_ended(query)["state"] == "complete"
            assert outcome(client, "SELECT a FROM w.default.t ORDER BY a") == [(1,), (2,)]
    assert ended_in_time


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/promises-late-outputs-stay.md")
def test_a_late_output_goes_within_seconds_though_the_store_lists_many_empty_folders(new_cluster, tables):
    def plant(query: str) -> Path:
        (outputs / query).mkdir(exist_ok=True)
        (late := outputs / query / "s9-t9-e1-a9").write_bytes(b"late")
        return late

    with scene():
        cluster = new_cluster(tables, coordinator={"sweep_seconds": 1}).start(1, 1)
        client, outputs = cluster.client(), cluster.folder / "store" / "outputs"
        ended = [client.query("SELECT 1").id for _ in range(20)]
        for query in ended + [uuid.uuid4().hex for _ in range(3000)]:
            (outputs / query).mkdir(parents=True, exist_ok=True)
        # The sweep that finds the second began after all those were made, and has ended when the third is found.
        for _ in range(3):
            control = plant(client.query("SELECT 1").id)
            wait_until(lambda control=control: not control.exists(), "a sweep")
        planted = [plant(query) for query in ended]

    assert happens(lambda: not any(path.exists() for path in planted), 8)
