"""Access rules hold on every path to a table. `ann` is in finance, `bob` is not, and `root` is an admin."""

import json
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import Client, Cluster, QueryFailed, tpc, wait_until
from harness.cluster.security import Security

pytestmark = pytest.mark.xdist_group("access")

RULES = """
group = [{ name = "finance", users = ["ann"] }]

[[rule]]
groups = ["finance"]
catalog = "holdfast"
allow = ["read"]
hidden_columns = ["l_comment", "p_comment", "ps_comment", "n_comment", "r_comment", "o_clerk"]

[[rule]]
groups = ["finance"]
catalog = "local"
allow = ["read", "write"]

[[rule]]
catalog = "local"
schema = "bobs"
allow = ["read", "write"]

[[rule]]
catalog = "local"
schema = "joint"
table = "pay"
allow = ["read"]
hidden_columns = ["note"]

[[rule]]
catalog = "local"
schema = "joint"
allow = ["read", "write"]

[[rule]]
catalog = "local"
table = "forms"
allow = ["read", "write"]
hidden_columns = ["note"]
read_only_columns = ["approved"]

[[rule]]
catalog = "local"
table = "edits"
allow = ["read", "update"]
hidden_columns = ["note"]
read_only_columns = ["approved"]

[[rule]]
catalog = "local"
table = "erasures"
allow = ["read", "delete"]

[[rule]]
catalog = "local"
table = "inbox"
allow = ["write"]

[[rule]]
catalog = "local"
table = "shared_*"
allow = ["read"]
hidden_columns = ["s_phone"]

[[rule]]
table = "Sup*"
allow = []

[[rule]]
catalog = "holdfast"
table = "customer"
allow = ["read"]
only_columns = ["c_custkey", "c_nationkey"]

[[rule]]
catalog = "holdfast"
allow = ["read"]
"""


@pytest.fixture(scope="module")
def security(tmp_path_factory) -> Security:
    return Security(tmp_path_factory.mktemp("access"))


@pytest.fixture(scope="module")
def rules(tmp_path_factory) -> Path:
    file = tmp_path_factory.mktemp("rules") / "access.toml"
    file.write_text(RULES)
    return file


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, tpch, security, rules) -> Iterator[Cluster]:
    catalogs = [f"private={tpch}", f"local=warehouse:{tmp_path_factory.mktemp('warehouse')}"]
    options = security.cluster_options(access=rules, catalog=catalogs)
    with Cluster(tmp_path_factory.mktemp("cluster"), tpch, **options) as cluster:
        # The stable one passes each statement on, and its user with it.
        cluster.add_coordinator(stable=True)
        yield cluster.start(workers=1, **security.client_options())


def client_of(name: str):
    return pytest.fixture(lambda cluster, security: cluster.client(**security.client_options(name)), name=name)


_ann, _bob, _root = map(client_of, ("ann", "bob", "root"))


def refusal(client: Client, sql: str) -> QueryFailed | None:
    try:
        client.query(sql)
    except QueryFailed as error:
        return error
    return None


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT count(*) FROM supplier",
        'TABLE "SUPPLIER"',
        "TABLE supplements",
        "TABLE private.default.nation",
        "SELECT 1 WHERE EXISTS (TABLE holdfast.default.supplier)",
        "DESCRIBE supplier",
        "SHOW CREATE TABLE supplier",
        "EXPLAIN TABLE supplier",
        "EXPLAIN ANALYZE TABLE supplier",
        "EXPLAIN (TYPE VALIDATE) TABLE supplier",
        "EXECUTE IMMEDIATE 'TABLE supplier'",
        'TABLE "supplier$files"',
        'TABLE "customer$files"',
        *(f'TABLE "customer${kind}"' for kind in ("partitions", "manifests", "history", "refs", "properties")),
        'SELECT "$file_size", "$file_modified_time" FROM customer',
        "ANALYZE supplier",
        "SHOW STATS FOR supplier",
        "SHOW STATS FOR (SELECT c_phone FROM customer)",
        "EXPLAIN (TYPE IO) TABLE supplier",
        "SELECT * FROM customer FOR VERSION AS OF 1",
        "SELECT c_phone FROM customer",
        "SELECT count(*) FROM customer c WHERE c.C_PHONE LIKE '1%'",
        "SELECT c_custkey FROM customer ORDER BY c_phone",
        "SELECT count(*) FROM customer GROUP BY c_phone",
        "SELECT rank() OVER (ORDER BY c_acctbal) FROM customer",
        "SELECT b FROM customer t(a, b, c, d, e, f, g, h)",
        "SELECT 1 FROM customer JOIN (VALUES 'x') t(c_phone) USING (c_phone)",
        "SELECT 1 FROM customer NATURAL JOIN (VALUES 'x') t(c_phone)",
        "SELECT x FROM customer, UNNEST(split(c_phone, '-')) t(x)",
        "SELECT * REPLACE (c_phone AS c_custkey) FROM customer",
        # If the column were simply absent, this would mean the outer one.
        "SELECT (SELECT max(c_phone) FROM customer) FROM (VALUES 'x') t(c_phone)",
    ],
)
def test_what_a_rule_denies_is_refused(bob, sql):
    error = refusal(bob, sql)
    assert error and (error.http_status, error.code, error.retryable) == (403, "PERMISSION_DENIED", False)


