"""A small write to a table with large metadata waits for memory, or fails alone."""

import os

import pytest

from harness import Cluster, wait_until


@pytest.fixture
def cluster(new_cluster, tmp_path) -> Cluster:
    """It has accepted an `INSERT` into each of the tables `a`, `b` and `c`, and has no worker to run them yet."""
    settings = {"catalog": f"w=warehouse:{tmp_path}/w", "planning_memory": "256MiB"}
    cluster = new_cluster(None, coordinator=settings).start(1, 1)
    for name in "abc":
        cluster.client().query(f"CREATE TABLE w.default.{name} AS SELECT 1 x")
    cluster.workers[0].kill()
    for name in "abc":
        cluster.client().submit(f"INSERT INTO w.default.{name} VALUES 2", id=name)
    return cluster


def test_a_commit_that_can_never_fit_fails_alone(cluster, tmp_path, small_machines):
    client, machines = cluster.client(), small_machines(cluster)
    [listing] = tmp_path.glob("w/default/a-*/metadata/snap-*.avro")
    os.truncate(listing, 4 << 30)

    cluster.add_worker()

    wait_until(lambda: machines.outgrown() or client.status("a")["error"], "the write or its owner to end")
    assert not machines.outgrown()
    assert client.status("a")["error"]["code"] == "OUT_OF_MEMORY"
    assert [client.wait_ended(name)["state"] for name in "bc"] == ["complete"] * 2


def test_commits_that_outgrow_their_first_allowance_are_made_once(cluster, tmp_path):
    for metadata in tmp_path.glob("w/default/[ab]-*/metadata/*.metadata.json"):
        metadata.write_bytes(metadata.read_bytes() + b" " * (40 << 20))

    cluster.add_worker()

    for name in "abc":
        assert cluster.client().wait_ended(name)["state"] == "complete"
        assert cluster.client().query(f"SELECT sum(x) FROM w.default.{name}").rows == [(3,)]
    assert "its commit needed more memory" in cluster.coordinators[0].process.log.read_text()
