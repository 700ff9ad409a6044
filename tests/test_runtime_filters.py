"""A join's keys drop rows early. That must change neither what an attempt gives, nor any group that is computed."""

import duckdb
import pytest

from harness import Oracle

# Every group has a row with `b = 1`. In `fact` those of key 50 lie in a row group of their own, and in `old` the keys
# from 900 on have theirs only in `new`.
TABLES = {
    "fact": """SELECT if(i < 204800 AND i % 100 > 0, i % 10, 50) AS k, 100 AS a, (i >= 204800 OR i % 100 > 0)::int AS b
        FROM range(225280) t(i)""",
    "few": "SELECT i AS k FROM range(10) t(i)",
    "old": "SELECT i % 1000 AS k, 100 AS a, (i % 1000 < 900)::int AS b FROM range(200000) t(i)",
    "new": "SELECT 900 + (hash(i) % 100)::bigint AS k, 100 AS a, 1 AS b FROM range(200000) t(i)",
    "most": "SELECT i AS k FROM range(950) t(i)",
}


@pytest.mark.parametrize(
    ("keys", "rows", "settings"),
    [("few", "fact", {}), ("most", "(SELECT * FROM old UNION ALL SELECT * FROM new)", {"single_task_bytes": "40KiB"})],
    ids=["in one task", "over a union"],
)
def test_no_expression_meets_a_part_of_a_group(keys, rows, settings, new_cluster, tmp_path):
    tables = tmp_path / "tables"
    for name, sql in TABLES.items():
        (tables / name).mkdir(parents=True)
        duckdb.connect().sql(sql).write_parquet(str(tables / name / "0.parquet"), row_group_size=20480)
    client = new_cluster(tables, coordinator=settings).start(workers=1).client()

    sql = f"SELECT count(*), sum(r) FROM {keys} JOIN (SELECT k, sum(a) / sum(b) AS r FROM {rows} GROUP BY k) USING (k)"
    Oracle(tables).check(sql.replace("/", "//"), client.query(sql))


def test_no_filter_is_made_of_a_whole_table_that_has_every_key(new_cluster, tmp_path):
    """The keys have gaps, so their range suggests that `lines` has many which `orders` lacks."""
    made = {
        "orders": "SELECT i * 5 AS k FROM range(20000) t(i) ORDER BY hash(i)",
        "recent": "SELECT i * 5 AS k FROM range(10000, 20000) t(i) ORDER BY hash(i)",
        "lines": "SELECT i // 10 * 5 AS k, i, md5(i::text) AS s FROM range(200000) t(i) ORDER BY hash(i)",
    }
    tables = tmp_path / "tables"
    for name, sql in made.items():
        (tables / name).mkdir(parents=True)
        duckdb.connect().sql(sql).write_parquet(str(tables / name / "0.parquet"), row_group_size=20480)
    settings = {"single_task_bytes": 0, "broadcast_bytes": 0}
    client, oracle = new_cluster(tables, coordinator=settings).start(workers=1).client(), Oracle(tables)

    def plan(sql: str) -> str:
        oracle.check(sql, client.query(sql))
        return "".join(f"{line}\n" for (line,) in client.query(f"EXPLAIN ANALYZE {sql}").rows)

    for side, filters in {"orders": False, "recent": True, "(SELECT * FROM orders WHERE k % 2 = 0)": True}.items():
        assert ("RuntimeFilter" in plan(f"SELECT count(*) FROM {side} JOIN lines USING (k)")) == filters, side
    for join, filters in {"LEFT JOIN": False, "JOIN": True}.items():
        side = f"(SELECT o.k, r.k AS other FROM orders o {join} recent r ON o.k = r.k + 5)"
        stages = plan(f"SELECT count(other), sum(i) FROM {side} LEFT JOIN lines USING (k)").split("Stage ")
        assert any("RuntimeFilter" in stage for stage in stages if "scan lines" in stage) == filters, stages
    # These lines have more bytes than the orders, but so few rows that their hash table is the smaller.
    joined = plan("SELECT max(s) FROM orders JOIN lines USING (k) WHERE sign(i % 50) <> 1")
    assert "Stage 0 (scan orders)" in joined and "[build] Read: stage 1\n" in joined, joined


def test_the_nulls_of_a_computed_key_are_dropped_before_the_shuffle(new_cluster, tables, write_table):
    write_table("lines", "SELECT i FROM range(200000) t(i)", 20480)
    write_table("orders", "SELECT i AS k FROM range(20000) t(i) ORDER BY hash(i)", 20480)
    settings = {"single_task_bytes": 0, "broadcast_bytes": 0}
    client = new_cluster(tables, coordinator=settings).start(workers=1).client()
    sql = "SELECT count(*), sum(i) FROM orders {} lines ON k = CASE WHEN i % 100 = 0 THEN i END"

    shuffled = {}
    for join in ("JOIN", "RIGHT JOIN"):
        result = client.query(sql.format(join))
        Oracle(tables).check(sql.format(join), result)
        client.wait_ended(result.id)
        shuffled[join] = next(it["rows"] for it in client.profile(result.id).stages if "scan lines" in it["label"])
    assert shuffled == {"JOIN": 2000, "RIGHT JOIN": 200_000}
