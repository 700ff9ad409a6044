"""Ordering conditions by cost, and decoding only the rows that are left, changes no answer and no error."""

import random
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import Cluster, Oracle, QueryFailed

pytestmark = pytest.mark.xdist_group("filter_order")

# One row group of three blocks.
ROWS = 280_000
CONDITIONS = [
    "kind = 3",
    "kind <> 4",
    "id BETWEEN 130000 AND 132000",
    "hash < 9000000000000",
    "hash > 9000000000000",
    "share < 0.0001",
    "ln(share) < -3",
    "share IS NULL",
    "lower(note) LIKE '%77%'",
    "note IS NOT NULL",
    "contains(tags, 'the tag number 5')",
    "counts['a'] = 'the tag number 2'",
    "id % 1000 < kind",
    "hash / (kind + 1) > 5",
    "hash IN (SELECT hash FROM events WHERE id % 997 = 0)",
]


@pytest.fixture(scope="module")
def lake(tmp_path_factory) -> Path:
    """Where `kind` is 0, `digits` is no number. Nor can `at` be read, at 24:00:00, or `born`, in Spark's year 1653."""
    folder, rng = tmp_path_factory.mktemp("filter-order"), np.random.default_rng(0)
    kinds, offsets = rng.integers(0, 50, ROWS), np.arange(ROWS + 1, dtype=np.int32)
    tags = pa.array([f"the tag number {n}" for n in range(9)]).take(rng.integers(0, 9, ROWS))
    rows = {
        "id": np.arange(ROWS),
        "kind": kinds,
        "hash": rng.integers(0, 10**15, ROWS),
        "share": pa.array(rng.random(ROWS), mask=rng.random(ROWS) < 0.02),
        "note": pa.array([f"Σημείωση {n}" for n in rng.integers(0, 10**9, ROWS)], mask=rng.random(ROWS) < 0.3),
        "digits": [str(id) if kind else f"none {id}" for id, kind in enumerate(kinds)],
        "at": pa.array(np.where(kinds == 0, 86_400 * 10**6, rng.integers(0, 10**10, ROWS)), pa.time64("us")),
        "born": pa.array(np.where(kinds == 0, -(10**16), kinds * 10**10), pa.timestamp("us", "UTC")),
        "tags": pa.ListArray.from_arrays(offsets // 2 * 2, tags),
        "counts": pa.MapArray.from_arrays(offsets, pa.array(["a"] * ROWS), tags),
    }
    (folder / "events").mkdir()
    pq.write_table(
        pa.table(rows, metadata={"org.apache.spark.version": "2.4.0"}),
        folder / "events/0.parquet",
        max_rows_per_page=7000,
    )
    return folder


@pytest.fixture(scope="module", params=[{"cache_memory": "1KiB"}, {}], ids=["cold", "cached"])
def client(request, lake, tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("filter-order-cluster"), lake, worker=request.param) as cluster:
        yield cluster.start(workers=1).client()


def test_any_conditions_in_any_order_keep_the_right_rows(lake, client):
    oracle, draw = Oracle(lake), random.Random(0)
    outputs = "count(*), sum(id), max(hash), min(share), max(note), count(note), max(counts['a'])"
    for _ in range(20):
        sql = f"SELECT {outputs} FROM events WHERE {' AND '.join(draw.sample(CONDITIONS, draw.randint(1, 4)))}"
        oracle.check(sql, client.query(sql))


@pytest.mark.parametrize(
    "condition",
    [
        "lower(digits) NOT LIKE 'none%' AND CAST(digits AS integer) < 100",
        "digits < 'none' AND \"at\" < TIME '00:01:00'",
        "id / kind < 10 AND kind + 1 > 1",
        # The condition that drops the unreadable values is both the later and the costlier.
        "\"at\" < TIME '00:01:00' AND lower(digits) NOT LIKE 'none%'",
        "born < TIMESTAMP '1970-01-02 00:00:00 UTC' AND lower(digits) NOT LIKE 'none%'",
        "kind > 0 AND born < TIMESTAMP '1970-01-02 00:00:00 UTC'",
    ],
)
def test_a_row_that_another_condition_drops_fails_nothing(condition, client):
    assert client.query(f"SELECT count(*) > 0, count_if(kind = 0) FROM events WHERE {condition}").rows == [(True, 0)]


@pytest.mark.parametrize("column", ["at", "born"])
def test_an_unreadable_value_fails_the_query_if_its_row_passes(column, client):
    sql = f'SELECT count(DISTINCT "{column}") > 0 FROM events WHERE '
    assert client.query(sql + "kind > 0").rows == [(True,)]
    with pytest.raises(QueryFailed, match=f"cannot read the column {column}"):
        client.query(sql + "kind < 9")


def test_a_cheap_condition_does_not_hide_the_error_of_one_before_it(client):
    with pytest.raises(QueryFailed, match="none"):
        client.query("SELECT count(*) FROM events WHERE CAST(digits AS integer) >= 0 AND id + hash < 0")
