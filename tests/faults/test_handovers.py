"""An owner that alone has lost the store or a catalog hands its queries to a sound peer."""

import datetime as dt
import re
import secrets
import threading

import pytest

from harness import Client, wait_until
from harness.services.gateway import Answer, Gateway, Request
from harness.services.s3 import s3_env
from harness.services.trap import Trap
from harness.workloads.lake import ALWAYS, Lake, lake_cluster

# No late heartbeat on a busy machine may bring the takeover about.
PATIENT = {"takeover_after_ms": 50_000}


@pytest.mark.parametrize("sent", [True, False])
def test_a_sound_peer_finishes_the_commit_of_an_owner_that_has_lost_the_store(new_cluster, tables, s3, services, sent):
    with Trap(s3.endpoint) as trap:
        settings = {"catalog": f"w=warehouse:{s3.new_url()}", **PATIENT}
        cluster = new_cluster(tables, **services, worker_env=s3.env, coordinator=settings)
        client = Client([cluster.add_coordinator().url])
        cluster.env["coordinator"] = s3_env(trap.url)
        owner = cluster.add_coordinator()
        worker = cluster.add_worker()
        cluster.wait_ready()
        client.query("CREATE TABLE w.default.t AS SELECT 1 AS a")
        if sent:
            commit = trap.catch("PUT .*/_catalog/", "before")
        else:
            worker.kill()
        query = Client([owner.url]).submit("INSERT INTO w.default.t VALUES 2")["id"]
        if sent:
            commit.wait()
        trap.down = True
        if not sent:
            cluster.add_worker()

        wait_until(lambda: client.status(query)["state"] == "complete", "the write is complete", 15 if sent else 60)

        assert client.status(query)["stats"]["takeovers"] == 1
        assert client.query("SELECT a FROM w.default.t ORDER BY a").rows == [(1,), (2,)]


def test_a_commit_is_passed_on_while_its_owners_first_look_hangs(tmp_path, iceberg_rest):
    url, looks, is_over = f"{iceberg_rest.url}?id=lake", [], threading.Event()
    with lake_cluster(tmp_path / "cluster", url, **PATIENT) as (cluster, gateway):
        lake, owner = Lake(cluster, gateway, iceberg_rest.pyiceberg()), Client([cluster.coordinators[0].url])
        lake.direct("CREATE TABLE t AS SELECT 1 AS n")
        cluster.add_coordinator(catalog=[f"lake={url}", f"direct={url}"])
        cluster.workers[0].kill()
        query = owner.submit("INSERT INTO t VALUES 2", catalog="lake", schema=lake.schema)["id"]
        gateway.on("^GET .*/tables/t ", lambda it: (looks.append(it), is_over.wait(120))[0], ALWAYS)
        cluster.add_worker()
        status = owner.wait_ended(query)
        is_over.set()
        assert (status["state"], status["stats"]["takeovers"]) == ("complete", 1)
        assert "it did not answer" in cluster.coordinators[0].process.log.read_text(), "no request has run out of time"


def test_a_commit_is_passed_on_while_its_owners_store_hangs(new_cluster, s3):
    def hang(_: Request) -> None:
        is_over.wait(120)

    is_over, settings = threading.Event(), {"catalog": f"w=warehouse:{s3.new_url()}", **PATIENT}
    with Gateway(s3.endpoint) as store:
        cluster = new_cluster(None, store=s3.new_url(), env=s3.env, coordinator=settings).start(1, 1)
        client = Client([cluster.coordinators[0].url])
        cluster.env["coordinator"] = s3_env(store.url)
        owner = Client([cluster.add_coordinator().url])
        cluster.wait_ready()
        client.query("CREATE TABLE w.default.t AS SELECT 1 AS a")
        cluster.workers[0].kill()
        query = owner.submit("INSERT INTO w.default.t VALUES 2")["id"]
        store.on("", hang, ALWAYS)
        cluster.add_worker()
        status = client.wait_ended(query)
        is_over.set()
        assert (status["state"], status["stats"]["takeovers"]) == ("complete", 1)
        # It has cut short its wait for the witness, or for the archive, which a ledger in a folder may have to read.
        assert re.search("the store is silent|slow to be read", cluster.coordinators[1].process.log.read_text())


@pytest.mark.parametrize("fault", ["refuse", "down"])
def test_a_sound_peer_retires_and_audits_the_query_of_an_owner_that_has_lost_the_store(
    new_cluster, tables, s3, services, proxy, fault
):
    cluster = new_cluster(tables, **services, worker_env=s3.env, coordinator={"sweep_seconds": 1, **PATIENT})
    client = Client([cluster.add_coordinator().url])
    cluster.env["coordinator"] = proxy.env
    owner = Client([cluster.add_coordinator().url])
    days = [dt.datetime.now(dt.UTC).date() + dt.timedelta(days=later) for later in (0, 1)]
    # Its log is too large to be retired without the store.
    query = owner.submit(f"SELECT 1 -- {secrets.token_hex(4000)}")["id"]
    proxy.set(**{fault: True})

    cluster.add_worker()

    wait_until(
        lambda: any(query.encode() in client.request("GET", f"/v1/audit/{day}").body for day in days), "its line"
    )
    assert client.result(query).rows == [(1,)]


