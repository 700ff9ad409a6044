"""Operators on dictionary codes and narrow decimals give the answers and the errors that they give on plain values."""

from collections import Counter

import duckdb
import pyarrow.parquet as pq
import pytest

from harness import Cluster, Oracle, QueryFailed

pytestmark = pytest.mark.xdist_group("encoded_columns")

# Each row group has other codes for its values. Some have no NULL, and the last has no dictionary.
SALES = """
SELECT i AS id, (hash(i) % 300)::int AS shop_id, (hash(i, 1) % 7)::int AS parts,
    CASE WHEN i % 11 > 0 OR i // 60000 % 2 = 1 THEN 'the colour ' || hash(i, 2) % (3 + i // 60000) END AS colour,
    CASE WHEN hash(i, 3) % 50 = 0 THEN 'n/a' ELSE (hash(i, 4) % 20)::varchar END AS size,
    CASE WHEN i % 13 > 0 THEN ((hash(i, 5) % 900)::int - 300) / 4 END::decimal(9, 2) AS price,
    CASE WHEN i // 20000 = 7 THEN 999999999999999999 ELSE (i % 1000) * (1 - i % 3) END::decimal(18, 0) AS huge,
    DATE '2024-01-01' + (hash(i, 6) % 90)::int AS day
FROM range({first}, {end}) t(i)
"""
# Labels repeat, some shops have no sales, some sales have no shop, and one shop has two rows.
SHOPS = """
SELECT CASE WHEN i = 20 THEN 21 ELSE i END::int AS shop_id, nullif('the city ' || i % 9, 'the city 4') AS city,
    CASE WHEN i < 300 THEN 1 + i % 5 ELSE 0 END::int AS floors, (i / 8)::decimal(30, 3) AS rate,
    'the colour ' || i AS colour
FROM range(4, 320) t(i)
"""
JOINED = "sales s JOIN shops h ON s.shop_id = h.shop_id"


@pytest.fixture(scope="module")
def tables(tmp_path_factory):
    folder = tmp_path_factory.mktemp("tables")
    for table in ("sales", "shops"):
        (folder / table).mkdir()
    for first, end, has_dictionaries in [(0, 300_000, True), (300_000, 330_000, False)]:
        rows = duckdb.sql(SALES.format(first=first, end=end)).to_arrow_table()
        pq.write_table(rows, folder / f"sales/{first}.parquet", row_group_size=60_000, use_dictionary=has_dictionaries)
    duckdb.sql(f"COPY ({SHOPS}) TO '{folder}/shops/0.parquet'")
    return folder


@pytest.fixture(scope="module")
def client(tmp_path_factory, tables):
    with Cluster(tmp_path_factory.mktemp("cluster"), tables, coordinator={"single_task_bytes": 0}) as cluster:
        yield cluster.start(workers=1).client()


