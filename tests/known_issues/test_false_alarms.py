"""Restricted readers are refused, though no name has changed its meaning."""

import pytest

from harness.known_issues import outcome, scene

BUG = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/security-false-alarms-of-rebuilds.md")
NARROW, WIDE = "SELECT 1 id, 'eu' region", "SELECT 1 id, 'a@b' email, 'eu' region"


@pytest.fixture
def start(cluster_with_users, security, tmp_path):
    def start(more: str = ""):
        (access := tmp_path / "access.toml").write_text(
            f"""rule = [{{ table = "people*", allow = ["read"], filter = "region = 'eu'"{more} }}]"""
        )
        cluster = cluster_with_users(coordinator={"access": access, "catalog": f"w=warehouse:{tmp_path}/warehouse"})
        root, bob = (cluster.client(token=security.tokens[name]) for name in ("root", "bob"))

        def read_after(*statements: str):
            for sql in statements:
                root.query(sql, catalog="w", schema="default")
            return outcome(bob, "SELECT id FROM w.default.people")

        return read_after

    return start


@BUG
def test_an_accepted_column_can_be_dropped(start):
    read_after = start(', reused_names = ["email"]')
    with scene():
        assert read_after(f"CREATE TABLE people AS {NARROW}") == [(1,)]
        assert read_after(f"CREATE OR REPLACE TABLE people AS {WIDE}") == [(1,)]
    assert read_after("ALTER TABLE people DROP COLUMN email") == [(1,)]


@BUG
def test_taking_a_new_column_back_ends_its_false_alarm(start):
    read_after = start()
    with scene():
        assert read_after(f"CREATE TABLE people AS {NARROW}") == [(1,)]
    assert read_after(*(f"CREATE OR REPLACE TABLE people AS {it}" for it in (WIDE, NARROW))) == [(1,)]


@BUG
def test_a_column_that_one_build_left_out_can_come_back(start):
    read_after = start()
    with scene():
        assert read_after(f"CREATE TABLE people AS {WIDE}") == [(1,)]
        assert read_after(f"CREATE OR REPLACE TABLE people AS {NARROW}") == [(1,)]
    assert read_after(f"CREATE OR REPLACE TABLE people AS {WIDE}") == [(1,)]
