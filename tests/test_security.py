"""What a stranger, a user and an admin can and cannot do. test_api.py covers whose queries each may see."""

import json
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import Cluster, QueryFailed, Up, paths, tpc, wait_until
from harness.cluster import DISTRIBUTE
from harness.cluster.security import Security
from harness.system.files import matches
from harness.system.wire import Connections, NoAnswer

FOR_USERS = [
    "GET /v1/queries",
    "PUT /v1/queries/q",
    "GET /v1/queries/q",
    "DELETE /v1/queries/q",
    "GET /v1/queries/q/profile",
    "GET /v1/queries/q/pages/0",
    "POST /v1/queries/q/ack",
    "GET /v1/audit/2020-01-01",
    "GET /v1/user",
    "GET /v1/cluster",
    "GET /v1/cluster/trends",
    "GET /v1/coordinators",
    "GET /metrics",
    "POST /v1/notice",
    "POST /v1/statement",
    "HEAD /v1/statement",
    "GET /v1/statement/q/0",
    "DELETE /v1/statement/q/0",
    "DELETE /v1/query/q",
]


@pytest.fixture(scope="module")
def security(tmp_path_factory) -> Security:
    return Security(tmp_path_factory.mktemp("security"))


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, tpch, security) -> Iterator[Cluster]:
    with Cluster(tmp_path_factory.mktemp("secured"), tpch, **security.cluster_options(**DISTRIBUTE)) as cluster:
        yield cluster.start(coordinators=2, **security.client_options())


def status(cluster: Cluster, security: Security, url: str, request: str, user: str | None = None, **headers) -> int:
    client = cluster.client(token=security.tokens.get(user, user), ca_file=security.ca_file)
    return client.request(*request.split(), {"seconds": 1}, url=url, headers=headers).status


def test_a_stranger_gets_nothing(cluster, security):
    coordinator, worker = cluster.urls()[0], cluster.workers[0].url
    routes = [(coordinator, request) for request in FOR_USERS] + [(worker, "GET /metrics"), (worker, "POST /v1/notice")]
    for url, request in routes:
        for token in (None, "guess", security.env["HOLDFAST_CLUSTER_SECRET"]):
            assert status(cluster, security, url, request, token) == 401, request


def test_only_an_admin_sends_a_notice(cluster, security):
    assert {status(cluster, security, node.url, "POST /v1/notice", "ann") for node in cluster.nodes} == {403}


def test_not_even_an_admin_can_pose_as_a_node(cluster, security):
    coordinator, worker = cluster.urls()[0], cluster.workers[0].url
    version = cluster.engine_version(**security.client_options())
    link = {"Connection": "upgrade", "Upgrade": f"holdfast/{version}", "Holdfast-Node": "w-1"}
    calls = [(coordinator, f"POST /internal/{version}/{call}") for call in ("submit", "view", "profile", "wait")]
    calls += [(worker, f"POST /internal/{call}") for call in ("outputs", "relay")]
    for url, request in [*calls, (coordinator, "GET /internal/link")]:
        for shown in ("", "guess", security.tokens["root"]):
            assert status(cluster, security, url, request, "root", **link, **{"Holdfast-Cluster-Secret": shown}) == 401
        secret = {"Holdfast-Cluster-Secret": security.env["HOLDFAST_CLUSTER_SECRET"]}
        assert status(cluster, security, url, request, **secret) in (400, 404, 426)
    caches = [(worker, "GET /internal/hot-columns"), (worker, f"POST /internal/{version}/columns")]
    for url, request in [(coordinator, "GET /internal/some-workers"), *caches]:
        assert status(cluster, security, url, request, "root") == 401


def test_a_worker_without_the_secret_is_told_so_and_never_joins(cluster, security, new_cluster):
    options = security.cluster_options() | {"env": {"HOLDFAST_CLUSTER_SECRET": "guess"}}
    intruder = new_cluster(None, join=cluster.urls(), **options).add_worker()
    wait_until(lambda: "HOLDFAST_CLUSTER_SECRET" in intruder.process.log.read_text(), "the worker's complaint")
    assert intruder.id not in cluster.client(**security.client_options()).nodes()
    assert status(cluster, security, intruder.url, "GET /v1/linked") == 503


def test_a_tls_port_speaks_nothing_else(cluster, security):
    for node in cluster.nodes:
        with pytest.raises(NoAnswer):
            Connections().request("GET", node.url.replace("https", "http"), "/v1/health")


