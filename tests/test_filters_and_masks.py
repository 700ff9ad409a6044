"""Row filters and column masks in the access rules. Most are for `bob` and not for `ann`."""

import json
from collections.abc import Iterator

import pytest
import trino

from harness import Client, Cluster, QueryFailed, wait_until
from harness.clients.client import ARROW
from harness.cluster.security import Security
from harness.known_issues import outcome

pytestmark = pytest.mark.xdist_group("filters_and_masks")

DENIED = "PERMISSION_DENIED"
BROKEN = {
    "gone": "filter = 'secret_column = 1'",
    "mask_gone": "masks = { secret_column = 'NULL' }",
    "no_condition": "filter = \"'secret'\"",
    "no_syntax": "filter = 'true) OR (secret'",
    "empty": "filter = ''",
    "no_table": "filter = 'id IN (TABLE w.hr.secret)'",
    "short_name": "filter = 'EXISTS (TABLE acl)'",
    "gone_from_list": "filter = 'id IN (SELECT id FROM w.hr.acl)'",
    "gone_from_masks_list": "masks = { id = '(SELECT id FROM (VALUES 0) t(other))' }",
    "other_type": "masks = { id = \"'secret'\" }",
    "aggregate": "filter = 'count(*) > 0'",
    "window": "masks = { id = 'max(id) OVER ()' }",
    "parameter": "filter = 'id = ?'",
}
RULES = "".join(f'[[rule]]\ntable = "broken_{name}"\nallow = ["read"]\n{rule}\n' for name, rule in BROKEN.items())
RULES += """
[[rule]]
table = "acl"
allow = []

[[rule]]
table = "by_list"
allow = ["read"]
filter = "region IN (SELECT region FROM w.hr.acl WHERE who = current_user)"

[[rule]]
table = "correlated"
allow = ["read"]
filter = "EXISTS (SELECT 1 FROM w.hr.acl WHERE region = correlated.region AND who = current_user)"
masks = { id = "transform(ARRAY[1], n -> n + id)[1]" }

[[rule]]
users = ["ann"]
table = "reused*"
allow = ["read"]
filter = "held IS NULL"
reused_names = ["HELD"]

[[rule]]
table = "reused*"
allow = ["read"]
filter = "held IS NULL AND tags[1].held_too IS NULL AND NOT EXISTS (SELECT 1 FROM w.hr.bans WHERE banned = 'bob')"
masks = { id = "IF(private IS NULL, id)" }

[[rule]]
groups = ["eu"]
table = "pay*"
allow = ["read", "write", "update", "delete"]
filter = "contains(current_groups(), region)"
masks = { SSN = "'***' || substr(ssn, -1)", salary = "IF(id < 4, salary)" }

[[rule]]
users = ["bob"]
table = "masked*"
allow = ["read"]
masks = { ssn = "NULL" }
hidden_columns = ["region"]

[[rule]]
allow = ["read", "write"]

[[group]]
name = "eu"
users = ["bob"]

[[group]]
name = "us"
users = ["ann"]
"""
PAY = """SELECT value id, IF(value % 2 = 0, 'eu', 'us') region, DATE '2020-01-01' + value / 50 * INTERVAL '1' DAY day,
    'a-long-SECRET-' || CAST(value AS varchar) ssn, value * 1000 + 7 salary FROM range(100)"""
SHOWN = [(id, f"***{id % 10}", id * 1000 + 7 if id < 4 else None) for id in range(0, 100, 2)]


@pytest.fixture(scope="module")
def security(tmp_path_factory) -> Security:
    security = Security(tmp_path_factory.mktemp("masks"))
    security.add_to_users_file("[[impersonation]]\nservice = 'ann'\nusers = ['bob', 'root']")
    return security


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, security) -> Iterator[Cluster]:
    folder = tmp_path_factory.mktemp("cluster")
    (folder / "access.toml").write_text(RULES)
    options = {"access": folder / "access.toml", "catalog": f"w=warehouse:{folder}/warehouse", "reuse": "shared"}
    with Cluster(folder, tmp_path_factory.mktemp("tables"), **security.cluster_options(**options)) as cluster:
        root = cluster.start(workers=1, **security.client_options()).client(**security.client_options())
        for sql in (
            "CREATE SCHEMA w.hr",
            f"CREATE TABLE w.hr.pay WITH (partitioning = ARRAY['day', 'region']) AS {PAY}",
            f"CREATE TABLE w.hr.by_list AS {PAY}",
            f"CREATE TABLE w.hr.masked AS {PAY}",
            "CREATE TABLE w.hr.acl AS SELECT * FROM (VALUES ('bob', 'eu'), ('ann', 'us')) t(who, region)",
        ):
            root.query(sql)
        yield cluster


def client_of(name: str):
    return pytest.fixture(lambda cluster, security: cluster.client(**security.client_options(name)), name=name)


