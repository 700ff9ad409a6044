"""A rebuild in which no name changes its meaning does not lock filtered readers out."""

import pytest

from harness.known_issues import outcome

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


def test_an_accepted_column_can_be_dropped(start):
    read_after = start(', reused_names = ["email"]')
    assert read_after(f"CREATE TABLE people AS {NARROW}") == [(1,)]
    assert read_after(f"CREATE OR REPLACE TABLE people AS {WIDE}") == [(1,)]
    assert read_after("ALTER TABLE people DROP COLUMN email") == [(1,)]


def test_a_column_that_one_build_left_out_can_come_back(start):
    read_after = start()
    assert read_after(f"CREATE TABLE people AS {WIDE}") == [(1,)]
    assert read_after(f"CREATE OR REPLACE TABLE people AS {NARROW}") == [(1,)]
    assert read_after(f"CREATE OR REPLACE TABLE people AS {WIDE}") == [(1,)]


def test_a_column_that_comes_back_elsewhere_may_be_the_filtered_one(start):
    read_after = start()
    assert read_after("CREATE TABLE people AS SELECT 'a@b' email, 1 id, 'eu' region") == [(1,)]
    assert read_after(f"CREATE OR REPLACE TABLE people AS {NARROW}") == [(1,)]
    assert read_after(f"CREATE OR REPLACE TABLE people AS {WIDE}") == "PERMISSION_DENIED"
