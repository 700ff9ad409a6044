"""What a restored, copied or new ledger does to writes that it has not seen end."""

import pytest

from harness import known_issues
from tests.faults.test_restored_writes import Scene


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/writes-restored-while-its-catalog-is-down.md"
)
def test_a_write_whose_rows_are_there_is_not_cancelled_while_its_catalog_is_down(tmp_path):
    with known_issues.scene():
        scene = Scene(tmp_path, f"warehouse:{tmp_path}/warehouse", "insert")
        with scene.cluster("backup", f"warehouse:{tmp_path}/not_mounted") as cluster:
            client = cluster.start(1, 0).client()
            client.cancel("w")
            state = client.status("w")["state"]
        assert scene.run("TABLE t") == scene.rows

    assert state != "cancelled"
