"""What one user, or a stranger, can take of what everybody shares is bounded: the ledger, the port and messages."""

import contextlib
import json
import resource
import secrets
import select
import socket
import time
import uuid
from pathlib import Path
from urllib.parse import urlsplit

import pytest
import requests

from harness import Client, Cluster, QueryFailed, wait_until
from harness.cluster.security import Security
from harness.known_issues import Submission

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
    # Compressed, five such texts fit her share at most. Which ones depends on when the first flood gives it back.
    assert sum(map(is_inline, flood)) <= 5
    for query in flood:
        ann.cancel(query)
    wait_until(lambda: is_inline(query := submit(ann)) or not ann.cancel(query), "her share to come free", timeout=30)


def block_archive(cluster: Cluster) -> Path:
    """Puts a file where the archive needs a folder, so that ended queries stay in the ledger."""
    (obstacle := cluster.folder / "store" / "archive").parent.mkdir(parents=True, exist_ok=True)
    obstacle.touch()
    return obstacle


def test_a_user_whose_ended_queries_fill_a_share_is_refused_until_they_are_archived(new_cluster, tpch, etcd, security):
    options = security.cluster_options(user_ledger_bytes="40KiB", sweep_seconds=1)
    cluster = new_cluster(tpch, ledger=etcd.new_url(), **options)
    obstacle = block_archive(cluster)
    cluster.start(2, 1, **security.client_options())
    ann, bob = (cluster.client(**security.client_options(name)) for name in ("ann", "bob"))

    def is_refused() -> bool:
        response = ann.request("PUT", f"/v1/queries/{(query := uuid.uuid4().hex)}", {"sql": "SELECT 1"})
        if response.status == 201:
            ann.result(query)
        return response.status == 429 and "--user-ledger-bytes" in response.json()["error"]["message"]

    assert next(number for number in range(200) if is_refused()) >= 10
    assert bob.query(COUNT).rows == [(23,)]
    obstacle.unlink()
    assert ann.query(COUNT).rows == [(23,)]


def test_the_later_records_of_live_queries_go_to_the_store_too(new_cluster, tpch):
    share = 1 << 20
    cluster = new_cluster(tpch, coordinator={"user_ledger_bytes": share, "single_task_bytes": 1}).start(1, 1)
    client, inner = cluster.client(), "SELECT c_custkey id, c_name s FROM customer WHERE c_custkey < 300"
    # Each grouping is by another key, and so is a stage of its own.
    for _ in range(3):
        key = f"if(id % 50000 = 49999, '{secrets.token_hex(90_000)}', reverse(s))"
        inner = f"SELECT min(id) + 1 id, k s FROM (SELECT id, {key} k FROM ({inner})) GROUP BY k"
    sql = f"SELECT a.s, n FROM ({inner}) a CROSS JOIN UNNEST(sequence(1, 10000)) u(n)"
    for _ in range(2):
        query = client.submit(sql, limits={"result_max_unread_size": "1kB"})["id"]
        client.wait_for(query, lambda status: status["stats"]["tasks"] > 3, "its later stages")
    assert sum(path.stat().st_size for path in cluster.folder.glob("ledger/l[io][vg]*/*")) < share / 4
    assert client.page(query, 0).table.num_rows


def test_expired_queries_count_against_the_share_until_they_are_archived(new_cluster, tpch, security):
    options = security.cluster_options(retention_seconds=1, sweep_seconds=1)
    block_archive(cluster := new_cluster(tpch, **options))
    cluster.start(1, 0, **security.client_options())
    ann, bob = (cluster.client(**security.client_options(name)) for name in ("ann", "bob"))

    def run(client: Client) -> bool:
        answer = client.request("PUT", f"/v1/queries/{(query := uuid.uuid4().hex)}", {"sql": "SELECT 1"})
        return answer.status == 201 and bool(client.cancel(query))

    # Under the default share she leaves more of them than the small one holds.
    queries = [ann.cancel(ann.submit("SELECT 1")["id"])["id"] for _ in range(30)]
    for query in queries:
        wait_until(lambda query=query: ann.request("GET", f"/v1/queries/{query}").status == 410, "it to expire")
    cluster.coordinators[0].kill()
    cluster.add_coordinator(user_ledger_bytes="16KiB")

    # Her count is made in the background, and again every 2 s.
    wait_until(lambda: not run(ann), "her to be refused")
    for _ in range(50):
        assert not run(ann)
        time.sleep(0.1)
    assert run(bob)


