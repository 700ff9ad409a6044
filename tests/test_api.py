"""The HTTP API as docs/api.md describes it. Each request goes to any of two coordinators, at random."""

import hashlib
import itertools
import re
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Client, Cluster, wait_until
from harness.cluster import DISTRIBUTE
from harness.system.wire import Response

NATIONS = "SELECT n_nationkey, n_name FROM nation"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, tpch) -> Iterator[Cluster]:
    with Cluster(tmp_path_factory.mktemp("api"), tpch, coordinator=DISTRIBUTE) as cluster:
        yield cluster.start(coordinators=2, workers=2)


@pytest.fixture
def client(cluster, history) -> Client:
    return cluster.client(history=history)


def new_path() -> str:
    return f"/v1/queries/{uuid.uuid4().hex}"


def refusal(response: Response) -> tuple[int, str, bool]:
    error = response.json()["error"]
    return response.status, error["code"], error["retryable"]


def test_a_submission_may_be_repeated_but_its_id_may_not_be_reused(client):
    path = new_path()
    assert refusal(client.request("GET", path)) == (404, "NOT_FOUND", False)
    with ThreadPoolExecutor(8) as pool:
        codes = list(pool.map(lambda _: client.request("PUT", path, {"sql": NATIONS, "reuse": False}).status, range(8)))
    assert sorted(codes) == [200] * 7 + [201]

    status = client.wait_ended(path.rsplit("/")[-1])
    assert (status["state"], status["pages"], status["acknowledged"], status["error"]) == (
        "complete",
        client.result(status["id"]).pages,
        None,
        None,
    )
    assert status["stats"]["tasks"] == status["stats"]["tasks_finished"] > 0
    assert (status["stats"]["tasks_rerun"], status["stats"]["takeovers"], status["stats"]["workers"]) == (0, 0, [])
    assert status["stats"]["recovery_attempts"] == 0
    assert client.request("PUT", path, {"sql": NATIONS}).json() == status
    for other in ("SELECT 2", "not even SQL"):
        assert refusal(client.request("PUT", path, {"sql": other})) == (409, "ID_CONFLICT", False)


@pytest.mark.parametrize(
    ("body", "status", "code"),
    [
        ({"sql": "SELEC 1"}, 400, "SYNTAX_ERROR"),
        ({"sql": "SELECT * FROM nations"}, 400, "TABLE_NOT_FOUND"),
        ({"sql": "SELECT 1", "class": "urgent"}, 400, "BAD_REQUEST"),
        ({"sql": "SELECT 1", "page_rows": 0}, 400, "BAD_REQUEST"),
        ({"sql": "SELECT 1", "page_rows": -1}, 400, "BAD_REQUEST"),
        ({"sql": "SELECT 1", "timezone": "Asia/Tokyo"}, 400, "BAD_REQUEST"),
        ({}, 400, "BAD_REQUEST"),
        (b"{", 400, "BAD_REQUEST"),
        ({"sql": "SELECT 1" + " " * (4 << 20)}, 413, "BODY_TOO_LARGE"),
    ],
)
def test_a_refused_submission_leaves_its_id_free(client, body, status, code):
    path = new_path()
    assert refusal(client.request("PUT", path, body)) == (status, code, False)
    assert client.request("GET", path).status == 404
    assert client.request("PUT", path, {"sql": "SELECT 1", "page_rows": 1 << 40}).status == 201


@pytest.mark.parametrize("query_id", ["a.b", "x" * 65, "%2E%2E%2Fx"])
def test_an_invalid_id_is_never_accepted(client, query_id):
    assert refusal(client.request("PUT", f"/v1/queries/{query_id}", {"sql": "SELECT 1"})) == (400, "BAD_REQUEST", False)
    assert client.request("GET", f"/v1/queries/{query_id}").status == 404


