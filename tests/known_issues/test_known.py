"""What is never given back or never counted: the files of plans, and tombstones."""

import datetime as dt
import uuid

import pytest

from bench import huge_table
from harness import wait_until
from harness.known_issues import Submission, happens, scene

MIB = 1 << 20
# In etcd, by docs/ledger.md.
TOMBSTONE_BYTES = 400


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/known-09-wide-scans-add-up.md")
def test_the_files_of_all_plans_together_fit_a_coordinator(new_cluster, tables, small_machines, monkeypatch):
    days = 5
    since = huge_table.LAST_DAY - dt.timedelta(days - 1)
    sql = f"SELECT count(*), sum(lane) FROM events WHERE happened >= TIMESTAMP '{since}'"
    with scene():
        monkeypatch.setattr(huge_table, "DAYS", days)
        huge_table.write(tables / "events", 10_959 * days, 1)
        cluster = new_cluster(tables).start(1, 0)
        url, machines = cluster.urls()[0], small_machines(cluster)
        control = Submission(url, sql)
        assert control.wait() == 201
        cluster.client().cancel(control.id)

    statuses = {sent.wait() for sent in [Submission(url, sql) for _ in range(32)]}

    assert not machines.outgrown()
    assert 201 in statuses and statuses <= {201, 429}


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
