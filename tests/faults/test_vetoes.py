"""Submissions that are stopped before their acceptance: by a peer that takes their node for gone, or by a cancel."""

import contextlib
import threading

import pytest

from harness import Client, wait_until
from harness.known_issues import Submission
from harness.services.gateway import Gateway
from harness.system.process import free_port
from harness.system.relay import Relay


@pytest.mark.parametrize("ledger", ["folder", "etcd"])
def test_one_that_an_expiry_took_for_gone_accepts_no_query_of_the_old_files(ledger, new_cluster, iceberg_rest, etcd):
    pinned, released, port, table = threading.Event(), threading.Event(), free_port(), f"lake.{ledger}.t"

    def hold(request):
        answer = request.forward()
        pinned.set()
        released.wait(60)
        return answer

    url = etcd.new_url() if ledger == "etcd" else None
    cluster = new_cluster(None, ledger=url, coordinator={"catalog": f"lake={iceberg_rest.url}"}).start(1, 1)
    client = Client(cluster.urls())
    client.query(f"CREATE SCHEMA lake.{ledger}")
    client.query(f"CREATE TABLE {table} AS SELECT 1 AS n")
    sql = f"SELECT n + 1 FROM {table}"

    with Gateway(iceberg_rest.url) as gateway, contextlib.ExitStack() as firewall:
        front = firewall.enter_context(Relay(f"127.0.0.1:{port}"))
        peer = cluster.add_coordinator(port=port, advertise=f"http://{front.endpoint}", catalog=f"lake={gateway.url}")
        wait_until(lambda: peer.id in client.nodes(), "the peer to be seen")
        # With the manifests in its cache, its planning does not notice that they are gone.
        (direct := Client([f"http://127.0.0.1:{port}"])).query(f"EXPLAIN {sql}")
        gateway.on(r"^GET \S+/tables/t\b", hold)
        submission = Submission(f"http://127.0.0.1:{port}", sql, id="q")
        assert pinned.wait(60)
        peer.freeze()
        firewall.close()
        client.query(f"CREATE OR REPLACE TABLE {table} AS SELECT 5 AS n")
        released.set()
        client.query(f"ALTER TABLE {table} EXECUTE expire_snapshots(retention_threshold => '0s')")
        peer.thaw()

        submission.wait()
        assert direct.query(sql, id="q").rows == [(6,)]


def test_a_write_that_is_cancelled_before_its_acceptance_is_shown_as_a_write(new_cluster, iceberg_rest):
    with Gateway(iceberg_rest.url) as gateway:
        client = new_cluster(None, coordinator={"catalog": f"lake={gateway.url}"}).start(1, 0).client()
        gateway.on("/tables/awaited", lambda request: (client.cancel("w"), request.forward())[1])
        client.request("PUT", "/v1/queries/w", {"sql": "INSERT INTO lake.s.awaited VALUES 1"})
        status = client.status("w")
    assert (status["state"], status["writes"]) == ("cancelled", True)
