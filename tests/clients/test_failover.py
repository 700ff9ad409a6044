"""Each of Trino's clients cancels a query, and reads through a stable coordinator while the rest is killed."""

import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
import trino

from harness import Client, wait_until
from harness.cluster import DISTRIBUTE
from harness.system.terminal import Terminal
from harness.trino.clients import Server

# Every scan task publishes pages of its own, and the hash keeps the query running long after the first.
SLOW = """SELECT l_orderkey, l_linenumber, md5(rpad(l_comment, CAST(400 * length(l_comment) AS integer), l_comment))
          FROM lineitem WHERE l_quantity <= 25"""


def only_query(client: Client) -> str:
    return wait_until(lambda: client.request("GET", "/v1/queries").json()["queries"], "the query")[0]["id"]


def read(server: Server, kind: str) -> list[tuple]:
    if kind == "python":
        return [tuple(row) for row in server.python().cursor().execute(SLOW).fetchall()]
    command = server.jdbc("query", SLOW) if kind == "jdbc" else server.cli("--output-format", "TSV", "--execute", SLOW)
    done = subprocess.run(command, capture_output=True, text=True, timeout=600, stdin=subprocess.DEVNULL)
    assert done.returncode == 0, done.stderr
    fields = (line.replace("|", " ").split() for line in done.stdout.splitlines())
    return [(int(order), int(number), digest) for order, number, digest in fields]


@pytest.mark.parametrize("kind", ["python", "jdbc", "cli"])
def test_no_gap_and_no_duplicate_while_the_owner_and_workers_are_killed(new_cluster, tpch, tpch_oracle, kind):
    cluster = new_cluster(tpch, coordinator=DISTRIBUTE | {"page_rows": 1000}, worker={"cores": 1})
    front = cluster.add_coordinator(stable=True)
    cluster.start(coordinators=2, workers=3)
    client = Client([front.url])
    with ThreadPoolExecutor(1) as pool:
        reading = pool.submit(read, Server(front.url), kind)
        query_id = only_query(client)
        wait_until(lambda: front.pages_served() >= 3, "the client to read some pages")
        status = client.status(query_id)
        assert status["state"] == "running" and status["owner"] != front.id
        for node in [cluster.node(status["owner"]), *cluster.workers[:2]]:
            node.kill()
        cluster.add_worker()
        rows = reading.result()
    status = client.status(query_id)
    # These clients read ahead of their programs, so `attach` must begin at the first page.
    assert status["acknowledged"] is None
    assert status["stats"]["takeovers"] >= 1 and status["pages"] > 250
    assert rows == client.result(query_id).rows
    tpch_oracle.check(SLOW, rows)


@pytest.fixture
def stalled(new_cluster, tpch) -> Server:
    """Without workers, a query waits until it is cancelled."""
    return Server(new_cluster(tpch).start(workers=0).urls()[0])


def test_python_cancels(stalled):
    cursor = stalled.python().cursor()
    with ThreadPoolExecutor(1) as pool:
        running = pool.submit(lambda: cursor.execute(SLOW).fetchall())
        query_id = wait_until(lambda: cursor.query_id, "the query")
        cursor.cancel()
        assert stalled.native().status(query_id)["state"] == "cancelled"
        with pytest.raises(trino.exceptions.TrinoUserError, match="USER_CANCELED"):
            running.result()


def test_jdbc_cancels(stalled):
    with subprocess.Popen(stalled.jdbc("cancel", SLOW), stdin=subprocess.PIPE, stdout=subprocess.PIPE) as jdbc:
        query_id = only_query(stalled.native())
        assert jdbc.communicate(b"\n", timeout=300)[0] == b"stopped\n"
    assert stalled.native().wait_ended(query_id)["state"] == "cancelled"


def test_the_cli_cancels(stalled):
    with Terminal(stalled.cli("--history-file", "/dev/null")) as terminal:
        terminal.expect("trino> ")
        terminal.type(SLOW + ";\r")
        query_id = terminal.expect(r"Query (trino_\w+)")[1].decode()
        terminal.type("\x03")
        assert stalled.native().wait_ended(query_id)["state"] == "cancelled"
