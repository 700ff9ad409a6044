"""An upgrade beside coordinators of 0.2, which know no archive. Files in the ledger's folder play their part."""

import shutil
from pathlib import Path

import pytest

from harness import Cluster, wait_until


def plant(path: Path, contents: bytes) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(contents)


def plant_heartbeat(cluster: Cluster, other: Cluster) -> None:
    """That of another cluster's coordinator, without its last field, `knows_archive`."""
    original = other.folder / "ledger/heartbeat" / other.coordinators[0].id
    wait_until(original.exists, "its heartbeat")
    plant(cluster.folder / "ledger/heartbeat" / original.name, original.read_bytes().removesuffix(b"\xa0\x06\x01"))


def wait_for_rounds(cluster: Cluster, rounds: int) -> None:
    last_round = cluster.folder / "ledger/cluster/swept.archive"
    for _ in range(rounds):
        before = last_round.exists() and last_round.read_bytes()
        wait_until(lambda at=before: last_round.exists() and last_round.read_bytes() != at, "another round")


@pytest.mark.parametrize("trace", ["a closed port", "none"])
def test_the_archive_waits_for_one_that_may_be_alive(trace, new_cluster, tables):
    cluster = new_cluster(tables, coordinator={"sweep_seconds": 1})
    if trace == "none":
        # Version 0.2 has started once, and run for two minutes. A number is the offset of its file's last byte.
        for name, number in (("ledger/cluster/stamp", 1), ("store/cluster/stamp-1", 1), ("ledger/cluster/time", 120)):
            plant(cluster.folder / name, bytes(number + 1))
    else:
        plant_heartbeat(cluster, other := new_cluster(tables).start(1, 0))
        other.coordinators[0].kill()
        # It has been silent for half an hour.
        plant(cluster.folder / "ledger/cluster/time", bytes(1800))

    cluster.add_coordinator()
    wait_for_rounds(cluster, 3)

    assert not (cluster.folder / "ledger/cluster/purged").exists()


def test_a_statement_gets_its_row_though_an_earlier_release_has_the_duty_to_audit(new_cluster, tables):
    cluster = new_cluster(tables, coordinator={"sweep_seconds": 1})
    plant_heartbeat(cluster, new_cluster(tables).start(1, 0))
    plant(cluster.folder / "ledger/cluster/swept.audit", (2**60).to_bytes(8))
    client = cluster.start(1, 1).client()

    client.query("SELECT 6", id="q")
    wait_until((cluster.folder / "ledger/ended/q").exists, "the query to be retired")
    shutil.rmtree(cluster.folder / "ledger/audit", ignore_errors=True)

    row = "SELECT state FROM system.runtime.history WHERE query_id = 'q'"
    assert wait_until(lambda: client.query(row).rows, "its row", timeout=60, interval=0.5) == [("complete",)]
    assert not (cluster.folder / "ledger/cluster/purged").exists()
