"""Statements by which one user ends a coordinator, or keeps others' queries from running."""

import pytest

from harness.known_issues import Submission, scene

GIB = 1 << 30


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/security-18-texts-of-live-queries.md")
def test_the_texts_of_live_queries_fit_a_coordinator(new_cluster, tables, small_machines):
    def send(blanks: int) -> int:
        return Submission(url, f"SELECT value FROM range(10) /*{' ' * blanks}*/").wait()

    with scene():
        cluster = new_cluster(tables).start(1, 0)
        url, machines = cluster.urls()[0], small_machines(cluster, GIB // 2)
        assert [send(10) for _ in range(160)] == [201] * 160

    for _ in range(160):
        status = send(4_000_000)
        assert not machines.outgrown()
        assert status in (201, 429)
