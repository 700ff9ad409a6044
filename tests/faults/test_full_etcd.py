"""An etcd that has reached its quota takes deletions, and no puts."""

import pytest

from harness import wait_until
from harness.services.etcd import Etcd


@pytest.mark.parametrize("is_replaced", [False, True], ids=["same nodes", "new nodes"])
def test_ended_queries_leave_a_full_etcd(new_cluster, tables, tmp_path, s3, proxy, is_replaced):
    def ended() -> list[str]:
        return [key for key in etcd.list_keys() if "/ended/" in key]

    with Etcd(tmp_path, members=1) as etcd:
        settings = {"store": s3.new_url(), "env": proxy.env, "coordinator": {"sweep_seconds": 1}}
        cluster = new_cluster(tables, ledger=etcd.url, **settings).start(2, 1)
        client = cluster.client()
        results = [client.query("SELECT random()", id="early")]
        wait_until(lambda: not any(key.endswith("/early") for key in etcd.list_keys()), "the first to be archived")
        proxy.hold("archive/summaries")
        results += [client.query("SELECT random()", id=f"q{number}") for number in range(10)]
        wait_until(lambda: len(ended()) == 10, "all to be retired")
        (member := etcd.members[0]).kill()
        etcd.restart(member, "--quota-backend-bytes=1")
        wait_until(lambda: "NOSPACE" in (etcd.control("alarm", "list") or ""), "the alarm")
        proxy.release()

        wait_until(lambda: not ended(), "them to leave")

        assert {client.status(result.id)["state"] for result in results} == {"complete"}
        for node in cluster.nodes if is_replaced else []:
            node.kill()
        member.kill()
        etcd.restart(member)
        wait_until(lambda: etcd.control("alarm", "disarm") is not None, "the alarm to be disarmed")
        client = (cluster.start(1, 1) if is_replaced else cluster).client()
        assert [client.query("SELECT random()", id=it.id).rows for it in results] == [it.rows for it in results]
        assert client.query("SELECT 6").rows == [(6,)]
        wait_until(lambda: not ended(), "the archive to go on")
