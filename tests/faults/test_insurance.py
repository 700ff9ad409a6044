"""What is saved follows the risk, goes up in few requests, and is deleted once no recovery can need it."""

import re

from harness import wait_until
from harness.cluster import DISTRIBUTE
from harness.services.metadata import MetadataService
from harness.system.wire import Connections
from harness.workloads.stalled import WIDE_SHUFFLE


def saved_for(worker, reason: str) -> float:
    return worker.metric(f'events_total{{event="saved_{reason}"}}')


def test_a_calm_worker_saves_only_for_its_premium(stalled_scan):
    scan = stalled_scan("adaptive")

    scan.wait_until_saved()

    wait_until(lambda: saved_for(scan.holder, "for_premium") >= len(scan.won), "the saves to be counted")
    assert saved_for(scan.holder, "behind") == 0


def test_an_early_warning_makes_saving_pay_and_drains_nothing(stalled_scan, tpch_oracle):
    with MetadataService("aws") as metadata:
        metadata.recommends_rebalance = True
        scan = stalled_scan("adaptive", notice_source="aws", metadata_url=metadata.url)

        wait_until(lambda: saved_for(scan.holder, "behind") >= len(scan.won), "the outputs to be saved")

        assert not scan.finish(tpch_oracle)
        assert scan.client.nodes()[scan.holder.id]["state"] == "active"


def test_a_warned_worker_saves_whatever_a_slow_store_makes_it_cost(stalled_scan, proxy):
    with MetadataService("aws") as metadata:
        metadata.recommends_rebalance = True
        scan = stalled_scan("adaptive", notice_source="aws", metadata_url=metadata.url)
        proxy.set(median_ms=2000, p99_ms=2000)

        scan.wait_until_saved()

        assert saved_for(scan.holder, "for_premium") == 0


def test_the_risk_follows_the_losses_and_the_notices(new_cluster, tpch):
    cluster = new_cluster(tpch, coordinator={"dead_after_seconds": 3}).start(1, 2)
    lost, noticed = cluster.workers

    def seconds_to(event: str) -> int:
        text = Connections().request("GET", cluster.urls()[0], "/metrics").body.decode()
        return int(re.search(rf"^holdfast_seconds_to_{event} (\d+)", text, re.MULTILINE)[1])

    assert seconds_to("loss") >= 6000 and seconds_to("notice") >= 6000
    noticed.notice(30)
    wait_until(lambda: seconds_to("notice") < 2000, "the notice to count")
    assert seconds_to("loss") >= 6000
    lost.vanish()
    wait_until(lambda: seconds_to("loss") < 2000, "the loss to count")


def test_a_large_output_is_saved_in_one_request(new_cluster, tpch_on_s3, services, proxy, tpch_oracle):
    coordinator = DISTRIBUTE | {"durability": "write-through", "split_bytes": "1GiB", "partition_bytes": "8MiB"}
    worker = {"cores": 1, "memory": "4GiB", "compression": "never"}
    cluster = new_cluster(tpch_on_s3, **services, worker_env=proxy.env, coordinator=coordinator, worker=worker)
    client = cluster.start(1, 1).client()
    # Files in the order of the key would need no shuffle.
    sql = WIDE_SHUFFLE.replace("l_orderkey", "l_partkey")

    result = client.query(sql)

    tpch_oracle.check(sql, result)
    *shuffles, _ = client.profile(result.id).stages
    assert cluster.workers[0].metric("stored_bytes_total") > shuffles[0]["tasks"] * (8 << 20)
    assert cluster.workers[0].metric("store_puts_total") == sum(stage["tasks"] for stage in shuffles)


def test_a_shuffle_that_no_recovery_needs_is_deleted_and_no_successor_misses_it(
    new_cluster, tpch_on_s3, services, s3, proxy, history, tpch_oracle
):
    settings = DISTRIBUTE | {"durability": "write-through", "inline_result_bytes": 0}
    cluster = new_cluster(tpch_on_s3, **services, worker_env=proxy.env, coordinator=settings).start(2, 2)
    client = cluster.client(history=history)
    proxy.hold("/pages/")
    query = client.submit(WIDE_SHUFFLE)["id"]
    wait_until(lambda: proxy.count("held /pages/"), "the last stage")
    *_, last_shuffle, result = client.profile(query).stages

    def stages_in_store() -> set[int]:
        return {int(stage) for path in s3.objects(cluster.store) for stage in re.findall(r"^outputs/.*/s(\d+)-", path)}

    assert last_shuffle["id"] > 0
    wait_until(lambda: stages_in_store() == {last_shuffle["id"]}, "the earlier shuffles to be deleted")

    for node in (cluster.node(client.status(query)["owner"]), *cluster.workers):
        node.kill()
    proxy.release()
    cluster.add_worker()

    tpch_oracle.check(WIDE_SHUFFLE, client.result(query))
    client.wait_ended(query)
    assert {attempt.stage for attempt in client.profile(query).attempts} == {result["id"]}
