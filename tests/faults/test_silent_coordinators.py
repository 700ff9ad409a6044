"""Nobody waits out a request's whole timeout on a coordinator that has gone silent, if there is another."""

import subprocess
import threading

import pytest

import holdfast
from harness import Client, paths, wait_until
from harness.known_issues import Submission
from harness.services.gateway import Answer, Gateway
from harness.services.s3 import s3_env
from harness.workloads.lake import ALWAYS

SQL = "SELECT count(*) FROM nation"


def test_the_shell_moves_on_from_a_silent_coordinator(new_cluster, tpch):
    cluster = new_cluster(tpch).start(2, 1)
    urls = ",".join(cluster.urls())
    cluster.coordinators[0].vanish()

    # A request is given 8 s, so a shell that waited for one could not end in time.
    command = [paths.BINARY, "sql", "--url", urls, "--format", "csv", "--command", SQL]
    done = subprocess.run(command, capture_output=True, text=True, timeout=7.9)

    assert done.stdout.split()[-1] == "25"


def test_the_python_client_moves_on_from_a_silent_coordinator(new_cluster, tpch, monkeypatch):
    monkeypatch.setattr(holdfast.transport, "FIRST_TIMEOUT_SECONDS", 3600)
    cluster = new_cluster(tpch).start(2, 1)
    with holdfast.connect(cluster.urls()) as connection:
        cluster.coordinators[0].vanish()
        rows = []
        threading.Thread(target=lambda: rows.extend(connection.cursor().execute(SQL).fetchall()), daemon=True).start()

        assert wait_until(lambda: rows, "the answer") == [(25,)]


@pytest.fixture
def front_door(new_cluster, tpch_on_s3, s3, services, proxy) -> tuple[str, str]:
    """The URLs of a stable coordinator and of its one peer, which reaches the store through `proxy`."""
    cluster = new_cluster(tpch_on_s3, **services)
    door = cluster.add_coordinator(stable=True)
    cluster.env["coordinator"] = proxy.env
    peer = cluster.add_coordinator()
    cluster.start(0, 1)
    client = Client([door.url])
    wait_until(lambda: client.status(client.query(SQL).id)["owner"] == peer.id, "forwarding")
    return door.url, peer.url


def test_a_stable_coordinator_refuses_wrong_sql_that_its_peer_takes_long_to_plan(front_door, proxy):
    def reaches_the_peer() -> Submission | None:
        sent = Submission(front_door[0], "SELECT typo FROM nation")
        wait_until(lambda: proxy.count("held") or sent.wait(0), "the peer to list the table")
        return sent if proxy.count("held") else None

    proxy.hold("nation")
    sent = wait_until(reaches_the_peer, "forwarding")
    sent.wait(5)
    proxy.release()
    assert (sent.wait(), sent.code) == (400, "COLUMN_NOT_FOUND")


def test_a_coordinator_that_the_store_refuses_fails_no_submission_for_good(front_door, proxy):
    door, peer = front_door
    proxy.set(refuse=True)
    assert Submission(peer, SQL).wait() == 503
    assert [Submission(door, SQL).wait() for _ in range(10)] == [201] * 10


def test_a_denial_of_the_tables_bucket_is_final_only_if_peers_get_it_too(new_cluster, tpch_on_s3, s3, proxy):
    cluster = new_cluster(tpch_on_s3, env=s3.env).start(1, 1)
    sound = cluster.coordinators[0]
    cluster.env["coordinator"] = proxy.env
    refused = cluster.add_coordinator()
    cluster.add_coordinator()
    cluster.wait_ready()
    proxy.set(refuse=True)

    assert Submission(sound.url, SQL).wait() == 201
    assert Submission(refused.url, SQL).wait() == 503
    sound.kill()
    assert Submission(refused.url, SQL).wait() == 403


def test_a_denial_of_a_coordinators_key_is_not_final_while_the_store_is_down(new_cluster, tpch_on_s3, s3):
    with Gateway(s3.endpoint) as gateway:
        [url] = new_cluster(tpch_on_s3, store=s3.new_url(), env=s3_env(gateway.url)).start(1, 1).urls()

        def submit_while_the_marker_gets(answer: Answer | None) -> int | None:
            gateway.clear()
            gateway.on("^GET .*/cluster/pairing ", lambda request: answer or request.forward(), ALWAYS)
            gateway.on("^GET .*nation", lambda _: Answer(403), ALWAYS)
            return Submission(url, SQL).wait()

        assert submit_while_the_marker_gets(Answer(503)) == 503
        wait_until(lambda: submit_while_the_marker_gets(None) == 403, "the denial to be final")


def test_a_peer_with_other_rules_casts_no_doubt_on_a_denial(cluster_with_users, security, write_table, tmp_path):
    write_table("pay", "SELECT 1 id")
    (lenient := tmp_path / "lenient.toml").write_text("rule = [{ allow = ['read'] }]")
    (strict := tmp_path / "strict.toml").write_text("rule = [{ allow = [] }]")
    cluster = cluster_with_users(coordinator={"access": lenient})
    node = cluster.add_coordinator(access=strict)
    cluster.wait_ready(token=security.tokens["root"])
    bob = Client([node.url], token=security.tokens["bob"])

    assert bob.request("PUT", "/v1/queries/q", {"sql": "TABLE pay"}).status == 403
