"""How far a rule follows a table that is moved, or the columns beneath a view."""

import shutil

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.known_issues import outcome

DENIED = "PERMISSION_DENIED"


@pytest.fixture
def start(cluster_with_users, security, tmp_path):
    def start(rules: str, *statements: str):
        (tmp_path / "access.toml").write_text(f"rule = [{rules}]")
        settings = {"access": tmp_path / "access.toml", "catalog": f"w=warehouse:{tmp_path}/w"}
        cluster = cluster_with_users(coordinator=settings)
        root, bob = (cluster.client(token=security.tokens[name], patience=60) for name in ("root", "bob"))
        for sql in statements:
            root.query(sql, catalog="w")
        return lambda sql: root.query(sql, catalog="w").rows, lambda sql: outcome(bob, sql, catalog="w")

    return start


PAY = "CREATE SCHEMA hr", "CREATE SCHEMA pub", "CREATE TABLE hr.pay AS SELECT 99 salary"


@pytest.mark.parametrize("readers", ['"bob"', '"ann", "bob"'], ids=["control", "ann is in both rules"])
def test_a_table_that_bob_may_not_read_stays_closed_when_it_is_moved(start, readers):
    rules = '{ users = ["ann"], schema = "hr", allow = ["read"] },'
    rules += f'{{ users = [{readers}], schema = "pub", allow = ["read"] }}'
    run, bob = start(rules, *PAY)
    assert bob("TABLE hr.pay") == DENIED
    run("ALTER TABLE hr.pay RENAME TO pub.pay")
    assert bob("TABLE pub.pay") == DENIED


@pytest.mark.parametrize("place", ['schema = "hr",', ""], ids=["control", "the rule is for all schemas"])
@pytest.mark.parametrize(("right", "sql"), [("read", "DELETE FROM {}.pay"), ("write", "TABLE {}.pay")])
def test_a_moved_table_stays_under_the_rule_for_its_former_name(start, place, right, sql):
    run, bob = start(f'{{ schema = "pub", allow = ["read", "write"] }}, {{ {place} allow = ["{right}"] }}', *PAY)
    assert bob(sql.format("hr")) == DENIED
    run("ALTER TABLE hr.pay RENAME TO pub.pay")
    assert bob(sql.format("pub")) == DENIED


PUBLISHED = {
    "by a rule with a table": '{ schema = "staging", allow = [] }, { schema = "crm", table = "t", allow = ["read"] }',
    "by renamed_from": '{ schema = "staging", allow = [] },'
    '{ schema = "crm", allow = ["read"], renamed_from = ["staging.t"] }',
    "only dbt's tables are denied": '{ table = "*__dbt_*", allow = [] }, { allow = ["read"] }',
    "bob reads it in both places": '{ schema = "staging", table = "t", allow = ["read"] },'
    '{ schema = "crm", allow = ["read"] }',
}


@pytest.mark.parametrize("by_dbt", [False, True], ids=["control", "built by dbt"])
@pytest.mark.parametrize("rules", PUBLISHED)
def test_a_model_of_dbts_can_be_moved_like_any_table(start, rules, by_dbt):
    run, bob = start(PUBLISHED[rules], "CREATE SCHEMA staging", "CREATE SCHEMA crm")
    run(f"CREATE TABLE staging.t{'__dbt_tmp' * by_dbt} AS SELECT 1 id")
    if by_dbt:
        run("ALTER TABLE staging.t__dbt_tmp RENAME TO staging.t")
    run("ALTER TABLE staging.t RENAME TO crm.t")
    assert bob("TABLE crm.t") == [(1,)]


MASK = """{ table = "v", allow = ["read"], masks = { email = "'*'" } }"""
US, BOTH = "CREATE TABLE us AS SELECT 2 id, 'b@x' email", [(1, "*"), (2, "*")]


