"""A submission that is slow holds up no expiry, and loses no file to one."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Client, wait_until
from harness.services.gateway import Answer, Gateway
from harness.system.process import free_port
from harness.workloads.lake import ALWAYS, Lake, lake_cluster

EXPIRE = "ALTER TABLE t EXECUTE expire_snapshots(retention_threshold => '0s')"


@pytest.fixture
def lake(tmp_path, iceberg_rest):
    iceberg_rest.clear()
    # The expiry does not ask the catalog that is held up about its tables.
    with lake_cluster(tmp_path, iceberg_rest.url, assume_unshared="lake") as own:
        lake = Lake(*own, iceberg_rest.pyiceberg())
        lake.direct("CREATE TABLE t (n) AS VALUES 1, 2", "CREATE TABLE u AS SELECT 10 AS m")
        yield lake


@contextlib.contextmanager
def held(lake: Lake, client: Client, sql: str, table: str):
    """Submits a statement, and holds back the catalog's answers about one table."""
    arrived, released = threading.Event(), threading.Event()

    def hold(request):
        answer = request.forward()
        arrived.set()
        released.wait(120)
        return answer

    lake.gateway.on(rf"^GET \S+/tables/{table}\b", hold, ALWAYS)
    result = ThreadPoolExecutor(1).submit(client.query, sql, catalog="lake", schema=lake.schema)
    assert arrived.wait(60)
    try:
        yield result
    finally:
        released.set()


def test_an_expiry_does_not_wait_for_a_submission_on_another_table(lake):
    lake.direct("INSERT INTO t VALUES 3")
    with held(lake, lake.cluster.client(), "TABLE u", "u") as reader:
        lake.direct(EXPIRE)
        assert not reader.done()
    assert reader.result().rows == [(10,)]


@pytest.mark.parametrize(
    ("sql", "rows"), [("SELECT sum(n * n) FROM t", [(61,)]), ("DELETE FROM t WHERE n % 2 = 1", [(1,)])]
)
def test_a_submission_that_an_expiry_overtakes_is_planned_again(lake, sql, rows):
    with held(lake, lake.cluster.client(), sql, "t") as statement:
        lake.direct("CREATE OR REPLACE TABLE t (n) AS VALUES 5, 6", EXPIRE)
    assert statement.result().rows == rows


@pytest.mark.parametrize("is_reached", [True, False])
def test_a_submission_loses_no_pinned_snapshot_while_it_waits_for_another_table(lake, is_reached):
    port, sql = free_port(), f"SELECT sum(n * m) FROM direct.{lake.schema}.t, u"
    with Gateway(f"http://127.0.0.1:{port}") as front:
        peer, client = (
            lake.cluster.add_coordinator(advertise=front.url, port=port),
            Client([f"http://127.0.0.1:{port}"]),
        )
        wait_until(lambda: peer.id in lake.client.nodes(), "the peer to be seen")
        # The peer then has the manifests, and only a task would find a file missing.
        client.query(f"EXPLAIN {sql}", catalog="lake", schema=lake.schema)
        if not is_reached:
            front.on("await-submissions", lambda _: Answer(502), ALWAYS)
        with held(lake, client, sql, "u") as reader:
            lake.direct("CREATE OR REPLACE TABLE t (n) AS VALUES 5, 6", EXPIRE)
        assert reader.result().rows == [(110,)]
