"""`holdfast check-disk` keeps an old disk from electing a leader, and lets any majority of sound disks start."""

import base64
import json
import shutil
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import Client, Cluster, paths, wait_until
from harness.cluster import flags
from harness.known_issues import happens
from harness.services.etcd import Etcd, Member
from harness.services.gateway import Gateway
from harness.services.s3 import s3_env
from harness.system.process import Process

NOBODY_HAS_IT = "no member that has it is running"
ANOTHER_IS_FIRST = "another member that lacks it must catch up first"
# A sweep raises the sequence number too.
NO_SWEEPS = {"sweep_seconds": 3600}


def number_in_ledger(etcd: Etcd, cluster: Cluster) -> int:
    key = f"/{cluster.ledger.rpartition('/')[2]}/cluster/sequence"
    [pair] = json.loads(wait_until(lambda: etcd.control("get", key, "--write-out=json")))["kvs"]
    return int.from_bytes(base64.b64decode(pair["value"]))


def number_in_store(s3, cluster: Cluster) -> int:
    return max(int(key.rpartition("/")[2].split(".")[0]) for key in s3.objects(f"{cluster.store}/cluster/sequences"))


class Outage:
    """`current` and `restored` have confirmed a query that `lagging` and `old_disk` lack. No member is running.

    The coordinator and the worker run on.
    """

    def __init__(self, etcd: Etcd, s3, cluster: Cluster, old_disk: Path):
        self.etcd, self.cluster, self.old_disk, self.checks = etcd, cluster, old_disk, []
        # As once the wait for all members' logs is over.
        self.wait_for_all_seconds: int | None = 0
        client = cluster.start(1, 1).client()
        self.current = etcd.leader()
        self.restored, self.lagging = (member for member in etcd.members if member is not self.current)
        self.lagging.kill()
        self.restored.freeze()
        shutil.copytree(self.restored.data_dir, old_disk)
        self.restored.thaw()
        copied = number_in_ledger(etcd, cluster)
        assert client.query("SELECT value FROM range(1)", id="confirmed").rows == [(0,)]
        wait_until(lambda: number_in_store(s3, cluster) > copied, "the query to get a number")
        self.current.kill(), self.restored.kill()

    def put_back_old_disk(self) -> None:
        shutil.rmtree(self.restored.data_dir)
        self.old_disk.rename(self.restored.data_dir)

    def check(self, member: Member, **options) -> Process:
        options = {"wait_for_all_seconds": self.wait_for_all_seconds} | options
        options = {"etcd_data_dir": member.data_dir, "member": member.endpoint, "store": self.cluster.store} | options
        command = [paths.BINARY, "check-disk", *flags({"ledger": self.cluster.ledger} | options)]
        log = self.cluster.folder / f"logs/check-{len(self.checks)}.log"
        self.checks.append(Process(command, log, env=self.cluster.env["coordinator"]))
        return self.checks[-1]

    def start(self, member: Member, check: Process | None = None) -> None:
        check = check or self.check(member)
        assert check.wait() == 0, check.tail()
        self.etcd.restart(member)

    def assert_nothing_is_lost(self) -> None:
        for coordinator in self.cluster.coordinators[0], self.cluster.add_coordinator():
            assert Client([coordinator.url]).result("confirmed").rows == [(0,)]


@pytest.fixture
def outage(new_cluster, tables, s3, tmp_path) -> Iterator[Outage]:
    with Etcd(tmp_path) as etcd:
        cluster = new_cluster(tables, ledger=etcd.new_url(), store=s3.new_url(), env=s3.env, coordinator=NO_SWEEPS)
        yield (outage := Outage(etcd, s3, cluster, tmp_path / "old"))
        for check in outage.checks:
            check.kill()
        shutil.rmtree(outage.old_disk, ignore_errors=True)


def assert_waits(check: Process, reason: str) -> None:
    check.wait_for(lambda: reason in check.tail(), reason)


