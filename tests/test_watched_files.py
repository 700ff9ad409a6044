"""An edit of the access or users file revokes at once, even if it cannot be told whether its writer has finished."""

import re
import subprocess
from pathlib import Path

import pytest

from harness import wait_until
from harness.known_issues import outcome

DENIED = "PERMISSION_DENIED"


def edit_and_touch(cluster, path, text: str) -> None:
    """Linux reports the new time as a write, and no closing follows."""
    if "cannot tell whether" in cluster.coordinators[0].process.log.read_text():
        pytest.skip("the machine has no inotify instance left")
    cluster.coordinators[0].freeze()
    path.write_text(text)
    subprocess.run(["touch", "-c", "-m", path], check=True)
    cluster.coordinators[0].thaw()


def test_an_edit_revokes_though_the_files_time_is_then_set(cluster_with_users, security, write_table, tmp_path):
    for name in "abc":
        write_table(name, "SELECT 1 id")
    rules = "rule = [{{ table = '{}', allow = ['read'] }}, {{ table = 'b', allow = ['read'] }}]".format
    (access := tmp_path / "access.toml").write_text(rules("a"))
    cluster = cluster_with_users(coordinator={"access": access})
    root, bob = (cluster.client(token=security.tokens[name]) for name in ("root", "bob"))

    def readable() -> str:
        return "".join(name for name in "abc" if outcome(bob, f"TABLE {name}") != DENIED)

    assert readable() == "ab"
    edit_and_touch(cluster, access, rules("c"))
    wait_until(lambda: readable() == "b", "what both texts allow")
    assert b'holdfast_config_file_ignored{file="access"} 1' in root.request("GET", "/metrics").body
    access.write_text(rules("c"))
    wait_until(lambda: readable() == "bc", "the new text alone")


def test_a_token_is_revoked_though_the_files_time_is_then_set(cluster_with_users, security):
    cluster = cluster_with_users()
    ann, bob = (cluster.client(token=security.tokens[name]) for name in ("ann", "bob"))
    entries = re.split(r"(?=\[\[user\]\])", (users := Path(security.settings["users"])).read_text())
    edit_and_touch(cluster, users, "".join(entry for entry in entries if "bob" not in entry))
    wait_until(lambda: bob.request("GET", "/v1/queries").status == 401, "the revocation")
    assert ann.query("SELECT 1").rows == [(1,)]