@pytest.mark.parametrize(
    "union",
    ["SELECT id, email FROM a UNION ALL SELECT id, email FROM b", "SELECT * FROM a UNION ALL SELECT * FROM b"],
    ids=["control", "stars"],
)
def test_a_star_over_named_columns_does_not_go_by_the_tables_positions(start, union):
    view = f"CREATE VIEW v AS WITH a AS (SELECT id, email FROM eu), b AS (SELECT id, email FROM us) {union}"
    run, bob = start(MASK, US, "CREATE TABLE eu AS SELECT 1 id, 5 junk, 'a@x' email", view)
    assert bob("TABLE v ORDER BY 1") == BOTH
    run("ALTER TABLE eu DROP COLUMN junk")
    assert bob("TABLE v ORDER BY 1") == BOTH


@pytest.mark.parametrize(
    "ctes",
    [
        "a AS (SELECT * FROM eu), b AS (SELECT * FROM a)",
        "eu AS (SELECT * FROM eu), b AS (SELECT * FROM eu)",
        "b AS (SELECT * FROM eu), eu AS (SELECT 1 id, 'x' email)",
        "a AS (SELECT 1 id, 'x' email), b AS (WITH a AS (SELECT * FROM eu) SELECT * FROM a)",
    ],
)
def test_a_star_that_reaches_the_table_through_ctes_goes_by_its_positions(start, ctes):
    view = f"CREATE VIEW v AS WITH {ctes} SELECT * FROM us UNION ALL SELECT * FROM b"
    run, bob = start(MASK, US, "CREATE TABLE eu AS SELECT 1 id, 'a@x' email", view)
    assert bob("TABLE v ORDER BY 1") == BOTH
    run("ALTER TABLE eu DROP COLUMN id")
    run("ALTER TABLE eu ADD COLUMN id integer FIRST")
    assert bob("TABLE v") == DENIED


def test_a_renamed_hidden_column_stays_hidden_though_it_began_without_a_type(start, tables):
    def read_with(file: int, **column):
        (tables / "t").mkdir(exist_ok=True)
        pq.write_table(pa.table({"id": [1], **column}), tables / f"t/{file}.parquet")
        return bob("TABLE holdfast.default.t")

    _, bob = start('{ allow = ["read"], hidden_columns = ["ssn"] }')
    assert read_with(0, ssn=["secret"]) == [(1,)]
    shutil.rmtree(tables / "t")
    assert read_with(0, tax_id=[None]) == [(1,)]
    assert read_with(1, tax_id=["secret"]) == [(1,), (1,)]


def test_a_model_is_not_denied_for_the_name_that_dbt_sets_it_aside_under(start):
    """A reader that a swap overtakes meets the table so too: as `t`, with a note of the other name."""
    run, bob = start(PUBLISHED["only dbt's tables are denied"], "CREATE TABLE t AS SELECT 1 id")
    run("ALTER TABLE t RENAME TO t__dbt_backup")
    assert bob("TABLE t__dbt_backup") == DENIED
    run("ALTER TABLE t__dbt_backup RENAME TO t")
    assert bob("TABLE t") == [(1,)]


@pytest.mark.parametrize("readers", ["users = []", "groups = []", 'groups = ["*"]'])
def test_a_rule_that_was_not_for_bob_does_not_open_a_moved_table(start, readers):
    rules = f'{{ {readers}, schema = "hr", allow = ["read"] }}, {{ users = ["bob"], schema = "pub", allow = ["read"] }}'
    run, bob = start(rules, *PAY)
    assert bob("TABLE hr.pay") == DENIED
    run("ALTER TABLE hr.pay RENAME TO pub.pay")
    assert bob("TABLE pub.pay") == DENIED


