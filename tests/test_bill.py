"""What a query costs, and how many workers the fleet asks for."""

import pytest

from harness import Up, tpc, wait_until
from harness.cluster import DISTRIBUTE
from harness.workloads.stalled import WIDE_SHUFFLE

ENDLESS = "SELECT max(a.l_partkey + b.l_suppkey * c.l_tax) FROM lineitem a, lineitem b, lineitem c"


def test_a_bill_agrees_with_what_the_workers_did(new_cluster, tpch_on_s3, services):
    prices = {"price_per_core_hour": 3600, "price_per_million_gets": 1e6, "price_per_million_puts": 2e6}
    coordinator = DISTRIBUTE | prices | {"durability": "write-through"}
    cluster = new_cluster(tpch_on_s3, **services, coordinator=coordinator).start(1, 1)
    client, worker = cluster.client(), cluster.workers[0]

    bill = client.wait_ended(client.query(WIDE_SHUFFLE).id)["bill"]

    assert bill["core_seconds"] == pytest.approx(worker.metric("task_cpu_seconds_total"), rel=0.01)
    assert bill["store_puts"] == worker.metric("store_puts_total") > 0
    # The worker also reads footers, which all queries share.
    assert worker.metric("store_gets_total") / 2 < bill["store_gets"] <= worker.metric("store_gets_total")
    assert bill["price"] == pytest.approx(bill["core_seconds"] + bill["store_gets"] + 2 * bill["store_puts"])
    by_user = "SELECT sum(price) FROM system.runtime.queries WHERE state = 'complete' GROUP BY \"user\""
    assert client.query(by_user).rows == [(pytest.approx(bill["price"]),)]


def test_each_kind_of_machine_has_its_price(new_cluster, tpch):
    prices = {"price_per_core_hour": 3600, "price_per_core_hour_on_demand": 3 * 3600}
    prices |= {"price_per_million_gets": 0, "price_per_million_puts": 0}
    cluster = new_cluster(tpch, coordinator=DISTRIBUTE | prices).start(1, 1)
    client, spot, on_demand = cluster.client(), cluster.workers[0], cluster.add_worker(on_demand=True)
    wait_until(lambda: client.nodes().get(on_demand.id, {}).get("on_demand"), "the worker's word")

    bill = client.wait_ended(client.query(WIDE_SHUFFLE).id)["bill"]

    seconds = [worker.metric("task_cpu_seconds_total") for worker in (spot, on_demand)]
    assert min(seconds) > 0 and bill["core_seconds"] < bill["price"] < 3 * bill["core_seconds"]

    def is_priced_by_kind() -> bool:
        total = client.request("GET", "/v1/cluster/trends").json()["periods"][0]["total"]
        if "paid_slots" not in total:  # Nothing has been sampled yet.
            return False
        slots = total["paid_slots"] + 2 * total["on_demand_slots"]
        return total["on_demand_slots"] > 0 and total["cost"] == pytest.approx(slots * total["observed_seconds"], 0.02)

    wait_until(is_priced_by_kind, "the fleet's cost")


def test_saves_in_the_background_are_billed_too(stalled_scan):
    scan = stalled_scan("drain")
    scan.holder.notice(600)
    scan.wait_until_saved()

    def each_object_is_billed_once():
        return scan.client.status(scan.query)["bill"]["store_puts"] == len(scan.saved_objects()) > 0

    wait_until(each_object_is_billed_once, "the saves to be billed")


def test_up_grows_with_the_work_and_drains_what_is_no_longer_wanted(tmp_path, tpch):
    # Many tasks make a backlog. A single one counts only by the CPU that it gets, which a busy machine keeps low.
    env = {"HOLDFAST_SPLIT_BYTES": "1KiB", "HOLDFAST_SINGLE_TASK_BYTES": "0"}
    with Up(tmp_path, tpch, env=env, workers=1, max_workers=2, worker_cores=1, shrink_after_seconds=3) as up:
        client = up.client()
        assert len(up.nodes("worker")) == 1
        queries = [client.submit(ENDLESS)["id"] for _ in range(3)]

        wait_until(lambda: len(up.nodes("worker")) == 2, "another worker")
        for query in queries:
            client.cancel(query)
        wait_until(lambda: len(up.nodes("worker")) == 1, "a worker to be drained")

        assert "has gone (exit status: 0)" in up.process.log.read_text()
        assert client.query("SELECT count(*) FROM nation").rows == [(25,)]


def test_a_bill_has_no_more_cpu_time_than_the_workers_have_used(new_cluster):
    cluster = new_cluster(tpc.tables("tpch", 0.1)).start(3, 1)
    client, [worker] = cluster.client(), cluster.workers
    query = client.submit("SELECT max(a.l_partkey + b.l_suppkey) FROM lineitem a, lineitem b")["id"]

    def work(seconds: float) -> dict:
        until = worker.cpu_seconds() + seconds
        wait_until(lambda: worker.cpu_seconds() > until, "the worker to work")
        return client.status(query)

    for seconds in 5, 3:
        owner = work(seconds)["owner"]
        cluster.node(owner).kill()
        client.wait_for(query, lambda status, owner=owner: status["owner"] != owner, "a takeover")

    assert work(3)["bill"]["core_seconds"] <= worker.cpu_seconds()