@pytest.mark.parametrize(
    ("name", "sql"),
    [
        ("dictionary_groups", "SELECT colour, count(*), sum(price) FROM sales GROUP BY 1"),
        (
            "dictionary_groups",
            "SELECT colour, size, id % 70000, count(*) FROM sales GROUP BY 1, 2, 3 HAVING count(*) > 1",
        ),
        ("small_range_groups", "SELECT colour, id > 5, parts, day, count(price) FROM sales GROUP BY 1, 2, 3, 4"),
        (
            "dictionary_groups",
            f"SELECT city, floors, s.colour, min(price) FROM {JOINED} GROUP BY ROLLUP (city, floors, s.colour)",
        ),
        (
            "encoded_columns",
            "SELECT city, s.colour, count(*), count(id) FROM sales s FULL JOIN shops h USING (shop_id) GROUP BY 1, 2",
        ),
        ("dictionary_probe", "SELECT city, max(id + floors) FROM sales LEFT JOIN shops USING (colour) GROUP BY 1"),
        (
            "dictionary_expression",
            "SELECT coalesce(upper(colour), 'none'), month(day), count(*) FROM sales GROUP BY 1, 2",
        ),
        (
            "dictionary_expression",
            f"SELECT size, sum(price) FILTER (WHERE city LIKE '%3' OR floors = 2) FROM {JOINED} "
            "WHERE city < 'the city 7' OR s.colour IS NULL GROUP BY 1",
        ),
        ("dictionary_hash", "SELECT colour, size, id % 5000, count(*) FROM sales GROUP BY 1, 2, 3"),
        (
            "small_range_groups",
            "SELECT day, count(DISTINCT colour), count(DISTINCT price), "
            "count(DISTINCT parts) FILTER (WHERE price > 0), "
            "count(DISTINCT id) FILTER (WHERE id < 0), count(DISTINCT id > 9) FROM sales GROUP BY 1",
        ),
        (
            "dictionary_expression",
            "SELECT count(price), sum(price) FILTER (WHERE colour > 'the colour 1'), "
            "count(*) FILTER (WHERE colour > 'u'), "
            "sum(huge) FILTER (WHERE colour > 'the colour 1'), sum(parts) FILTER (WHERE colour > 'u') FROM sales",
        ),
        # These fail for values that only other rows have, or no row at all.
        ("encoded_columns", "SELECT CAST(size AS int) + 1, count(*) FROM sales WHERE size <> 'n/a' GROUP BY 1"),
        (
            "encoded_columns",
            "SELECT day, sum(if(size <> 'n/a' AND id > 9, CAST(size AS int), 0)) FROM sales GROUP BY 1",
        ),
        ("encoded_columns", "SELECT day, sum(CAST(size AS int)) FILTER (WHERE size <> 'n/a') FROM sales GROUP BY 1"),
        ("encoded_columns", f"SELECT size, sum(CASE WHEN id > 9 THEN 60 % floors END) FROM {JOINED} GROUP BY 1"),
        ("narrow_arithmetic", f"SELECT size, sum(price * parts - 0.125), max(price + rate) FROM {JOINED} GROUP BY 1"),
        (
            "choice_by_masks",
            "SELECT CASE WHEN price * parts < 10 THEN 'a cheap one, in a long text' WHEN price IS NULL THEN NULL "
            "WHEN price * 2 >= parts * 40 AND parts IN (1, 2) THEN 'dear' WHEN parts + shop_id > 200 THEN 'far' END, "
            "count(*) FROM sales GROUP BY 1",
        ),
        (
            "choice_by_masks",
            "SELECT size, sum(CASE WHEN s.colour LIKE '%1' THEN price END), "
            "sum(if(price > parts, NULL, price * parts)), "
            "avg(CASE WHEN price <> rate OR floors = 1 THEN price - rate WHEN id > 9999 THEN 0 ELSE rate END), "
            "sum(CASE WHEN price <= rate THEN 1 ELSE 0 END), min(CASE WHEN price = rate THEN id ELSE -7 END), "
            f"max(if(id > 9, if(price > rate, 'a', 'b'), 'c')), sum(parts * coalesce(price, rate)) FROM {JOINED} "
            "WHERE price * 3 > rate OR price IS NULL GROUP BY 1",
        ),
        # The second condition overflows for the rows that the first one takes.
        (
            "encoded_columns",
            "SELECT CASE WHEN parts > 1 THEN 'many' WHEN parts * 2000000000 > id THEN 'one' ELSE 'none' END, "
            "size, count(*) FROM sales GROUP BY 1, 2",
        ),
        # In a few batches the products pass 64 bits.
        (
            "narrow_arithmetic",
            "SELECT parts, sum(CAST(huge AS decimal(28, 0)) * price), sum(huge) FROM sales GROUP BY 1",
        ),
    ],
)
def test_answers_are_those_of_plain_values(client, tables, name, sql):
    # DuckDB computes an argument even for the rows that its FILTER leaves out.
    expected = Oracle(tables).expected(sql.replace("CAST(size", "TRY_CAST(size"))
    # The second run reads cached blocks, which have codes of their own.
    for _ in range(2):
        result = client.query(sql, reuse=False)
        expected.check(result.rows)
        assert sum((Counter(stage["optimizations"]) for stage in client.profile(result.id).stages), Counter())[name]


def test_a_function_that_can_make_huge_values_is_left_to_the_rows(client):
    result = client.query("SELECT rpad(colour, 14, '.'), count(*) FROM sales GROUP BY 1")
    assert ("the colour 0..",) in [row[:1] for row in result.rows]
    assert not any("dictionary_expression" in stage["optimizations"] for stage in client.profile(result.id).stages)


@pytest.mark.parametrize(
    ("sql", "message"),
    [
        ("SELECT CAST(size AS int), count(*) FROM sales WHERE id > 200000 GROUP BY 1", "n/a"),
        ("SELECT if(id < 0, 0, if(parts * 2000000000 > id, 1, 2)), count(*) FROM sales GROUP BY 1", "out of range"),
        ("SELECT parts, sum(huge * huge * price) FROM sales GROUP BY 1", "out of range"),
    ],
)
def test_a_value_that_a_row_has_still_fails_the_query(client, sql, message):
    with pytest.raises(QueryFailed, match=message):
        client.query(sql)
