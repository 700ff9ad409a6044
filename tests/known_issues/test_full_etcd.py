"""What an etcd that has reached its quota cannot do by itself."""

import contextlib

import pytest

from harness import wait_until
from harness.known_issues import scene
from harness.services.etcd import Etcd


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/cluster-full-etcd-keeps-ended-queries.md")
def test_ended_queries_leave_a_full_etcd(new_cluster, tables, tmp_path, s3, proxy):
    def ended() -> list[str]:
        return [key for key in etcd.list_keys() if "/ended/" in key]

    with scene(), Etcd(tmp_path, members=1) as etcd:
        settings = {"store": s3.new_url(), "env": proxy.env, "coordinator": {"sweep_seconds": 1}}
        client = new_cluster(tables, ledger=etcd.url, **settings).start(1, 1).client()
        proxy.hold("archive/")
        queries = [client.query(f"SELECT {number}").id for number in range(10)]
        wait_until(lambda: len(ended()) == len(queries), "all to be retired")
        (member := etcd.members[0]).kill()
        etcd.restart(member, "--quota-backend-bytes=1")
        wait_until(lambda: "NOSPACE" in (etcd.control("alarm", "list") or ""), "the alarm")
        proxy.release()
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: not ended(), "them to leave", timeout=10)
        left = ended()

        # The documented way out.
        member.kill()
        etcd.restart(member)
        wait_until(lambda: etcd.control("alarm", "disarm") is not None, "the alarm to be disarmed")
        wait_until(lambda: not ended(), "them to leave")
        assert [client.result(query).rows for query in queries] == [[(number,)] for number in range(10)]
    assert not left
