"""What is never counted: the plans of queries that have been accepted."""

import datetime as dt

import pytest

from bench import huge_table
from harness.known_issues import Submission, scene


# Not strict: how many are accepted depends on how their planning overlaps.
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="journal/bugs/known-09-wide-scans-add-up.md")
def test_the_files_of_all_plans_together_fit_a_coordinator(new_cluster, tables, small_machines, monkeypatch):
    days = 5
    since = huge_table.LAST_DAY - dt.timedelta(days - 1)
    sql = f"SELECT count(*), sum(lane) FROM events WHERE happened >= TIMESTAMP '{since}'"
    with scene():
        monkeypatch.setattr(huge_table, "DAYS", days)
        huge_table.write(tables / "events", 10_959 * days, 1)
        cluster = new_cluster(tables, coordinator={"planning_memory": "256MiB"}).start(1, 0)
        url, machines = cluster.urls()[0], small_machines(cluster)
        control = Submission(url, sql)
        assert control.wait() == 201
        cluster.client().cancel(control.id)

    statuses = {sent.wait() for sent in [Submission(url, sql) for _ in range(32)]}

    assert not machines.outgrown()
    assert 201 in statuses and statuses <= {201, 429}
