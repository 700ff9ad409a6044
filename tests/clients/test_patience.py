"""A client that follows the manual is not failed, or locked out, by a pause or by its own earlier statements."""

import re
import threading
import time

import pytest
import trino

import holdfast
from harness.cluster import DISTRIBUTE
from harness.services.gateway import Answer, Gateway, Request
from harness.services.s3 import s3_env
from holdfast import transport


def test_a_new_connection_waits_for_a_paused_coordinator(new_cluster, tables, monkeypatch):
    [coordinator] = new_cluster(tables).start(1, 1).coordinators
    monkeypatch.setattr(transport, "FIRST_TIMEOUT_SECONDS", 0.2)
    monkeypatch.setattr(transport, "FIRST_ANSWER_SECONDS", 0.1)
    coordinator.freeze()
    (pause := threading.Timer(2, coordinator.thaw)).start()
    try:
        assert holdfast.connect(coordinator.url).cursor().execute("SELECT 1").fetchall() == [(1,)]
    finally:
        pause.join()


def test_a_cursor_that_is_used_again_cancels_its_unread_query(new_cluster, tpch, tmp_path):
    (limits := tmp_path / "limits.toml").write_text('[default]\nresult_max_unread_size = "1MB"\n')
    cluster = new_cluster(tpch, coordinator=DISTRIBUTE | {"limits": limits}).start(1, 1)
    cursor = holdfast.connect(cluster.urls()).cursor()
    unread = cursor.execute("SELECT * FROM lineitem").query
    assert unread.status()["state"] == "running"
    assert cursor.execute("SELECT 1").fetchall() == [(1,)]
    assert unread.status()["state"] == "cancelled"


def test_failed_writes_leave_room_for_the_next(new_cluster, tmp_path):
    settings = {"catalog": f"local=warehouse:{tmp_path}/warehouse", "user_ledger_bytes": "16MiB"}
    [url] = new_cluster(None, coordinator=settings).start(1, 1).urls()
    cursor = trino.dbapi.connect(url, user="ann", catalog="local", schema="default").cursor()
    cursor.execute("CREATE TABLE t (n integer)").fetchall()
    for _ in range(5):
        with pytest.raises(trino.exceptions.TrinoUserError):
            cursor.execute("INSERT INTO t VALUES 'one'".ljust(400_000)).fetchall()
    assert cursor.execute("INSERT INTO t VALUES 1".ljust(400_000)).fetchall() == [[1]]


@pytest.mark.parametrize("sql", ["SELECT count(*) FROM t", "INSERT INTO local.default.copy SELECT * FROM t"])
def test_trinos_client_outlasts_a_slow_listing(new_cluster, etcd, s3, tables, write_table, tmp_path, sql):
    def list_slowly(request: Request) -> Answer:
        """Empty pages, until the client's 30 seconds are over."""
        if time.monotonic() > slow_until:
            return first.forward()
        time.sleep(2)
        more = f"<IsTruncated>true</IsTruncated><NextContinuationToken>{time.time()}</NextContinuationToken>"
        return Answer(200, f"<ListBucketResult>{more}</ListBucketResult>".encode())

    write_table("t", "SELECT 1 AS n")
    with Gateway(s3.endpoint) as bucket:
        settings = {"catalog": f"local=warehouse:{tmp_path}/warehouse", "reuse": "off"}
        cluster = new_cluster(s3.upload(tables), ledger=etcd.new_url(), env=s3_env(bucket.url), coordinator=settings)
        cluster.start(1, 1).client().query("CREATE TABLE local.default.copy AS SELECT * FROM t")
        cursor = trino.dbapi.connect(cluster.urls()[0], user="ann", max_attempts=1).cursor()
        # A read that has been quick before runs under an id of the coordinator's choice.
        cursor.execute(sql).fetchall()
        listing = r"^GET \S*prefix=[^& ]*%2Ft%2F[& ]"
        first = [request for request in bucket.seen if re.search(listing, str(request))][-1]
        slow_until = time.monotonic() + 33
        bucket.on(listing, list_slowly, times=float("inf"))
        assert cursor.execute(sql).fetchall() == [[1]]
        assert time.monotonic() > slow_until
    queries = cluster.client().request("GET", "/v1/queries").json()["queries"]
    assert [query["sql"] for query in queries].count(sql) == 2
