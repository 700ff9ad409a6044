"""What is never counted: tombstones."""

import uuid

import pytest

from harness import wait_until
from harness.known_issues import Submission, happens, scene

# In etcd, by docs/ledger.md.
TOMBSTONE_BYTES = 400


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/known-14-tombstones-fill-the-ledger.md")
def test_tombstones_count_against_a_users_share(cluster_with_users, security):
    def is_accepted(user: str) -> bool:
        return Submission(cluster.urls()[0], "SELECT 1", token=security.tokens[user]).wait() == 201

    with scene():
        share = 16 << 10
        settings = {"user_ledger_bytes": share, "retention_seconds": 1, "sweep_seconds": 1}
        # Without a worker they stay live, and so uncounted, until she cancels them.
        cluster = cluster_with_users(0, coordinator=settings)
        ann, ids = cluster.client(token=security.tokens["ann"]), [uuid.uuid4().hex * 2 for _ in range(200)]
        ids = [id for id in ids if ann.request("PUT", f"/v1/queries/{id}", {"sql": "SELECT 1"}).status == 201]
        assert ids
        for id in ids:
            ann.cancel(id)
        for id in ids:
            wait_until(lambda id=id: ann.request("GET", f"/v1/queries/{id}").status == 410, "it to expire")
        assert is_accepted("bob")
        tombstones = len(list((cluster.folder / "ledger" / "ended").iterdir()))

    # Her count is made in the background, so it may let a few through.
    accepted = []
    goes_on = happens(lambda: accepted.append(is_accepted("ann")) or sum(accepted) > 20, 30)
    assert not goes_on or tombstones * TOMBSTONE_BYTES < 2 * share