_ann, _bob, _root = map(client_of, ("ann", "bob", "root"))


def failure(client: Client, sql: str) -> QueryFailed:
    with pytest.raises(QueryFailed) as raised:
        client.query(sql, catalog="w", schema="hr")
    return raised.value


def test_a_user_gets_the_rows_and_values_that_the_rule_gives(ann, bob):
    assert bob.query("SELECT id, ssn, salary FROM w.hr.pay ORDER BY 1").rows == SHOWN
    assert bob.query("DESCRIBE w.hr.pay").rows == ann.query("DESCRIBE w.hr.pay").rows
    for client, region in ((ann, "us"), (bob, "eu")):
        assert client.query("SELECT region, count(*) FROM w.hr.by_list GROUP BY 1").rows == [(region, 50)]
    # For ann, the first of these come from metadata.
    for sql, for_ann, for_bob in (
        ("SELECT count(*), max(id), max(salary), count(salary) FROM pay", (100, 99, 99007, 100), (50, 98, 2007, 2)),
        ("SELECT count(DISTINCT region) FROM pay", (2,), (1,)),
        ("SELECT count(ssn) FROM masked", (100,), (0,)),
        ("SELECT count(*) FROM pay WHERE ssn = 'a-long-SECRET-8' OR salary = 6007", (2,), (0,)),
        ("SELECT count(*) FROM pay a JOIN pay b USING (ssn)", (100,), (500,)),
        ("SELECT count(*) FROM range(10) WHERE EXISTS (SELECT 1 FROM pay WHERE id = value)", (10,), (5,)),
    ):
        assert [it.query(sql, catalog="w", schema="hr").rows for it in (ann, bob)] == [[for_ann], [for_bob]], sql
    bob.query("CREATE TABLE w.hr.copy AS SELECT id, ssn, salary FROM w.hr.pay")
    assert ann.query("TABLE w.hr.copy ORDER BY 1").rows == SHOWN
    bob.query("CREATE TABLE w.hr.alike (LIKE w.hr.masked INCLUDING PROPERTIES)")
    assert [row[0] for row in bob.query("DESCRIBE w.hr.alike").rows] == ["id", "day", "ssn", "salary"]
    assert bob.query("TABLE w.hr.alike").rows == []


def test_a_page_of_arrow_has_no_byte_of_a_masked_value(bob):
    id = bob.submit("SELECT ssn, salary FROM w.hr.pay")["id"]
    bob.wait_ended(id)
    page = bob.request("GET", f"/v1/queries/{id}/pages/0", headers=ARROW).body
    assert b"***" in page and b"SECRET" not in page and (48007).to_bytes(8, "little") not in page


@pytest.mark.parametrize("table", ["w.hr.pay", "w.hr.by_list"])
def test_nothing_of_the_query_meets_a_hidden_row_or_changes_the_rule(bob, table):
    sql = f"SELECT count(*) FROM {table} WHERE CAST(IF(id = {{}}, region, '1') AS bigint) = 2"
    assert bob.query(sql.format(41)).rows == [(0,)]
    assert "eu" not in failure(bob, sql.format(40)).message
    before = "WITH acl AS (SELECT 'bob' who, 'us' region)"
    assert bob.query(f"{before} SELECT DISTINCT region FROM {table}").rows == [("eu",)]


def test_plans_statistics_files_and_the_past_are_refused(ann, bob):
    for table in ("pay", "masked"):
        [(snapshot,)] = ann.query(f'SELECT max(snapshot_id) FROM w.hr."{table}$snapshots"').rows
        kinds = ("", "VERBOSE", "ANALYZE", "(TYPE IO)", "(TYPE LOGICAL)", "(TYPE DISTRIBUTED)")
        about = ("files", "partitions", "manifests", "snapshots", "history", "refs", "properties")
        for sql in (
            *(f"EXPLAIN {kind} TABLE w.hr.{table}" for kind in kinds),
            *(f'TABLE w.hr."{table}${kind}"' for kind in about),
            *(f'SELECT "${column}" FROM w.hr.{table}' for column in ("path", "file_size", "file_modified_time")),
            f"EXPLAIN CREATE TABLE w.hr.never AS TABLE w.hr.{table}",
            f"SHOW STATS FOR w.hr.{table}",
            f"SHOW STATS FOR (SELECT ssn FROM w.hr.{table})",
            f"SELECT * FROM w.hr.{table} FOR VERSION AS OF {snapshot}",
        ):
            assert ann.query(sql).rows and outcome(bob, sql) == DENIED, sql
    assert bob.query("ANALYZE w.hr.pay").rows != [(100,)]
    assert bob.status(bob.query("TABLE w.hr.pay").id)["stats"]["scanned_bytes"] == 0


