"""A top N tells its scan which rows can no longer be among the first, and that changes no answer.

The shared cluster has its default settings: with tiny splits, a scan ends before there is a threshold.
"""

from pathlib import Path

import duckdb
import pytest

from harness import Cluster, Oracle
from harness.cluster import DISTRIBUTE

pytestmark = pytest.mark.xdist_group("top_n")

ROWS = 120_000
SHIPMENTS = f"""SELECT i AS id, i * 7919 % 100003 AS cost, 1 + i * 104729 % 99991 AS revenue, 'c' || i % 50 AS carrier,
    DATE '2024-01-01' + (i * 31 % 701)::int AS promised,
    CASE WHEN i % 3 > 0 THEN DATE '2024-01-01' + (i * 577 % 907)::int END AS delivered FROM range({ROWS}) t(i)"""


@pytest.fixture(scope="module")
def lake(tmp_path_factory) -> Path:
    folder = tmp_path_factory.mktemp("top-n")
    (folder / "shipments").mkdir()
    duckdb.sql(f"COPY ({SHIPMENTS}) TO '{folder}/shipments/0.parquet' (ROW_GROUP_SIZE 8192)")
    return folder


@pytest.fixture(scope="module")
def client(lake, tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("top-n-cluster"), lake) as cluster:
        yield cluster.start(workers=1).client()


@pytest.mark.parametrize(
    ("columns", "keys"),
    [
        ("id, revenue, cost", "revenue - cost DESC, revenue"),
        ("id, revenue, cost", "revenue, revenue - cost DESC"),
        ("carrier, id", "greatest(revenue, cost) DESC, cost"),
        ("id, carrier", "coalesce(delivered, promised) DESC, promised"),
        ("id, carrier", "date_diff('day', promised, delivered) DESC, promised"),
        ("revenue + 1 AS gross, cost AS spent, id", "gross - spent, spent"),
        # A part that the keys repeat becomes a new first column, which moves the others.
        ("*", "(revenue - cost) / (cost + 1) DESC, revenue - cost DESC"),
        ("id, cost", "CASE WHEN cost % 100 > 0 THEN cost - cost % 100 ELSE cost END DESC, cost"),
    ],
)
def test_one_key_may_be_a_part_of_another(columns, keys, lake, client):
    sql = f"SELECT {columns} FROM shipments ORDER BY {keys}, id LIMIT 3"
    Oracle(lake).check(sql, result := client.query(sql))
    operators = [operator for stage in client.profile(result.id).stages for operator in stage["operators"]]
    (scanned,) = [operator["rows"] for operator in operators if operator["name"].startswith("Scan")]
    assert scanned < ROWS / 2, "the threshold has not reached the scan"


@pytest.mark.parametrize(
    "sql",
    [
        """SELECT a.id, a.revenue, a.cost FROM shipments a JOIN (VALUES ('c1'), ('c2')) b(carrier) USING (carrier)
        ORDER BY revenue - cost DESC, revenue, id LIMIT 3""",
        """SELECT a.id, a.revenue, a.cost FROM shipments a JOIN (SELECT * FROM shipments WHERE id % 1000 = 0) b
        ON a.revenue - a.cost = b.revenue - b.cost AND a.revenue = b.revenue""",
        "SELECT min(revenue - cost), max(revenue), min(cost) FROM (SELECT id, revenue, cost FROM shipments)",
        "SELECT max(cost), min(revenue) FROM (SELECT revenue - cost AS cost, cost AS revenue FROM shipments)",
    ],
)
def test_so_may_the_keys_above_and_in_a_join_and_the_values_of_min_and_max(sql, lake, client):
    Oracle(lake).check(sql, client.query(sql))


@pytest.mark.parametrize("key", ["random()", "random() + cost * 0"])
def test_a_random_key_is_drawn_once_for_each_row(key, lake, new_cluster):
    """Each bound is more than ten standard deviations away. The later tasks have far fewer rows than the earlier."""
    client = new_cluster(lake, coordinator=DISTRIBUTE).start(workers=1).client()
    rows = "SELECT id, cost FROM shipments WHERE id < 60000 OR id % 10 = 0"
    sample = f"SELECT id FROM ({rows}) ORDER BY {key} LIMIT 2000"
    ((late,),) = client.query(f"SELECT count_if(id >= 60000) FROM ({sample})").rows
    assert 50 < late < 320
