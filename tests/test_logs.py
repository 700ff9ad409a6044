"""What nodes write to their logs, and that they do not depend on it."""

import json

from harness import Client, Node, paths, wait_until
from harness.cluster import flags, ready_line
from harness.system.process import Process


def messages(node: Node, **fields: str) -> list[str]:
    lines = node.process.log.read_text().split("\n")[:-1]
    return [event["message"] for event in map(json.loads, lines) if event.items() >= fields.items()]


def test_a_query_and_a_lost_worker_can_be_found_by_their_ids(new_cluster, tpch):
    cluster = new_cluster(tpch).start(workers=1)
    client, [coordinator], [worker] = cluster.client(), cluster.coordinators, cluster.workers
    client.submit("SELECT 1 / n_nationkey FROM nation", id="doomed")
    wait_until(lambda: messages(coordinator, query="doomed") == ["accepted", "ended"], "the query's two lines")
    assert messages(worker, query="doomed") == ["an attempt failed"]
    worker.kill()
    wait_until(lambda: messages(coordinator, worker=worker.id), "a line about the worker")


def test_a_node_whose_log_is_on_a_full_disk_carries_on(new_cluster, tpch, tmp_path):
    cluster = new_cluster(tpch)
    command = [paths.BINARY, "coordinator", *flags(cluster.settings["coordinator"])]
    coordinator = Process(["sh", "-c", 'exec "$@" 2>/dev/full', "sh", *command], tmp_path / "out")
    try:
        cluster.join = [coordinator.wait_for(lambda: ready_line(coordinator.log), "it was ready")["url"]]
        cluster.add_worker()
        assert Client(cluster.join, patience=60).query("SELECT count(*) FROM nation").rows == [(25,)]
    finally:
        coordinator.kill()
