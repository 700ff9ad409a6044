"""Who goes first. These tests judge by order and by CPU time, which a loaded machine does not change."""

import random
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest

from harness import Client, Cluster, tpc, wait_until
from harness.cluster import DISTRIBUTE
from harness.cluster.illness import ahead_of_other_programs
from harness.cluster.security import Security
from harness.system.process import starved_seconds

COUNT = "SELECT count(*) FROM nation WHERE n_name > 'B'"
SMALL = "SELECT max(o_shippriority + o_custkey) FROM orders"
LARGE = "SELECT max(l_comment), sum(l_extendedprice), max(l_partkey + l_orderkey) FROM lineitem WHERE l_suppkey <> {}"
EXPORT = "SELECT o_orderkey, o_comment FROM orders"
ENDLESS = "SELECT max(a.l_partkey + b.l_suppkey + {}) FROM lineitem a, lineitem b"
# One step of it computes for minutes.
NEVER_YIELDS = "SELECT max(strpos(rpad(n_name, 900000, 'a'), rpad('a', 99999, 'a') || 'b', 2 + {})) FROM nation"
NO_CACHES = {"cache_memory": "1MiB", "cache_disk": 0}


def starved_ms(cluster: Cluster) -> float:
    """How long the kernel has kept the nodes off a core. For a task, that time counts as `stages_ms`."""
    return 1000 * sum(starved_seconds(node.pid) for node in cluster.nodes)


@pytest.fixture
def tables():
    return tpc.tables("tpch", 0.1)


@pytest.mark.parametrize("query_class", ["adhoc", "dashboard"])
@pytest.mark.parametrize("endless", [ENDLESS, NEVER_YIELDS], ids=["yielding", "never yielding"])
def test_fifty_endless_queries_give_way_to_another_user_and_prove_long(
    endless, query_class, new_cluster, tables, tmp_path
):
    security = Security(tmp_path / "security")
    cluster = new_cluster(tables, coordinator={"long_after_ms": 500}, worker={"cores": 1})
    cluster.start(2, 1, **security.protect(cluster))
    ann, bob = (cluster.client(**security.client_options(user)) for user in ("ann", "bob"))
    flood = [ann.submit(endless.format(number), query_class=query_class)["id"] for number in range(50)]

    assert bob.query(COUNT, query_class=query_class).rows == [(23,)]
    wait_until(lambda: all(ann.status(query)["lane"] == "long" for query in flood), "all to prove long", 120)
    assert bob.query(COUNT, query_class=query_class).rows == [(23,)]
    assert ann.query(COUNT, query_class=query_class).rows == [(23,)]


@pytest.mark.parametrize(("shares", "part"), [(None, 0.25), ("dashboard=30,adhoc=10,long=60", 0.6)])
def test_a_long_query_keeps_its_share_of_the_cores_under_a_flood_of_short_ones(shares, part, new_cluster, tables):
    cluster = new_cluster(tables, coordinator={"long_after_ms": 1000}, worker={"cores": 1, "shares": shares})
    client = cluster.start(1, 1).client()
    long = client.submit(ENDLESS.format(0))["id"]
    client.wait_for(long, lambda status: status["lane"] == "long")
    short = "SELECT sum(levenshtein_distance(o_comment, o_clerk)) FROM orders WHERE o_orderkey % 4 = 0"
    flood = [client.submit(short, query_class="dashboard")["id"] for _ in range(400)]

    def used() -> tuple[int, float]:
        return client.status(long)["stats"]["cpu_ms"], 1000 * cluster.workers[0].cpu_seconds()

    def keep_flooding() -> bool:
        """The flood lasts as long as the measurement, however quick its queries are."""
        if client.status(flood[-300])["state"] == "complete":
            flood.extend(client.submit(short, query_class="dashboard")["id"] for _ in range(50))
        return used()[1] > before[1] + 6000

    before = used()
    wait_until(keep_flooding, "six seconds of CPU time", 120)
    after = used()
    assert client.status(flood[-1])["state"] != "complete", "the flood ended too soon"
    assert part - 0.13 < (after[0] - before[0]) / (after[1] - before[1]) < part + 0.15


def test_a_small_dashboard_overtakes_large_ones_on_a_slow_store_and_their_time_is_put_down_to_it(
    new_cluster, tables, s3, services, proxy
):
    places = services | {"env": proxy.env}
    cluster = new_cluster(s3.upload(tables), **places, coordinator={"long_after_ms": 600_000}, worker=NO_CACHES)
    client = cluster.start(1, 1).client()
    client.query(SMALL)
    proxy.set(bytes_per_s=3e6)
    large = [client.submit(LARGE.format(number), query_class="dashboard")["id"] for number in range(30)]

    small = client.query(SMALL, query_class="dashboard").id
    client.wait_for(large[0], lambda status: status["waiting_for"] == "store" or status["state"] == "complete")

    def age_if_mostly_waited(query: str) -> int | None:
        waits = waits_of(client, query)
        return age_ms if waits["store_ms"] + waits["slots_ms"] > (age_ms := sum(waits.values())) / 2 else None

    def ended_at_us(query: str) -> int:
        status = client.wait_ended(query)
        return status["accepted_at_us"] + 1000 * status["elapsed_ms"]

    ages_ms = {it: wait_until(partial(age_if_mostly_waited, it), "it to have waited") for it in (large[0], large[-1])}
    proxy.set()
    assert sum(ended_at_us(query) <= ended_at_us(small) for query in large) < 15
    for query, age_ms in ages_ms.items():
        elapsed_ms, waits = client.wait_ended(query)["elapsed_ms"], waits_of(client, query)
        assert abs(sum(waits.values()) - elapsed_ms) <= 2
        assert waits["store_ms"] + waits["slots_ms"] > age_ms / 2
        by_load_ms = waits["planning_ms"] + waits["ledger_ms"] + min(waits["stages_ms"], starved_ms(cluster))
        assert waits["store_ms"] + waits["slots_ms"] > (elapsed_ms - by_load_ms) / 2
    assert waits_of(client, large[0])["store_ms"] > 0


