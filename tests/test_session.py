"""A query's catalog, schema and time zone, and the statements that ask about tables and functions."""

import datetime as dt
import subprocess
from collections.abc import Iterator

import pytest
import requests

from harness import Cluster, QueryFailed, paths
from harness.cluster import DISTRIBUTE
from harness.trino.answers import Endpoint

pytestmark = pytest.mark.xdist_group("session")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, tpch) -> Iterator[Cluster]:
    with Cluster(tmp_path_factory.mktemp("session"), tpch) as cluster:
        yield cluster.start(workers=1)


def documents(url: str, sql: str, **headers: str) -> list[dict]:
    headers = {f"X-Trino-{name.replace('_', '-')}": value for name, value in headers.items()}
    found = [requests.post(f"{url}/v1/statement", sql, headers=headers, timeout=60).json()]
    while "nextUri" in found[-1]:
        found.append(requests.get(found[-1]["nextUri"], headers=headers, timeout=60).json())
    return found


def test_a_submission_has_a_catalog_a_schema_and_a_zone(cluster):
    client, sql = cluster.client(), "SELECT current_catalog, current_schema, current_timezone(), count(*) FROM catalogs"
    result = client.query(sql, catalog="System", schema="metadata", time_zone="Asia/Tokyo")
    assert result.rows == [("system", "metadata", "Asia/Tokyo", 2)]
    with pytest.raises(QueryFailed, match="TABLE_NOT_FOUND"):
        client.query("SELECT * FROM nation", schema="other")
    with pytest.raises(QueryFailed, match="400 BAD_REQUEST"):
        client.query("SELECT 1", time_zone="Mars/Olympus")


@pytest.mark.parametrize("other", [{"catalog": "system"}, {"schema": "other"}, {"time_zone": "+01:00"}])
def test_they_are_part_of_what_is_accepted(cluster, other):
    client = cluster.client()
    query_id = client.submit("SELECT 1")["id"]
    client.submit("SELECT 1", id=query_id, catalog="holdfast", schema="default", time_zone="UTC")
    with pytest.raises(QueryFailed, match="409 ID_CONFLICT"):
        client.submit("SELECT 1", id=query_id, **other)


def test_the_session_outlives_the_owner_and_owes_nothing_to_the_machines(new_cluster, tpch, tpch_oracle):
    cluster = new_cluster(tpch, coordinator=DISTRIBUTE, env={"TZ": "Asia/Kolkata"}).start(coordinators=2, workers=0)
    client = cluster.client()
    sql = """SELECT date(from_unixtime(o_orderkey * 60)), to_unixtime(min(CAST(o_orderdate AS timestamp))), count(*),
                    max(catalog_name || '.' || current_schema)
             FROM holdfast.default.orders JOIN catalogs ON catalog_name = current_catalog GROUP BY 1 ORDER BY 1"""
    accepted = client.submit(sql, catalog="system", schema="metadata", time_zone="America/Chicago")
    cluster.node(accepted["owner"]).kill()
    for zone in ("Pacific/Kiritimati", "America/Adak"):
        cluster.env["worker"] = {"TZ": zone}
        cluster.add_worker()

    assert client.result(accepted["id"]).rows == tpch_oracle.rows("""
        SELECT timezone('America/Chicago', to_timestamp(o_orderkey * 60))::date,
               epoch(timezone('America/Chicago', min(o_orderdate)::timestamp)), count(*), 'system.metadata'
        FROM orders GROUP BY 1 ORDER BY 1""")
    assert client.status(accepted["id"])["stats"]["takeovers"] == 1


def test_the_shell_keeps_a_session(cluster):
    script = """SELECT current_timezone() AS z; SET TIME ZONE '+05:30'; USE system.metadata;
        PREPARE p FROM SELECT current_timezone() AS z, count(*) + ? AS n FROM catalogs; EXECUTE p USING 1"""
    command = [paths.BINARY, "sql", "--url", cluster.urls()[0], "--time-zone", "Asia/Tokyo", "--format", "csv"]
    assert subprocess.check_output([*command, "-c", script], text=True).split() == [
        "z",
        "Asia/Tokyo",
        "z,n",
        "+05:30,3",
    ]


