"""A submission that is slow holds up no expiry, and loses no file to one."""

import contextlib
import itertools
import threading

import pytest
from pyiceberg.types import StringType

from harness import Client, wait_until
from harness.known_issues import Submission
from harness.services.gateway import Answer, Gateway
from harness.system.process import free_port
from harness.workloads.lake import ALWAYS, Lake, lake_cluster

VIEWS = 30
REPLACE = "CREATE OR REPLACE TABLE t (n) AS VALUES 5, 6"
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
def slowly(lake: Lake, url: str, sql: str):
    """Submits a statement once. `{u}` is the table `u` behind a chain of views, of which each takes seconds to load."""
    arrived, released = threading.Event(), threading.Event()
    names = ["u", *(f"v{number}" for number in range(VIEWS))]
    for inner, outer in itertools.pairwise(names):
        assert lake.run(f"CREATE VIEW {outer} AS TABLE {inner}") == "complete"
    lake.gateway.on(r"^GET \S+/views/v", lambda request: (released.wait(3), request.forward())[1], ALWAYS)
    lake.gateway.on(rf"^GET \S+/views/{names[-2]} ", lambda request: (arrived.set(), request.forward())[1])
    submission = Submission(url, sql.format(u=f"lake.{lake.schema}.{names[-1]}"), catalog="direct", schema=lake.schema)
    assert arrived.wait(60)
    try:
        yield submission.id
        assert submission.wait(0) is None, "it is still being planned"
    finally:
        released.set()
    assert submission.wait() == 201


def test_an_expiry_does_not_wait_for_a_submission_on_another_table(lake):
    lake.direct("INSERT INTO t VALUES 3")
    with slowly(lake, lake.cluster.coordinators[0].url, "TABLE {u}") as query:
        lake.direct(EXPIRE)
    assert lake.client.result(query).rows == [(10,)]


@pytest.mark.parametrize(
    ("sql", "rows"), [("SELECT sum(n * m) FROM t, {u}", [(110,)]), ("DELETE FROM t WHERE 2 * n = (TABLE {u})", [(1,)])]
)
def test_a_submission_that_an_expiry_overtakes_is_planned_again(lake, sql, rows):
    with slowly(lake, lake.cluster.coordinators[0].url, sql) as query:
        lake.direct(REPLACE, EXPIRE)
    assert lake.client.result(query).rows == rows


def test_a_submission_is_planned_again_though_the_expiry_cannot_reach_its_coordinator(lake):
    url = f"http://127.0.0.1:{(port := free_port())}"
    with Gateway(url) as front:
        peer = lake.cluster.add_coordinator(advertise=front.url, port=port)
        wait_until(lambda: peer.id in lake.client.nodes(), "the peer to be seen")
        front.on("await-submissions", lambda _: Answer(502), ALWAYS)
        lake.client = Client([lake.cluster.coordinators[0].url])
        with slowly(lake, url, "SELECT sum(n * m) FROM t, {u}") as query:
            lake.direct(REPLACE, EXPIRE)
        assert lake.client.result(query).rows == [(110,)]


@pytest.mark.parametrize("loads", [1, 2])
def test_a_change_of_rows_is_planned_again_if_a_column_is_added_between_two_loads(lake, loads):
    numbers = itertools.count(1)

    def load(request):
        answer = request.forward()
        if next(numbers) == loads:
            with lake.other.load_table((lake.schema, "t")).update_schema() as schema:
                schema.add_column("note", StringType())
        return answer

    lake.gateway.on(r"^GET \S+/tables/t\b", load, loads)
    # Unlike a client, it is sent only once.
    submission = Submission(lake.cluster.coordinators[0].url, f"UPDATE lake.{lake.schema}.t SET n = 7 WHERE n = 1")
    assert submission.wait() == 201 and lake.ending(submission.id) == "complete"
    assert lake.client.query(f"SELECT sum(n) FROM direct.{lake.schema}.t").rows == [(9,)]


def test_a_submission_is_planned_again_after_a_long_pause(lake):
    [peer] = lake.cluster.coordinators
    with slowly(lake, peer.url, "SELECT sum(n * m) FROM t, {u}") as query:
        lake.client = Client([lake.cluster.add_coordinator().url])
        lake.cluster.wait_ready()
        peer.freeze()
        wait_until(lambda: peer.id not in lake.client.nodes(), "its heartbeat to be removed", 400)
        lake.direct(REPLACE, EXPIRE)
        peer.thaw()
    assert lake.ending(query) == "complete"
