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


def test_a_link_leads_round_no_rule_on_a_table_that_is_made_of_links(start, tables, tmp_path):
    (moved := tmp_path / "disk" / "moved").parent.mkdir()
    (tables / "secret").rename(moved)
    root, bob = start(DENYING, f"disk={moved.parent}")
    links = {"secret/day=1": moved, "a/day=1": "../secret/day=1", "b/0.parquet": "../a/day=1/0.parquet"}
    for link, target in (links | {"c/day=1": moved}).items():
        (tables / link).parent.mkdir()
        (tables / link).symlink_to(target)
    assert_denied(root, bob, "a", "b", "c", "disk.default.moved")


def test_no_error_or_listing_tells_more_under_a_second_name(start, tables, tmp_path):
    root, bob = start(DENYING, f"folders={tmp_path}/warehouse/default")
    for link, target in {"a": "secret", "b": "people", "c": next(tmp_path.glob("warehouse/*/pay-*"))}.items():
        (tables / link).symlink_to(target)
    for name in ("secret", "people"):
        (tables / name / "SECRET.parquet").write_bytes(b"PAR1, and its writer is still at it")

    for name in ("a", "b"):
        assert "SECRET" in failure(root, f"TABLE {name}").message
        assert "SECRET" not in failure(bob, f"TABLE {name}").message
    assert failure(bob, "SELECT * FROM c FOR TIMESTAMP AS OF DATE '2000-01-01'").code == "PERMISSION_DENIED"
    assert bob.query("SHOW TABLES").rows == [("b",), ("open",), ("people",)]
    assert [name.split("-")[0] for (name,) in bob.query("SHOW TABLES FROM folders.default").rows] == ["rates"]


def test_a_rule_on_a_second_name_holds_for_writes(start, tables, tmp_path):
    _, bob = start("{ catalog = 'holdfast', table = 'closed', allow = [] }, { allow = ['read', 'write'] }")
    (tables / "closed").symlink_to(next(tmp_path.glob("warehouse/*/pay-*")))
    for sql in (
        "INSERT INTO {} VALUES 2",
        "CREATE OR REPLACE TABLE {} AS SELECT 3 id",
        "ALTER TABLE {} RENAME TO mine",
    ):
        assert failure(bob, sql.format("local.default.pay")).code == "PERMISSION_DENIED"
        bob.query(sql.format("local.default.rates"))
    assert failure(bob, "DROP TABLE local.default.pay").code == "PERMISSION_DENIED"
    bob.query("DROP TABLE local.default.mine")


def test_the_files_of_a_dropped_table_stay_denied(start, tmp_path):
    root, bob = start(DENYING, f"folders={tmp_path}/warehouse/default")
    by_folder = next(tmp_path.glob("warehouse/*/pay-*")).name
    root.query("DROP TABLE local.default.pay")
    assert_denied(root, bob, f'folders.default."{by_folder}"')
    assert (by_folder,) not in bob.query("SHOW TABLES FROM folders.default").rows


def test_a_folder_that_cannot_be_read_stops_only_those_whose_rights_depend_on_it(start, security, tables, tmp_path):
    rules = "{ users = ['ann'], catalog = 'other', table = 'x', allow = [] }," + DENYING
    root, bob = start(rules, f"other={tmp_path}/other")
    # A loop of links stops even a node that may read every folder.
    (tmp_path / "other").symlink_to("other")
    for client in (root, bob):
        assert client.query("SELECT id FROM open").rows == client.query("TABLE local.default.rates").rows == [(1,)]
    as_ann = {"Authorization": f"Bearer {security.tokens['ann']}"}
    refusal = bob.request("PUT", "/v1/queries/q", {"sql": "TABLE open"}, headers=as_ann)
    assert refusal.status == 503 and b"the catalog other" in refusal.body


def test_a_link_that_no_reader_follows_changes_nothing(start, tables):
    _, bob = start(DENYING)
    (tables / "open" / "_source").symlink_to("../secret")
    (tables / "people" / "loop").symlink_to("loop")
    (tables / "a\tb").symlink_to("nowhere")
    assert bob.query("SELECT id FROM open").rows == [(1,)]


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


def test_a_folder_or_another_url_leads_round_no_rule_on_a_table_of_a_server(start, iceberg_rest, tables):
    rules = """{ catalog = 'lake', schema = 'linked', table = 'pay*', allow = [] },
        { catalog = 'lake', schema = 'linked', table = 'masked', allow = ['read'], masks = { id = '0' } },
        { allow = ['read'] }"""
    # An empty option makes it another URL, as a second name of the server's host would.
    root, bob = start(rules, f"lake={iceberg_rest.url}", f"again={iceberg_rest.url}?warehouse=")
    root.query("CREATE SCHEMA lake.linked")
    # Each is made after the server has been asked about the one before.
    for number, (name, rows) in enumerate([("rates", [(1,)]), ("pay", None), ("pay", None), ("masked", [(0,)])]):
        root.query(f"DROP TABLE IF EXISTS lake.linked.{name}")
        root.query(f"CREATE TABLE lake.linked.{name} AS SELECT 1 id")
        [(file,)] = root.query(f'SELECT file_path FROM lake.linked."{name}$files"').rows
        (tables / f"copy{number}").symlink_to(file.removeprefix("file:").split("/data/")[0])
        for table in (f"again.linked.{name}", f"copy{number}"):
            if rows:
                assert bob.query(f"TABLE {table}").rows == rows
            else:
                assert_denied(root, bob, table)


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


def test_a_table_that_is_denied_by_a_link_within_it_is_not_listed(start, tables):
    (tables / "sample").mkdir()
    (tables / "sample/0.parquet").symlink_to(tables / "secret/0.parquet")
    root, bob = start(DENYING)
    assert_denied(root, bob, "sample")
    assert bob.query("SHOW TABLES").rows == [("open",), ("people",)]


def test_a_table_that_is_registered_again_in_its_server_keeps_its_rule(start, iceberg_rest):
    rules = "{ schema = 'registered', table = 'pay', allow = [] }, { allow = ['read'] }"
    (root, bob), other = start(rules, f"lake={iceberg_rest.url}"), iceberg_rest.pyiceberg()
    root.query("CREATE SCHEMA lake.registered")
    root.query("CREATE TABLE lake.registered.pay AS SELECT 1 id")
    other.register_table("registered.again", other.load_table("registered.pay").metadata_location)
    assert_denied(root, bob, "lake.registered.pay", "lake.registered.again")
