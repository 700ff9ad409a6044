"""More work than a fleet can start in time."""

import pytest

from harness.known_issues import Submission, scene

WORK = "SELECT max(value % {}) FROM generate_series(1, 50000000)"


# Not strict, since a machine that stalls for 15 s turns the burst into a standing queue.
@pytest.mark.xfail(raises=AssertionError, reason="journal/bugs/promises-overload-is-refused-late.md")
def test_a_burst_of_sixty_times_the_longest_wait_is_refused_in_part(new_cluster, tables):
    with scene():
        settings = {"longest_wait_seconds": "1,1,1", "reuse": "off"}
        cluster = new_cluster(tables, coordinator=settings, worker={"cores": 1}).start(1, 1)
        client = cluster.client()
        cpu_ms = min(client.status(client.query(WORK.format(n)).id)["stats"]["cpu_ms"] for n in (2, 3))
        burst = [Submission(cluster.urls()[0], WORK.format(4 + n)) for n in range(min(60_000 // cpu_ms, 900))]
        statuses = {submission.wait() for submission in burst}
    assert 429 in statuses
