"""Owners that are lost in a row."""

import pytest

from harness import paths, wait_until
from harness.known_issues import Submission, happens, scene

ENDLESS = "SELECT count(*) FROM generate_series(1, 1000000000000) WHERE value % 7 = 9"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/security-query-kills-its-owners-late.md")
def test_a_query_that_has_its_owners_killed_leaves_one_of_five(new_cluster, tables):
    """In this build a coordinator ends without a word when it runs a query of that name."""
    with scene():
        settings = {"takeover_after_ms": 60_000}
        cluster = new_cluster(tables, coordinator=settings, binary=paths.SABOTAGE_BINARY).start(5, 1)
        Submission(cluster.urls()[0], ENDLESS, id="kill-running-owner").wait()
        wait_until(lambda: len(cluster.coordinators) <= 1, "four coordinators to have died")

    assert not happens(lambda: not cluster.coordinators, 120)
