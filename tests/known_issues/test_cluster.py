"""Open bugs of etcd's members and of moves."""

import os
import re
import shutil
import subprocess

import pytest

from harness import paths, wait_until
from harness.known_issues import happens, scene
from harness.services.etcd import Etcd, Member


def start_as_the_chart_does(etcd: Etcd, member: Member) -> None:
    chart = (paths.ROOT / "deploy/helm/templates/etcd.yaml").read_text()
    guard = re.search(r"name: check-disk.*?- \|\n(.*?)\n\s+env:", chart, re.S)[1]
    env = os.environ | {"POD_NAME": member.name, "MAY_START_EMPTY": ""}
    if not subprocess.run(["sh", "-c", guard.replace("/var/lib/etcd/data", str(member.data_dir))], env=env).returncode:
        etcd.restart(member)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/cluster-old-disk-votes.md")
def test_a_member_with_an_old_disk_elects_no_leader_that_lacks_a_confirmed_write(tmp_path):
    with Etcd(tmp_path) as etcd:
        with scene():
            leader = etcd.leader()
            restored, lagging = (member for member in etcd.members if member is not leader)
            restored.freeze()
            shutil.copytree(restored.data_dir, tmp_path / "old")
            restored.thaw()
            lagging.kill()
            wait_until(lambda: etcd.control("put", "/confirmed", "yes"), "the write")
            leader.kill(), restored.kill()
            shutil.rmtree(restored.data_dir)
            (tmp_path / "old").rename(restored.data_dir)
            start_as_the_chart_does(etcd, restored), start_as_the_chart_does(etcd, lagging)

        if happens(lagging.healthy, 60):
            assert "kvs" in wait_until(lambda: etcd.control("get", "/confirmed", "--write-out=json"), "a read")


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/cluster-move-fails-a-query-of-the-history.md"
)
def test_a_live_query_of_the_history_outlives_a_move_of_the_store(new_cluster, tables, tmp_path):
    sql = "SELECT query FROM system.runtime.history WHERE query_id = 'first'"
    with scene():
        old = new_cluster(tables, coordinator={"sweep_seconds": 1, "reuse": "off"}).start(1, 1)
        old.client().query("SELECT 6", id="first")
        wait_until(lambda: old.client().query(sql).rows, "its row", interval=0.5)
        old.workers[0].kill()
        old.client().submit(sql, id="live")
        old.coordinators[0].kill()
        store = (old.folder / "store").rename(tmp_path / "moved")
        new = new_cluster(tables, ledger=old.ledger, store=f"file://{store}").adopt(move=True).start(1, 1)

    assert new.client().wait_ended("live")["error"] is None