def test_the_rest_is_read_as_ever(ann, bob, root, tpch_oracle):
    for query in tpc.queries("tpch").values():
        tpch_oracle.check(query, ann.query(query))
    for sql in (
        "TABLE customer",
        "SELECT c.* FROM customer c FULL JOIN nation ON c_nationkey = n_nationkey",
        "SELECT * FROM (SELECT DISTINCT * FROM customer) JOIN customer USING (c_custkey, c_nationkey)",
        "SELECT * FROM customer a FULL JOIN customer b USING (c_custkey, c_nationkey)",
        "SELECT c.* FROM (customer CROSS JOIN LATERAL (SELECT 1 WHERE c_custkey > 0) t(x)) c GROUP BY AUTO",
        "SELECT c.* FROM customer c LEFT JOIN UNNEST(ARRAY[c_custkey]) t(x) ON true",
        "SELECT * FROM customer TABLESAMPLE BERNOULLI (100) QUALIFY rank() OVER (PARTITION BY c_custkey) = 1",
    ):
        table = bob.query(sql).table
        assert (table.column_names[:2], len(table)) == (["c_custkey", "c_nationkey"], 15_000), sql
        assert len(table.column_names) <= 3
    assert root.query("SELECT count(s_comment) FROM private.default.supplier").rows == [(1000,)]


@pytest.mark.parametrize(
    ("sql", "secret"),
    [
        ("SHOW CATALOGS", "private"),
        ("TABLE system.metadata.catalogs", "private"),
        ("TABLE system.jdbc.schemas", "private"),
        ("SHOW TABLES", "supplier"),
        ("TABLE information_schema.tables", "supplier"),
        ("TABLE system.jdbc.tables", "supplier"),
        ("TABLE private.information_schema.tables", "nation"),
        ("TABLE information_schema.columns", "s_suppkey'"),
        ("TABLE information_schema.columns", "c_phone"),
        ("TABLE system.jdbc.columns", "c_phone"),
        ("DESCRIBE customer", "c_phone"),
        ("SHOW CREATE TABLE customer", "c_phone"),
        ("EXPLAIN TABLE customer", "c_phone"),
        ("EXPLAIN VERBOSE TABLE customer", "c_phone"),
        ("EXPLAIN ANALYZE TABLE customer", "c_phone"),
        ("SELECT c_phones_ FROM customer", "'c_phone'"),
        ("TABLE upplier", "supplier"),
        ("SHOW SCHEMAS FROM privat", "private"),
    ],
)
def test_no_listing_plan_or_hint_names_what_is_hidden(bob, root, sql, secret):
    def all_that_is_said(client: Client) -> str:
        try:
            result = client.query(sql)
        except QueryFailed as error:
            return error.message
        said = f"{result.rows} {json.dumps(client.request('GET', f'/v1/queries/{result.id}/profile').json())}"
        return said.replace("ps_suppkey", "")

    assert secret in all_that_is_said(root)
    assert secret not in all_that_is_said(bob)


def test_a_natural_join_does_not_name_the_hidden_column_that_it_would_compare(bob):
    error = refusal(bob, "SELECT 1 FROM customer a NATURAL JOIN customer b")
    assert error.code == "PERMISSION_DENIED" and "c_name" not in error.message


def codes(client: Client, statements: list[str]) -> list[str | None]:
    return [error and error.code for error in (refusal(client, sql) for sql in statements)]


