"""A runtime filter that the fleet builds in parts drops no row of its join, whatever is lost and made again.

The scan that it filters is held at its last file. Then a worker dies that has the keys and the parts.
"""

import pytest

from harness import paths, wait_until
from harness.clients.client import QueryFailed
from harness.cluster import DISTRIBUTE, NO_OVERLAP

# The keys themselves are too large for this limit, but their bits are not.
SETTINGS = DISTRIBUTE | NO_OVERLAP | {"durability": "lineage", "filter_bytes": "4KiB"}
# A key whose lines were dropped would come out with too few.
LINES = """SELECT p_partkey, count(l_partkey) FROM (SELECT * FROM part WHERE {})
    LEFT JOIN lineitem ON p_partkey = l_partkey GROUP BY 1"""
REPEATABLE, VOLATILE = "p_size <= 5", "random() < 0.1"


@pytest.fixture
def run_with_a_loss(new_cluster, tpch_on_s3, services, proxy, tpch_oracle):
    """Returns the keys with the wrong number of lines, the query's profile, and the stage that built the filter."""

    def run(condition, binary=paths.BINARY, **settings):
        options = {"binary": binary, "worker_env": proxy.env, "coordinator": SETTINGS | settings}
        cluster = new_cluster(tpch_on_s3, **services, **options).start(workers=1)
        client, (holder,) = cluster.client(), cluster.workers
        proxy.hold("/lineitem/")
        # On a slow machine so much work comes to rest on volatile keys that they would be saved, and so not be lost.
        proxy.set(full=True)
        query = client.submit(LINES.format(condition))["id"]

        def stage(label):
            return next((stage for stage in client.profile(query).stages if label in stage["label"]), {})

        wait_until(lambda: stage("build a filter").get("finished_ms") and stage("scan lineitem"), "the filter")
        survivor = cluster.add_worker(cores=4)
        cluster.wait_ready()
        proxy.hold("/lineitem/11.parquet")
        scan = stage("scan lineitem")["id"]
        wait_until(
            lambda: any(it.worker == survivor.id for it in client.profile(query).where(stage=scan, end="won")),
            "the survivor to have rows that passed the first filter",
        )
        holder.kill()
        proxy.set()
        proxy.release()

        rows = client.result(query).rows
        client.wait_ended(query)
        assert len(rows) > 1000
        return set(rows) - set(tpch_oracle.rows(LINES.format("true"))), client.profile(query), stage("build a filter")

    return run


def test_parts_that_are_made_again_drop_no_row(run_with_a_loss):
    wrong, profile, parts = run_with_a_loss(REPEATABLE)
    assert not wrong and not profile.marked("rollback")
    assert parts["tasks_rerun"] > 1


def test_the_filter_is_discarded_with_the_volatile_keys_that_it_was_made_from(run_with_a_loss):
    wrong, profile, parts = run_with_a_loss(VOLATILE)
    assert not wrong and profile.marked("rollback")
    assert parts["tasks_rerun"] >= parts["tasks"] > 1


def test_without_that_rule_the_stale_filter_is_caught(run_with_a_loss):
    """A part that is made again from other keys fails the comparison of digests, unless the scan ends before that."""
    try:
        wrong, _, _ = run_with_a_loss(VOLATILE, paths.SABOTAGE_BINARY, sabotage="volatile")
    except QueryFailed as error:
        wrong = "(build a filter) differs from the output that it replaces" in str(error)
    assert wrong
