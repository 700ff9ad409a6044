"""Edits of the access file that do not take effect."""

import subprocess

import pytest

from harness.known_issues import happens, outcome, scene


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/security-touched-file-seems-open.md")
def test_an_edit_counts_though_the_files_time_is_then_set(cluster_with_users, security, write_table, tmp_path):
    with scene():
        write_table("t", "SELECT 1 id")
        (access := tmp_path / "access.toml").write_text("rule = [{ allow = ['read'] }]")
        cluster = cluster_with_users(coordinator={"access": access})
        if "cannot tell whether" in cluster.coordinators[0].process.log.read_text():
            pytest.xfail("the machine has no inotify instance left, without which the bug cannot show")
        bob = cluster.client(token=security.tokens["bob"])
        assert outcome(bob, "TABLE t") == [(1,)]
        cluster.coordinators[0].freeze()
        access.write_text("rule = [{ allow = [] }]")
        subprocess.run(["touch", "-c", "-m", access], check=True)
        cluster.coordinators[0].thaw()

    assert happens(lambda: outcome(bob, "TABLE t") == "PERMISSION_DENIED", 8)