def test_writing_needs_its_own_right_and_is_no_way_round_reading(ann, bob):
    ann.query("CREATE TABLE local.default.forms (id int, approved boolean, note varchar)")
    ann.query("CREATE TABLE local.default.anns AS SELECT 1 AS id")
    allowed = [
        "CREATE SCHEMA local.bobs",
        "CREATE TABLE local.bobs.mine AS TABLE customer",
        "INSERT INTO local.default.forms (id) VALUES 1",
    ]
    assert codes(bob, allowed) == [None] * len(allowed)
    assert bob.query("TABLE local.bobs.mine").table.column_names == ["c_custkey", "c_nationkey"]
    denied = [
        "CREATE SCHEMA local.other",
        "DROP SCHEMA local.default",
        "CREATE TABLE local.default.new (id int)",
        "CREATE TABLE IF NOT EXISTS local.default.anns (id int)",
        "CREATE TABLE local.bobs.copy AS TABLE supplier",
        "CREATE VIEW local.bobs.window AS TABLE supplier",
        "INSERT INTO local.bobs.mine SELECT s_suppkey, 1 FROM supplier",
        "INSERT INTO local.default.anns VALUES 2",
        "INSERT INTO local.default.forms VALUES (1, true, '')",
        'INSERT INTO local.default.forms (id, "APPROVED") VALUES (1, true)',
        "INSERT INTO local.default.forms (note) VALUES ''",
        "CREATE OR REPLACE TABLE local.default.forms AS SELECT 1 AS id",
        "DROP TABLE local.default.forms",
        "DROP TABLE IF EXISTS local.default.absent",
        "ALTER TABLE local.default.forms RENAME TO local.bobs.forms",
        "ALTER TABLE local.bobs.mine RENAME TO local.default.shared_mine",
        "EXPLAIN DROP TABLE local.default.anns",
    ]
    assert dict(zip(denied, codes(bob, denied), strict=True)) == dict.fromkeys(denied, "PERMISSION_DENIED")
    assert "note" not in refusal(bob, "INSERT INTO local.default.forms (nate) VALUES ''").message
    assert ann.query("TABLE local.default.forms").rows == [(1, None, None)]


def test_altering_needs_the_right_to_replace_the_table(ann, bob):
    statements = ["ALTER TABLE {} RENAME COLUMN note TO shown", "ALTER TABLE {} ADD COLUMN IF NOT EXISTS n int"]
    statements += ["ALTER TABLE {} SET PROPERTIES partitioning = ARRAY['id']", "COMMENT ON COLUMN {}.id IS ''"]
    ann.query("CREATE SCHEMA local.altered")
    for table in (f"local.altered.{name}" for name in ("edits", "erasures", "forms", "inbox", "shared_one")):
        ann.query(f"CREATE TABLE {table} (id, note) AS VALUES (1, 'secret')")
        assert codes(bob, [sql.format(table) for sql in statements]) == ["PERMISSION_DENIED"] * len(statements)
    assert codes(ann, [sql.format("local.altered.edits") for sql in statements]) == [None] * len(statements)


def test_like_and_cascade_reach_no_further_than_their_users_rights(ann, bob):
    bob.query("CREATE SCHEMA local.joint")
    ann.query("CREATE TABLE local.joint.pay (id int, note varchar) WITH (sorted_by = ARRAY['note'])")
    bob.query("CREATE TABLE local.joint.alike (LIKE local.joint.pay INCLUDING PROPERTIES)")
    assert "note" not in bob.query("SHOW CREATE TABLE local.joint.alike").rows[0][0]
    denied = ["CREATE TABLE local.joint.other (LIKE supplier)", "DROP SCHEMA local.joint CASCADE"]
    assert codes(bob, denied) == ["PERMISSION_DENIED"] * 2
    ann.query("DROP TABLE local.joint.pay")
    bob.query("DROP SCHEMA local.joint CASCADE")


