"""What is never given back or never counted: searches that cannot be stopped, the files of plans, and tombstones."""

import datetime as dt
import time
import uuid

import pytest

from bench import huge_table
from harness import wait_until
from harness.known_issues import Submission, happens, scene
from harness.system.process import memory_bytes

MIB = 1 << 20
# In etcd, by docs/ledger.md.
TOMBSTONE_BYTES = 400
BITS = f"{3**9000:b}"
PLAIN = "1[01]{900}[^01A-Z ]"
AHEAD = f"(?=.*{PLAIN})"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/known-02-unstoppable-searches.md")
def test_cancelled_searches_give_a_workers_memory_back(new_cluster, tables, write_table):
    def gives_back(pattern: str) -> bool:
        cluster = new_cluster(tables, worker={"memory": "1GiB"}).start(1, 1)
        client, worker = cluster.client(), cluster.workers[0]
        with scene():
            for _ in range(5):
                before = worker.cpu_seconds()
                query = client.submit(f"SELECT regexp_like(rpad(s, 50000000, '{BITS}'), '{pattern}') FROM one")["id"]
                client.wait_for(query, lambda _, before=before: worker.cpu_seconds() > before + 0.8, "the search")
                client.cancel(query)
                # A worker that leaves to be rid of them is a cure too.
                if not worker.alive:
                    return True
        seconds = 6 if pattern == AHEAD else 120
        return happens(lambda: not worker.alive or memory_bytes(worker.pid) < 200 * MIB, seconds)

    with scene():
        write_table("one", "SELECT 'a' AS s")
        assert gives_back(PLAIN)

    assert gives_back(AHEAD)


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="journal/bugs/known-02-unstoppable-searches.md")
def test_a_cancelled_search_that_looks_ahead_keeps_no_part_of_a_core(new_cluster, tables, write_table):
    """tests/test_runaways.py allows it twice the limit of all others. A busy machine may give it no time at all."""
    with scene():
        write_table("one", "SELECT 'a' AS s")
        cluster = new_cluster(tables).start(1, 1)
        client, worker = cluster.client(), cluster.workers[0]
        before = worker.cpu_seconds()
        query = client.submit(f"SELECT regexp_like(rpad(s, 20000000, '{BITS}'), '{AHEAD}') FROM one")["id"]
        client.wait_for(query, lambda _: worker.cpu_seconds() > before + 1, "the search")
        client.cancel(query)

        time.sleep(2)

    before = worker.cpu_seconds()
    time.sleep(5)
    assert worker.cpu_seconds() - before < 5 * 0.01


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
