"""What a restored ledger says of writes that it has not seen end."""

import pytest

from harness import known_issues
from tests.faults.test_restored_writes import Scene


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-cancelled-in-a-restored-ledger.md")
def test_a_write_whose_rows_are_there_is_not_cancelled(tmp_path):
    with known_issues.scene():
        scene = Scene(tmp_path, f"warehouse:{tmp_path}/warehouse", "insert")
        with scene.restored(workers=0) as client:
            client.cancel("w")
            state = client.wait_ended("w")["state"]
        assert scene.run("TABLE t") == scene.rows

    assert state == "complete"