def test_changing_rows_needs_its_own_right_or_that_to_replace_the_table(ann, bob):
    merge = "MERGE INTO {} USING (VALUES 5) s(k) ON id = k WHEN "
    statements = {
        "update": ["UPDATE {} SET id = 2", merge + "MATCHED THEN UPDATE SET id = 3"],
        "insert": [merge + "NOT MATCHED THEN INSERT (id) VALUES (k)"],
        "delete": ["DELETE FROM {} WHERE id = 9", merge + "MATCHED THEN DELETE", "TRUNCATE TABLE {}"],
        "replace": [
            f"ALTER TABLE {{}} EXECUTE {it}"
            for it in ("optimize", "optimize_manifests", "expire_snapshots", "remove_orphan_files")
        ],
    }
    ann.query("CREATE SCHEMA local.rights")
    for name, rights in {"edits": ["update"], "erasures": ["delete"], "forms": ["insert"], "inbox": []}.items():
        table = f"local.rights.{name}"
        ann.query(f"CREATE TABLE {table} (id, approved, note) AS VALUES (1, true, 'secret')")
        for right, forms in statements.items():
            expected = None if right in rights else "PERMISSION_DENIED"
            assert codes(bob, [sql.format(table) for sql in forms]) == [expected] * len(forms), (name, right)
    ends = [
        "approved = false",
        "note = ''",
        "id = length(note)",
        "id = 1 WHERE note = 'secret'",
        'id = length("$path")',
    ]
    denied = [f"UPDATE local.rights.edits SET {end}" for end in ends] + ["EXPLAIN UPDATE local.rights.edits SET id = 1"]
    denied.append("ALTER TABLE local.rights.erasures EXECUTE rollback_to_snapshot(1)")
    denied.append("CALL local.system.rollback_to_snapshot('RIGHTS', 'erasures', 1)")
    assert dict(zip(denied, codes(bob, denied), strict=True)) == dict.fromkeys(denied, "PERMISSION_DENIED")
    assert codes(bob, ['UPDATE local.rights.edits SET id = length("note$bytes")']) == ["COLUMN_NOT_FOUND"]
    assert ann.query("TABLE local.rights.edits").rows == [(2, True, "secret")]
    assert not any(codes(ann, [sql.format("local.rights.edits") for forms in statements.values() for sql in forms]))


def test_a_definition_has_neither_the_comment_nor_the_partitioning_of_a_hidden_column(ann, bob):
    table = "local.default.shared_phones"
    columns = "n int COMMENT 'plain', s_phone varchar NOT NULL COMMENT 'secret'"
    ann.query(f"CREATE TABLE {table} ({columns}) WITH (partitioning = ARRAY['bucket(s_phone, 2)', 'n'])")
    for sql in (f"SHOW CREATE TABLE {table}", f"DESCRIBE {table}", "TABLE local.information_schema.columns"):
        whole, shown = (str(client.query(sql).rows) for client in (ann, bob))
        assert "secret" in whole and "plain" in shown and "secret" not in shown and "s_phone" not in shown, sql


def test_a_view_reads_with_its_owners_rights_unless_it_says_otherwise(ann, bob, root):
    ann.query("CREATE VIEW local.default.shared_one AS SELECT s_suppkey, s_phone FROM supplier WHERE s_suppkey = 1")
    ann.query("CREATE VIEW local.default.shared_own SECURITY INVOKER AS SELECT s_suppkey FROM supplier")
    ann.query("CREATE VIEW local.default.unshared AS TABLE nation")
    root.query("CREATE VIEW local.default.shared_queries AS SELECT DISTINCT user FROM system.runtime.queries")
    assert bob.query("TABLE local.default.shared_one").rows == [(1,)]
    assert bob.query("TABLE local.default.shared_queries").rows == [("bob",)]
    denied = [
        "SELECT s_phone FROM local.default.shared_one",
        "SELECT 1 FROM local.default.shared_one, supplier",
        "TABLE local.default.shared_own",
        "TABLE local.default.unshared",
        "SHOW CREATE VIEW local.default.unshared",
    ]
    assert codes(bob, denied) == ["PERMISSION_DENIED"] * len(denied)
    assert "unshared" not in str(bob.query("TABLE local.information_schema.views").rows)


