"""What is noted of a table under each of its names, whichever statement meets it first."""

from pathlib import Path

import pyarrow as pa
import pytest
from pyiceberg.types import StringType

from harness import wait_until
from harness.known_issues import outcome
from harness.services.gateway import Answer, Gateway
from harness.system.files import matches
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
    other = rest.pyiceberg()
    other.load_table("s.people").update_schema().delete_column("ssn").add_column("tax_id", StringType()).commit()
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


def test_later_reads_of_a_folder_do_not_wait_for_the_server(start, rest, tables):
    with Gateway(rest.url) as gateway:
        rules = '{ catalog = "w", table = "people", allow = ["read"], hidden_columns = ["ssn"] }, { allow = ["read"] }'
        run, bob = start(rules, gateway.url)
        run("CREATE SCHEMA s")
        run("CREATE TABLE s.people AS SELECT 1 id, 'secret' ssn")
        [(file,)] = run('SELECT "$path" FROM s.people')
        (tables / "raw").symlink_to(Path(file.removeprefix("file:").removeprefix("//")).parent)
        assert bob("TABLE holdfast.default.raw") == [(1,)]
        gateway.on(".", lambda _: Answer(503, b"down"), ALWAYS)
        assert bob("TABLE holdfast.default.raw") == [(1,)]


def test_a_secret_column_that_took_a_listed_name_stays_hidden(start, rest):
    run, bob = start('{ table = "t", allow = ["read"], only_columns = ["id", "note"] }', rest.url)
    run("CREATE SCHEMA s")
    run("CREATE TABLE s.t AS SELECT 1 id, 'hello' note, 'secret' diagnosis")
    assert bob("TABLE s.t") == [(1, "hello")]
    table = rest.pyiceberg().load_table("s.t")
    table.update_schema().delete_column("note").commit()
    table.update_schema().rename_column("diagnosis", "note").commit()
    assert bob("TABLE s.t") == [(1,)]
    run("CREATE OR REPLACE TABLE s.t AS TABLE s.t")
    assert bob("TABLE s.t") == [(1,)]


def test_a_drop_that_was_not_made_lifts_no_rule(start, rest, tmp_path):
    def bindings() -> int:
        return len(matches(tmp_path, "*/ledger/binding/[0-9a-f]*"))

    rules = '{ table = "salaries*", allow = [] }, { allow = ["read", "write"] }'
    run, bob = start(rules, rest.url)
    run("CREATE SCHEMA s")
    for name in ("salaries", "salaries_dropped"):
        run(f"CREATE TABLE s.{name} AS SELECT 'secret' s")
    assert bob("DROP SCHEMA s CASCADE") == DENIED
    run("EXPLAIN DROP TABLE s.salaries")
    run("DROP TABLE s.salaries_dropped")
    other = rest.pyiceberg()
    other.rename_table("s.salaries", "s.pay")
    for name in ("salaries", "salaries_dropped"):
        other.create_table(f"s.{name}", pa.schema({"s": pa.string()}))
        run(f"TABLE s.{name}")
    # An edit starts the survey, which forgets only the table that was really dropped.
    assert bindings() == 4
    (tmp_path / "access.toml").write_text(f'rule = [{{ table = "marker", allow = [] }}, {rules}]')
    wait_until(lambda: bindings() < 4, "the survey")
    assert bob("TABLE s.pay") == DENIED


def test_a_mask_by_position_is_refused_once_its_row_has_come_back_in_another_order(start):
    run, bob = start("""{ table = "t", allow = ["read"], masks = { a = "ROW(a[1], '***')" } }""")
    row = "CREATE OR REPLACE TABLE t AS SELECT 1 id, CAST(ROW('{0}', '{1}') AS ROW({0} varchar, {1} varchar)) a".format
    run(row("city", "street"))
    assert bob("SELECT a.street FROM t") == [("***",)]
    run("CREATE OR REPLACE TABLE t AS SELECT 1 id")
    run(row("street", "city"))
    assert bob("TABLE t") == DENIED


def test_a_filter_is_refused_once_another_column_has_the_name_of_its_dropped_one(start):
    run, bob = start('{ table = "t", allow = ["read"], filter = "owner = current_user" }')
    run("CREATE TABLE t AS SELECT * FROM (VALUES (1, 'bob', 'ann'), (2, 'ann', 'bob')) v(id, owner, author)")
    assert bob("SELECT id FROM t") == [(1,)]
    run("ALTER TABLE t DROP COLUMN owner")
    run("ALTER TABLE t RENAME COLUMN author TO owner")
    assert bob("SELECT id FROM t") == DENIED


def test_a_rule_that_has_had_its_turn_does_not_come_back_with_a_rebuild(start, rest):
    rules = '{ schema = "hr", allow = ["read"] }, { table = "people", allow = ["read"], hidden_columns = ["ssn"] }'
    run, bob = start(rules, rest.url)
    run("CREATE SCHEMA hr")
    run("CREATE SCHEMA pub")
    run("CREATE TABLE hr.people AS SELECT 1 id, 's' ssn")
    run("TABLE hr.people")
    other = rest.pyiceberg()
    other.register_table("pub.people", other.load_table("hr.people").metadata_location)
    run("TABLE pub.people")
    assert bob("TABLE hr.people") == [(1, "s")]
    other.drop_table("hr.people")
    run("CREATE TABLE hr.people AS SELECT 1 id, 's' ssn")
    assert bob("TABLE hr.people") == [(1, "s")]


def test_a_rule_that_never_decided_opens_no_moved_table(start):
    run, bob = start('{ schema = "pub", allow = ["read"] }, { catalog = "w", allow = [] }, { allow = ["read"] }')
    for sql in ("CREATE SCHEMA hr", "CREATE SCHEMA pub", "CREATE TABLE hr.pay AS SELECT 1 id"):
        run(sql)
    run("ALTER TABLE hr.pay RENAME TO pub.pay")
    assert bob("TABLE pub.pay") == DENIED


def test_a_name_beneath_a_view_is_not_reused_after_all_were_changed(start):
    run, bob = start('{ table = "v", allow = ["read"], hidden_columns = ["ssn"] }')
    base = "CREATE TABLE base AS SELECT 1 id, 's' ssn, " + ", ".join(f"'x' {{0}}{it}" for it in [*"abcdef", "held"])
    run(base.format(""))
    run("CREATE VIEW v AS SELECT id, ssn FROM base WHERE held IS NULL")
    assert bob("TABLE v") == []
    for sql in ("DROP TABLE base", base.format("old_"), "ALTER TABLE base ADD COLUMN held varchar"):
        run(sql)
    assert bob("TABLE v") == DENIED


def test_a_filter_is_refused_once_a_rollback_has_emptied_its_retyped_column(start, rest):
    run, bob = start('{ table = "t", allow = ["read"], filter = "held IS NULL" }', rest.url)
    run("CREATE SCHEMA s")
    for kind in ("integer", "double"):
        run(f"CREATE OR REPLACE TABLE s.t AS SELECT 1 id, CAST(7 AS {kind}) held")
        assert bob("TABLE s.t") == []
    table = rest.pyiceberg().load_table("s.t")
    first = min(table.snapshots(), key=lambda it: it.sequence_number)
    table.manage_snapshots().set_current_snapshot(first.snapshot_id).commit()
    assert bob("TABLE s.t") == DENIED