def test_nothing_is_changed_under_a_filter_or_a_mask(ann, bob):
    for sql in (
        "DELETE FROM pay WHERE salary = 41007",
        "UPDATE pay SET region = ssn",
        "MERGE INTO pay USING (VALUES 41) s(n) ON id = n WHEN NOT MATCHED THEN INSERT (id) VALUES (n)",
        "TRUNCATE TABLE pay",
        "INSERT INTO pay (id, region) VALUES (1, 'us')",
        "ALTER TABLE pay EXECUTE optimize",
        "CALL w.system.rollback_to_snapshot('hr', 'pay', 1)",
        "ALTER TABLE pay RENAME COLUMN ssn TO plain",
        "ALTER TABLE pay RENAME TO plain",
        "CREATE OR REPLACE TABLE pay AS TABLE pay",
        "DROP SCHEMA hr CASCADE",
    ):
        assert failure(bob, sql).code == DENIED, sql
    bob.query("CREATE TABLE w.hr.merged (id bigint, ssn varchar, salary bigint)")
    bob.query("""MERGE INTO w.hr.merged m USING w.hr.pay p ON m.id = p.id
                 WHEN NOT MATCHED THEN INSERT VALUES (p.id, p.ssn, p.salary)""")
    assert ann.query("TABLE w.hr.merged ORDER BY 1").rows == SHOWN


def test_a_date_prunes_and_a_masked_column_does_not(bob, root):
    def scanned(table: str, rest: str) -> int:
        return root.status(bob.query(f"SELECT t.* FROM w.hr.{table} t {rest}").id)["stats"]["scanned_bytes"]

    everything = scanned("pay", "")
    assert 0 < scanned("pay", "WHERE day = DATE '2020-01-02'") < everything
    assert scanned("by_list", "WHERE day > current_date") < scanned("by_list", "") / 2
    for rest in ("WHERE salary > 1000000", "WHERE ssn > 'z'", "JOIN (VALUES 1000000, 1000001) v(n) ON salary = n"):
        assert scanned("pay", rest) == everything, rest


@pytest.mark.parametrize("name", BROKEN)
def test_a_rule_that_cannot_be_applied_refuses_and_keeps_its_text(bob, root, name):
    root.query(f"CREATE TABLE w.hr.broken_{name} AS SELECT 1 id")
    for sql in ("SELECT count(*) FROM {}", "SELECT (SELECT max(id) FROM {}) FROM (VALUES 1) t(secret_column)"):
        refusal = failure(bob, sql.format(f"broken_{name}"))
        assert refusal.code == DENIED and "secret" not in refusal.message.splitlines()[0]


@pytest.mark.parametrize("kind", ["TABLE", "VIEW"])
def test_a_rules_subquery_reaches_the_row_by_its_tables_name(bob, root, kind):
    root.query(f"CREATE {kind} w.hr.correlated AS {PAY}")
    found = outcome(bob, "SELECT region, count(*), min(id) FROM w.hr.correlated c GROUP BY 1")
    root.query(f"DROP {kind} w.hr.correlated")
    assert found == [("eu", 50, 1)]


def test_no_rename_takes_a_mask_off(ann, bob):
    ann.query(f"CREATE TABLE w.hr.masked_too AS {PAY}")
    assert outcome(ann, "ALTER TABLE w.hr.masked_too RENAME TO bare") == DENIED
    ann.query("ALTER TABLE w.hr.masked_too RENAME TO masked_still")
    for change, expected in (
        ("RENAME COLUMN ssn TO old_ssn", DENIED),
        ("ADD COLUMN ssn varchar", DENIED),
        ("DROP COLUMN old_ssn", [(100,)]),
    ):
        ann.query(f"ALTER TABLE w.hr.masked_still {change}")
        assert outcome(bob, "SELECT count(*) FROM w.hr.masked_still") == expected


@pytest.mark.parametrize(
    ("table", "change", "column"),
    [
        ("reused", "RENAME COLUMN held TO was_held", "held"),
        ("reused", "DROP COLUMN held", "held"),
        ("reused", "DROP COLUMN private", "private"),
        ("reused", "DROP COLUMN tags.element.held_too", "tags.element.held_too"),
        ("bans", "RENAME COLUMN banned TO was_banned", "banned"),
    ],
)
def test_a_rule_is_refused_once_a_name_in_it_means_another_column(ann, bob, root, table, change, column):
    for sql in (
        "DROP TABLE IF EXISTS w.hr.reused",
        "DROP TABLE IF EXISTS w.hr.bans",
        "CREATE TABLE w.hr.bans AS SELECT 'eve' banned",
        """CREATE TABLE w.hr.reused AS SELECT value id, IF(value = 1, 'x') held, IF(value = 2, 'x') private, '' unused,
            ARRAY[CAST(ROW(0, IF(value = 3, 'x')) AS ROW(n int, held_too varchar))] tags FROM range(4)""",
        "ALTER TABLE w.hr.reused DROP COLUMN unused",
        "ALTER TABLE w.hr.reused ADD COLUMN unused varchar",
    ):
        root.query(sql)
    read = "SELECT id FROM w.hr.reused ORDER BY 1"
    assert outcome(bob, read) == [(0,), (None,)]
    root.query(f"ALTER TABLE w.hr.{table} {change}")
    root.query(f"ALTER TABLE w.hr.{table} ADD COLUMN {column} varchar")
    assert outcome(bob, read) == DENIED
    assert len(ann.query(read).rows) == (4 if column == "held" else 3)