def test_pages_read_the_same_everywhere_and_acknowledgements_only_advance(cluster, client, tpch_oracle):
    sql = "SELECT c_custkey, c_name FROM customer ORDER BY c_name DESC"
    result = client.query(sql, page_rows=1000)
    tpch_oracle.check(sql, result)
    path = f"/v1/queries/{result.id}"
    for page, mark in [(3, 3), (1, 3), (result.pages - 1, result.pages - 1)]:
        assert client.request("POST", f"{path}/ack", {"page": page}).json() == {"acknowledged": mark}
        assert client.status(result.id)["acknowledged"] == mark

    for url in cluster.urls():
        pages = [client.request("GET", f"{path}/pages/{n}", url=url).json() for n in range(result.pages)]
        assert [tuple(row) for page in pages for row in page["rows"]] == result.rows
        assert all(page["page"] == n and 0 < len(page["rows"]) <= 1000 for n, page in enumerate(pages))
        assert client.request("GET", f"{path}/pages/{result.pages}", url=url).status == 416
        assert client.request("POST", f"{path}/ack", {"page": result.pages}, url=url).status == 416
        assert client.request("GET", f"{path}/pages/-1", url=url).status == 400


def test_an_empty_result_is_one_empty_last_page(client):
    result = client.query("SELECT n_name FROM nation WHERE n_comment = 'nothing'")
    assert (result.pages, result.table.column_names, result.rows) == (1, ["n_name"], [])
    columns = [{"name": "n_name", "type": "varchar"}]
    assert client.json_page(result.id, 0) == {"page": 0, "columns": columns, "rows": [], "last": True}


def test_json_spells_what_it_has_no_type_for(client):
    values = {
        "CAST(-1.5 AS decimal(10,2))": "-1.50",
        "DATE '2024-02-29'": "2024-02-29",
        "TIMESTAMP '2024-02-29 01:02:03.5'": "2024-02-29T01:02:03.500",
        "CAST('NaN' AS double)": "NaN",
        "CAST('-Infinity' AS double)": "-Infinity",
        "9223372036854775807": 9223372036854775807,
        "'é\"'": 'é"',
        "NULL": None,
        "[1, NULL]": [1, None],
    }
    query = client.submit("SELECT " + ", ".join(values))["id"]
    assert client.json_page(query, 0)["rows"] == [list(values.values())]


def test_a_failed_query_answers_with_its_error(client):
    sql = "SELECT 1 / (n_nationkey - 7) FROM nation"
    status = client.wait_ended(client.submit(sql)["id"])
    assert (status["state"], status["error"]["code"]) == ("failed", "DIVISION_BY_ZERO")
    path = f"/v1/queries/{status['id']}"
    assert refusal(client.request("GET", f"{path}/pages/0")) == (409, "DIVISION_BY_ZERO", False)
    assert client.request("PUT", path, {"sql": sql}).status == 200
    assert client.cancel(status["id"]) == status


def test_any_coordinator_cancels_and_a_waiting_reader_is_told(new_cluster, tpch, history):
    cluster = new_cluster(tpch).start(coordinators=2, workers=0)
    client = cluster.client(history=history)
    status = client.submit(NATIONS)
    path, owner = f"/v1/queries/{status['id']}", cluster.node(status["owner"])
    other = next(node for node in cluster.coordinators if node is not owner)
    with ThreadPoolExecutor() as pool:

        def ask_both() -> Iterator[Response]:
            return pool.map(lambda url: client.request("GET", f"{path}/pages/0", url=url), cluster.urls())

        assert [response.status for response in ask_both()] == [202, 202]
        waiting = ask_both()
        cancelled = client.request("DELETE", path, url=other.url).json()
        assert [refusal(response) for response in waiting] == [(409, "CANCELLED", False)] * 2
    assert (cancelled["state"], cancelled["owner"]) == ("cancelled", owner.id)
    cluster.add_worker()
    assert len(client.query(NATIONS).rows) == 25
    assert client.status(status["id"]) == cancelled


def test_a_full_queue_refuses_new_queries_but_not_repeated_ones(new_cluster, tpch, history):
    cluster = new_cluster(tpch, coordinator={"max_running_adhoc": 1, "max_queued": 2}).start(workers=0)
    client = cluster.client(history=history)
    paths = [new_path() for _ in range(5)]
    responses = [client.request("PUT", path, {"sql": NATIONS}) for path in paths]
    assert refusal(responses[-1]) == (429, "OVERLOADED", True)
    assert float(responses[-1].headers["Retry-After"]) > 0
    assert client.request("GET", paths[-1]).status == 404
    assert client.request("PUT", paths[0], {"sql": NATIONS}).status == 200

    cluster.add_worker()
    for accepted in (response.json() for response in responses if response.status == 201):
        assert len(client.result(accepted["id"]).rows) == 25