def test_a_trino_client_cannot_read_cancel_or_pose_as_another_user(cluster, security):
    ann = cluster.client(**security.client_options("ann"))
    query_id = ann.request("POST", "/v1/statement", b"SELECT 1", headers={"X-Trino-User": "bob"}).json()["id"]
    assert ann.wait_ended(query_id)["user"] == "ann"
    for request in (f"GET /v1/statement/{query_id}/0", f"DELETE /v1/statement/{query_id}/0"):
        assert status(cluster, security, cluster.urls()[0], request, "bob", **{"X-Trino-User": "ann"}) == 404


def test_sql_reaches_nothing_outside_the_tables(cluster, security, tpch, tmp_path):
    client, file = cluster.client(**security.client_options()), next((tpch / "nation").glob("*.parquet"))
    names = [
        file,
        file.parent,
        f"file://{file}",
        f"../{tpch.name}/nation",
        "nation/../region",
        "..",
        ".",
        "/etc/passwd",
    ]
    names += [f"%2e%2e/{tpch.name}/nation", "nation%2f..%2fregion", "nation\0", "http://127.0.0.1:1/x.parquet"]
    statements = [f"SELECT * FROM {quote}{name}{quote}" for name in names for quote in "'\""]
    statements += [
        f"SELECT * FROM read_parquet('{file}')",
        f"CREATE EXTERNAL TABLE t STORED AS PARQUET LOCATION '{file}'",
        f"COPY nation TO '{tmp_path}/stolen.csv'",
        f"EXPLAIN ANALYZE COPY nation TO '{tmp_path}/stolen.csv'",
        "INSERT INTO nation SELECT * FROM nation",
        "WITH t AS (DELETE FROM nation) SELECT 1",
        "SELECT * INTO t FROM nation",
        "CREATE FUNCTION f() RETURNS INT RETURN 1",
        "SET datafusion.catalog.location = '/etc'",
        "SHOW ALL",
        "SELECT * FROM information_schema.df_settings",
    ]
    for sql in statements:
        with pytest.raises(QueryFailed) as refusal:
            client.query(sql)
        assert (refusal.value.http_status, refusal.value.retryable) == (400, False), sql
    assert list(tmp_path.iterdir()) == []


def test_no_secret_reaches_a_log_a_status_or_a_command_line(tmp_path, tpch, tpch_oracle, security):
    with Up(tmp_path, tpch, log_level="debug", **security.settings, **DISTRIBUTE) as up:
        client, sql = up.client(**security.client_options()), tpc.queries("tpch")["q03"]
        result = client.query(sql)
        tpch_oracle.check(sql, result)
        secret, wrong = (tmp_path / "cluster-secret").read_text(), security.tokens["bob"] + "x"
        assert (tmp_path / "cluster-secret").stat().st_mode & 0o077 == 0

        env = os.environ | {"HOLDFAST_TOKEN": security.tokens["ann"], "HOLDFAST_CLUSTER_SECRET": secret}
        shell = [paths.BINARY, "sql", "--url", up.urls()[0], "--tls-ca", security.ca_file, "-c", "SELECT current_user"]
        seen = [subprocess.check_output(shell, env=env)]
        assert b"ann" in seen[0]
        seen += [subprocess.check_output([paths.BINARY, name, "--help"], env=env) for name in ("up", "worker", "sql")]
        seen += [up.client(token=wrong, ca_file=security.ca_file).request("GET", "/v1/cluster").body]
        for path in (
            "/v1/cluster",
            "/v1/cluster/trends",
            "/v1/queries",
            "/metrics",
            f"/v1/queries/{result.id}/profile",
        ):
            seen.append(client.request("GET", path).body)
        seen += [Path(f"/proc/{node['pid']}/cmdline").read_bytes() for node in up.nodes()]
        seen += [file.read_bytes() for file in matches(tmp_path, "**") if file.suffix in (".log", ".json")]

    key = security.settings["tls_key"].read_text().splitlines()[1]
    assert [text for text in (secret, key, *security.tokens.values()) if text.encode() in b"".join(seen)] == []
    events = [json.loads(line) for log in (tmp_path / "logs").iterdir() for line in log.read_text().splitlines()]
    assert any(event.get("query") == result.id for event in events)
