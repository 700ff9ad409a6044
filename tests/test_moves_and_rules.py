"""Rules that allow some schemas and say nothing of the others, while tables move between them."""

import itertools

import pyarrow as pa
import pytest

from harness.known_issues import outcome

DENIED, ROWS = "PERMISSION_DENIED", [(1,)]
RULES = """
    { schema = "*marts", table = "swapped", allow = ["read"] },
    { schema = "*marts", allow = ["read"] },
    { catalog = "w", schema = "open", allow = ["read"] },
    { schema = "published", allow = ["read"], renamed_from = ["staging.*"] },
    { schema = "hr_public", allow = ["read"] },
    { schema = "hr*", allow = [] },
    { catalog = "twin", schema = "shut", allow = [] },
    { catalog = "w", schema = "shut", allow = ["read"] },
"""


@pytest.fixture
def start(cluster_with_users, security, tmp_path):
    def start(catalogs: list[str], last_rule: str = ""):
        (access := tmp_path / "access.toml").write_text(f"rule = [{RULES} {last_rule}]")
        cluster = cluster_with_users(coordinator={"access": access, "catalog": catalogs})
        return [cluster.client(token=security.tokens[name]) for name in ("root", "bob")]

    return start


@pytest.mark.parametrize("last_rule", ["", "{ allow = [] }"])
def test_a_move_opens_a_table_only_where_a_rule_says_so(start, tmp_path, last_rule):
    root, bob = start([f"{name}=warehouse:{tmp_path}/w" for name in ("w", "twin")], last_rule)
    for schema in ("staging", "marts", "open", "published", "shut", "hr", "hr_public"):
        root.query(f"CREATE SCHEMA w.{schema}")
    moves = {
        ("staging.pay", "marts.pay"): DENIED,
        ("staging.far", "open.far", "marts.far"): DENIED,
        ("hr.salaries", "hr_public.pay"): DENIED,
        ("staging.accepted", "published.accepted"): ROWS,
        ("staging.next", "marts.swapped"): ROWS,
        ("open.moved", "marts.moved"): ROWS,
        ("marts.model__dbt_tmp", "marts.model"): ROWS,
    }
    for names, expected in moves.items():
        root.query(f"CREATE TABLE w.{names[0]} AS SELECT 1 id")
        for old, new in itertools.pairwise(names):
            root.query(f"ALTER TABLE w.{old} RENAME TO w.{new}")
        assert outcome(bob, f"TABLE w.{names[-1]}") == expected, names

    assert bob.query("SHOW TABLES FROM w.marts").rows == [("model",), ("moved",), ("swapped",)]
    assert len(root.query("SHOW TABLES FROM w.marts").rows) == 5
    assert ("shut",) not in bob.query("SHOW SCHEMAS FROM w").rows
    assert ("open",) in bob.query("SHOW SCHEMAS FROM w").rows

    root.query("DROP TABLE w.marts.pay")
    root.query("CREATE TABLE w.marts.pay AS SELECT 1 id")
    assert outcome(bob, "TABLE w.marts.pay") == ROWS


def test_another_engine_moves_a_table_and_then_makes_another_under_its_name(start, iceberg_rest):
    other, rows = iceberg_rest.pyiceberg(), pa.table({"id": [1]})
    for schema in ("moves_staging", "moves_marts"):
        other.create_namespace(schema)
    other.create_table("moves_staging.pay", rows.schema).append(rows)
    root, bob = start([f"lake={iceberg_rest.url}"])
    assert root.query("TABLE lake.moves_staging.pay").rows == ROWS
    other.rename_table("moves_staging.pay", "moves_marts.pay")
    assert outcome(bob, "TABLE lake.moves_marts.pay") == DENIED
    assert bob.query("SHOW TABLES FROM lake.moves_marts").rows == []

    other.drop_table("moves_marts.pay")
    other.create_table("moves_marts.pay", rows.schema).append(rows)
    assert bob.query("SHOW TABLES FROM lake.moves_marts").rows == [("pay",)]
    assert outcome(bob, "TABLE lake.moves_marts.pay") == ROWS


def test_a_table_stays_closed_in_a_namespace_that_is_a_catalog(start, iceberg_rest):
    catalogs = [f"lake={iceberg_rest.url}", f"pub={iceberg_rest.url}?namespace=own_marts"]
    iceberg_rest.pyiceberg().create_namespace("own_marts")
    root, bob = start(catalogs, '{ catalog = "pub", allow = ["read"] }')
    root.query("CREATE SCHEMA lake.own_hr")
    for old, new, expected in [("own_hr.pay", "pay", DENIED), ("own_marts.next", "swapped", ROWS)]:
        root.query(f"CREATE TABLE lake.{old} AS SELECT 1 id")
        root.query(f"ALTER TABLE lake.{old} RENAME TO lake.own_marts.{new}")
        assert outcome(bob, f"TABLE pub.default.{new}") == expected


@pytest.mark.parametrize("case", ["control", "twin"], ids=["control", "staging is a catalog too"])
def test_renamed_from_publishes_in_a_namespaces_catalog(start, iceberg_rest, case):
    staging, marts = f"accepted_{case}_staging", f"accepted_{case}_pub"
    for namespace in (staging, marts):
        iceberg_rest.pyiceberg().create_namespace(namespace)
    catalogs = [f"lake={iceberg_rest.url}", f"pub={iceberg_rest.url}?namespace={marts}"]
    catalogs += [f"stg={iceberg_rest.url}?namespace={staging}"] * (case == "twin")
    root, bob = start(catalogs, f'{{ catalog = "pub", allow = ["read"], renamed_from = ["{staging}.*"] }}')
    root.query(f"CREATE TABLE lake.{staging}.t AS SELECT 1 id")
    root.query(f"ALTER TABLE lake.{staging}.t RENAME TO lake.{marts}.t")
    assert outcome(bob, "TABLE pub.default.t") == ROWS


@pytest.mark.parametrize("case", ["control", "twin"], ids=["control", "hr is a catalog too"])
def test_renamed_from_default_does_not_publish_a_table_of_hr(start, iceberg_rest, case):
    hr, marts = f"unaccepted_{case}_hr", f"unaccepted_{case}_pub"
    for namespace in (hr, marts):
        iceberg_rest.pyiceberg().create_namespace(namespace)
    catalogs = [f"lake={iceberg_rest.url}"] + [f"hr={iceberg_rest.url}?namespace={hr}"] * (case == "twin")
    rule = f'{{ catalog = "lake", schema = "{marts}", allow = ["read"], renamed_from = ["default.*"] }}'
    root, bob = start(catalogs, rule)
    root.query(f"CREATE TABLE lake.{hr}.pay AS SELECT 1 id")
    assert outcome(bob, f"TABLE lake.{hr}.pay") == DENIED
    root.query(f"ALTER TABLE lake.{hr}.pay RENAME TO lake.{marts}.pay")
    assert outcome(bob, f"TABLE lake.{marts}.pay") == DENIED