def test_writes_that_are_forestalled_count_against_the_share(new_cluster, tpch):
    block_archive(cluster := new_cluster(tpch, coordinator={"user_ledger_bytes": "256KiB"}))
    cluster.start(1, 0)

    def is_refused() -> bool:
        # Of several at once, the first to fail finds the others announced, and ends the query for all.
        query = uuid.uuid4().hex
        sent = [Submission(cluster.urls()[0], "INSERT INTO nowhere VALUES 1", id=query) for _ in range(4)]
        return 429 in [submission.wait() for submission in sent]

    wait_until(is_refused, "the user to be refused", timeout=60, interval=0.01)
    # One that is held for a client of Trino's could be forestalled by its cancel.
    user = {"X-Trino-User": "anonymous"}
    held = requests.post(f"{cluster.urls()[0]}/v1/statement", "CREATE SCHEMA s", headers=user)
    assert "--user-ledger-bytes" in requests.get(held.json()["nextUri"], headers=user).text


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


@pytest.fixture
def without_tls(new_cluster, tpch, security):
    """Takes the coordinator's settings, and gives the cluster with clients for `ann` and `root`."""

    def start(**settings):
        plain = {"users": security.settings["users"]}
        cluster = new_cluster(tpch, env=security.env, coordinator=plain | settings, worker=plain)
        cluster.start(1, 1, token=security.tokens["root"])
        return cluster, *(cluster.client(token=security.tokens[name]) for name in ("ann", "root"))

    return start


def send_head(url: str, token: str, target: str, *headers: str) -> socket.socket:
    connection = socket.create_connection((urlsplit(url).hostname, urlsplit(url).port), timeout=60)
    connection.sendall("\r\n".join([f"{target} HTTP/1.1", f"Authorization: Bearer {token}", *headers, "\r\n"]).encode())
    return connection


def status_on(connection: socket.socket) -> int:
    return int(connection.recv(len("HTTP/1.1 100 Continue\r\n\r\n"), socket.MSG_WAITALL).split()[1])


@pytest.mark.parametrize("is_finished", [False, True])
def test_one_users_bodies_are_read_only_while_there_is_room_for_them(without_tls, security, is_finished):
    with socket.create_server(("127.0.0.1", 0)) as silent, contextlib.ExitStack() as stack:
        cluster, _, root = without_tls(catalog=f"silent=http://127.0.0.1:{silent.getsockname()[1]}")
        body = json.dumps({"sql": "TABLE silent.default.t".ljust(4_000_000)}).encode()
        headers = f"Content-Length: {len(body)}", "Expect: 100-continue"

        def is_read() -> bool:
            connection = send_head(cluster.urls()[0], security.tokens["ann"], "PUT /v1/queries/same", *headers)
            status = status_on(stack.enter_context(connection))
            if status == 100 and is_finished:
                # It waits for the others under its id, though its client has gone.
                connection.sendall(body)
                # A request whose end arrives with the hang-up is rightly dropped, and holds nothing.
                time.sleep(0.1)
                connection.close()
            return status == 100

        assert not all(is_read() for _ in range(100))
        assert root.query(COUNT.ljust(4_000_000)).rows == [(23,)]


def test_one_users_unread_pages_hold_only_a_share_of_the_memory(without_tls, security):
    cluster, ann, root = without_tls()
    sql = "SELECT lpad('x', 30000000, CAST(random() AS varchar))"
    id = ann.query(sql).id
    with contextlib.ExitStack() as stack:
        kinds = ["application/json", "application/vnd.apache.arrow.stream"] * 8
        request = cluster.urls()[0], security.tokens["ann"], f"GET /v1/queries/{id}/pages/0"
        unread = [stack.enter_context(send_head(*request, f"Accept: {kind}")) for kind in kinds]
        statuses = [status_on(connection) for connection in unread]
        assert 1 <= statuses.count(200) <= 8 and 429 in statuses
        assert len(root.query(sql).rows[0][0]) == 30_000_000
    assert ann.page(id, 0).last


def test_no_header_of_an_answer_is_longer_than_a_client_could_send_back(without_tls):
    _, ann, _ = without_tls()
    # A prepared statement is compressed.
    long, random = "%" * 1_000_000, secrets.token_hex(1_500_000)
    for sql in (f"PREPARE p FROM SELECT '{random}'", f'DEALLOCATE PREPARE "{long}"', f'RESET SESSION "{long}"'):
        outcome = urlsplit(ann.request("POST", "/v1/statement", sql.encode()).json()["nextUri"]).path
        assert "in headers" in ann.request("GET", outcome).json()["error"]["message"]