@pytest.mark.parametrize(
    "rows",
    [
        "WHERE s_suppkey % 1000 = 7",
        "WHERE CAST(s_suppkey AS varchar) || '' = '7' AND 7 / s_suppkey > 0",
        "JOIN (SELECT n_nationkey FROM nation WHERE n_name = 'PERU') ON s_suppkey = n_nationkey - 10",
        "JOIN (SELECT n_nationkey FROM nation WHERE n_name = 'PERU') ON s_suppkey * n_nationkey = 119",
        "WHERE s_suppkey IN (SELECT n_nationkey - 10 FROM nation WHERE n_name = 'PERU')",
        "WHERE NOT EXISTS (SELECT 1 FROM part WHERE p_partkey = s_suppkey AND p_partkey <> 7)",
        "EXCEPT SELECT s_suppkey, s_name FROM supplier WHERE s_suppkey <> 7",
        "CROSS JOIN UNNEST(ARRAY[s_suppkey, -1]) readers(reader) WHERE reader = 7",
        "GROUP BY 1, 2 HAVING sum(s_suppkey) = 7",
        "QUALIFY sum(s_suppkey) OVER (PARTITION BY s_suppkey, s_name) = 7",
        "WHERE s_suppkey >= 7 ORDER BY 1 LIMIT 1",
        "LEFT JOIN part ON p_partkey = s_suppkey AND p_partkey <> 7 WHERE p_partkey IS NULL",
        "WHERE s_suppkey = 7 OR s_suppkey IN (SELECT -p_partkey FROM part)",
        "WHERE s_suppkey = (SELECT min(p_partkey) + 6 FROM part)",
    ],
)
def test_no_error_tells_of_a_row_that_a_view_leaves_out(ann, bob, rows):
    view = "local.default.shared_seven"
    ann.query(f"CREATE OR REPLACE VIEW {view} AS SELECT s_suppkey, s_name FROM supplier {rows}")
    # It fails on any other row, and its message then has that row's name.
    probe = "CAST(replace(s_name, 'Supplier#000000007', '7') AS bigint)"
    for sql in (
        f"SELECT count(*) FROM {view} WHERE {probe} = 7",
        f"SELECT count(*) FROM {view} WHERE 7 / IF(s_suppkey = 7, 1, 0) = 7",
        f"SELECT count(*) FROM {view} WHERE CAST(s_suppkey AS tinyint) % 8 = 7",
        f"SELECT count(*) FROM {view} JOIN nation ON {probe} = n_nationkey",
        f"SELECT count(*) FROM {view} WHERE {probe} IN (SELECT n_nationkey FROM nation)",
        f"SELECT count(*) FROM nation WHERE n_nationkey IN (SELECT {probe} FROM {view})",
        f"SELECT sum({probe}) / 7 FROM {view}",
        f"SELECT count(*) FROM (SELECT 1 FROM {view} ORDER BY {probe} LIMIT 1)",
    ):
        assert bob.query(sql).rows == [(1,)], sql


def test_rules_change_without_a_restart_and_a_broken_file_changes_nothing(cluster, security, rules):
    bobs = [Client([url], **security.client_options("bob")) for url in cluster.urls()]
    rules.write_text(RULES.replace('["ann"]', '["ann", "bob"]'))
    wait_until(lambda: not any(refusal(bob, "TABLE supplier") for bob in bobs), "the grant", interval=0.2)
    rules.write_text("[[rule]]\nallow = ['everything']")
    for node in cluster.coordinators:
        wait_until(lambda node=node: "--access is ignored" in node.process.log.read_text(), "a complaint")
    assert not refusal(bobs[0], "TABLE supplier") and refusal(bobs[0], "TABLE private.default.nation")
    rules.write_text(RULES)
    wait_until(lambda: all(refusal(bob, "TABLE supplier") for bob in bobs), "the revocation", interval=0.2)


def test_no_error_names_a_folder_that_has_a_hidden_value(cluster_with_users, security, tables, write_table, tmp_path):
    for name in ("damaged", "cut"):
        (tables / name).mkdir()
        write_table(f"{name}/ssn=SECRET", "SELECT range id FROM range(10000)")
    (tables / "cut/ssn=SECRET/0.parquet").write_bytes(b"PAR1 and no more")
    with open(tables / "damaged/ssn=SECRET/0.parquet", "r+b") as file:
        file.write(b"PAR1" + bytes(64))
    (access := tmp_path / "access.toml").write_text("rule = [{ allow = ['read'], hidden_columns = ['ssn'] }]")
    cluster = cluster_with_users(coordinator={"access": access})
    root, bob = (cluster.client(token=security.tokens[name]) for name in ("root", "bob"))

    def message(client: Client, sql: str, **options) -> str:
        with pytest.raises(QueryFailed) as raised:
            client.query(sql, **options)
        return raised.value.message

    for table in ("damaged", "cut"):
        sql = f"SELECT sum(id) FROM {table}"
        assert "SECRET" in message(root, sql) and "SECRET" not in message(bob, sql, id=table)
    assert "SECRET" in root.status("damaged")["error"]["message"]
    assert "'x'" in message(bob, "SELECT CAST(IF(count(*) > 0, 'x') AS integer) FROM damaged")
