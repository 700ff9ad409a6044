"""No client is told that a write is refused, cancelled or worth repeating while it may yet take effect.

A trap before the store stops a write between its planning and its acceptance, or as it commits.
"""

import contextlib
import glob
import os
import signal
import socket
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from urllib.parse import urlsplit

import pytest
import requests

import holdfast
from harness import Client, Cluster, Node, paths, wait_until
from harness.services.gateway import Answer, Gateway
from harness.services.s3 import s3_env
from harness.services.trap import Trap
from harness.workloads.lake import ALWAYS, Lake, lake_cluster

INSERT, DROP = "INSERT INTO w.default.t VALUES 1", "DROP TABLE w.default.t"
ACCEPTING, COMMITTING = r"^PUT .*/writes/", r"^PUT .*/_catalog/"
ANN = {"X-Trino-User": "ann"}


@pytest.fixture
def trap(s3) -> Iterator[Trap]:
    with Trap(s3.endpoint) as trap:
        yield trap


@pytest.fixture
def cluster(new_cluster, tpch, s3, trap) -> Cluster:
    settings = {"catalog": f"w=warehouse:{s3.new_url()}"}
    cluster = new_cluster(tpch, store=s3.new_url(), env=s3_env(trap.url), coordinator=settings).start(1, 1)
    cluster.client().query("CREATE TABLE w.default.t (n integer)")
    return cluster


def in_background(work, *arguments, **options) -> Future:
    pool = ThreadPoolExecutor(1)
    future = pool.submit(work, *arguments, **options)
    pool.shutdown(wait=False)
    return future


def put(node: Node, sql: str) -> requests.Response:
    return requests.put(f"{node.url}/v1/queries/q", json={"sql": sql})


def is_untouched(cluster: Cluster) -> bool:
    return cluster.client().query("SELECT count(*) FROM w.default.t").rows == [(0,)]


def without_rights(cluster: Cluster, tmp_path) -> Node:
    """A coordinator that refuses every write."""
    return cluster.add_coordinator(catalog=f"w={tmp_path}")


def follow(node: Node, document: dict) -> dict:
    while link := document.get("nextUri"):
        document = requests.get(node.url + link[link.index("/v1/") :], headers=ANN).json()
    return document


def interrupted_shell(cluster: Cluster, sql: str, catch, *options: str) -> str:
    command = [paths.BINARY, "sql", "--url", cluster.urls()[0], "--id", "q", "-c", sql, *options]
    shell = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
    catch.wait()
    shell.send_signal(signal.SIGINT)
    return shell.communicate(timeout=60)[1]


@pytest.mark.parametrize("sql", [DROP, f"EXECUTE IMMEDIATE '{INSERT}'"])
def test_a_cancel_wins_over_an_acceptance_that_is_under_way_on_a_frozen_coordinator(cluster, trap, sql):
    [slow], other = cluster.coordinators, cluster.add_coordinator()
    catch = trap.catch(ACCEPTING, "before")
    submitted = in_background(put, slow, sql)
    catch.wait()
    slow.freeze()
    assert Client([other.url]).cancel("q")["state"] == "cancelled"
    catch.release()
    slow.thaw()
    assert submitted.result().json()["state"] == "cancelled"
    assert is_untouched(cluster)


def test_no_429_is_given_for_a_write_that_another_coordinator_is_accepting(cluster, trap):
    [slow], full = cluster.coordinators, cluster.add_coordinator(max_running_adhoc=0, max_queued=1)
    assert 429 in [requests.put(f"{full.url}/v1/queries/{n}", json={"sql": INSERT}).status_code for n in range(5)]
    catch = trap.catch(ACCEPTING, "before")
    submitted = in_background(put, slow, INSERT)
    catch.wait()
    assert put(full, INSERT).status_code == 503
    catch.release()
    assert (submitted.result().status_code, put(full, INSERT).status_code) == (201, 200)


def test_a_write_that_one_coordinator_refuses_is_not_accepted_by_another_afterwards(cluster, trap, tmp_path):
    [slow], other = cluster.coordinators, without_rights(cluster, tmp_path)
    catch = trap.catch(ACCEPTING, "before")
    submitted = in_background(put, slow, INSERT)
    catch.wait()
    assert put(other, INSERT).json()["state"] == "failed"
    catch.release()
    assert submitted.result().json()["state"] == "failed"
    other.kill()
    assert is_untouched(cluster)


@pytest.mark.parametrize("stopped_at", [ACCEPTING, r"^PUT .*/statements/.*/\d+$", None])
def test_a_write_that_has_failed_for_trinos_client_is_not_started_by_another_request(
    cluster, trap, tmp_path, stopped_at
):
    [slow], other = cluster.coordinators, without_rights(cluster, tmp_path)
    document = requests.post(f"{slow.url}/v1/statement", INSERT, headers=ANN).json()
    if stopped_at:
        catch = trap.catch(stopped_at, "after")
        first = in_background(follow, slow, document)
        catch.wait()
    error = follow(other, document)["error"]["errorName"]
    other.kill()
    if stopped_at:
        catch.release()
        assert first.result()["error"]["errorName"] == error
    assert follow(slow, document)["error"]["errorName"] == error
    assert is_untouched(cluster)


