"""Queries that text which is not UTF-8 fails without need."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.known_issues import outcome, scene


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/tables-sound-part-of-a-text-is-refused.md")
def test_a_sound_part_of_a_text_is_grouped(new_cluster, tables):
    with scene():
        (tables / "t").mkdir()
        texts = pa.array([b"caf\xe8", b"caf\xe9"], pa.binary()).view(pa.string())
        pq.write_table(pa.table({"town": texts}), tables / "t/0.parquet", store_schema=False)
        client = new_cluster(tables).start(1, 1).client()
        assert outcome(client, "SELECT substr(town, 1, 1) FROM t") == [("c",), ("c",)]

    assert outcome(client, "SELECT substr(town, 1, 1), count(*) FROM t GROUP BY 1") == [("c", 2)]
