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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-new-ledger-without-the-mount.md")
def test_the_first_coordinator_of_a_ledger_confirms_no_write_to_a_warehouse_that_is_not_mounted(tmp_path):
    with known_issues.scene():
        scene = Scene(tmp_path, f"warehouse:{tmp_path}/warehouse", "insert")
        (tmp_path / "warehouse").rename(tmp_path / "disk"), (tmp_path / "warehouse").mkdir()
        with scene.cluster("new") as cluster:
            client = cluster.start(1, 0).client()
            answer = client.request("PUT", "/v1/queries/q", {"sql": "CREATE SCHEMA lake.other"}).json()
            state = "refused" if answer.get("error") else client.wait_ended("q")["state"]

    assert state != "complete"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-two-histories-and-two-ledgers.md")
def test_a_ledger_that_has_seen_one_history_of_a_warehouse_does_not_miss_the_write_of_another(tmp_path):
    """The records that come back reach a checkpoint, to which a coordinator leaps."""
    with known_issues.scene():
        scene, records = Scene(tmp_path, f"warehouse:{tmp_path}/warehouse", "insert"), tmp_path / "warehouse/_catalog"
        with scene.cluster("real") as cluster:
            client = cluster.start(1, 1).client()
            for n in range(62):
                scene.query(client, f"CREATE SCHEMA s{n}")
        found = {path: path.read_bytes() for path in sorted(records.iterdir())[3:]}
        [path.unlink() for path in found]
        scene.run("INSERT INTO t VALUES 'later'")
        assert ("later",) in scene.run("TABLE t")
        [path.write_bytes(content) for path, content in found.items() if not path.exists()]
        with scene.cluster("real") as cluster:
            outcome = known_issues.outcome(cluster.start(1, 1).client(), "TABLE t", catalog="lake", schema=scene.schema)

    assert outcome == "CORRUPT_FILE" or ("later",) in outcome
