"""Damage within one worker or one saved output costs time or gives a clear error, and never changes an answer."""

import shlex
from pathlib import Path

import pytest

from harness import Cluster, Node, QueryFailed, paths, wait_until
from harness.cluster import DISTRIBUTE
from harness.services.s3 import BUCKET
from harness.workloads.stalled import WIDE_SHUFFLE, StalledScan

# So little that most outputs go to the data folder.
SMALL = {"output_memory": "1MiB", "compression": "never"}


def flip_a_bit(data: bytes) -> bytes:
    middle = len(data) // 2
    return data[:middle] + bytes([data[middle] ^ 1]) + data[middle + 1 :]


def cut_in_half(data: bytes) -> bytes:
    return data[: len(data) // 2]


def task_of(file: Path) -> tuple[int, int]:
    stage, index = file.name.split("-")[-5:-3]
    return int(stage[1:]), int(index[1:])


@pytest.mark.parametrize("damage", [flip_a_bit, cut_in_half])
def test_an_output_damaged_on_disk_is_rebuilt(damage, stalled_scan, tpch_oracle):
    scan = stalled_scan("lineage", **SMALL)
    scan.add_workers()
    files = [file for file in scan.holder.data_dir.glob("*/outputs/*") if task_of(file) in scan.won][:2]
    assert files

    for file in files:
        file.write_bytes(damage(file.read_bytes()))

    assert scan.finish(tpch_oracle) & scan.won == set(map(task_of, files))


@pytest.mark.parametrize("damage", [flip_a_bit, cut_in_half, None])
def test_a_saved_output_that_is_damaged_or_gone_is_rebuilt(damage, stalled_scan, s3, tpch_oracle):
    scan = stalled_scan("write-through")
    scan.holder.kill()
    victim = min(scan.won)
    place = {"Bucket": BUCKET, "Key": f"{scan.cluster.store.removeprefix(f's3://{BUCKET}/')}/{scan.saved()[victim]}"}

    if damage:
        s3.client.put_object(**place, Body=damage(s3.client.get_object(**place)["Body"].read()))
    else:
        s3.client.delete_object(**place)
    scan.add_workers()

    assert scan.finish(tpch_oracle) & scan.won == {victim}


def add_worker_with_a_tiny_disk(cluster: Cluster, size: str = "256k", **settings) -> Node:
    """The disk is mounted in a namespace of the worker's own, so it goes when the worker does."""
    disk, script, binary = cluster.folder / "tiny-disk", cluster.folder / "on-tiny-disk", cluster.binary
    disk.mkdir()
    inside = f'mount -t tmpfs -o size={size} tmpfs {shlex.quote(str(disk))} && exec "$0" "$@"'
    script.write_text(f'#!/bin/sh\nexec unshare --mount sh -c {shlex.quote(inside)} {shlex.quote(str(binary))} "$@"\n')
    script.chmod(0o755)
    cluster.binary = script
    worker = cluster.add_worker(data_dir=disk, **SMALL | settings)
    cluster.binary = binary
    cluster.wait_ready()
    return worker


def test_tasks_move_away_from_a_full_disk(new_cluster, tpch, history, tpch_oracle):
    cluster = new_cluster(tpch, coordinator=DISTRIBUTE).start(workers=0)
    full = add_worker_with_a_tiny_disk(cluster)
    client = cluster.client(history=history)
    query = client.submit(WIDE_SHUFFLE)["id"]
    wait_until(lambda: full.metric('attempts_total{end="transient"}'), "the disk to fill")

    cluster.add_worker()

    tpch_oracle.check(WIDE_SHUFFLE, client.result(query))
    assert full.alive


def test_with_every_disk_full_a_query_fails_retryably_and_alone(new_cluster, tpch, history, tpch_oracle):
    cluster = new_cluster(tpch, coordinator=DISTRIBUTE | {"stall_seconds": 5}).start(workers=0)
    # Not even one output fits, however many others are evicted.
    add_worker_with_a_tiny_disk(cluster, output_memory="64KiB")
    client = cluster.client(history=history)

    with pytest.raises(QueryFailed) as failure:
        client.query(WIDE_SHUFFLE)

    assert (failure.value.code, failure.value.retryable) == ("DISK_FULL", True)
    small = "SELECT l_returnflag, count(*) FROM lineitem GROUP BY 1"
    tpch_oracle.check(small, client.query(small))


def test_a_shuffle_that_is_larger_than_the_only_disk_completes(new_cluster, tpch, history, tpch_oracle):
    cluster = new_cluster(tpch, coordinator=DISTRIBUTE).start(workers=0)
    add_worker_with_a_tiny_disk(cluster)

    tpch_oracle.check(WIDE_SHUFFLE, cluster.client(history=history).query(WIDE_SHUFFLE))


def test_shuffles_that_have_been_read_give_up_their_room(new_cluster, tpch, history, tpch_oracle):
    rows = "SELECT l_orderkey * 8 + l_linenumber AS id, l_partkey AS k, l_comment AS c, 0 AS r FROM lineitem"
    rows += " WHERE l_orderkey < 60000"
    # Each shuffles about 2 MB. They cannot be repeated, so their owner would keep them all to the end.
    for n in range(12):
        window = f"row_number() OVER (PARTITION BY (k * {n + 3} + r + id % {n + 2}) % 20011 ORDER BY id)"
        rows = f"SELECT id, k, c, {window} AS r FROM ({rows})"
    sql = f"SELECT r % 10, count(*), sum(id), min(c) FROM ({rows}) GROUP BY 1"
    cluster = new_cluster(tpch, coordinator=DISTRIBUTE | {"stall_seconds": 60}).start(workers=0)
    worker = add_worker_with_a_tiny_disk(cluster, "12m", cores=1)

    tpch_oracle.check(sql, cluster.client(history=history).query(sql))

    assert worker.metric("stored_bytes_total") > 18 << 20
    assert not cluster.coordinators[0].events("rebuild_launched")


def test_a_panic_fails_the_task_and_not_the_node(new_cluster, tpch_on_s3, services, s3, proxy, history, tpch_oracle):
    # In this build, every task of the query named "panic" does.
    cluster = new_cluster(tpch_on_s3, **services, worker_env=proxy.env, binary=paths.SABOTAGE_BINARY)
    scan = StalledScan(cluster, s3, proxy, history, "lineage")

    with pytest.raises(QueryFailed) as failure:
        scan.client.query("SELECT sum(r_regionkey) FROM region", id="panic")

    assert failure.value.code == "INTERNAL"
    assert "panicked" in failure.value.message
    assert scan.holder.metric('attempts_total{end="crashed"}') > 0
    assert not scan.finish(tpch_oracle)


def test_a_frozen_holder_does_not_hold_up_readers_of_saved_outputs(stalled_scan, tpch_oracle):
    scan = stalled_scan("write-through")
    scan.add_workers()

    scan.holder.vanish()

    assert not scan.finish(tpch_oracle) & scan.won


def test_a_new_worker_removes_what_a_dead_one_left(stalled_scan):
    scan = stalled_scan("lineage", **SMALL)
    folder = scan.holder.data_dir
    (folder / "notes.txt").write_text("not ours")
    scan.holder.process.kill()
    assert any(folder.glob("*/outputs/*"))

    successor = scan.cluster.add_worker(data_dir=folder)

    wait_until(lambda: {path.name for path in folder.iterdir()} == {"notes.txt", successor.id}, "the clean-up")


def test_the_attempt_of_a_killed_worker_ends_with_its_worker(new_cluster, tables):
    cluster = new_cluster(tables, coordinator={"takeover_after_ms": 60_000, "dead_after_seconds": 12}).start(1, 1)
    client, (worker,) = cluster.client(), cluster.workers
    query = client.submit("SELECT max(a.value + b.value) FROM range(10000000) a, range(10000000) b")["id"]
    wait_until(lambda: client.profile(query).where(end="running"), "an attempt")
    worker.kill()
    # A running attempt ends at the present, which is after the kill.
    running, *_ = client.profile(query).where(end="running")
    *_, lost = wait_until(lambda: client.profile(query).where(end="lost"), "the attempt to be lost")
    assert lost.started_ms <= lost.ended_ms < running.ended_ms + 3000


def test_an_unread_result_gives_up_its_room_on_the_disk(new_cluster, tables, write_table):
    write_table("t", "SELECT range AS n, md5(range::text) || md5((-range)::text) AS s FROM range(400000)", 20_000)
    sql = "SELECT n, s FROM t WHERE n % 100 <> {} ORDER BY s"
    cluster = new_cluster(tables, coordinator={"stall_seconds": 40, "single_task_bytes": "1GiB"}).start(1, 0)
    add_worker_with_a_tiny_disk(cluster, "48m", spill_bytes="8MiB", cache_disk=0, output_memory=None, compression=None)
    client = cluster.client()
    unread = client.submit(sql.format(1), limits={"result_max_unread_size": "1MB"})["id"]
    client.wait_for(unread, lambda status: status["waiting_for"] == "reader")

    assert client.query(sql.format(2)).table.num_rows == 396_000
    assert client.result(unread).table.num_rows == 396_000