@pytest.mark.parametrize(("denied", "ending"), [(1, "complete"), (2, "PERMISSION_DENIED")])
def test_a_denial_ends_a_commit_only_when_every_coordinator_has_had_it(new_cluster, iceberg_rest, denied, ending):
    with Gateway(iceberg_rest.url) as of_owner, Gateway(iceberg_rest.url) as of_peer:
        cluster = new_cluster(None, env=s3_env("http://127.0.0.1:9"), coordinator=PATIENT)
        client, _ = (Client([cluster.add_coordinator(catalog=f"r={it.url}?id=r").url]) for it in (of_owner, of_peer))
        worker, schema = cluster.add_worker(), f"r.s{secrets.token_hex(6)}"
        cluster.wait_ready()
        client.query(f"CREATE SCHEMA {schema}")
        client.query(f"CREATE TABLE {schema}.t AS SELECT 1 AS a")
        worker.kill()
        query = client.submit(f"INSERT INTO {schema}.t VALUES 2")["id"]
        for gateway in (of_owner, of_peer)[:denied]:
            gateway.on(".", lambda _: Answer.of_catalog(403, "ForbiddenException"), ALWAYS)

        cluster.add_worker()

        status = client.wait_ended(query)
        assert (status["error"]["code"] if status.get("error") else status["state"]) == ending
        of_owner.clear()
        assert client.query(f"SELECT count(*) FROM {schema}.t").rows == [(2 if ending == "complete" else 1,)]


@pytest.mark.parametrize("folder", ["metadata", "_catalog"])
def test_one_denial_of_a_warehouses_file_fails_no_write(new_cluster, s3, folder):
    with Gateway(s3.endpoint) as gateway:
        settings = {"catalog": f"w=warehouse:{s3.new_url()}"}
        client = new_cluster(None, env=s3_env(gateway.url), coordinator=settings).start(1, 1).client()
        client.query("CREATE TABLE w.default.t AS SELECT 1 AS a")
        gateway.on(f"^PUT [^ ]*/{folder}/", lambda _: Answer(403, b"<Error><Code>AccessDenied</Code></Error>"))

        client.query("INSERT INTO w.default.t VALUES 2")

        assert client.query("SELECT a FROM w.default.t ORDER BY a").rows == [(1,), (2,)]


@pytest.mark.parametrize("statement", ["DROP TABLE w.default.t", "CREATE VIEW w.default.v AS SELECT 1 AS a"])
@pytest.mark.parametrize("part", ["", "/_catalog/"])
def test_a_warehouse_that_may_only_be_read_fails_a_write_without_a_change_of_owner(new_cluster, s3, statement, part):
    """Which could leave it in doubt, until somebody may write."""
    with Gateway(s3.endpoint) as gateway:
        root = s3.new_url()
        cluster = new_cluster(None, env=s3_env(gateway.url), coordinator={"catalog": f"w=warehouse:{root}"})
        client = Client([cluster.start(2, 1).coordinators[0].url])
        client.query("CREATE TABLE w.default.t AS SELECT 1 AS a")
        denial = Answer(403, b"<Error><Code>AccessDenied</Code></Error>")
        gateway.on(f"^PUT /{root.removeprefix('s3://')}{part}", lambda _: denial, ALWAYS)

        status = client.wait_ended(client.submit(statement)["id"])

        assert (status["error"]["code"], status["stats"]["takeovers"]) == ("PERMISSION_DENIED", 0)


@pytest.mark.parametrize("statement", ["DROP TABLE w.default.t", "INSERT INTO w.default.t VALUES 2"])
def test_a_peer_commits_for_an_owner_that_alone_may_not_write_a_warehouse(new_cluster, s3, statement):
    with Gateway(s3.endpoint) as gateway:
        root = s3.new_url()
        cluster = new_cluster(None, env=s3.env, coordinator={"catalog": f"w=warehouse:{root}"}).start(1, 1)
        cluster.client().query("CREATE TABLE w.default.t AS SELECT 1 AS a")
        cluster.env["coordinator"] = s3_env(gateway.url)
        client = Client([cluster.add_coordinator().url])
        cluster.wait_ready()
        denial = Answer(403, b"<Error><Code>AccessDenied</Code></Error>")
        gateway.on(f"^PUT /{root.removeprefix('s3://')}", lambda _: denial, ALWAYS)

        status = client.wait_ended(client.submit(statement)["id"])

        assert (status["state"], status["stats"]["takeovers"]) == ("complete", 1)


def test_the_queue_of_an_owner_that_has_lost_the_store_moves_too(new_cluster, tables, s3, services, proxy):
    settings = {"catalog": f"w=warehouse:{s3.new_url()}", **PATIENT}
    cluster = new_cluster(tables, **services, worker_env=s3.env, coordinator=settings)
    client = Client([cluster.add_coordinator().url])
    cluster.env["coordinator"] = proxy.env
    owner, worker = cluster.add_coordinator(max_running_adhoc=1), cluster.add_worker()
    cluster.wait_ready()
    client.query("CREATE TABLE w.default.t AS SELECT 1 AS a")
    worker.kill()
    queries = [Client([owner.url]).submit("INSERT INTO w.default.t VALUES 2")["id"] for _ in range(12)]

    proxy.set(refuse=True)
    cluster.add_worker()

    def complete() -> int:
        return sum(client.status(query)["state"] == "complete" for query in queries)

    wait_until(complete, "the peer to finish one write", 120)
    # An owner tries each for 3 s at least, so in turn they take over 30 s on any machine.
    wait_until(lambda: complete() == len(queries), "the others to follow", 15)
    assert owner.events("write_prepared") <= 6