def test_trinos_write_waits_for_a_tables_bucket_no_longer_than_it_may_run(
    new_cluster, tables, write_table, s3, tmp_path
):
    write_table("source", "SELECT 1 AS n")
    with Gateway(s3.endpoint) as gateway:
        settings = {"catalog": f"w=warehouse:{tmp_path}/w"}
        cluster = new_cluster(s3.upload(tables), env=s3_env(gateway.url), coordinator=settings).start(1, 1)
        [node] = cluster.coordinators
        cluster.client().query("CREATE TABLE w.default.t (n integer)")
        gateway.on(".", lambda _: Answer(503), ALWAYS)
        sql, headers = "INSERT INTO w.default.t TABLE source", ANN | {"X-Trino-Session": "query_max_run_time=1s"}
        document = requests.post(f"{node.url}/v1/statement", sql, headers=headers).json()
        assert "/start" in document["nextUri"]

        assert in_background(follow, node, document).result(120)["error"]["errorName"] == "STORE_UNAVAILABLE"

        gateway.clear()
        assert "error" in follow(node, document) and is_untouched(cluster)


@pytest.mark.parametrize("put_again", ["at once", "after a sweep", "after an hour"])
@pytest.mark.parametrize("ending", ["cancelled", "refused", "abandoned"])
def test_a_late_put_of_trinos_statement_does_not_bring_it_back(new_cluster, tpch, tmp_path, ending, put_again):
    """The test writes the object again, as a store would that applies a request late."""
    settings = {"catalog": f"w=warehouse:{tmp_path}/w", "sweep_seconds": 1}
    cluster = new_cluster(tpch, coordinator=settings).start(1, 1)
    document = requests.post(f"{cluster.urls()[0]}/v1/statement", INSERT, headers=ANN).json()
    folder = cluster.folder / "store/statements" / document["id"]
    statement = (folder / "sql").read_bytes()

    def sweep(pattern: str) -> None:
        for path in glob.glob(f"{folder}/*"):
            with contextlib.suppress(FileNotFoundError):
                os.utime(path, (time.time() - 7200,) * 2)
        wait_until(lambda: not glob.glob(f"{folder}/{pattern}"), "a sweep")

    if ending == "cancelled":
        assert requests.delete(document["nextUri"], headers=ANN).status_code == 204
    elif ending == "abandoned":
        sweep("sql")
    assert "error" in follow(cluster.coordinators[0], document)
    if put_again != "at once":
        sweep("sql")
    if put_again == "after an hour":
        cluster.coordinators[0].kill()
        # In a folder, the ledger's time is the length of a file, in seconds.
        with open(cluster.folder / "ledger/cluster/time", "ab") as clock:
            clock.write(bytes(7200))
        cluster.add_coordinator()
        cluster.add_worker()
        sweep("*")
    cluster.client().query("CREATE TABLE w.default.t (n integer)")

    folder.mkdir(parents=True, exist_ok=True)
    (folder / "sql").write_bytes(statement)

    assert "error" in follow(cluster.coordinators[0], document)
    assert is_untouched(cluster)


@pytest.mark.parametrize("stopped_at", [None, ACCEPTING, COMMITTING])
def test_trinos_cancel_by_id_answers_204_exactly_if_the_write_never_takes_effect(cluster, trap, stopped_at):
    [node] = cluster.coordinators
    document = requests.post(f"{node.url}/v1/statement", DROP, headers=ANN).json()
    if stopped_at:
        catch = trap.catch(stopped_at, "before")
        in_background(follow, node, document)
        catch.wait()
    answer = requests.delete(f"{node.url}/v1/query/{document['id']}", headers=ANN).status_code
    if stopped_at:
        catch.release()
    assert (answer, "error" in follow(node, document)) == ((409, False) if stopped_at == COMMITTING else (204, True))
    assert stopped_at == COMMITTING or is_untouched(cluster)


@pytest.mark.parametrize("options", [[], ["--detach"]], ids=["attached", "detached"])
def test_ctrl_c_in_the_shell_cancels_a_write_that_is_being_accepted(cluster, trap, options):
    catch = trap.catch(ACCEPTING, "before")
    assert "Cancelled q" in interrupted_shell(cluster, DROP, catch, *options)
    catch.release()
    assert cluster.client().wait_ended("q")["state"] == "cancelled" and is_untouched(cluster)