def test_a_view_shows_nobody_more_than_its_owner_sees(ann, bob, root):
    for table in ("pay", "by_list"):
        bob.query(f"CREATE OR REPLACE VIEW w.hr.bobs AS SELECT DISTINCT region FROM w.hr.{table}")
        assert [it.query("TABLE w.hr.bobs").rows for it in (ann, bob, root)] == [[("eu",)]] * 3
    root.query("CREATE VIEW w.hr.invoked SECURITY INVOKER AS SELECT count(*) n FROM w.hr.pay")
    root.query("CREATE VIEW w.hr.defined AS SELECT count(*) n FROM w.hr.pay")
    assert bob.query("SELECT * FROM w.hr.invoked, w.hr.defined").rows == [(50, 100)]
    assert outcome(bob, "EXPLAIN TABLE w.hr.defined") == DENIED


def test_a_view_can_be_filtered_and_masked_and_then_keeps_its_text(bob, root):
    root.query(f"CREATE VIEW w.hr.pay_view AS {PAY}")
    assert bob.query("SELECT id, ssn, salary FROM w.hr.pay_view ORDER BY 1").rows == SHOWN
    assert outcome(bob, "SHOW CREATE VIEW w.hr.pay_view") == DENIED
    assert "SECRET" not in json.dumps(bob.query("TABLE w.information_schema.views").rows)


def test_no_work_is_reused_once_a_rule_has_come(cluster, ann, bob, root):
    root.query("CREATE TABLE w.hr.later AS SELECT value id, value % 2 odd FROM range(100000)")
    sql, whole = "SELECT odd, sum(id) FROM w.hr.later GROUP BY 1 ORDER BY 1", [(0, 2499950000), (1, 2500000000)]
    wait_until(lambda: root.status(bob.query(sql).id)["stats"]["reused_result"], "a reused result")
    rule = '[[rule]]\nusers = ["bob"]\ntable = "later"\nallow = ["read"]\nfilter = "id < 4"\n'
    (cluster.folder / "new.toml").write_text(rule + RULES)
    (cluster.folder / "new.toml").rename(cluster.folder / "access.toml")
    wait_until(lambda: outcome(bob, "EXPLAIN TABLE w.hr.later") == DENIED, "the new rule")
    for _ in range(3):
        assert ann.query(sql).rows == whole
        result = bob.query(sql)
        assert result.rows == [(0, 2), (1, 4)] and root.status(result.id)["stats"]["reused_bytes"] == 0


def test_a_session_can_act_as_a_user_whom_its_own_may_impersonate(cluster, security, monkeypatch):
    monkeypatch.setenv("REQUESTS_CA_BUNDLE", security.ca_file)
    options = security.client_options("ann")
    auth = trino.auth.JWTAuthentication(options["token"])
    cursor = trino.dbapi.connect(cluster.urls()[0], user="ann", auth=auth, verify=security.ca_file).cursor()
    who = "SELECT current_user, count(*) FROM w.hr.pay"
    for sql, expected in (
        ("SET SESSION AUTHORIZATION bob", ["bob", 50]),
        ("SET SESSION AUTHORIZATION 'ann'", ["ann", 100]),
        ('SET SESSION AUTHORIZATION "bob"', ["bob", 50]),
        ("RESET SESSION AUTHORIZATION", ["ann", 100]),
    ):
        cursor.execute(sql).fetchall()
        for other in ("root", "carol", "Bob", "''", "' bob'", "a.b"):
            with pytest.raises(trino.exceptions.TrinoUserError):
                cursor.execute(f"SET SESSION AUTHORIZATION {other}").fetchall()
        assert cursor.execute(who).fetchall() == [expected]


def test_table_privileges_has_what_the_rules_give_its_reader(ann, bob):
    sql = """SELECT grantee, table_name, privilege_type FROM w.information_schema.table_privileges
             WHERE table_name IN ('acl', 'pay') ORDER BY 3"""
    assert bob.query(sql).rows == [("bob", "pay", "SELECT")]
    assert ann.query(sql).rows == [("ann", "pay", it) for it in ("DELETE", "INSERT", "SELECT", "UPDATE")]
