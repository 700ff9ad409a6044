"""Where `holdfast check-disk` passes an old disk, or holds up a sound one."""

import shutil
import subprocess

import pytest

from harness import paths, wait_until
from harness.cluster import flags
from harness.known_issues import happens, scene
from harness.services.etcd import Etcd
from tests.faults import test_old_disks

outage = test_old_disks.outage


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/cluster-old-disk-passes-its-check.md")
def test_a_store_without_a_number_lets_no_used_disk_pass(outage, s3):
    with scene():
        outage.put_back_old_disk()
        check = outage.check(outage.restored, store=s3.new_url())
        wait_until(lambda: "The member" in check.tail(), "a verdict")

    assert "may start" not in check.tail()


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="journal/bugs/cluster-old-disk-passes-its-check.md")
def test_a_disk_that_lacks_a_killed_coordinators_last_change_does_not_pass(new_cluster, tables, tmp_path):
    with Etcd(tmp_path) as etcd:
        with scene():
            cluster = new_cluster(tables, ledger=etcd.new_url()).start(1, 1)
            client, member = cluster.client(), next(it for it in etcd.members if it is not etcd.leader())
            client.query("SELECT value FROM range(1)", id="q")
            member.freeze(), shutil.copytree(member.data_dir, tmp_path / "old"), member.thaw()
            wait_until(lambda: client.request("POST", "/v1/queries/q/ack", {"page": 0}).status == 200)
            for it in [*cluster.nodes, *etcd.members]:
                it.kill()
        options = {"etcd_data_dir": tmp_path / "old", "member": member.endpoint}
        command = [paths.BINARY, "check-disk", *flags(options | {"ledger": cluster.ledger, "store": cluster.store})]
        assert subprocess.run(["timeout", "10", *command]).returncode != 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/cluster-stale-member-keeps-its-slot.md")
def test_two_sound_disks_start_though_an_old_one_was_checked_first(outage):
    with scene():
        outage.put_back_old_disk()
        outage.start(outage.current)
        assert outage.check(outage.restored).wait() == 0
        check = outage.check(outage.lagging)

    assert happens(lambda: not check.alive, 10)
