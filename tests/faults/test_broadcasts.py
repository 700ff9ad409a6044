"""A broadcast spreads through the workers that read it, and losing any of them costs only time.

One worker makes 12 MB, which all twelve read. Their links are capped, so the spread takes seconds.
"""

import duckdb
import pytest

from harness import Cluster, Oracle, wait_until
from harness.cluster.nodes import Node

WORKERS = 12
# Each fact of a key must meet the same draw, on whichever worker it is joined.
JOIN = """
    SELECT key, count(*), min(draw + n % 2) + 1 = max(draw + n % 2), sum(ascii(substr(text, 1 + n % 600, 1)))
    FROM (SELECT *, {} AS draw FROM texts) JOIN facts USING (key) GROUP BY key"""
REPEATABLE, VOLATILE = JOIN.format("key * 7"), JOIN.format("CAST(floor(random() * 1e9) AS BIGINT)")


@pytest.fixture(scope="module")
def texts_and_facts(tmp_path_factory):
    folder = tmp_path_factory.mktemp("broadcasts")
    text = "array_to_string(list_transform(range(20), lambda part: md5(range || '-' || part)), '')"
    selects = {
        "texts": f"SELECT range * 25 AS key, {text} AS text FROM range(20000)",
        "facts": "SELECT range % 499999 AS key, range AS n FROM range(10000000)",
    }
    for name, select in selects.items():
        (folder / name).mkdir()
        duckdb.sql(select).write_parquet(str(folder / name / "0.parquet"))
    return folder


@pytest.fixture(scope="module")
def expected(texts_and_facts):
    return sorted(Oracle(texts_and_facts).rows(REPEATABLE))


@pytest.fixture
def start(new_cluster, texts_and_facts):
    def start(coordinators: int = 1, **settings) -> Cluster:
        coordinator = {"split_bytes": "1MiB", "single_task_bytes": "1MiB", "durability": "lineage"} | settings
        worker = {"cores": 1, "memory": "1GiB", "bandwidth": "20MB"}
        return new_cluster(texts_and_facts, coordinator=coordinator, worker=worker).start(coordinators, WORKERS)

    return start


def producer_and_relay(cluster: Cluster) -> tuple[Node, Node]:
    """Returns once the broadcast has begun to spread."""

    def find():
        # In this order, since no worker's bytes show it to be the producer until the broadcast is made.
        if not (relays := [it for it in cluster.workers if it.metric("relayed_bytes_total") > 500_000]):
            return None
        producer = max(cluster.workers, key=lambda worker: worker.metric("stored_bytes_total"))
        return next(((producer, relay) for relay in relays if relay is not producer), None)

    return wait_until(find, "a worker to relay the broadcast")


def test_the_producer_serves_only_a_few_and_the_copies_go_with_the_query(start, expected):
    cluster = start(suspect_after_ms=9000)

    assert sorted(cluster.client().query(REPEATABLE).rows) == expected

    size = max(worker.metric("stored_bytes_total") for worker in cluster.workers)
    served = max(worker.metric("served_bytes_total") for worker in cluster.workers)
    relayed = sum(worker.metric("relayed_bytes_total") for worker in cluster.workers)
    # Three copies if no relay is ever late, and eleven without relays.
    assert size > 10_000_000 and served < 6 * size and relayed > 4 * size, (size, served, relayed)
    wait_until(lambda: not any(it.metric("held_memory_bytes") for it in cluster.workers), "the copies to go")


@pytest.mark.parametrize("fault", ["kill", "freeze", "notice"])
def test_losing_a_relay_does_not_have_the_broadcast_made_again(fault, start, expected):
    # The owner does not notice a frozen relay for long, so its readers must get round it by themselves.
    cluster = start(suspect_after_ms=9000)
    client = cluster.client()
    query = client.submit(REPEATABLE)["id"]
    _, relay = producer_and_relay(cluster)

    {"kill": relay.kill, "freeze": relay.freeze, "notice": lambda: relay.reclaim(1)}[fault]()

    assert sorted(client.result(query).rows) == expected
    client.wait_ended(query)
    assert len(client.profile(query).where(stage=0)) == 1


@pytest.mark.parametrize("sql", [REPEATABLE, VOLATILE], ids=["repeatable", "volatile"])
def test_copies_of_a_lost_broadcast_are_not_mixed_with_the_one_that_is_made_again(sql, start, expected):
    cluster = start()
    client = cluster.client()
    query = client.submit(sql)["id"]
    producer, _ = producer_and_relay(cluster)

    producer.kill()

    assert sorted(client.result(query).rows) == expected
    client.wait_ended(query)
    assert client.profile(query).where(stage=0, rerun=True)


def test_a_volatile_broadcast_goes_on_spreading_through_a_takeover(start, expected):
    cluster = start(coordinators=2)
    client = cluster.client()
    query = client.submit(VOLATILE)["id"]
    _, relay = producer_and_relay(cluster)

    cluster.node(client.status(query)["owner"]).kill()
    relay.kill()

    assert sorted(client.result(query).rows) == expected
