"""What is noted of a table under each of its names, whichever statement meets it first."""

import pyarrow as pa
import pytest

from harness import wait_until
from harness.known_issues import outcome
from harness.services.gateway import Answer, Gateway
from harness.workloads.lake import ALWAYS

DENIED = "PERMISSION_DENIED"


@pytest.fixture
def start(cluster_with_users, security, tmp_path):
    def start(rules: str, catalog: str | None = None):
        (tmp_path / "access.toml").write_text(f"rule = [{rules}]")
        settings = {"access": tmp_path / "access.toml", "catalog": f"w={catalog or f'warehouse:{tmp_path}/w'}"}
        cluster = cluster_with_users(coordinator=settings)
        root, bob = (cluster.client(token=security.tokens[name], patience=60) for name in ("root", "bob"))
        return lambda sql: root.query(sql, catalog="w").rows, lambda sql: outcome(bob, sql, catalog="w")

    return start


@pytest.fixture
def rest(iceberg_rest):
    iceberg_rest.clear()
    return iceberg_rest


def test_time_travel_is_under_the_rule_that_a_rebuilt_table_inherits(start, rest):
    run, bob = start('{ table = "people", allow = ["read"], hidden_columns = ["ssn"] }, { allow = ["read"] }', rest.url)
    run("CREATE SCHEMA s")
    run("CREATE TABLE s.people AS SELECT 1 id, 'secret' ssn")
    run("ALTER TABLE s.people RENAME TO s.staff")
    assert bob("TABLE s.staff") == [(1,)]
    # Another engine builds it anew.
    other, rows = rest.pyiceberg(), pa.table({"id": [1], "ssn": ["secret"]})
    other.drop_table("s.staff")
    other.create_table("s.staff", rows.schema).append(rows)
    answers = [bob("SELECT ssn FROM s.staff FOR VERSION AS OF 'main'"), bob('SELECT count(*) FROM s."staff$files"')]
    assert bob("TABLE s.staff") == [(1,)]
    assert answers == [DENIED, DENIED]


def test_a_renamed_hidden_column_is_hidden_under_a_second_name(start, rest):
    run, bob = start('{ allow = ["read"], hidden_columns = ["ssn"] }', rest.url)
    run("CREATE SCHEMA s")
    run("CREATE TABLE s.people AS SELECT 1 id, 'secret' ssn")
    assert bob("TABLE s.people") == [(1,)]
    run("CREATE OR REPLACE TABLE s.people AS SELECT 1 id, 'secret' tax_id")
    assert bob("TABLE s.people") == [(1,)]
    other = rest.pyiceberg()
    other.register_table("s.staff", other.load_table("s.people").metadata_location)
    assert bob("TABLE s.staff") == [(1,)]


def test_moving_the_rule_to_the_new_name_is_enough(start, tmp_path):
    old, new = (f'{{ users = ["bob"], schema = "{it}", allow = ["read"] }},' for it in ("sales", "revenue"))
    run, bob = start(old)
    run("CREATE SCHEMA sales")
    run("CREATE SCHEMA revenue")
    run("CREATE TABLE sales.orders AS SELECT 1 id")
    assert bob("TABLE sales.orders") == [(1,)]
    run("ALTER TABLE sales.orders RENAME TO revenue.orders")
    (tmp_path / "access.toml").write_text(f"rule = [{new}]")
    wait_until(lambda: bob("TABLE revenue.none") == "TABLE_NOT_FOUND", "the edit")
    assert (bob("TABLE revenue.orders"), bob("SHOW TABLES FROM revenue")) == ([(1,)], [("orders",)])


@pytest.mark.parametrize("how", ["one 503", "in one statement", "information_schema"])
def test_two_present_names_are_never_taken_for_a_move(start, rest, how):
    with Gateway(rest.url) as gateway:
        run, bob = start('{ schema = "marts", allow = ["read"] }', gateway.url)
        run("CREATE SCHEMA raw")
        run("CREATE SCHEMA marts")
        other, answers = rest.pyiceberg(), []
        for name in ("a", "b", "c", "d"):
            table = other.create_table(f"raw.{name}", pa.schema({"id": pa.int64()}))
            other.register_table(f"marts.{name}", table.metadata_location)
            if how == "in one statement":
                run(f"TABLE raw.{name} EXCEPT TABLE marts.{name}")
            elif how == "information_schema":
                run("SELECT count(*) FROM information_schema.columns")
            else:
                run(f"TABLE raw.{name}")
                gateway.on(rf"^GET \S*/raw/tables/{name}\b", lambda _: Answer(503, b"busy"), ALWAYS)
                run(f"TABLE marts.{name}")
                gateway.clear()
            answers.append(bob(f"TABLE marts.{name}"))
        assert answers == [[]] * 4
