"""Where a rule does not reach a table's other names."""

import shutil
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.known_issues import happens, outcome, scene


@pytest.fixture
def clients(cluster_with_users, security, iceberg_rest, tmp_path):
    rules = "rule = [{ schema = 'other_names_*', table = 'pay', allow = [] }, { allow = ['read'] }]"
    (access := tmp_path / "access.toml").write_text(rules)
    cluster = cluster_with_users(coordinator={"access": access, "catalog": f"lake={iceberg_rest.url}"})
    return [cluster.client(token=security.tokens[name]) for name in ("root", "bob")]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/security-shared-files-in-one-server.md")
def test_an_imported_file_stays_under_the_rule_for_its_table(clients, iceberg_rest):
    with scene():
        (_, bob), other, rows = clients, iceberg_rest.pyiceberg(), pa.table({"salary": [9]})
        other.create_namespace(schema := "other_names_imported")
        tables = [other.create_table(f"{schema}.{name}", rows.schema) for name in ("pay", "open")]
        pq.write_table(rows, file := iceberg_rest.warehouse / schema / "pay/0.parquet")
        for table in tables:
            table.add_files([f"file://{file}"])
        assert outcome(bob, f"TABLE lake.{schema}.pay") == "PERMISSION_DENIED"

    assert outcome(bob, f"TABLE lake.{schema}.open") != [(9,)]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/security-unlisted-table-is-published-by-a-rename.md"
)
def test_a_table_that_no_rule_allows_stays_closed_when_it_is_moved(cluster_with_users, security, tmp_path):
    with scene():
        (access := tmp_path / "access.toml").write_text("rule = [{ table = 'open', allow = ['read'] }]")
        cluster = cluster_with_users(coordinator={"access": access, "catalog": f"w=warehouse:{tmp_path}/w"})
        root, bob = (cluster.client(token=security.tokens[name]) for name in ("root", "bob"))
        root.query("CREATE TABLE w.default.pay AS SELECT 1 id")
        assert outcome(bob, "TABLE w.default.pay") == "PERMISSION_DENIED"
        root.query("ALTER TABLE w.default.pay RENAME TO open")

    assert outcome(bob, "TABLE w.default.open") != [(1,)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/security-listed-though-denied-by-a-link.md")
def test_a_table_that_is_denied_in_a_folder_is_not_listed_by_its_server(
    cluster_with_users, security, iceberg_rest, tmp_path
):
    with scene():
        other, schema = iceberg_rest.pyiceberg(), "other_names_listed"
        other.create_namespace(schema)
        other.create_table(f"{schema}.pay", pa.schema({"salary": pa.int64()}))
        rules = "rule = [{ catalog = 'raw', allow = [] }, { allow = ['read'] }]"
        (access := tmp_path / "access.toml").write_text(rules)
        catalogs = [f"lake={iceberg_rest.url}", f"raw={iceberg_rest.warehouse / schema}"]
        cluster = cluster_with_users(coordinator={"access": access, "catalog": catalogs})
        bob = cluster.client(token=security.tokens["bob"])
        assert outcome(bob, f"TABLE lake.{schema}.pay") == "PERMISSION_DENIED"

    assert bob.query(f"SHOW TABLES FROM lake.{schema}").rows == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/security-rename-opens-a-second-name.md")
def test_a_folder_stays_under_the_rule_for_a_servers_table_that_was_renamed(clients, iceberg_rest, tables):
    with scene():
        (root, bob), schema = clients, "lake.other_names_renamed"
        root.query(f"CREATE SCHEMA {schema}")
        root.query(f"CREATE TABLE {schema}.pay AS SELECT 9 salary")
        [(file,)] = root.query(f'SELECT "$path" FROM {schema}.pay').rows
        root.query(f"ALTER TABLE {schema}.pay RENAME TO wages")
        (tables / "raw").symlink_to(Path(file.removeprefix("file:").removeprefix("//")).parent)
        assert outcome(bob, f"TABLE {schema}.wages") == "PERMISSION_DENIED"
        assert root.query("TABLE raw").rows == [(9,)]

    assert outcome(bob, "TABLE raw") == "PERMISSION_DENIED"


@pytest.fixture
def hiding(cluster_with_users, security, tmp_path):
    (access := tmp_path / "access.toml").write_text("rule = [{ allow = ['read'], hidden_columns = ['ssn'] }]")
    cluster = cluster_with_users(coordinator={"access": access})
    return cluster, cluster.client(token=security.tokens["bob"])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/security-column-is-renamed-file-by-file.md")
def test_a_column_that_is_renamed_file_by_file_stays_hidden(hiding, tables):
    with scene():
        (_, bob), people = hiding, tables / "people"
        people.mkdir()
        for file, column in enumerate(("ssn", "tax_id")):
            pq.write_table(pa.table({"id": [1], column: ["secret"], "city": ["Oslo"]}), people / f"{file}.parquet")
            assert bob.query("SELECT city FROM people").rows
        (people / "0.parquet").unlink()

    assert outcome(bob, "TABLE people") == [(1, "Oslo")]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/growth-bindings-of-vanished-tables.md")
def test_the_bindings_of_a_folder_that_is_overwritten_do_not_pile_up(hiding, tables):
    with scene():
        (cluster, bob), export = hiding, tables / "export"
        for _ in range(8):
            shutil.rmtree(export, ignore_errors=True)
            export.mkdir()
            pq.write_table(pa.table({"id": [1]}), export / "0.parquet")
            assert bob.query("TABLE export").rows == [(1,)]
        cluster.add_coordinator()

    assert happens(lambda: len(list(cluster.folder.glob("ledger/binding/[0-9a-f]*"))) < 8, 3)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/security-thinned-name-is-forgotten.md")
def test_a_later_rule_follows_one_of_many_renamed_columns(hiding, write_table, tables, tmp_path):
    with scene():
        _, bob = hiding
        for prefix in ("old", "new"):
            shutil.rmtree(tables / "wide", ignore_errors=True)
            write_table("wide", "SELECT 1 id, " + ", ".join(f"'x' {prefix}_{it:03}" for it in range(200)))
            assert bob.query("SELECT id FROM wide").rows == [(1,)]
        rules = "{ table = 'marker', allow = [] }, { allow = ['read'], hidden_columns = ['old_199'] }"
        (tmp_path / "access.toml").write_text(f"rule = [{rules}]")
        assert happens(lambda: outcome(bob, "TABLE marker") == "PERMISSION_DENIED", 30)

    assert outcome(bob, "SELECT new_199 FROM wide") == "PERMISSION_DENIED"


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/security-unlisted-table-is-published-by-a-rename.md"
)
def test_a_folder_of_a_denied_catalog_stays_closed_in_another(
    cluster_with_users, security, tables, write_table, tmp_path
):
    with scene():
        write_table("pay", "SELECT 1 id")
        (public := tmp_path / "public").mkdir()
        rules = "rule = [{ catalog = 'holdfast', allow = [] }, { catalog = 'public', allow = ['read'] }]"
        (access := tmp_path / "access.toml").write_text(rules)
        cluster = cluster_with_users(coordinator={"access": access, "catalog": f"public={public}"})
        root, bob = (cluster.client(token=security.tokens[name]) for name in ("root", "bob"))
        assert (outcome(root, "TABLE pay"), outcome(bob, "TABLE pay")) == ([(1,)], "PERMISSION_DENIED")
        (tables / "pay").rename(public / "pay")

    assert outcome(bob, "TABLE public.default.pay") != [(1,)]
