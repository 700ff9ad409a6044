"""No cost grows with a cluster's age. `scripts/bench soak` looks for those that these tests do not know of."""

import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import wait_until
from harness.services.gateway import Answer, Gateway, Request
from harness.services.s3 import s3_env
from harness.system.files import matches
from harness.workloads.lake import ALWAYS


def test_the_verdict_of_a_write_leaves_the_ledger_unless_a_dropped_table_waits_for_it(new_cluster, tmp_path):
    def writes_in_ledger() -> set[str]:
        # In this order, a write that is retired meanwhile is seen.
        keys = [key for table in ("live", "verdict") for key in matches(cluster.folder, f"ledger/{table}/*")]
        return {os.path.basename(key).partition(".")[0] for key in keys}

    settings = {"catalog": f"local=warehouse:{tmp_path}/warehouse", "sweep_seconds": 1}
    cluster = new_cluster(None, coordinator=settings).start(1, 1)
    for sql in ["CREATE TABLE t (n integer)", "COMMENT ON TABLE t IS 'a'", "INSERT INTO t VALUES 1", "DROP TABLE t"]:
        cluster.client().query(sql, id=sql.split()[0], catalog="local", schema="default")
    wait_until(lambda: writes_in_ledger() == {"DROP"}, "the other verdicts to go")


def test_a_new_collector_does_not_visit_the_old_writes(new_cluster, s3):
    def insert(query: str) -> str:
        """Returns its token, once it has been collected."""
        cluster.client().query("INSERT INTO local.default.t VALUES 1", id=query)
        for key in (f"live/{query}", f"verdict/{query}.*"):
            wait_until(lambda key=key: not matches(cluster.folder, f"ledger/{key}"), f"{key} to go")
        [note] = (cluster.folder / "store/writes" / query).iterdir()
        return note.name

    with Gateway(s3.endpoint) as bucket:
        settings = {"catalog": f"local=warehouse:{s3.new_url()}", "sweep_seconds": 1}
        cluster = new_cluster(None, env=s3.env, coordinator=settings).start(1, 1)
        cluster.client().query("CREATE TABLE local.default.t (n integer)")
        tokens = [insert(f"old-{number}") for number in range(2)]
        (first := cluster.coordinators[0]).kill()
        # A write is next due at an age of 1.5 ** 25 seconds, which is two hours later.
        for note in cluster.folder.glob("store/writes/*/*"):
            os.utime(note, (time.time() - 5 * 3600,) * 2)

        cluster.env["coordinator"] = s3_env(bucket.url)
        cluster.add_coordinator(port=int(first.url.rpartition(":")[2]))
        tokens += [insert(f"new-{number}") for number in range(2)]
        listings = " ".join(request.path for request in list(bucket.seen) if "list-type" in request.path)
    assert [token in listings for token in tokens] == [False, False, True, True]


def test_a_backlog_of_ended_writes_does_not_hold_up_the_garbage_of_a_new_one(new_cluster, s3):
    """Each look at an old write takes two sweeps, and they go 32 at a time."""
    backlog, looks = 256, []

    def look_slowly(request: Request) -> Answer:
        looks.append(request)
        time.sleep(2)
        return request.forward()

    with Gateway(s3.endpoint) as bucket, ThreadPoolExecutor(32) as pool:
        settings = {"catalog": f"local=warehouse:{s3.new_url()}", "sweep_seconds": 3600}
        cluster = new_cluster(None, env=s3.env, coordinator=settings).start(1, 1)
        for table in "old", "new":
            cluster.client().query(f"CREATE TABLE local.default.{table} (n integer)")
        list(pool.map(cluster.client().query, ["INSERT INTO local.default.old VALUES 1"] * backlog))
        (first := cluster.coordinators[0]).kill()

        bucket.on(r"^GET \S*\?(?=\S*list-type)(?=\S*old-\w+(/|%2F)data)", look_slowly, ALWAYS)
        cluster.env["coordinator"] = s3_env(bucket.url)
        cluster.add_coordinator(port=int(first.url.rpartition(":")[2]), sweep_seconds=1)
        wait_until(lambda: looks, "the first sweep")
        cluster.client().query("INSERT INTO local.default.new VALUES 1", id="late")
        wait_until(lambda: not matches(cluster.folder, "ledger/live/late"), "the write to be retired")
        before = len(looks)
        wait_until(lambda: not matches(cluster.folder, "ledger/verdict/late.*"), "the write to be collected")
        assert len(looks) - before <= 4 * 32


def test_a_change_of_rows_reads_no_more_manifests_for_having_waited_in_a_queue(new_cluster, s3):
    updates, may_commit = 24, threading.Event()
    with Gateway(s3.endpoint) as bucket:
        settings = {"catalog": f"local=warehouse:{s3.new_url()}", "sweep_seconds": 3600}
        cluster = new_cluster(None, env=s3_env(bucket.url), worker_env=s3.env, coordinator=settings).start(1, 1)
        (client := cluster.client()).query(
            "CREATE TABLE local.default.t WITH (partitioning = ARRAY['p'])"
            f" AS SELECT value / 2 AS p, value % 2 AS v FROM range({2 * updates})"
        )
        bucket.on(r"^PUT \S*metadata\.json", lambda request: may_commit.wait(120) and request.forward(), float("inf"))
        queries = [
            client.submit(f"UPDATE local.default.t SET v = 9 WHERE p = {p} AND v = 1")["id"] for p in range(updates)
        ]
        for query in queries:
            client.wait_for(query, lambda status: status.get("committing"))
        bucket.seen.clear()
        may_commit.set()
        assert all(client.result(query).rows == [(1,)] for query in queries)
        reads = sum(it.method == "GET" and ".avro" in it.path for it in list(bucket.seen))
        assert client.query("SELECT sum(v) FROM local.default.t").rows == [(9 * updates,)]
    assert reads / updates < 9


def test_an_expiry_beside_a_reader_of_another_table_lists_no_metadata_files(new_cluster, s3):
    listed = []

    def note(request: Request) -> Answer:
        answer = request.forward()
        listed.append(answer.body)
        return answer

    with Gateway(s3.endpoint) as bucket:
        settings = {"catalog": f"local=warehouse:{s3.new_url()}"}
        cluster = new_cluster(None, env=s3_env(bucket.url), worker_env=s3.env, coordinator=settings).start(1, 1)
        client, names = cluster.client(), {"catalog": "local", "schema": "default"}
        for sql in ["CREATE TABLE t AS SELECT 1 AS n", "CREATE TABLE u AS SELECT 1 AS n", "TRUNCATE TABLE t"]:
            client.query(sql, **names)
        # Its result is never read, so it stays live.
        client.submit("SELECT n, value FROM u, range(1000000000)", limits={"result_max_unread_size": "1B"}, **names)
        bucket.on(r"^GET \S*list-type=2\S*metadata", note, ALWAYS)
        client.query("ALTER TABLE t EXECUTE expire_snapshots(retention_threshold => '0s')", **names)
    assert b"snap-" in b"".join(listed) and b".metadata.json" not in b"".join(listed)
