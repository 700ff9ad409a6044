"""What coordinators get wrong when they cannot hear each other in time: a copy of the store, a doubt, the clock."""

import contextlib
import time

import pytest

from harness import Client, wait_until
from harness.known_issues import Submission, happens, scene
from harness.services.s3 import s3_env
from harness.services.trap import Trap
from harness.system.process import free_port
from harness.system.relay import Relay

SQL = "SELECT count(*) FROM nation WHERE n_name > 'B'"


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="journal/bugs/faults-two-starts-on-two-copies.md")
def test_of_two_coordinators_that_start_at_once_on_two_copies_of_the_store_one_exits(new_cluster, tpch, s3, tmp_path):
    """The second must start before the first sends its stamp again."""
    with Trap(s3.endpoint) as trap:
        with scene():
            cluster = new_cluster(tpch, store=s3.new_url(), env=s3_env(trap.url))
            cluster.start(1, 0).coordinators[0].kill()
            bucket, _, prefix = cluster.store.removeprefix("s3://").partition("/")
            (tmp_path / "copy" / "cluster").mkdir(parents=True)
            for name in s3.objects(f"{cluster.store}/cluster"):
                s3.client.download_file(bucket, f"{prefix}/cluster/{name}", tmp_path / "copy" / "cluster" / name)
            stamp = trap.catch("PUT .*/cluster/stamp-", "before")
            cluster.add_coordinator()
            stamp.wait()
            # It raises if the coordinator is refused.
            with contextlib.suppress(RuntimeError):
                cluster.add_coordinator(store=f"file://{tmp_path}/copy")
            stamp.release()

        assert happens(lambda: len(cluster.coordinators) < 2, 12)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/known-read-refused-after-503.md")
def test_no_429_follows_the_503_of_a_coordinator_that_cannot_tell_its_peer(new_cluster, tpch, etcd):
    with Relay(etcd.members[0].endpoint) as relay:
        with scene():
            cluster = new_cluster(tpch, ledger=etcd.new_url(), coordinator={"takeover_after_ms": 60_000})
            # Nobody listens at the address that its peers know.
            port = free_port()
            cluster.add_coordinator(max_running_adhoc=0, max_queued=1, advertise="http://127.0.0.1:9", port=port)
            url = f"http://127.0.0.1:{port}"
            slow = cluster.add_coordinator(ledger=f"etcd://{relay.endpoint}/{cluster.ledger.rpartition('/')[2]}")
            wait_until(lambda: Submission(url, SQL).wait() == 429, "its queue to fill")
            wait_until(lambda: Submission(slow.url, SQL).wait() == 201, "the other to accept")
            relay.hold()
            assert Submission(slow.url, SQL, id="q").wait() == 503

        assert Submission(url, SQL, id="q").wait() == 503


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="journal/bugs/promises-time-limit-comes-early.md")
def test_a_coordinator_that_wakes_as_its_replacement_starts_shortens_no_time_limit(new_cluster, tpch):
    """It must wake within 2 s of the start."""
    with scene():
        seconds = 10
        cluster = new_cluster(tpch, coordinator={"time_limit_seconds": seconds, "takeover_after_ms": 60_000})
        old = cluster.add_coordinator()
        old.freeze()
        time.sleep(3)
        client, began = Client([cluster.add_coordinator().url]), time.monotonic()
        query = client.submit(SQL)["id"]
        old.thaw()
        assert client.wait_ended(query)["error"]["code"] == "EXCEEDED_TIME_LIMIT"

    assert time.monotonic() - began >= seconds
