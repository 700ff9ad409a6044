"""What is computed once for a dictionary only saves time, so it must not take the memory that the rows need."""

from collections import Counter

import duckdb
import pytest

from harness import Cluster

pytestmark = pytest.mark.xdist_group("encoded_memory")

MEMORY, SHOPS, SALES = 512 << 20, 100_000, 400_000
TABLES = {
    "shops": f"SELECT i AS shop_id, repeat('n', 120) || i AS name FROM range({SHOPS}) t(i)",
    "sales": f"SELECT i AS id, i * 7 % {SHOPS} AS shop_id, md5(i::varchar) AS note FROM range({SALES}) t(i)",
    # All but one of the views are of the first ten pages, which are short.
    "pages": "SELECT i AS page_id, repeat('a ', if(i < 10, 3, 4000)) || i AS body FROM range(7000) t(i)",
    "views": "SELECT if(i = 1, 6999, i % 10) AS page_id, md5(i::varchar) AS note FROM range(100000) t(i)",
}


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    tables = tmp_path_factory.mktemp("tables")
    for table, rows in TABLES.items():
        (tables / table).mkdir()
        duckdb.sql(f"COPY ({rows}) TO '{tables}/{table}/0.parquet' (COMPRESSION zstd, ROW_GROUP_SIZE {SALES})")
    settings = {"coordinator": {"single_task_bytes": 0}, "worker": {"cores": 1, "memory": MEMORY}}
    with Cluster(tmp_path_factory.mktemp("cluster"), tables, **settings) as cluster:
        yield cluster.start(workers=1).client()


def run(client, labels):
    """How often an expression was computed for the table of shops, and the most that a grouping has reserved."""
    counts = ", ".join(f"count(if(id >= {least}, {label}))" for least, label in enumerate(labels))
    result = client.query(f"SELECT {counts}, max(note) FROM sales LEFT JOIN shops USING (shop_id) GROUP BY id < 0")
    assert [row[:-1] for row in result.rows] == [tuple(SALES - least for least in range(len(labels)))]
    stages = client.profile(result.id).stages
    fired = sum((Counter(stage["optimizations"]) for stage in stages), Counter())
    operators = [it for stage in stages for it in stage["operators"] if "Aggregate" in it["name"]]
    return fired["dictionary_expression"], max(it["peak_memory_bytes"] for it in operators)


def test_one_expression_is_computed_for_a_large_table(client):
    assert run(client, ["name || '!'"])[0] > 0


def test_many_expressions_leave_most_of_the_memory_to_the_rows(client):
    computed, peak_bytes = run(client, [f"name || '{number}'" for number in range(6)])
    assert computed > 0 and peak_bytes < MEMORY / 8


def test_long_values_that_no_row_has_do_not_fail_the_query(client):
    words = "sum(cardinality(split(body, ' ')))"
    result = client.query(f"SELECT {words}, max(note) FROM views LEFT JOIN pages USING (page_id) GROUP BY note = ''")
    assert [row[0] for row in result.rows] == [99_999 * 4 + 4001]
    assert any("dictionary_expression" in stage["optimizations"] for stage in client.profile(result.id).stages)