def test_an_old_disk_elects_no_leader_that_lacks_a_confirmed_query(outage):
    outage.put_back_old_disk()
    checks = {member: outage.check(member) for member in (outage.restored, outage.lagging)}
    for check in checks.values():
        assert_waits(check, NOBODY_HAS_IT)

    outage.start(outage.current)
    first = wait_until(lambda: next((member for member in checks if not checks[member].alive), None), "a start")
    [second] = checks.keys() - {first}
    assert_waits(checks[second], ANOTHER_IS_FIRST)
    outage.start(first, checks[first])
    outage.start(second, checks[second])
    outage.assert_nothing_is_lost()


def test_nor_does_it_with_the_default_wait(outage):
    outage.wait_for_all_seconds = None
    outage.put_back_old_disk()
    checks = {member: outage.check(member) for member in (outage.restored, outage.lagging)}
    for check in checks.values():
        assert_waits(check, f"to compare its log with that of {outage.current.endpoint}.")

    outage.start(outage.current)
    first = wait_until(lambda: next((member for member in checks if not checks[member].alive), None), "a start")
    [second] = checks.keys() - {first}
    assert_waits(checks[second], "most members have longer logs")
    outage.start(first, checks[first])
    outage.start(second, checks[second])
    outage.assert_nothing_is_lost()


@pytest.mark.parametrize("wait", [0, None])
def test_an_old_disk_waits_beside_a_running_member_that_lags(wait, outage):
    outage.wait_for_all_seconds = wait
    outage.put_back_old_disk()
    outage.lagging.process.log.unlink()
    outage.etcd.restart(outage.lagging)
    outage.lagging.process.wait_for(lambda: "election" in outage.lagging.process.tail(), "it sought votes")
    assert_waits(outage.check(outage.restored), NOBODY_HAS_IT)


def test_two_sound_disks_start_after_a_power_cut_though_one_lags(outage):
    outage.start(outage.restored)
    outage.start(outage.lagging)
    outage.assert_nothing_is_lost()

    check = outage.check(outage.current, store="s3://no-such-bucket/store", wait_for_all_seconds=None)
    assert check.wait() == 0
    assert "most members serve without this one" in check.tail()


def test_a_sound_disk_starts_though_its_log_no_longer_has_the_number(outage):
    # Its database has the number for certain only after an orderly exit.
    for member in outage.current, outage.restored:
        outage.etcd.restart(member)
    outage.current.process.wait_for(outage.current.healthy, "it had a leader")
    outage.current.process.stop()
    outage.restored.kill()
    for segment in outage.current.data_dir.glob("member/wal/*"):
        segment.unlink()

    check = outage.check(outage.current)
    assert check.wait() == 0
    assert "its disk has the store's sequence number" in check.tail()


def test_two_sound_disks_start_though_an_old_one_has_passed_and_stays_down(outage):
    outage.put_back_old_disk()
    outage.start(outage.current)
    assert outage.check(outage.restored).wait() == 0
    check = outage.check(outage.lagging)
    assert_waits(check, f"{ANOTHER_IS_FIRST} ({outage.restored.endpoint})")

    # Like a member that crashes and is restarted. It must not get its slot again.
    again = outage.check(outage.restored)
    assert_waits(again, ANOTHER_IS_FIRST)
    again.kill()
    outage.start(outage.lagging, check)
    outage.assert_nothing_is_lost()


def test_a_store_that_is_not_the_ledgers_lets_no_used_disk_pass(outage, s3, new_cluster, tables):
    outage.wait_for_all_seconds = None
    outage.put_back_old_disk()
    other = new_cluster(tables).start(1, 0)
    for store in s3.new_url(), other.store:
        for member in outage.restored, outage.lagging:
            assert_waits(outage.check(member, store=store), "--store is not the store of the ledger")


def test_a_disk_passes_before_the_first_coordinator_has_run(outage, s3):
    outage.wait_for_all_seconds = None
    assert outage.check(outage.current, ledger=outage.etcd.new_url(), store=s3.new_url()).wait() == 0