def test_queries_and_nodes_are_listed_over_http_and_in_sql(cluster, client):
    query = client.query(NATIONS, query_class="dashboard", reuse=False).id
    listed = client.request("GET", "/v1/queries?limit=1000").json()["queries"]
    assert [(entry["state"], entry["rows"]) for entry in listed if entry["id"] == query] == [("complete", 25)]
    assert client.query(f"SELECT class FROM system.runtime.queries WHERE id = '{query}'").rows == [("dashboard",)]
    nodes = client.query("SELECT id, role, state FROM system.runtime.nodes").rows
    assert sorted(nodes) == sorted((node.id, node.role, "active") for node in cluster.nodes)
    for url in cluster.urls():
        assert client.request("GET", f"/v1/queries/{query}/profile", url=url).json()["stages"]
        assert b'holdfast_workers{state="active"} 2' in client.request("GET", "/metrics", url=url).body


def test_explain_analyze_tells_what_each_stage_took(client):
    lines = [line for (line,) in client.query("EXPLAIN ANALYZE SELECT o_custkey, count(*) FROM orders GROUP BY 1").rows]
    efforts = [after for line, after in itertools.pairwise(lines) if line.startswith("Stage")]
    assert len(efforts) > 1
    assert all(re.match(r"  \[\d+ ms, \d+ ms of CPU, skew [\d.]+x, \d+ re-run", line) for line in efforts), lines


def test_a_stable_coordinator_gives_queries_away_while_it_can(new_cluster, tpch, history):
    cluster = new_cluster(tpch)
    door, other = cluster.add_coordinator(stable=True), cluster.add_coordinator()
    cluster.add_worker()
    client = Client([door.url], history=history)
    wait_until(lambda: client.submit(NATIONS)["owner"] == other.id, "a query to be given away")
    other.kill()
    status = client.submit(NATIONS)
    assert status["owner"] == door.id
    assert len(client.result(status["id"]).rows) == 25


def test_a_query_exists_only_for_its_user_and_for_admins(new_cluster, tpch, tmp_path):
    users = tmp_path / "users.toml"
    entry = '[[user]]\nname = "{0}"\ntoken_sha256 = "{1}"\nadmin = {2}\n'
    hashes = {name: hashlib.sha256(name.encode()).hexdigest() for name in ("ada", "bob", "root")}
    users.write_text("".join(entry.format(name, h, str(name == "root").lower()) for name, h in hashes.items()))
    secured = {"users": users}
    cluster = new_cluster(tpch, env={"HOLDFAST_CLUSTER_SECRET": "s3cret"}, coordinator=secured, worker=secured)
    cluster.add_coordinator(stable=True), cluster.add_coordinator(), cluster.add_worker()
    ada, bob, root = (cluster.client(token=name) for name in hashes)

    query = ada.query(NATIONS).id
    path = f"/v1/queries/{query}"
    reads = [("GET", path), ("GET", f"{path}/pages/0"), ("GET", f"{path}/profile"), ("DELETE", path)]
    for request in [*reads, ("POST", f"{path}/ack", {"page": 0})]:
        for url in cluster.urls():
            assert root.request(*request, url=url).status == 200
            assert bob.request(*request, url=url).status == 404
            assert cluster.client(token="eve").request(*request, url=url).status == 401
    assert [client.request("PUT", path, {"sql": NATIONS}).status for client in (ada, bob, root)] == [200, 409, 409]
    assert bob.request("GET", "/v1/queries").json()["queries"] == []
    assert bob.query("SELECT id FROM system.runtime.queries").rows == []
    assert bob.request("POST", "/v1/notice", {"seconds": 1}).status == 403
    version = cluster.engine_version(token="root")
    assert root.request("POST", f"/internal/{version}/detect", b"").status == 401
    assert [cluster.client().request("GET", p).status for p in ("/v1/health", "/v1/cluster", "/metrics")] == [
        200,
        401,
        401,
    ]
