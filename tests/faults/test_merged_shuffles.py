"""A wide shuffle is read through mergers, and no loss of one, of a holder or of the owner doubles or drops a row.

The fleet is just large enough to merge with the default setting. Links are capped and readers take several turns, so
the shuffle lasts for seconds.
"""

import duckdb
import pytest

from harness import Cluster, Oracle, paths, wait_until
from harness.cluster.nodes import Node

WORKERS, ROWS = 40, 1_200_000
# Each key has two rows in different row groups, so no partial aggregate shrinks the shuffle.
REPEATABLE = """
    SELECT rows, count(*), sum(total), max(newest)
    FROM (SELECT count(*) AS rows, sum(n) AS total, max(text) AS newest FROM facts GROUP BY key) GROUP BY rows"""
# If readers mixed two attempts of a task, its rows would be in two groups or in none.
VOLATILE = """
    SELECT sum(rows), sum(total), max(newest)
    FROM (
        SELECT count(*) AS rows, sum(n) AS total, max(text) AS newest
        FROM facts GROUP BY CAST(floor(random() * 1e9) AS BIGINT)
    )"""
QUERIES = pytest.mark.parametrize("sql", [REPEATABLE, VOLATILE], ids=["repeatable", "volatile"])


@pytest.fixture(scope="module")
def facts(tmp_path_factory):
    folder = tmp_path_factory.mktemp("merged")
    (folder / "facts").mkdir()
    select = f"SELECT range * 7919 % {ROWS // 2} AS key, range AS n, md5(range::VARCHAR) AS text FROM range({ROWS})"
    duckdb.sql(select).write_parquet(str(folder / "facts" / "0.parquet"), row_group_size=10_000)
    return folder


@pytest.fixture(scope="module")
def expected(facts):
    return {sql: Oracle(facts).rows(sql) for sql in (REPEATABLE, VOLATILE)}


@pytest.fixture
def start(new_cluster, facts):
    def start(coordinators: int = 1, worker: dict | None = None, binary=paths.BINARY, **settings) -> Cluster:
        coordinator = {"split_bytes": "512KiB", "partition_bytes": "512KiB", "durability": "lineage"} | settings
        worker = {"cores": 1, "memory": "512MiB", "bandwidth": "1MB"} | (worker or {})
        return new_cluster(facts, coordinator=coordinator, worker=worker, binary=binary).start(coordinators, WORKERS)

    return start


def a_merger(cluster: Cluster) -> Node:
    """Returns once the shuffle is being read. The merger holds some of it too."""

    def find():
        return next((it for it in cluster.workers if it.metric("relayed_bytes_total") > 50_000), None)

    return wait_until(find, "a worker to merge the shuffle")


def test_readers_ask_a_few_mergers_unless_that_is_disabled_and_no_copy_is_left(start, expected):
    cluster = start(worker={"bandwidth": "1GB"}, suspect_after_ms=9000)
    client = cluster.client()

    def run(**options) -> tuple[float, int]:
        """Returns the requests between workers, and the replies of mergers that the profile counts."""
        before = sum(it.metric("served_requests_total") for it in cluster.workers)
        result = client.query(REPEATABLE, reuse=False, **options)
        assert result.rows == expected[REPEATABLE]
        requests = sum(it.metric("served_requests_total") for it in cluster.workers) - before
        stages = client.profile(result.id).stages
        return requests, sum(stage["optimizations"].get("merged_shuffle", 0) for stage in stages)

    merged_requests, replies = run()
    wait_until(lambda: not any(it.metric("held_memory_bytes") for it in cluster.workers), "the copies to go")
    direct_requests, none = run(disabled_optimizations="merged_shuffle")

    # About a third, if no merger is ever late.
    assert merged_requests < direct_requests and replies > 0 and none == 0


def test_a_lost_merger_has_only_its_own_outputs_made_again(start, expected):
    cluster = start(suspect_after_ms=9000)
    client = cluster.client()
    query = client.submit(REPEATABLE)["id"]
    merger = a_merger(cluster)

    merger.kill()

    assert client.result(query).rows == expected[REPEATABLE]
    client.wait_ended(query)
    won = client.profile(query).where(stage=0, end="won")
    first = {it.task: it.worker for it in sorted(won, key=lambda it: -it.ended_ms)}
    again = {it.task for it in won if it.worker != first[it.task]}
    assert again and all(first[task] == merger.id for task in again)


@QUERIES
def test_a_zombie_merger_and_a_takeover(sql, start, expected):
    cluster = start(coordinators=2)
    client = cluster.client()
    query = client.submit(sql)["id"]
    owner = cluster.node(client.status(query)["owner"])
    merger = a_merger(cluster)

    merger.freeze()
    wait_until(lambda: owner.events("rebuild_launched") or owner.events("rollback"), "its outputs to be made again")
    owner.kill()
    merger.thaw()

    assert client.result(query).rows == expected[sql]


@QUERIES
def test_a_cascade_of_losses(sql, start, expected):
    cluster = start()
    client = cluster.client()
    query = client.submit(sql)["id"]
    owner = cluster.coordinators[0]
    a_merger(cluster).kill()

    for harm in (Node.kill, Node.vanish, lambda worker: worker.reclaim(1)):
        launched = owner.events("attempt_launched")
        wait_until(lambda before=launched: owner.events("attempt_launched") > before, "recovery to begin")
        harm(a_merger(cluster))

    assert client.result(query).rows == expected[sql]


@pytest.mark.parametrize("reach_each_other", [True, False])
def test_readers_get_a_long_list_of_locations_from_each_other_or_else_from_the_owner(
    reach_each_other, new_cluster, facts, expected
):
    coordinator = {"split_bytes": "4MiB", "partition_bytes": "4MiB", "merge_above_holders": 1}
    worker = {"cores": 1} if reach_each_other else {"cores": 1, "advertise": "http://127.0.0.1:9"}
    cluster = new_cluster(facts, coordinator=coordinator | {"suspect_after_ms": 9000}, worker=worker).start(1, 4)
    owner = cluster.coordinators[0]

    def run() -> bool:
        """A busy machine can make any relay late."""
        relayed, failed = owner.events("list_relayed"), owner.events("list_relay_failed")
        assert cluster.client().query(REPEATABLE, reuse=False).rows == expected[REPEATABLE]
        relayed, failed = owner.events("list_relayed") - relayed, owner.events("list_relay_failed") - failed
        return relayed > failed if reach_each_other else failed > 0

    wait_until(run, "a list to take the expected way")


@pytest.mark.parametrize("sabotage", ["merge-gap", "merge-twice"])
def test_an_output_that_merging_drops_or_doubles_is_caught(sabotage, start, expected):
    cluster = start(worker={"sabotage": sabotage}, binary=paths.SABOTAGE_BINARY, suspect_after_ms=9000)
    client = cluster.client()
    query = client.submit(REPEATABLE)["id"]

    a_merger(cluster).freeze()

    assert client.result(query).rows != expected[REPEATABLE]
