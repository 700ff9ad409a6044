"""What a query leaves in the store and the ledger is collected, but never while it is needed."""

import json
import os
import secrets
from collections import Counter
from pathlib import Path

import pytest

from harness import Client, Cluster, QueryFailed, wait_until
from harness.cluster import DISTRIBUTE
from harness.services.s3 import BUCKET, S3

JOIN = (
    "SELECT o_orderkey, o_comment, sum(l_quantity) FROM orders JOIN lineitem ON o_orderkey = l_orderkey GROUP BY 1, 2"
)
# It leaves lineitem out of every cache, so that holding a file of that table stops the next query.
JOIN_OF_OTHER_TABLES = (
    "SELECT o_orderkey, o_comment, sum(c_acctbal) FROM customer JOIN orders ON c_custkey = o_custkey GROUP BY 1, 2"
)
SAVE_EVERYTHING = DISTRIBUTE | {"durability": "write-through", "sweep_seconds": 1}


def files(folder: Path) -> Counter[str]:
    """How many files there are below each folder in `folder`."""
    # Unlike `rglob`, this does not fail when a folder is removed under it.
    paths = (Path(parent, name) for parent, _, names in os.walk(folder) for name in names)
    return Counter(path.relative_to(folder).parts[0] for path in paths)


def plant(s3: S3, cluster: Cluster, path: str) -> None:
    """Writes as a zombie would, under a name that no owner chose."""
    s3.client.put_object(Bucket=BUCKET, Key=f"{cluster.store.split('/', 3)[3]}/{path}", Body=b"late")


@pytest.mark.repeats_work
def test_outputs_go_when_their_query_ends_and_pages_stay(new_cluster, tpch_on_s3, services, s3, proxy, tpch_oracle):
    cluster = new_cluster(tpch_on_s3, **services, worker_env=proxy.env, coordinator=SAVE_EVERYTHING).start(2, 2)
    client = cluster.client()

    def stored(root: str) -> set[str]:
        return {path for path in s3.objects(cluster.store) if path.startswith(root)}

    ended = client.query(JOIN_OF_OTHER_TABLES)
    pages = stored(f"pages/{ended.id}/")
    assert pages
    proxy.hold("/lineitem/11.parquet")
    live, cancelled = (client.submit(JOIN) for _ in range(2))
    live_outputs = wait_until(lambda: stored(f"outputs/{live['id']}/"), "outputs to be saved")
    wait_until(lambda: stored(f"outputs/{cancelled['id']}/"), "outputs to be saved")
    assert client.cancel(cancelled["id"])["state"] == "cancelled"
    cluster.node(live["owner"]).kill()
    wait_until(lambda: proxy.count("held"), "the query to stall")

    for _ in range(2):
        late = {f"{root}/{query}/s9-t9-e1-a9" for root in ("outputs", "pages") for query in (ended.id, cancelled["id"])}
        for path in late:
            plant(s3, cluster, path)
        wait_until(lambda late=late: not late & stored(""), "a sweep", interval=0.2)
    assert proxy.count("held") and client.status(live["id"])["state"] == "running", "the query did not stall"
    assert live_outputs <= stored("outputs/")

    proxy.release()
    tpch_oracle.check(JOIN, client.result(live["id"]))
    wait_until(lambda: not stored("outputs/"), "the outputs to go", interval=0.2)
    assert stored(f"pages/{ended.id}/") <= pages
    assert client.result(ended.id).table == ended.table


def test_an_owner_that_wakes_from_a_freeze_deletes_nothing(new_cluster, tpch_on_s3, services, s3, proxy, tpch_oracle):
    cluster = new_cluster(tpch_on_s3, **services, worker_env=proxy.env, coordinator=SAVE_EVERYTHING).start(2, 2)
    client = cluster.client()
    late = f"outputs/{client.query('SELECT 1').id}/s0-t0-e1-a0"
    proxy.hold("/lineitem/11.parquet")
    status = client.wait_for(client.submit(JOIN)["id"], lambda status: status["stats"]["tasks_finished"] >= 10)
    query, zombie = status["id"], cluster.node(status["owner"])
    others = Client([url for url in cluster.urls() if url != zombie.url])
    lost_before = zombie.events("query_lost")
    zombie.freeze()
    others.wait_for(query, lambda status: status["owner"] != zombie.id, "a takeover")
    saved = {path for path in s3.objects(cluster.store) if path.startswith(f"outputs/{query}/")}
    assert saved

    zombie.thaw()
    wait_until(lambda: zombie.events("query_lost") > lost_before, "it to learn that the query is another's")
    for _ in range(2):
        plant(s3, cluster, late)
        wait_until(lambda: late not in s3.objects(cluster.store), "a sweep", interval=0.2)

    assert saved <= set(s3.objects(cluster.store))
    proxy.release()
    tpch_oracle.check(JOIN, others.result(query))


def test_only_ids_summaries_and_the_audit_log_outlast_the_retention(new_cluster, tpch, history):
    cluster = new_cluster(tpch, coordinator=SAVE_EVERYTHING | {"retention_seconds": 10}).start(2, 2)
    client = cluster.client(history=history)
    large_record = f"SELECT length('{secrets.token_hex(200_000)}')"
    queries = {client.submit(sql)["id"]: sql for sql in (JOIN, "SELECT 1", large_record)}
    for query in queries:
        client.acknowledge(query, client.page(query, 0).number)
    assert files(cluster.folder / "store").keys() >= {"pages", "records"}
    cluster.coordinators[0].kill()

    def is_collected() -> bool:
        return (
            files(cluster.folder / "ledger").keys() <= {"cluster", "heartbeat", "manifest"}
            and files(cluster.folder / "store").keys() <= {"cluster", "audit", "archive", "history"}
            and files(cluster.folder / "store/history").keys() == {"manifests", "parquet"}
            and files(cluster.folder / "store/archive").keys() == {"runs", "summaries"}
        )

    wait_until(is_collected, "everything to be collected", interval=0.2)
    audited = [line for file in (cluster.folder / "store/audit").glob("*/*") for line in file.read_text().splitlines()]
    assert {json.loads(line)["id"] for line in audited} == queries.keys()
    for query, sql in queries.items():
        for request in (
            client.status,
            client.cancel,
            client.result,
            lambda query, sql=sql: client.submit(sql, id=query),
        ):
            with pytest.raises(QueryFailed, match="410 EXPIRED"):
                request(query)
    wait_until(lambda: not any(files(worker.data_dir) for worker in cluster.workers), "the workers' disks to empty")


def test_an_unfinished_upload_is_spared_for_as_long_as_its_query_lives(new_cluster, tpch):
    cluster = new_cluster(tpch, coordinator={"sweep_seconds": 1}).start(1, 0)
    client = cluster.client()
    query = client.submit(JOIN)["id"]

    def begun_long_ago(query: str) -> Path:
        (path := cluster.folder / "store" / "pages" / query / "s0-t0-e1-a0#1").parent.mkdir(parents=True, exist_ok=True)
        path.write_text("a part")
        os.utime(path, (0, 0))
        return path

    live = begun_long_ago(query)
    for number in range(2):
        stray = begun_long_ago(f"unknown-{number}")
        wait_until(lambda stray=stray: not stray.exists(), "a sweep")
    assert live.exists()
    client.cancel(query)
    wait_until(lambda: not live.exists(), "the upload to go")
