"""Several catalogs in one cluster: two folders, Apache's reference REST server, and one that is down."""

import math
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import trino

from harness import Cluster, QueryFailed, wait_until
from harness.cluster.up import Up
from harness.services.gateway import Gateway
from harness.services.iceberg_rest import IcebergRest
from harness.system.process import free_port


def write_folder(folder, **columns) -> None:
    folder.mkdir(parents=True)
    pq.write_table(pa.table(columns), folder / "a.parquet")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("names")
    write_folder(folder / "tables/customers", id=[1, 2, 3], origin=["tables"] * 3)
    write_folder(folder / "archive/customers", id=[2, 3], origin=["archive"] * 2)
    with IcebergRest(folder / "rest") as server:
        writer = server.pyiceberg()
        for namespace, name in [("prod", "customers"), ("staging", "customers"), ("Sales", "Orders")]:
            writer.create_namespace(namespace)
            rows = pa.table({"id": [3], "origin": [namespace]})
            writer.create_table((namespace, name), rows.schema, properties={"comment": f"Of {namespace}"}).append(rows)
        catalogs = [f"Archive={folder}/archive", f"lake={server.url}", f"down=http://127.0.0.1:{free_port()}"]
        with Cluster(folder / "cluster", folder / "tables", coordinator={"catalog": catalogs}) as cluster:
            yield cluster.start(workers=1)


def failure(cluster, sql: str, **session: str) -> QueryFailed:
    with pytest.raises(QueryFailed) as raised:
        cluster.client().query(sql, **session)
    return raised.value


@pytest.mark.parametrize(
    ("name", "session", "origin"),
    [
        ("customers", {}, "tables"),
        ("holdfast.default.customers", {"catalog": "lake", "schema": "prod"}, "tables"),
        ("customers", {"catalog": "archive"}, "archive"),
        ("customers", {"catalog": "LAKE", "schema": "staging"}, "staging"),
        ("prod.customers", {"catalog": "lake", "schema": "staging"}, "prod"),
        ('"LAKE".sales."ORDERS"', {}, "Sales"),
    ],
)
def test_a_name_is_completed_from_the_session(cluster, name, session, origin):
    assert cluster.client().query(f"SELECT DISTINCT origin FROM {name}", **session).rows == [(origin,)]


def test_no_other_catalog_or_schema_is_tried(cluster):
    assert failure(cluster, "SELECT * FROM prod.customers").code == "TABLE_NOT_FOUND"
    assert failure(cluster, "SELECT * FROM orders", catalog="lake", schema="prod").code == "TABLE_NOT_FOUND"
    assert "did you mean 'lake'" in failure(cluster, "SELECT * FROM lak.prod.customers").message
    assert failure(cluster, "SELECT * FROM lak.information_schema.tables").code == "TABLE_NOT_FOUND"


def test_one_query_joins_tables_of_one_name_from_three_catalogs(cluster):
    sql = """SELECT holdfast.default.customers.origin, archive.default.customers.origin, prod.customers.origin
             FROM holdfast.default.customers
             JOIN archive.default.customers ON archive.default.customers.id = holdfast.default.customers.id
             JOIN lake.prod.customers ON lake.prod.customers.id = holdfast.default.customers.id"""
    assert cluster.client().query(sql).rows == [("tables", "archive", "prod")]


def test_a_catalog_that_is_down_fails_only_its_own_queries(cluster):
    response = cluster.client().request("PUT", "/v1/queries/down", {"sql": "SELECT * FROM down.a.b"})
    assert (response.status, response.json()["error"]["code"]) == (503, "CATALOG_UNAVAILABLE")


def test_a_catalog_that_hangs_leaves_the_planning_threads_to_the_others(new_cluster, tmp_path):
    write_folder(tmp_path / "tables/t", id=[1])
    with IcebergRest(tmp_path / "rest") as server, ThreadPoolExecutor(40) as pool:
        server.pyiceberg().create_namespace("db")
        settings = {"catalog": f"lake={server.url}", "planning_threads": 4}
        client = new_cluster(tmp_path / "tables", coordinator=settings).start(workers=1).client(patience=20)
        server.process.signal(signal.SIGSTOP)
        body = {"sql": "SHOW SCHEMAS FROM lake"}
        stuck = [pool.submit(client.request, "PUT", f"/v1/queries/stuck-{n}", body) for n in range(40)]
        wait_until(lambda: sum(it.done() and not it.exception() for it in stuck) >= 38, "all but two to be refused", 20)
        assert client.query("SELECT * FROM t").rows == [(1,)]
        server.process.signal(signal.SIGCONT)
        assert ("db",) in client.query(**body).rows


