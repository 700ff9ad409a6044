"""What one user, or a stranger, can take of what everybody shares is bounded: the ledger, the port and messages."""

import contextlib
import secrets
import socket
import uuid
from urllib.parse import urlsplit

import pytest

from harness import Client, QueryFailed, wait_until
from harness.cluster.security import Security

COUNT = "SELECT count(*) FROM nation WHERE n_name > 'B'"


@pytest.fixture
def security(tmp_path) -> Security:
    return Security(tmp_path / "security")


def test_one_users_waiting_queries_go_to_the_store_beyond_a_share_of_the_ledger(new_cluster, tpch, security):
    options = security.cluster_options(user_ledger_bytes="16MiB")
    cluster = new_cluster(tpch, **options).start(1, 0, **security.client_options())
    ann, bob = (cluster.client(**security.client_options(name)) for name in ("ann", "bob"))

    def submit(client: Client) -> str:
        return client.submit(f"{COUNT} -- {secrets.token_hex(100_000)}")["id"]

    def is_inline(query: str) -> bool:
        return not (cluster.folder / "store" / "records" / query).exists()

    flood = [submit(ann) for _ in range(40)]
    assert sum(path.stat().st_size for path in (cluster.folder / "ledger" / "live").iterdir()) < 600_000
    assert is_inline(submit(bob))

    cluster.coordinators[0].kill()
    cluster.start(1, 1, **security.client_options())
    assert [ann.result(query).rows for query in flood] == [[(23,)]] * 40
    cluster.workers[0].kill()
    flood = [submit(ann) for _ in range(10)]
    assert not is_inline(flood[-1])
    for query in flood:
        ann.cancel(query)
    wait_until(lambda: is_inline(query := submit(ann)) or not ann.cancel(query), "her share to come free", timeout=30)


def test_a_user_whose_ended_queries_fill_a_share_is_refused_until_they_expire(new_cluster, tpch, etcd, security):
    options = security.cluster_options(user_ledger_bytes="40KiB", retention_seconds=8)
    cluster = new_cluster(tpch, ledger=etcd.new_url(), **options).start(2, 1, **security.client_options())
    ann, bob = (cluster.client(**security.client_options(name)) for name in ("ann", "bob"))

    def is_refused() -> bool:
        response = ann.request("PUT", f"/v1/queries/{(query := uuid.uuid4().hex)}", {"sql": "SELECT 1"})
        if response.status == 201:
            ann.result(query)
        return response.status == 429 and "--user-ledger-bytes" in response.json()["error"]["message"]

    assert next(number for number in range(200) if is_refused()) >= 10
    assert bob.query(COUNT).rows == ann.query(COUNT).rows == [(23,)]


@pytest.mark.parametrize("says", [b"", b"GET /v1/health HTTP/1.1\r\nHost: x\r\n\r\n", b"PUT /v1/queries/q HTT"])
def test_connections_without_a_token_keep_nobody_out(new_cluster, tpch, security, says):
    plain = {"users": security.settings["users"]}
    cluster = new_cluster(tpch, env=security.env, coordinator=plain | {"max_connections": 50}, worker=plain)
    token = {"token": security.tokens["ann"]}
    url = urlsplit(cluster.add_coordinator().url)
    with contextlib.ExitStack() as stack:
        for _ in range(120):
            stack.enter_context(socket.create_connection((url.hostname, url.port))).sendall(says)
        cluster.add_worker()
        assert cluster.client(**token, patience=30).query(COUNT).rows == [(23,)]


def test_an_error_quotes_only_the_ends_of_a_long_value(new_cluster, tpch):
    client = new_cluster(tpch).start(1, 1).client()
    with pytest.raises(QueryFailed) as failure:
        client.query("SELECT CAST(lpad(n_name, 100000, 'x') AS integer) FROM nation")
    assert not failure.value.retryable
    assert len(failure.value.message) <= 4096