def test_writes_that_wait_for_their_start_need_the_right_and_take_only_a_share(without_tls, security, tmp_path):
    cluster, ann, root = without_tls(user_ledger_bytes="64MiB", catalog=f"local=warehouse:{tmp_path}/warehouse")

    def hold(client: Client, name: str) -> str:
        sql = f"CREATE SCHEMA local.{name}".ljust(1_500_000)
        return urlsplit(client.request("POST", "/v1/statement", sql.encode()).json()["nextUri"]).path

    assert ann.request("GET", hold(ann, "denied")).json()["error"]["errorName"] == "PERMISSION_DENIED"
    assert not list(cluster.folder.glob("store/statements/*/sql"))
    for number in range(4):
        root.wait_ended(root.request("GET", hold(root, f"started_{number}")).json()["id"])
    first, _ = hold(root, "first"), hold(root, "second")
    sql = b"CREATE SCHEMA local.third".ljust(1_500_000)
    request = cluster.urls()[0], security.tokens["root"], "POST /v1/statement"
    with send_head(*request, "Host: localhost", f"Content-Length: {len(sql)}") as third:
        third.sendall(sql)
        assert (
            not select.select([third], [], [], 2)[0] and len(list(cluster.folder.glob("store/statements/*/sql"))) == 6
        )
        root.request("GET", first)
        assert status_on(third) == 200


def test_an_error_quotes_only_the_ends_of_a_long_value(new_cluster, tpch):
    client = new_cluster(tpch).start(1, 1).client()
    with pytest.raises(QueryFailed) as failure:
        client.query("SELECT CAST(lpad(n_name, 100000, 'x') AS integer) FROM nation")
    assert not failure.value.retryable
    assert len(failure.value.message) <= 4096


def test_the_description_of_a_results_columns_is_bounded_wherever_it_is_made(new_cluster, tables):
    def wide(columns: int) -> str:
        return f"SELECT {', '.join(['x'] * columns)} FROM (SELECT CAST(NULL AS row({', '.join(['date'] * 1000)})) x)"

    cluster = new_cluster(tables).start(1, 1)
    client = cluster.client()
    for columns in (2, 340):
        client.wait_ended(client.submit(wide(columns), id=f"q{columns}")["id"])

    def end(query: str) -> dict:
        return requests.get(f"{cluster.urls()[0]}/v1/statement/{query}/end").json()

    assert len(end("q2")["columns"]) == 2
    assert end("q340")["error"]["code"] == "MEMORY_LIMIT_EXCEEDED"
    assert client.request("PUT", "/v1/queries/wider", {"sql": wide(400)}).json()["error"]["code"] == "QUERY_TOO_COMPLEX"


@pytest.mark.parametrize("route", ["/v1/queries/{}/profile", "/v1/query/{}"])
def test_answers_with_a_long_text_hold_up_no_other_request(new_cluster, tables, route):
    """The coordinator has one thread, and each answer is 24 MB."""
    cluster = new_cluster(tables, env={"TOKIO_WORKER_THREADS": "1"}).start(1, 0)
    client, address = cluster.client(), urlsplit(cluster.urls()[0])
    headers = {"X-Trino-User": "ann"}
    query = client.request("POST", "/v1/statement", b"SELECT 1 -- " + b"\1" * 4_000_000, headers=headers).json()["id"]
    route = route.format(query)
    assert len(client.request("GET", route).body) > 24_000_000
    with contextlib.ExitStack() as stack:
        flood = [stack.enter_context(socket.create_connection((address.hostname, address.port))) for _ in range(800)]
        answered = select.poll()
        for asker in flood:
            answered.register(asker, select.POLLIN)
            asker.sendall(f"GET {route} HTTP/1.1\r\nHost: {address.netloc}\r\n\r\n".encode())
        assert answered.poll(120_000)
        for _ in range(10):
            assert requests.get(f"{cluster.urls()[0]}/v1/health", timeout=120).ok
        assert len(answered.poll(0)) < len(flood)


def test_a_user_does_not_wait_behind_the_silent_connections_of_a_stranger(new_cluster, tables, tmp_path):
    """A stranger is evicted after a second, so a user who is answered before any eviction has not waited for one."""
    with contextlib.ExitStack() as stack:
        (tmp_path / "users").write_text(f"[[user]]\nname = 'ann'\ntoken_sha256 = '{'0' * 64}'")
        options = {"coordinator": {"users": tmp_path / "users"}, "env": {"HOLDFAST_CLUSTER_SECRET": "x" * 32}}
        coordinator = new_cluster(tables, **options).add_coordinator()
        address = ("127.0.0.1", urlsplit(coordinator.url).port)
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
        coordinator.freeze()
        hang_ups = select.poll()
        for _ in range(3000):
            stranger = stack.enter_context(socket.socket())
            stranger.setblocking(False)
            stranger.connect_ex(address)
            hang_ups.register(stranger, select.POLLRDHUP)
        coordinator.thaw()
        assert requests.get(f"{coordinator.url}/v1/health", timeout=120).ok
        evicted = len(hang_ups.poll(0))
    assert evicted == 0