def test_a_catalog_that_turns_slow_is_not_taken_for_one_that_is_down(new_cluster, iceberg_rest):
    catalog = iceberg_rest.pyiceberg()
    catalog.create_namespace("slow")
    for n in range(6):
        catalog.create_table(f"slow.t{n}", pa.schema({"a": pa.int64()}))
    with Gateway(iceberg_rest.url) as gateway, ThreadPoolExecutor(6) as pool:
        client = new_cluster(None, coordinator={"catalog": f"lake={gateway.url}"}).start(workers=1).client()
        client.query("TABLE lake.slow.t0")
        gateway.on(r"^GET \S*/tables/", lambda request: time.sleep(3) or request.forward(), math.inf)
        replies = pool.map(
            lambda n: client.request("PUT", f"/v1/queries/q{n}", {"sql": f"TABLE lake.slow.t{n}"}), range(6)
        )
        assert [reply.status for reply in replies] == [201] * 6


def test_trinos_client_browses_and_uses_them(cluster):
    cursor = trino.dbapi.connect(cluster.urls()[0], user="ann").cursor()

    def column(sql: str) -> list:
        return [row[0] for row in cursor.execute(sql).fetchall()]

    assert column("SHOW CATALOGS") == ["archive", "down", "holdfast", "lake", "system"]
    assert column("SELECT connector_name FROM system.metadata.catalogs WHERE catalog_name = 'lake'") == ["iceberg"]
    column("USE lake.staging")
    assert column("SHOW TABLES") == ["customers"]
    assert column("SELECT origin FROM customers") == ["staging"]
    column("USE prod")
    assert column("SELECT current_catalog || '.' || current_schema || '.' || origin FROM customers") == [
        "lake.prod.prod"
    ]
    assert column("SELECT DISTINCT table_catalog FROM information_schema.columns") == ["lake"]
    with pytest.raises(trino.exceptions.TrinoUserError, match="schema 'prod' does not exist"):
        column("USE archive.prod")


@pytest.mark.parametrize(
    ("sql", "rows"),
    [
        # Each would fail if it asked the catalog that is down.
        ("table_schem FROM system.jdbc.schemas WHERE table_catalog = 'lake' AND table_schem < 'q'", 2),
        ("table_name FROM system.jdbc.tables WHERE table_cat IN ('lake', 'archive') AND table_name LIKE 'cust%'", 3),
        ("column_name FROM system.jdbc.columns WHERE table_cat = 'lake' AND table_name LIKE 'orders' ESCAPE '\\'", 2),
        ("1 FROM system.metadata.table_comments WHERE catalog_name = 'lake' AND comment = 'Of Sales'", 1),
        # A name may be wanted for another column's sake, or by another scan.
        ("1 FROM lake.information_schema.columns WHERE table_schema = 'prod' OR column_name = 'id'", 4),
        ("1 FROM lake.information_schema.tables a, lake.information_schema.tables b WHERE a.table_schema = 'sales'", 8),
        ("1 WHERE (SELECT count(*) FROM lake.information_schema.tables WHERE upper(table_name) = 'ORDERS') = 1", 1),
    ],
)
def test_a_listing_asks_only_for_what_its_filters_may_let_pass(cluster, sql, rows):
    assert len(cluster.client(patience=10).query(f"SELECT {sql}").rows) == rows


def test_the_columns_of_one_table_cost_no_look_at_the_others(new_cluster, tmp_path, s3, proxy):
    for name in "abc":
        write_folder(tmp_path / "tables" / name, id=[1])
    cluster = new_cluster(s3.upload(tmp_path / "tables"), env=proxy.env).start(workers=1)
    columns = cluster.client().query("SELECT column_name FROM information_schema.columns WHERE table_name = 'b'").rows
    # A request that is late is sent again.
    assert columns == [("id",)] and 1 <= proxy.count("GET") <= 1 + cluster.coordinators[0].store_hedges()


def test_up_takes_catalogs(tmp_path):
    for name in "ab":
        write_folder(tmp_path / name / "t", n=[ord(name)])
    with Up(tmp_path / "up", workers=1, coordinators=1, catalog=[f"{name}={tmp_path / name}" for name in "ab"]) as up:
        assert up.client().query("SELECT * FROM a.default.t, b.default.t").rows == [(97, 98)]
