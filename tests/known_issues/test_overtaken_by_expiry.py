"""What an expiry takes from a tag or a submission that it does not see in time."""

import threading

import pytest

from harness import Client, wait_until
from harness.known_issues import scene
from harness.workloads.shared_files import needed_files
from tests.faults import test_slow_submissions
from tests.faults.test_slow_submissions import EXPIRE, REPLACE

lake = test_slow_submissions.lake


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="journal/bugs/writes-restored-tag-lacks-its-files.md")
def test_a_tag_that_is_given_back_beside_a_second_expiry_has_its_files(lake):
    def tag(request):
        lake.table().manage_snapshots().create_tag(first, "audit").commit()
        return request.forward()

    def delay(request):
        second.start(), second.join(8)
        return request.forward()

    with scene():
        second = threading.Thread(target=lambda: lake.ending(lake.submit(EXPIRE, "direct")))
        first, files = lake.table().current_snapshot().snapshot_id, needed_files([lake.table()])
        lake.direct("INSERT INTO t VALUES 3", "TRUNCATE TABLE t", "INSERT INTO t VALUES 4")
        lake.wait_until_tidy()
        lake.gateway.on("^POST .*remove-snapshots", tag)
        lake.gateway.on("^POST .*first-committed-ms", delay)
        lake.run(EXPIRE.replace(")", ", retain_last => 3)"))
        wait_until(lambda: not second.is_alive(), "the second expiry")

    assert [file.name for file in files if not file.exists() and file.suffix != ".json"] == []


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="journal/bugs/writes-long-pause-loses-a-snapshot.md")
def test_a_submission_is_planned_again_after_a_long_pause(lake):
    [peer] = lake.cluster.coordinators
    with test_slow_submissions.slowly(lake, peer.url, "SELECT sum(n * m) FROM t, {u}") as query, scene():
        lake.client = Client([lake.cluster.add_coordinator().url])
        lake.cluster.wait_ready()
        peer.freeze()
        wait_until(lambda: peer.id not in lake.client.nodes(), "its heartbeat to be removed", 400)
        lake.direct(REPLACE, EXPIRE)
        peer.thaw()

    assert lake.ending(query) == "complete"
