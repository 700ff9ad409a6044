"""Where a rule does not reach a table's other names."""

import shutil

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.known_issues import happens, outcome, scene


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


@pytest.fixture
def hiding(cluster_with_users, security, tmp_path):
    (access := tmp_path / "access.toml").write_text("rule = [{ allow = ['read'], hidden_columns = ['ssn'] }]")
    cluster = cluster_with_users(coordinator={"access": access})
    return cluster, cluster.client(token=security.tokens["bob"])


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/security-files-shared-outside-a-folder.md")
def test_a_file_that_two_tables_have_imported_stays_under_the_rule_for_either(
    cluster_with_users, security, iceberg_rest, tmp_path
):
    with scene():
        other, rows = iceberg_rest.pyiceberg(), pa.table({"salary": [9]})
        other.create_namespace(schema := "other_names_imported")
        pq.write_table(rows, file := tmp_path / "0.parquet")
        for name in ("pay", "open"):
            other.create_table(f"{schema}.{name}", rows.schema).add_files([f"file://{file}"])
        rules = f"rule = [{{ schema = '{schema}', table = 'pay', allow = [] }}, {{ allow = ['read'] }}]"
        (access := tmp_path / "access.toml").write_text(rules)
        cluster = cluster_with_users(coordinator={"access": access, "catalog": f"lake={iceberg_rest.url}"})
        bob = cluster.client(token=security.tokens["bob"])
        assert outcome(bob, f"TABLE lake.{schema}.pay") == "PERMISSION_DENIED"

    assert outcome(bob, f"TABLE lake.{schema}.open") != [(9,)]
