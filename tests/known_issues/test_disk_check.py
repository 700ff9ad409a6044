"""Where `holdfast check-disk` passes an old disk."""

import shutil
import subprocess

import pytest

from harness import paths, wait_until
from harness.cluster import flags
from harness.known_issues import scene
from harness.services.etcd import Etcd


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="journal/bugs/cluster-old-disk-passes-its-check.md")
def test_a_disk_that_lacks_the_last_change_before_a_power_cut_does_not_pass_alone(new_cluster, tables, tmp_path):
    with Etcd(tmp_path) as etcd:
        with scene():
            cluster = new_cluster(tables, ledger=etcd.new_url()).start(1, 1)
            client, member = cluster.client(), next(it for it in etcd.members if it is not etcd.leader())
            client.query("SELECT value FROM range(1)", id="q")
            member.freeze(), shutil.copytree(member.data_dir, tmp_path / "old"), member.thaw()
            wait_until(lambda: client.request("POST", "/v1/queries/q/ack", {"page": 0}).status == 200)
            for it in [*cluster.nodes, *etcd.members]:
                it.kill()
        options = {"etcd_data_dir": tmp_path / "old", "member": member.endpoint, "wait_for_all_seconds": 1}
        command = [paths.BINARY, "check-disk", *flags(options | {"ledger": cluster.ledger, "store": cluster.store})]
        assert subprocess.run(["timeout", "10", *command]).returncode != 0
