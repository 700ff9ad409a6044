"""Open bugs of moves."""

import pytest

from harness import wait_until
from harness.known_issues import scene


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/cluster-move-fails-a-query-of-the-history.md"
)
def test_a_live_query_of_the_history_outlives_a_move_of_the_store(new_cluster, tables, tmp_path):
    sql = "SELECT query FROM system.runtime.history WHERE query_id = 'first'"
    with scene():
        old = new_cluster(tables, coordinator={"sweep_seconds": 1, "reuse": "off"}).start(1, 1)
        old.client().query("SELECT 6", id="first")
        wait_until(lambda: old.client().query(sql).rows, "its row", interval=0.5)
        old.workers[0].kill()
        old.client().submit(sql, id="live")
        old.coordinators[0].kill()
        store = (old.folder / "store").rename(tmp_path / "moved")
        new = new_cluster(tables, ledger=old.ledger, store=f"file://{store}").adopt(move=True).start(1, 1)

    assert new.client().wait_ended("live")["error"] is None
