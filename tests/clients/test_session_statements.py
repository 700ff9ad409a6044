"""Transactions, Trino's session properties and `kill_query`, from Trino's clients and from the shell."""

import subprocess
from collections.abc import Iterator

import pytest
import trino

from harness import Cluster, paths
from harness.trino.clients import Server

pytestmark = pytest.mark.xdist_group("session_statements")

ENDLESS = "SELECT count(*) FROM range(1000000000000) WHERE value % 7 = 9"
# As Superset's Stop sends it.
KILL = "CALL system.runtime.kill_query(query_id => '{}',message => 'Query cancelled by Superset')"


@pytest.fixture(scope="module")
def writable(tmp_path_factory, tpch) -> Iterator[Server]:
    folder = tmp_path_factory.mktemp("writable")
    with Cluster(folder, tpch, coordinator={"catalog": f"local=warehouse:{folder}/warehouse"}) as cluster:
        # The stable one passes each statement on, and must pass its guards with it.
        cluster.add_coordinator(stable=True)
        yield Server(cluster.start(1, 1).urls()[0])


def rows(connection, sql: str) -> list:
    return connection.cursor().execute(sql).fetchall()


def refusal(connection, sql: str) -> str:
    with pytest.raises(trino.exceptions.TrinoQueryError) as caught:
        rows(connection, sql)
    return caught.value.error_name


def shell(server: Server, script: str) -> subprocess.CompletedProcess:
    command = [paths.BINARY, "sql", "--url", server.url, "--format", "csv", "-c", script]
    return subprocess.run(command, capture_output=True, text=True, timeout=120)


def test_a_query_is_killed_by_its_own_user_and_by_no_other(server):
    native, ann = server.native(), server.python()
    bob = server.python(auth=trino.auth.JWTAuthentication(server.security.tokens["bob"]))
    query = native.submit(ENDLESS)["id"]
    try:
        assert refusal(bob, KILL.format(query)) == refusal(ann, KILL.format("no_such_query")) == "NOT_FOUND"
        listed = f"""SELECT query, "end" FROM system.runtime.queries WHERE query_id = '{query}'"""
        assert rows(ann, listed) == [[ENDLESS, None]]
        assert rows(ann, KILL.format(query)) == []
        assert native.status(query)["state"] == "cancelled"
    finally:
        native.cancel(query)
    ended = server.python(source="nightly").cursor().execute("SELECT 1")
    ended.fetchall()
    native.wait_ended(ended.query_id)
    assert refusal(ann, KILL.format(ended.query_id)) == "NOT_SUPPORTED"
    assert rows(ann, f"SELECT source FROM system.runtime.queries WHERE id = '{ended.query_id}'") == [["nightly"]]


def test_the_shell_kills_a_query(writable):
    query = writable.native().submit(ENDLESS)["id"]
    assert shell(writable, f"CALL system.runtime.kill_query('{query}')").returncode == 0
    assert writable.native().status(query)["state"] == "cancelled"


def test_jdbc_reads_without_auto_commit_and_writes_only_with_it(writable):
    rows(writable.python(), "CREATE TABLE local.default.by_jdbc AS TABLE region")
    command = writable.jdbc("transaction", "local.default.by_jdbc")
    count, refused, *updated = subprocess.check_output(command, text=True, timeout=300).splitlines()
    assert (count, updated) == ("5", ["0", "5"]) and "turn auto-commit on" in refused


def test_no_write_runs_where_its_user_could_expect_to_roll_it_back(writable):
    table, by_hand = "local.default.kept", writable.python()
    rows(by_hand, f"CREATE TABLE {table} AS TABLE region")
    managed = writable.python(isolation_level=trino.transaction.IsolationLevel.READ_COMMITTED)
    rows(by_hand, "START TRANSACTION")
    for connection in (managed, by_hand):
        assert rows(connection, f"SELECT count(*) FROM {table}") == [[5]]
        for sql in (f"DELETE FROM {table}", f"/* */ DROP TABLE {table}", f"EXECUTE IMMEDIATE 'DELETE FROM {table}'"):
            assert refusal(connection, sql) == "NOT_SUPPORTED"
    for sql in (
        f"ALTER TABLE {table} EXECUTE optimize",
        "CALL local.system.rollback_to_snapshot('default', 'kept', 1)",
    ):
        with pytest.raises(trino.exceptions.TrinoQueryError, match="within a transaction"):
            rows(managed, sql)
    managed.commit()
    assert "rolled back" in shell(writable, f"START TRANSACTION; DELETE FROM {table}; ROLLBACK").stderr
    rows(by_hand, "ROLLBACK")
    assert refusal(by_hand, "ROLLBACK") == "INVALID_QUERY"
    assert rows(by_hand, f"DELETE FROM {table}") == [[5]]


def test_only_a_hint_is_ignored_in_silence(server):
    def warnings(**properties: str) -> list:
        cursor = server.python(session_properties=properties).cursor().execute("SELECT 1")
        assert cursor.fetchall() == [[1]]
        return [warning["message"] for warning in cursor.warnings]

    assert warnings(join_distribution_type="BROADCAST") == []
    assert "not enforced" in warnings(query_max_stage_count="500")[0]
    assert "ignored" in warnings(of_another_release="true")[0]
    for name, value, error in [
        ("query_clas", "dashboard", "BAD_REQUEST"),
        ("holdfast.query_partition_filter_required", "yes", "BAD_REQUEST"),
        ("holdfats.query_partition_filter_required", "true", "SCHEMA_NOT_FOUND"),
        ("holdfast.insert_existing_partitions_behavior", "OVERWRITE", "NOT_SUPPORTED"),
        ("query_max_planning_time", "1ns", "EXCEEDED_TIME_LIMIT"),
    ]:
        assert refusal(server.python(session_properties={name: value}), "SELECT 1") == error, name


def test_a_partition_filter_is_required_of_views_writes_and_the_shell(writable):
    connection = writable.python()
    rows(connection, "USE local.default")
    rows(connection, "CREATE TABLE parted WITH (partitioning = ARRAY['k']) AS SELECT 1 k, 2 v")
    rows(connection, "CREATE VIEW over_it AS TABLE parted")
    # Neither its kept plan nor its result may get it past the guard.
    assert [rows(connection, "TABLE over_it") for _ in range(3)] == [[[1, 2]]] * 3
    rows(connection, "SET SESSION local.query_partition_filter_required = true")
    assert rows(connection, "SHOW SESSION LIKE 'local.%'")[0][:2] == ["local.query_partition_filter_required", "true"]
    for sql in ("TABLE over_it", "CREATE TABLE copied AS TABLE parted", "UPDATE parted SET v = 3"):
        assert refusal(connection, sql) == "QUERY_REJECTED"
    assert rows(connection, "UPDATE parted SET v = v + 2 WHERE k = 1") == [[1]]
    assert rows(connection, "SELECT v FROM over_it WHERE k = 1") == [[4]]
    script = "SET SESSION spill_enabled = true; SET SESSION query_partition_filter_required = true"
    assert "partition columns: k" in shell(writable, f"{script}; TABLE local.default.parted").stderr
