"""A table is under the rules for all its names, and nobody gains a right by another's. `bob` is no admin."""

import hashlib
from collections.abc import Callable

import pytest

from harness import Client, QueryFailed

DENYING = """
    { catalog = "holdfast", table = "secret", allow = [] },
    { catalog = "holdfast", table = "people", allow = ["read"], hidden_columns = ["ssn"] },
    { catalog = "local", table = "pay", allow = [] },
    { catalog = "local", table = "rates", allow = ["read"] },
    { allow = ["read", "write"] },
"""


@pytest.fixture
def start(cluster_with_users, security, write_table, tmp_path) -> Callable[..., tuple[Client, Client]]:
    """Takes the rules and more catalogs, and gives the clients of `root` and `bob`."""
    for name in ("secret", "people", "open"):
        write_table(name, "SELECT 1 id, 'SECRET' ssn")

    def start(rules: str, *catalogs: str) -> tuple[Client, Client]:
        (access := tmp_path / "access.toml").write_text(f"rule = [{rules}]")
        settings = {"access": access, "catalog": [f"local=warehouse:{tmp_path}/warehouse", *catalogs]}
        cluster = cluster_with_users(coordinator=settings)
        root, bob = (cluster.client(token=security.tokens[name]) for name in ("root", "bob"))
        for name in ("pay", "rates"):
            root.query(f"CREATE TABLE local.default.{name} AS SELECT 1 id")
        return root, bob

    return start


def failure(client: Client, sql: str) -> QueryFailed:
    with pytest.raises(QueryFailed) as raised:
        client.query(sql)
    return raised.value


def assert_denied(root: Client, bob: Client, *tables: str) -> None:
    for table in tables:
        assert root.query(f"SELECT count(*) FROM {table}").rows[0][0] > 0
        assert failure(bob, f"SELECT count(*) FROM {table}").code == "PERMISSION_DENIED", table


def test_a_symbolic_link_leads_round_no_rule(start, tables, tmp_path):
    root, bob = start(DENYING)
    for link, target in {
        "a": "secret",
        "b": "people",
        "c": "open",
        "d": next(tmp_path.glob("warehouse/*/pay-*")),
    }.items():
        (tables / link).symlink_to(target)
    for folder, link, target in [("e", "0.parquet", "../secret/0.parquet"), ("f", "day=1", "../a")]:
        (tables / folder).mkdir()
        (tables / folder / link).symlink_to(target)

    assert_denied(root, bob, "a", "d", '"d$files"', "e", "f")
    assert bob.query("TABLE b").rows == [(1,)] and bob.query("TABLE c").rows == [(1, "SECRET")]
    root.query("CREATE VIEW local.default.v AS SELECT id FROM a")
    assert bob.query("TABLE local.default.v").rows == [(1,)]
    assert failure(bob, "EXPLAIN TABLE local.default.v").code == "PERMISSION_DENIED"


def test_a_link_gives_no_right_to_its_target_and_a_rule_against_one_holds_for_all(start, tables, tmp_path):
    root, bob = start("{ table = 'closed', allow = [] }, { table = 'o*', allow = ['read'] }")
    (tables / "people").rename(tmp_path / "outside")
    links = {"o1": "secret", "closed": tmp_path / "outside", "o2": tmp_path / "outside", "unnamed": "open"}
    for link, target in links.items():
        (tables / link).symlink_to(target)
    assert_denied(root, bob, "o1", "o2")
    assert bob.query("SELECT id FROM open").rows == [(1,)]


def test_a_second_catalog_of_the_same_files_leads_round_no_rule(start, tables, tmp_path):
    warehouse = tmp_path / "warehouse"
    root, bob = start(DENYING, f"again={tables}/", f"twin=warehouse:{warehouse}", f"folders={warehouse}/default")
    by_folder = next(warehouse.glob("*/pay-*")).name

    assert_denied(root, bob, "again.default.secret", "twin.default.pay", f'folders.default."{by_folder}"')
    assert bob.query("TABLE again.default.people").rows == [(1,)]
    assert bob.query("SHOW TABLES FROM twin.default").rows == [("rates",)]
    for sql in ("DROP TABLE twin.default.rates", "ALTER TABLE twin.default.pay RENAME TO mine"):
        assert failure(bob, sql).code == "PERMISSION_DENIED"


def test_a_catalog_that_no_rule_names_takes_nothing_from_its_twin(start, tables):
    root, bob = start("{ catalog = 'again', allow = ['read'] }, { allow = [] }", f"again={tables}")
    assert bob.query("SELECT id FROM again.default.open").rows == [(1,)]
    assert_denied(root, bob, "open")


def test_one_rest_catalog_under_two_names_leads_round_no_rule(start, iceberg_rest):
    rules = "{ catalog = 'lake', schema = 'twins', table = 'pay', allow = [] }, { allow = ['read', 'write'] }"
    root, bob = start(rules, f"lake={iceberg_rest.url}", f"narrow={iceberg_rest.url}/?namespace=twins")
    root.query("CREATE SCHEMA lake.twins")
    for name in ("pay", "rates"):
        root.query(f"CREATE TABLE lake.twins.{name} AS SELECT 1 id")
    assert_denied(root, bob, "narrow.default.pay")
    assert bob.query("TABLE narrow.default.rates").rows == [(1,)]


def test_a_view_has_no_rights_of_an_admin_who_shares_its_owners_name(start, security):
    security.add_to_users_file(
        f"[[user]]\nname = 'bob'\ntoken_sha256 = '{hashlib.sha256(b'spare').hexdigest()}'\nadmin = true"
    )
    root, bob = start(DENYING)
    # For bob, `ssn` is the outer column, since `*` leaves the hidden one out.
    bob.query("""CREATE VIEW local.default.v AS
        SELECT (SELECT max(ssn || CAST(id AS varchar)) FROM (SELECT * FROM people)) x
        FROM (VALUES VARCHAR 'my ') t(ssn)""")
    assert root.query("TABLE local.default.v").rows == [("my 1",)]
