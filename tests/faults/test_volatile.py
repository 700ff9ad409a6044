"""A result derives from one execution of each task, even where a second would give other rows.

Every reader of a volatile stage finishes but one. Then all workers die, and the stage's outputs with them.
"""

import pytest

from harness import Cluster, History, Oracle, paths, wait_until
from harness.answers.compare import WrongAnswer
from harness.clients.profile import Profile
from harness.cluster import DISTRIBUTE
from harness.services.store_proxy import StoreProxy
from harness.workloads import volatile

SETTINGS = DISTRIBUTE | {"durability": "lineage", "inline_result_bytes": 0}


@pytest.fixture
def start(new_cluster, tpch_on_s3, services, proxy):
    def start(binary=paths.BINARY, **settings) -> Cluster:
        options = {"binary": binary, "worker_env": proxy.env, "coordinator": SETTINGS | settings}
        return new_cluster(tpch_on_s3, **services, **options).start(workers=3)

    return start


def lose_all_before_the_last_reader(
    cluster: Cluster, proxy: StoreProxy, history: History, oracle: Oracle, sql: str, *, saves: bool
) -> Profile:
    client = cluster.client(history=history)
    unsaved = [] if saves else ["/outputs/"]
    proxy.hold("/pages/", *unsaved)
    query = client.submit(sql)["id"]
    wait_until(lambda: proxy.count("held /pages/"), "the last stage to write a page")
    readers = client.profile(query).stages[-1]
    assert readers["tasks"] > 1
    proxy.hold(f"/pages/{query}/s{readers['id']}-t0-", *unsaved)
    wait_until(lambda: client.profile(query).stages[-1]["tasks_finished"] == readers["tasks"] - 1, "the other readers")
    if saves:
        client.page(query, 0)

    for worker in cluster.workers:
        worker.kill()
    proxy.release()
    for _ in range(2):
        cluster.add_worker(cores=3)

    volatile.check(oracle, sql, client.result(query))
    client.wait_ended(query)
    return client.profile(query)


@pytest.mark.parametrize("name", volatile.QUERIES)
def test_what_was_made_from_a_lost_output_is_discarded_with_it(name, start, proxy, history, tpch_oracle):
    profile = lose_all_before_the_last_reader(start(), proxy, history, tpch_oracle, volatile.QUERIES[name], saves=False)
    assert profile.marked("rollback")
    assert profile.stages[-1]["tasks_rerun"] >= profile.stages[-1]["tasks"]
    assert profile.stats["recovery_attempts"] >= profile.stages[-1]["tasks"]


@pytest.mark.parametrize("name", volatile.QUERIES)
def test_what_a_published_page_rests_on_is_saved_first(name, start, proxy, history, tpch_oracle):
    profile = lose_all_before_the_last_reader(start(), proxy, history, tpch_oracle, volatile.QUERIES[name], saves=True)
    assert not profile.marked("rollback")


@pytest.mark.parametrize("name", volatile.QUERIES)
def test_without_the_rule_the_mix_is_caught(name, start, proxy, history, tpch_oracle):
    cluster = start(paths.SABOTAGE_BINARY, sabotage="volatile")
    with pytest.raises(WrongAnswer):
        lose_all_before_the_last_reader(cluster, proxy, history, tpch_oracle, volatile.QUERIES[name], saves=False)