@pytest.mark.parametrize("stopped", ["before", "after"])
def test_a_committing_write_that_no_successor_has_room_for_ends_as_its_table_says(cluster, trap, stopped):
    [owner], catch = cluster.coordinators, trap.catch(COMMITTING, stopped)
    cluster.client().submit(f"{INSERT} -- {'x' * 3_000_000}", id="q")
    catch.wait()
    owner.kill()

    cluster.add_coordinator(live_query_memory="2MiB", stall_seconds=1, time_limit_seconds=1)

    status = cluster.client().wait_ended("q")
    catch.release()
    ending = status["error"]["code"] if status["error"] else status["state"]
    cluster.add_coordinator()
    cluster.coordinators[0].kill()
    cluster.add_worker()
    assert (ending, is_untouched(cluster)) == (("OUT_OF_MEMORY", True) if stopped == "before" else ("complete", False))


def test_both_clients_say_when_a_cancel_is_too_late(cluster, trap):
    catch = trap.catch(COMMITTING, "before")
    assert "Too late to cancel q" in interrupted_shell(cluster, DROP, catch)
    assert holdfast.connect(cluster.urls()).attach("q").cancel() is False
    catch.release()
    assert cluster.client().wait_ended("q")["state"] == "complete"


def test_a_client_that_gives_up_names_its_write_and_invites_no_second_run(cluster):
    wait_until((cluster.folder / "ledger" / "history").exists, "the first query to be retired")
    cluster.workers[0].kill()
    client, [url] = cluster.client(), cluster.urls()
    cursor = holdfast.connect(url, retry_seconds=0).cursor()
    python = in_background(cursor.execute, "INSERT INTO w.default.t VALUES ?", [1])
    command = [paths.BINARY, "sql", "--url", url, "--retry-seconds", "0", "-c", INSERT]
    shell = in_background(subprocess.run, command, capture_output=True, text=True)

    def live() -> set[str]:
        return {it["id"] for it in client.request("GET", "/v1/queries").json()["queries"] if it["elapsed_ms"] is None}

    wait_until(lambda: len(live()) == 2, "both to be accepted")
    ids = live()
    # From here on every read of the ledger fails.
    (ended := cluster.folder / "ledger" / "ended").rename(cluster.folder / "aside")
    ended.write_text("no folder")
    error, said = python.exception(), shell.result().stderr
    assert not error.retryable and error.query_id in ids and error.query_id in str(error)
    assert "run again" not in said and any(id in said for id in ids)
    with pytest.raises(holdfast.OperationalError) as attaching:
        holdfast.connect(url, retry_seconds=0).attach(error.query_id)
    assert not attaching.value.retryable


def test_a_refusal_settles_no_write_that_a_frozen_coordinator_has_yet_to_read(cluster):
    [sound], frozen = cluster.coordinators, cluster.add_coordinator()
    frozen.freeze()
    urls, insert = f"{frozen.url},{sound.url}", "INSERT INTO w.default.later VALUES 1"

    def errors(urls: str, name: str) -> list[str]:
        command = [paths.BINARY, "sql", "--url", urls, "--id", f"shell-{name}", "-c", insert]
        with pytest.raises(holdfast.ProgrammingError) as python:
            holdfast.connect(urls).sql(insert, id=f"python-{name}")
        return [subprocess.run(command, capture_output=True, text=True).stderr, str(python.value)]

    for said in errors(urls, "unsettled"):
        assert "TABLE_NOT_FOUND" in said and "-unsettled" in said and "may yet take effect" in said
    for said in errors(sound.url, "settled"):
        assert "TABLE_NOT_FOUND" in said and "may yet" not in said


def test_a_hang_up_does_not_cut_short_the_wait_for_a_catalog(tmp_path, iceberg_rest):
    with lake_cluster(tmp_path, iceberg_rest.url) as own:
        lake = Lake(*own, iceberg_rest.pyiceberg())
        lake.direct("CREATE TABLE t AS SELECT 1 AS n")
        node = lake.cluster.coordinators[0]
        held = requests.post(
            f"{node.url}/v1/statement", f"INSERT INTO lake.{lake.schema}.t VALUES 2", headers=ANN
        ).json()
        link, refused = urlsplit(held["nextUri"]), []
        lake.gateway.on(lake.schema, lambda _: refused.append(time.monotonic()) or Answer(503), ALWAYS)

        with socket.create_connection((link.hostname, link.port)) as connection:
            connection.sendall(
                f"GET {link.path}?{link.query} HTTP/1.1\r\nHost: {link.netloc}\r\nX-Trino-User: ann\r\n\r\n".encode()
            )
            wait_until(lambda: refused, "the catalog to be asked")
        wait_until(lambda: time.monotonic() - refused[-1] > 3, "the coordinator to stop asking")

        lake.gateway.clear()
        assert "error" not in follow(node, held)
        assert lake.contents() == {"t": [1, 2]}