def test_a_slow_store_does_not_use_up_the_wait_for_the_other_logs(outage, s3):
    with Gateway(s3.endpoint) as store:
        store.on("^GET .*sequences", lambda request: time.sleep(2) or request.forward(), float("inf"))
        outage.cluster.env["coordinator"] = s3_env(store.url)
        assert_waits(outage.check(outage.current, wait_for_all_seconds=2), "to compare its log")


@pytest.mark.parametrize("third", ["comes back", "has left a note at an earlier start", "is dead"])
def test_after_a_power_cut_the_logs_are_compared(third, outage, s3):
    """The store's number is from before the old disk was copied, as when that lacks only the last second."""
    for node in outage.cluster.nodes:
        node.kill()
    bucket, _, prefix = outage.cluster.store.removeprefix("s3://").partition("/")
    numbers = [
        it["Key"] for it in s3.client.list_objects_v2(Bucket=bucket, Prefix=f"{prefix}/cluster/sequences")["Contents"]
    ]
    folder, _, name = numbers[0].rpartition("/")
    number, _, cluster_id = name.partition(".")
    for key in numbers:
        s3.client.delete_object(Bucket=bucket, Key=key)
    s3.client.put_object(Bucket=bucket, Key=f"{folder}/{1:0{len(number)}}.{cluster_id}", Body=b"")

    if third == "is dead":
        first = outage.check(outage.restored, wait_for_all_seconds=2)
        outage.start(outage.restored, first)
        assert outage.current.endpoint in first.tail()
        outage.start(outage.lagging, outage.check(outage.lagging, wait_for_all_seconds=3600))
    else:
        if third != "comes back":
            earlier = outage.check(outage.current, etcd_data_dir=outage.old_disk, wait_for_all_seconds=3600)
            assert_waits(earlier, "to compare its log")
            earlier.kill()
        outage.put_back_old_disk()
        checks = {it: outage.check(it, wait_for_all_seconds=3600) for it in (outage.restored, outage.lagging)}
        for check in checks.values():
            assert_waits(check, f"to compare its log with that of {outage.current.endpoint}.")
        assert not happens(lambda: not all(check.alive for check in checks.values()), 3)
        longest = outage.check(outage.current, wait_for_all_seconds=3600)

        def while_it_shows_its_log(probe, what):
            """Peers believe a note that they see change, or whose member runs. This member is kept from running."""

            def look():
                nonlocal longest
                if not longest.alive:
                    assert longest.wait() == 0
                    longest = outage.check(outage.current, wait_for_all_seconds=3600)
                return probe()

            return wait_until(look, what)

        first = while_it_shows_its_log(lambda: next((it for it in checks if not checks[it].alive), None), "a start")
        [last] = checks.keys() - {first}
        outage.start(first, checks[first])
        while_it_shows_its_log(lambda: "most members have longer logs" in checks[last].tail(), "the last to wait")
        assert checks[last].alive
        outage.start(outage.current, longest)
        outage.start(last, checks[last])
    for key in numbers:
        s3.client.put_object(Bucket=bucket, Key=key, Body=b"")
    assert Client([outage.cluster.add_coordinator().url]).result("confirmed").rows == [(0,)]


def test_a_peer_gives_a_number_to_the_last_change_of_a_killed_coordinator(new_cluster, tables, s3, etcd):
    cluster = new_cluster(tables, ledger=etcd.new_url(), store=s3.new_url(), env=s3.env, coordinator=NO_SWEEPS)
    client = cluster.start(1, 1).client()
    client.query("SELECT value FROM range(1)", id="q")
    last = cluster.add_coordinator()
    wait_until(lambda: not any("/live/" in key for key in etcd.list_keys(cluster.ledger)), "the query to be retired")

    def has_settled() -> bool:
        number = number_in_ledger(etcd, cluster)
        return not happens(lambda: number_in_ledger(etcd, cluster) > number, 2)

    wait_until(has_settled)
    before = number_in_ledger(etcd, cluster)
    assert client.request("POST", "/v1/queries/q/ack", {"page": 0}, url=last.url).status == 200
    last.kill()
    wait_until(lambda: number_in_store(s3, cluster) > before, "a number", 30)
