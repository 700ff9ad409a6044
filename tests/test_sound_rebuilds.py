"""Rebuilds in which no name changes its meaning lock no restricted reader out, and still show nothing hidden."""

import pytest

from harness.known_issues import outcome

RULES = """rule = [
    { table = "docs*", allow = ["read"], filter = "contains(readers, current_user) AND labels['open']" },
    { table = "orders*", allow = ["read"], filter = "amount < 5" },
    { table = "held", allow = ["read"], filter = "lawyer IS NULL" },
    { allow = ["read"], hidden_columns = ["ssn"] },
]"""
DOCS = "SELECT 1 id, ARRAY['bob'] readers, MAP(ARRAY['open'], ARRAY[true]) labels"
BASE = "CREATE TABLE base AS SELECT 1 id, 2 unused, 's' ssn, ARRAY[1] tags"
PEOPLE = "WITH source AS (SELECT * FROM base) SELECT id, ssn FROM source"


@pytest.fixture
def users(cluster_with_users, security, tmp_path, etcd):
    (tmp_path / "access.toml").write_text(RULES)
    settings = {"access": tmp_path / "access.toml", "catalog": f"w=warehouse:{tmp_path}/w"}
    cluster = cluster_with_users(ledger=etcd.new_url(), coordinator=settings)
    root, bob = (cluster.client(token=security.tokens[name]) for name in ("root", "bob"))
    return lambda sql: root.query(sql, catalog="w"), lambda sql: outcome(bob, sql, catalog="w")


def test_the_reader_still_reads(users):
    root, bob = users
    orders = "CREATE OR REPLACE TABLE {} AS SELECT 1 id, CAST(1 AS {}) amount".format
    for table, *builds in [
        ("docs", [f"CREATE VIEW docs AS {DOCS}"], ["DROP VIEW docs", f"CREATE TABLE docs AS {DOCS}"]),
        ("orders", [orders("orders", "decimal(10, 2)")], [orders("orders", "decimal(12, 4)")]),
        (
            "orders_2",
            [orders("orders_2", "int")],
            ["CREATE OR REPLACE TABLE orders_2 AS SELECT 1 id", orders("orders_2", "int")],
        ),
        (
            "people",
            [BASE, f"CREATE VIEW people AS {PEOPLE}, UNNEST(tags) u(tag) UNION SELECT 1, 's'"],
            ["ALTER TABLE base DROP COLUMN unused"],
        ),
    ]:
        for statements in builds:
            for sql in statements:
                root(sql)
            assert bob(f"SELECT id FROM {table}") == [(1,)], statements


def test_a_column_that_is_dropped_and_added_after_a_replacement_is_in_doubt(users):
    root, bob = users
    root("CREATE OR REPLACE TABLE held AS SELECT 1 id, 'ann' lawyer")
    assert bob("TABLE held") == []
    root("ALTER TABLE held DROP COLUMN lawyer")
    root("ALTER TABLE held ADD COLUMN lawyer varchar")
    assert bob("TABLE held") == "PERMISSION_DENIED"


@pytest.mark.parametrize(("columns", "builds"), [(1000, 2), (30, 20)])
def test_a_pivot_table_outlives_its_rebuilds_and_its_hidden_column_stays_so(users, columns, builds):
    root, bob = users
    for build in range(builds):
        days = ", ".join(f"{day} sales_{2026 + build}_{day:03}" for day in range(columns))
        root(f"CREATE OR REPLACE TABLE sales AS SELECT 1 id, {days}, 'secret' {f'tax_{build}' if build else 'ssn'}")
        assert bob("TABLE sales") == [(1, *range(columns))]
    root("DROP TABLE sales")
