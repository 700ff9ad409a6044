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
    options = security.cluster_options(access=rules, catalog=[f"private={tpch}"])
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