@pytest.mark.parametrize("reads_between", [True, False], ids=["control", "nobody reads v in between"])
def test_a_mask_holds_when_an_inner_view_gains_a_table_that_then_changes(start, reads_between):
    run, bob = start(
        MASK,
        "CREATE TABLE us AS SELECT 'Reno' city, 'b@x' email",
        "CREATE TABLE eu AS SELECT 'Oslo' city, 'a@x' email",
        "CREATE VIEW mid AS SELECT * FROM us",
        "CREATE VIEW v AS SELECT city, email FROM mid",
    )
    assert bob("TABLE v") == [("Reno", "*")]
    run("CREATE OR REPLACE VIEW mid AS SELECT * FROM us UNION ALL SELECT * FROM eu")
    if reads_between:
        assert bob("TABLE v ORDER BY 1") == [("Oslo", "*"), ("Reno", "*")]
    run("ALTER TABLE eu DROP COLUMN city")
    run("ALTER TABLE eu ADD COLUMN town varchar")
    assert "a@x" not in str(bob("TABLE v"))


@pytest.mark.parametrize("by_dbt", [False, True], ids=["control", "built by dbt"])
def test_a_published_model_stays_published_when_dbt_builds_it_again(start, by_dbt):
    rules = '{ schema = "staging", allow = ["read"], hidden_columns = ["x"] },'
    rules += '{ schema = "crm", allow = ["read"], renamed_from = ["staging.t"] }'
    run, bob = start(rules, "CREATE SCHEMA staging", "CREATE SCHEMA crm")
    run(f"CREATE TABLE staging.t{'__dbt_tmp' * by_dbt} AS SELECT 1 id, 2 x")
    if by_dbt:
        run("ALTER TABLE staging.t__dbt_tmp RENAME TO staging.t")
    run("ALTER TABLE staging.t RENAME TO crm.t")
    assert bob("TABLE crm.t") == [(1, 2)]
    run("CREATE TABLE crm.t__dbt_tmp AS SELECT 1 id, 2 x")
    run("ALTER TABLE crm.t RENAME TO crm.t__dbt_backup")
    run("ALTER TABLE crm.t__dbt_tmp RENAME TO crm.t")
    run("DROP TABLE crm.t__dbt_backup")
    assert bob("TABLE crm.t") == [(1, 2)]


@pytest.mark.parametrize("first", [5, None], ids=["control", "only nulls at first"])
@pytest.mark.parametrize(
    ("rule", "row"),
    [("hidden_columns = ['ssn']", (1, 7)), ("""masks = { ssn = "'*'" }""", (1, 7, "*"))],
    ids=["hidden", "masked"],
)
def test_a_column_that_turns_out_to_be_a_number_is_no_former_text(start, tables, first, rule, row):
    def rewrite_and_read(**columns):
        shutil.rmtree(tables / "t", ignore_errors=True)
        (tables / "t").mkdir()
        pq.write_table(pa.table({"id": [1], **columns}), tables / "t/0.parquet")
        return bob("TABLE holdfast.default.t")

    _, bob = start(f'{{ allow = ["read"], {rule} }}')
    rewrite_and_read(ssn=["s"])
    rewrite_and_read(age=[first], ssn=["s"])
    assert rewrite_and_read(age=[7], ssn=["s"]) == [row]


@pytest.mark.parametrize("reads_between", [True, False], ids=["control", "nobody reads v in between"])
def test_a_mask_holds_when_both_tables_of_a_union_lose_a_column(start, reads_between):
    run, bob = start(
        MASK,
        "CREATE TABLE us AS SELECT 'Reno' city, 'b@x' email, '1' zip",
        "CREATE TABLE eu AS SELECT 'Oslo' city, 'a@x' email, '2' zip",
        "CREATE VIEW mid AS SELECT city, email FROM us",
        "CREATE VIEW v AS SELECT city, email FROM mid",
    )
    assert bob("TABLE v") == [("Reno", "*")]
    run("CREATE OR REPLACE VIEW mid AS SELECT city, email FROM (SELECT * FROM us UNION ALL SELECT * FROM eu)")
    if reads_between:
        assert bob("TABLE v ORDER BY 1") == [("Oslo", "*"), ("Reno", "*")]
    run("ALTER TABLE us DROP COLUMN zip")
    run("ALTER TABLE eu DROP COLUMN city")
    assert "a@x" not in str(bob("TABLE v"))
