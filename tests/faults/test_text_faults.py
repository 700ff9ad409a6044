"""Text tables while nodes fail. The store holds back one file, so that each fault comes in mid-scan."""

import contextlib
import csv
import gzip
import json
from collections.abc import Iterator

import boto3
import pytest
import requests

from harness import Client, QueryFailed, wait_until
from harness.cluster import DISTRIBUTE
from harness.services import emulators
from harness.services.gateway import Gateway

pytestmark = pytest.mark.xdist_group("text-faults")

# The large file has three extents, and its notes look like rows.
ROWS = [(n, f'{n % 7}\n1,"x"\n' * 100) for n in range(20_000)]
EXPORT = "SELECT n, length(note), line FROM sheets JOIN events USING (n) UNION ALL SELECT n, 0, 0 FROM sheets"
ANSWER = sorted([(n, len(note), n % 3) for n, note in ROWS] + [(n, 0, 0) for n, _ in ROWS])
HELD = "/sheets/last.csv.gz"


@pytest.fixture(scope="module")
def files(tmp_path_factory):
    folder = tmp_path_factory.mktemp("tables")
    for name in "sheets", "events":
        (folder / name).mkdir()
    with open(folder / "sheets/large.csv", "w") as large, gzip.open(folder / HELD[1:], "wt") as last:
        csv.writer(large).writerows([("n", "note"), *ROWS[:-100]])
        csv.writer(last).writerows([("n", "note"), *ROWS[-100:]])
    (folder / "events/a.jsonl").write_text("".join(json.dumps({"n": n, "line": n % 3}) + "\n" for n, _ in ROWS))
    return folder


@pytest.fixture
def stalled(new_cluster, files, s3, services, proxy, history):
    """A cluster of two coordinators and one worker, a query that awaits the held file, and the tables' URL."""
    url = s3.upload(files)
    cluster = new_cluster(url, **services, worker_env=proxy.env, coordinator=DISTRIBUTE, worker={"cores": 4}).start(
        2, 1
    )
    client = cluster.client(history=history)
    proxy.hold(HELD)
    query = client.submit(EXPORT)["id"]
    wait_until(lambda: proxy.count("held"), "the scan to reach the held file")
    yield cluster, client, client.wait_for(query, lambda status: status["stats"]["tasks_finished"] > 0), url
    s3.erase(url)


def test_a_worker_is_reclaimed(stalled, proxy):
    cluster, client, status, _ = stalled
    [worker] = cluster.workers
    cluster.add_worker()
    worker.reclaim(0.5).join()
    proxy.release()
    assert sorted(client.result(status["id"]).rows) == ANSWER


def test_a_worker_that_was_declared_dead_comes_back(stalled, proxy):
    cluster, client, status, _ = stalled
    [zombie] = cluster.workers
    zombie.freeze()
    cluster.add_worker()
    cluster.wait_until_gone(zombie)
    wait_until(lambda: client.profile(status["id"]).where(rerun=True), "another to redo its work")
    zombie.thaw()
    cluster.wait_ready()
    proxy.release()
    assert sorted(client.result(status["id"]).rows) == ANSWER


def test_a_successor_keeps_the_snapshot_and_its_types(stalled, proxy, s3, history, tmp_path):
    cluster, client, status, url = stalled
    (tmp_path / "later/sheets").mkdir(parents=True)
    (tmp_path / "later/sheets/later.csv").write_text("n,note\nno number,x\n")
    s3.upload(tmp_path / "later", url)
    [other] = [node for node in cluster.coordinators if node.id != status["owner"]]
    cluster.node(status["owner"]).kill()
    client = Client([other.url], history=history)
    client.wait_for(status["id"], lambda later: later["owner"] == other.id, "a takeover")
    proxy.release()
    assert sorted(client.result(status["id"]).rows) == ANSWER


def test_a_file_that_is_overwritten_is_never_mixed_in(stalled, proxy, s3, tmp_path):
    _, client, status, url = stalled
    (tmp_path / "later/sheets").mkdir(parents=True)
    (tmp_path / "later" / HELD[1:]).write_bytes(
        gzip.compress(b"n,note\r\n" + b"".join(b"%d,x\r\n" % n for n in range(9999)))
    )
    s3.upload(tmp_path / "later", url)
    proxy.release()
    with pytest.raises(QueryFailed, match="SNAPSHOT_GONE"):
        client.result(status["id"])


@pytest.fixture(scope="module")
def glue(tmp_path_factory) -> Iterator[tuple]:
    with emulators.moto(tmp_path_factory.mktemp("moto")) as endpoint:
        glue = boto3.client(
            "glue", "us-east-1", endpoint_url=endpoint, aws_access_key_id="a", aws_secret_access_key="b"
        )
        glue.create_database(DatabaseInput={"Name": "db"})
        yield endpoint, glue


@pytest.mark.parametrize("is_dropped", [False, True], ids=["kept", "dropped_meanwhile"])
def test_the_owner_dies_as_its_table_is_created(new_cluster, services, glue, tmp_path, is_dropped):
    (endpoint, direct), name = glue, f"t_{is_dropped}".lower()
    (folder := tmp_path / "files").mkdir()
    with Gateway(endpoint) as gateway:
        settings = {"catalog": f"g=glue://us-east-1?endpoint={gateway.url}", "external_location": folder}
        cluster = new_cluster(None, **services, coordinator=settings).start(2, 1)
        owner, other = cluster.coordinators

        def create_and_die(request) -> None:
            request.forward()
            if is_dropped:
                direct.delete_table(DatabaseName="db", Name=name)
            owner.kill()

        gateway.on("TableInput", create_and_die)
        sql = f"CREATE TABLE g.db.{name} (n bigint) WITH (format = 'JSON', external_location = '{folder}')"
        with contextlib.suppress(requests.RequestException):
            requests.put(f"{owner.url}/v1/queries/q", json={"sql": sql}, timeout=60)
        wait_until(lambda: not owner.alive, "the owner to die")
        ended = Client([other.url]).wait_ended("q")
        assert (ended["state"], (ended.get("error") or {}).get("code")) == (
            ("failed", "COMMIT_UNKNOWN") if is_dropped else ("complete", None)
        )
        assert sum("TableInput" in str(request) for request in gateway.seen) == 1
        assert (name in [it["Name"] for it in direct.get_tables(DatabaseName="db")["TableList"]]) != is_dropped
