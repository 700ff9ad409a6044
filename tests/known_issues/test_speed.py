"""Plans that are right, and leave most of the fleet idle."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.known_issues import scene


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/tables-key-ranges-of-small-files.md")
def test_a_grouping_by_the_order_of_many_small_files_has_as_many_tasks_as_their_scan(new_cluster, tables):
    def tasks(sql: str) -> int:
        return client.status(client.query(sql).id)["stats"]["tasks"]

    with scene():
        (tables / "t").mkdir()
        for number in range(2000):
            pq.write_table(pa.table({"part": [number // 10], "n": [number % 7]}), tables / f"t/{number:04}.parquet")
        client = new_cluster(tables, coordinator={"reuse": "off"}, worker={"cores": 4}).start(workers=2).client()
        assert tasks("SELECT n, sum(part) FROM t GROUP BY n") >= 8
    assert tasks("SELECT part, sum(n) FROM t GROUP BY part") >= 8
