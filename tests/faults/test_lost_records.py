"""The store loses or damages a record that was too large for the ledger. Its query still has a status, and an end."""

import secrets
from collections.abc import Callable

import pytest

from harness import Client, Cluster, QueryFailed, wait_until

LONG = f"SELECT count(*) FROM nation WHERE n_name > 'B' -- {secrets.token_hex(200_000)}"


@pytest.fixture(params=["lost", "damaged"])
def spoil(request) -> Callable[[Cluster, str], None]:
    def spoil(cluster: Cluster, query: str) -> None:
        paths = list((cluster.folder / "store" / "records" / query).iterdir())
        assert paths
        for path in paths:
            path.unlink() if request.param == "lost" else path.write_bytes(b"?" + path.read_bytes()[1:])

    return spoil


def test_it_fails_retryably_once_its_owner_is_gone(new_cluster, tpch, spoil):
    cluster = new_cluster(tpch).start(1, 0)
    client = cluster.client(patience=30)
    query = client.submit(LONG)["id"]
    spoil(cluster, query)
    cluster.coordinators[0].kill()
    cluster.add_coordinator()

    error = client.wait_ended(query)["error"]
    assert (error["code"], error["retryable"]) == ("OUTPUT_LOST", True)
    assert client.submit(LONG, id=query)["state"] == client.cancel(query)["state"] == "failed"
    with pytest.raises(QueryFailed, match="409 ID_CONFLICT"):
        client.submit(LONG + "0", id=query)
    wait_until(lambda: not (cluster.folder / "ledger" / "live" / query).exists(), "it to be retired")


def test_another_coordinator_can_cancel_it_and_its_owner_can_finish_it(new_cluster, tpch, spoil):
    cluster = new_cluster(tpch).start(1, 0)
    cancelled, finished = (cluster.client().submit(LONG)["id"] for _ in range(2))
    for query in cancelled, finished:
        spoil(cluster, query)
    other = Client([cluster.add_coordinator().url], patience=30)

    assert other.cancel(cancelled)["state"] == "cancelled"
    cluster.add_worker()
    assert other.result(finished).rows == [(23,)]


def test_a_complete_query_stays_complete_and_serves_no_other_pages(new_cluster, tpch, spoil):
    cluster = new_cluster(tpch).start(1, 1)
    client = cluster.client(patience=30)
    query = client.query(LONG).id
    wait_until(lambda: not (cluster.folder / "ledger" / "live" / query).exists(), "it to be retired")
    before = client.status(query)
    cluster.coordinators[0].kill()
    spoil(cluster, query)
    cluster.add_coordinator()

    assert client.status(query) == before | {"columns": []}
    page = client.request("GET", f"/v1/queries/{query}/pages/0")
    assert (page.status, page.json()["error"]["code"]) == (503, "OUTPUT_LOST")


def test_a_complete_write_keeps_its_count(new_cluster, tpch, tmp_path, spoil):
    cluster = new_cluster(tpch, coordinator={"catalog": f"w=warehouse:{tmp_path / 'w'}"}).start(1, 1)
    client = cluster.client(patience=30)
    before = client.query(f"CREATE TABLE w.default.t AS SELECT * FROM nation -- {secrets.token_hex(30_000)}")
    wait_until(lambda: not (cluster.folder / "ledger" / "live" / before.id).exists(), "it to be retired")
    columns = client.status(before.id)["columns"]
    cluster.coordinators[0].kill()
    spoil(cluster, before.id)
    cluster.add_coordinator()

    assert client.result(before.id).rows == before.rows == [(25,)]
    assert client.status(before.id)["columns"] == columns


def test_a_record_that_the_store_will_not_give_leaves_a_status_and_an_end(new_cluster, tpch):
    cluster = new_cluster(tpch).start(1, 0)
    client = cluster.client(patience=30)
    cancelled, failed = (client.submit(LONG)["id"] for _ in range(2))
    cluster.coordinators[0].kill()
    # A link to itself gives an error other than "not found", as an archived object or a lost key does.
    for path in (cluster.folder / "store" / "records").glob("*/*"):
        path.unlink()
        path.symlink_to(path)

    patient = cluster.add_coordinator()
    assert client.cancel(cancelled)["state"] == "cancelled"
    assert client.status(failed)["state"] == "running"
    patient.kill()
    cluster.add_coordinator(stall_seconds=1)
    assert client.wait_ended(failed)["error"]["code"] == "OUTPUT_LOST"
    wait_until(lambda: not any((cluster.folder / "ledger" / "live").iterdir()), "both to be retired")
