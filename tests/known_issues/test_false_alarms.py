"""Restricted readers are refused, though no name has changed its meaning."""

import pytest

from harness import wait_until
from harness.known_issues import outcome, scene
from tests.test_files_and_rules import write_day
from tests.test_reach_of_rules import BOTH, MASK, US
from tests.test_rebuilds_and_filters import NARROW, WIDE, start  # noqa: F401

BUG = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/security-false-alarms-of-rebuilds.md")


@BUG
def test_taking_a_new_column_back_ends_its_false_alarm(start):  # noqa: F811
    read_after = start()
    with scene():
        assert read_after(f"CREATE TABLE people AS {NARROW}") == [(1,)]
    assert read_after(*(f"CREATE OR REPLACE TABLE people AS {it}" for it in (WIDE, NARROW))) == [(1,)]


@BUG
def test_a_rename_that_the_list_of_columns_was_prepared_for_hides_nothing(cluster_with_users, security, tmp_path):
    def list_columns(*names: str) -> None:
        rules = f"{{ table = 'listing_{len(names)}', allow = [] }}, {{ allow = ['read'], only_columns = {[*names]} }}"
        (tmp_path / "access.toml").write_text(f"rule = [{rules}]")

    with scene():
        list_columns("id", "town", "city")
        settings = {"access": tmp_path / "access.toml", "catalog": f"w=warehouse:{tmp_path}/w"}
        cluster = cluster_with_users(coordinator=settings)
        root, bob = (cluster.client(token=security.tokens[name]) for name in ("root", "bob"))
        root.query("CREATE TABLE w.default.t AS SELECT 1 id, 'Oslo' town")
        assert outcome(bob, "TABLE w.default.t") == [(1, "Oslo")]
        root.query("ALTER TABLE w.default.t RENAME COLUMN town TO city")
        list_columns("id", "city")
        wait_until(lambda: outcome(bob, "TABLE w.default.listing_2") == "PERMISSION_DENIED", "the edit")
    assert outcome(bob, "TABLE w.default.t") == [(1, "Oslo")]


@BUG
def test_two_columns_can_change_places(start):  # noqa: F811
    read_after = start()
    with scene():
        assert read_after(f"CREATE TABLE people AS {WIDE}") == [(1,)]
    swapped = "CREATE TABLE people AS SELECT 1 id, 'eu' region, 'a@b' email"
    assert read_after("DROP TABLE people", swapped) == [(1,)]


@BUG
def test_two_tables_that_are_loaded_under_one_name_share_no_past(cluster_with_users, security, tmp_path):
    with scene():
        (access := tmp_path / "access.toml").write_text("rule = [{ allow = ['read'], hidden_columns = ['ssn'] }]")
        cluster = cluster_with_users(coordinator={"access": access, "catalog": f"w=warehouse:{tmp_path}/w"})
        root, bob = (cluster.client(token=security.tokens[name]) for name in ("root", "bob"))
        for table, column in [("people", "'secret' ssn"), ("orders", "'tea' product")]:
            root.query(f"CREATE TABLE w.default.stage AS SELECT 1 id, {column}")
            root.query(f"ALTER TABLE w.default.stage RENAME TO {table}")
    assert outcome(bob, "TABLE w.default.orders") == [(1, "tea")]


@BUG
def test_a_column_that_went_before_the_view_was_made_is_no_change(cluster_with_users, security, tmp_path):
    with scene():
        (access := tmp_path / "access.toml").write_text(f"rule = [{MASK}]")
        cluster = cluster_with_users(coordinator={"access": access, "catalog": f"w=warehouse:{tmp_path}/w"})
        root, bob = (cluster.client(token=security.tokens[name]) for name in ("root", "bob"))
        view = "CREATE VIEW v AS SELECT * FROM eu UNION ALL SELECT * FROM us"
        for sql in US, "CREATE TABLE eu AS SELECT 1 id, 5 junk, 'a@x' email", "ALTER TABLE eu DROP COLUMN junk", view:
            root.query(sql, catalog="w")
    assert outcome(bob, "TABLE w.default.v ORDER BY 1") == BOTH


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/security-false-alarms-of-files.md")
def test_a_column_that_only_other_sparse_files_have_is_shown(cluster_with_users, security, tables, tmp_path):
    with scene():
        for day, column in enumerate(("email", "url", "email"), 1):
            write_day(tables / "events", day, **{column: "x"})
        (access := tmp_path / "access.toml").write_text("rule = [{ allow = ['read'], hidden_columns = ['email'] }]")
        bob = cluster_with_users(coordinator={"access": access}).client(token=security.tokens["bob"])
    assert outcome(bob, "SELECT count(url) FROM events") == [(1,)]