def waits_of(client: Client, query: str) -> dict[str, int]:
    return client.request("GET", f"/v1/queries/{query}/profile").json()["waits"]


def test_a_backlog_on_one_coordinator_is_refused_on_another_until_it_is_done_and_a_burst_is_not(
    new_cluster, tables, tmp_path
):
    security = Security(tmp_path / "security")
    cluster = new_cluster(tables, coordinator={"longest_wait_seconds": "5,5,5"}, worker={"cores": 1})
    with ahead_of_other_programs():
        [worker] = cluster.start(2, 1, **security.protect(cluster)).workers
    first, second = (Client([url], **security.client_options("ann")) for url in cluster.urls())
    work = "SELECT sum(levenshtein_distance(o_comment, o_clerk)) FROM orders WHERE o_orderkey % 4 = 0"

    def offer(client: Client):
        return client.request("PUT", f"/v1/queries/{uuid.uuid4().hex}", {"sql": work, "class": "dashboard"})

    def offer_until_refused(_) -> int:
        while (answer := offer(first)).status == 201:
            burst.append(answer.json()["id"])
        assert answer.status == 429
        return int(answer.headers["Retry-After"])

    earlier, burst = [first.query(work, query_class="dashboard").id for _ in range(3)], []
    with ahead_of_other_programs(), ThreadPoolExecutor(8) as pool:
        began, computed_before = time.monotonic(), worker.cpu_seconds()
        retry_after = min(pool.map(offer_until_refused, range(8)))
        computed, seconds = worker.cpu_seconds() - computed_before, time.monotonic() - began
        cpu_ms = max(status["stats"]["cpu_ms"] for status in pool.map(first.status, earlier + burst))
    # A burst may wait for 30 s. From its fifth second, that falls by a second each second.
    assert retry_after + 5 >= 30 - max(0, seconds + 1 - 5)
    # That wait is real. Both what a query costs and what the worker gets of its core vary with the machine's load.
    assert len(burst) * cpu_ms / 1000 > 22.5 * min(1, computed / seconds)

    refusal = wait_until(lambda: (answer := offer(second)).status == 429 and answer, "a refusal", 60)
    assert int(refusal.headers["Retry-After"]) > 5
    assert cluster.client(**security.client_options("bob")).query(COUNT, query_class="dashboard").rows == [(23,)]

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(first.cancel, burst))
    wait_until(lambda: offer(second).status == 201, "the fleet to take queries again")


def test_a_full_store_costs_insurance_and_only_pages_wait(new_cluster, tpch, services, proxy, history, tpch_oracle):
    coordinator = DISTRIBUTE | {"durability": "write-through"}
    cluster = new_cluster(tpch, **services | {"env": proxy.env}, coordinator=coordinator).start(1, 2)
    client = cluster.client(history=history)
    proxy.set(full=True)
    export = client.submit(EXPORT)["id"]

    grouped = "SELECT o_orderstatus, count(DISTINCT o_custkey) FROM orders GROUP BY 1"
    tpch_oracle.check(grouped, client.query(grouped))
    assert proxy.count("refused_writes") > 0
    assert client.wait_for(export, lambda status: status["waiting_for"] == "store")["pages"] == 0
    # It reads no other stage, so none of its wait may be put down to one. Time for which the kernel kept it off a core
    # while it still computed does count as that, and takes a longer wait to outweigh.
    waits = client.wait_for(
        export, lambda it: it["waits"] and it["waits"]["store_ms"] > max(5000, 10 * it["waits"]["stages_ms"])
    )["waits"]
    assert waits["stages_ms"] < 500 + starved_ms(cluster)

    proxy.set()
    tpch_oracle.check(EXPORT, client.result(export))


def test_a_query_whose_records_are_too_large_for_the_ledger_goes_on_with_a_full_store_even_under_a_new_owner(
    new_cluster, tpch, services, proxy, history, tpch_oracle
):
    cluster = new_cluster(tpch, **services | {"env": proxy.env}, coordinator=DISTRIBUTE).start(2, 0)
    client = cluster.client(history=history)
    proxy.set(full=True)
    # Compressed, it is still more than etcd takes in one request.
    sql = (
        f"SELECT o_orderstatus, count(DISTINCT o_custkey) FROM orders GROUP BY 1 -- {random.randbytes(1_800_000).hex()}"
    )

    status = client.submit(sql)
    cluster.node(status["owner"]).kill()
    cluster.add_worker()

    tpch_oracle.check(sql, client.result(status["id"]))
    assert client.status(status["id"])["stats"]["takeovers"] == 1