@pytest.mark.parametrize(
    ("sql", "names", "row"),
    [
        ("SHOW CATALOGS", ["Catalog"], ["holdfast"]),
        ("SHOW SCHEMAS", ["Schema"], ["default"]),
        ("SHOW SCHEMAS FROM system LIKE 'r%'", ["Schema"], ["runtime"]),
        ("SHOW TABLES FROM holdfast.default LIKE 'n%'", ["Table"], ["nation"]),
        ("DESCRIBE nation", ["Column", "Type", "Extra", "Comment"], ["n_nationkey", "bigint", "", ""]),
        ("SHOW COLUMNS IN nation LIKE '%name'", ["Column", "Type", "Extra", "Comment"], ["n_name", "varchar", "", ""]),
        ("EXPLAIN (TYPE VALIDATE) SELECT 1 / 0", ["Valid"], [True]),
        ("SELECT count(*) AS n FROM system.information_schema.columns WHERE table_name = 'functions'", ["n"], [6]),
    ],
)
def test_show_and_describe_have_trinos_columns(cluster, sql, names, row):
    answer = Endpoint(cluster.urls()[0]).ask(sql)
    assert (answer.names, answer.rows[:1]) == (names, [row]), answer


def test_show_create_table_and_functions(cluster):
    holdfast = Endpoint(cluster.urls()[0])
    [[definition]] = holdfast.rows("SHOW CREATE TABLE region")
    assert definition.startswith("CREATE TABLE holdfast.default.region (\n   r_regionkey bigint,\n   r_name varchar,")
    assert {(row[0], row[3], row[4]) for row in holdfast.rows("SHOW FUNCTIONS LIKE 'ran_'")} == {
        ("rand", "scalar", False),
        ("rank", "window", True),
    }
    for sql in ("SHOW TABLES FROM nope", "SHOW SCHEMAS FROM nope", "USE defaults", "USE hive.default"):
        assert holdfast.ask(sql).error == "SCHEMA_NOT_FOUND"


@pytest.mark.xdist_group("trino")
def test_at_least_280_of_trinos_functions_are_there(cluster, trino_url):
    ours, theirs = ({row[0] for row in Endpoint(url).rows("SHOW FUNCTIONS")} for url in (cluster.urls()[0], trino_url))
    assert len(ours & theirs) >= 280, sorted(theirs - ours)


@pytest.mark.parametrize("sql", ["SELECT * FROM nation", "SELECT nope", "SET SESSION page_rows = 1", "SHOW SESSION"])
def test_the_first_document_never_ends_a_statement_and_the_last_has_no_rows(cluster, sql):
    first, *_, last = documents(cluster.urls()[0], sql)
    assert not {"error", "data"} & first.keys() and "data" not in last
    assert last.get("error", {}).get("errorLocation") == (
        {"lineNumber": 1, "columnNumber": 8} if "nope" in sql else None
    )


def test_a_client_that_knows_no_precisions_gets_milliseconds(cluster):
    sql = "SELECT TIMESTAMP '2020-01-01 10:00:00.999999 Europe/Paris', ARRAY[TIME '10:00:00']"
    [page] = (document for document in documents(cluster.urls()[0], sql) if "data" in document)
    assert [column["type"] for column in page["columns"]] == ["timestamp with time zone", "array(time)"]
    assert page["data"] == [["2020-01-01 10:00:01.000 Europe/Paris", ["10:00:00.000"]]]


def test_our_own_json_spells_values_by_their_sql_types(cluster):
    sql = """SELECT UUID '12151fd2-7586-11e9-8f9e-2a86e4085a59', IPADDRESS '10.0.0.1', CAST('a' AS char(2)), JSON '[1]',
                    TIMESTAMP '2024-01-01 09:00:00 Asia/Tokyo', MAP(ARRAY[1], ARRAY[CAST(ROW(2) AS ROW(a int))])"""
    client = cluster.client()
    [[*plain, moment, nested]] = client.json_page(client.query(sql).id, 0)["rows"]
    assert (plain, nested) == (["12151fd2-7586-11e9-8f9e-2a86e4085a59", "10.0.0.1", "a ", "[1]"], {"1": {"a": 2}})
    assert dt.datetime.fromisoformat(moment) == dt.datetime(2024, 1, 1, tzinfo=dt.UTC)
