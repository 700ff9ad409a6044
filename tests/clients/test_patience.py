"""A client that follows the manual is not failed, or locked out, by a pause or by its own earlier statements."""

import threading

import pytest
import trino

import holdfast
from harness.cluster import DISTRIBUTE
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
