"""What the rules remember of a table through rebuilds by dbt, and what they forget."""

import pytest

from harness import wait_until
from harness.known_issues import outcome
from harness.system.files import matches

NO_TEMPORARIES = '{ table = "*__dbt_*", allow = [] },'
HIDING = '{ table = "people*", allow = ["read"], hidden_columns = ["ssn"] },'
OTHERS = '{ table = "secret", allow = [] }, { allow = ["read"] }'


@pytest.fixture
def start(cluster_with_users, security, tmp_path):
    def start(rules: str):
        (tmp_path / "access.toml").write_text(f"rule = [{rules}]")
        cluster = cluster_with_users(
            coordinator={"access": tmp_path / "access.toml", "catalog": f"w=warehouse:{tmp_path}/w"}
        )
        root, bob = (cluster.client(token=security.tokens[name]) for name in ("root", "bob"))
        return lambda sql: root.query(sql, catalog="w"), lambda sql: outcome(bob, sql, catalog="w")

    return start


def dbt(run, name: str, before_the_drop=lambda: None) -> None:
    run(f"CREATE TABLE {name}__dbt_tmp AS SELECT 1 id, 'secret' ssn")
    run(f"ALTER TABLE IF EXISTS {name} RENAME TO {name}__dbt_backup")
    run(f"ALTER TABLE {name}__dbt_tmp RENAME TO {name}")
    before_the_drop()
    run(f"DROP TABLE IF EXISTS {name}__dbt_backup")


def rename_a_model(run, bob) -> None:
    dbt(run, "people")
    run("ALTER TABLE people RENAME TO staff")


def test_a_renamed_model_keeps_its_hidden_column_through_the_next_build(start):
    run, bob = start(NO_TEMPORARIES + HIDING + OTHERS)
    rename_a_model(run, bob)
    assert bob("SELECT ssn FROM staff") == "PERMISSION_DENIED"
    dbt(run, "staff")
    assert bob("TABLE staff") == [(1,)]


def test_a_rule_that_was_briefly_mistyped_holds_again(start, tmp_path):
    run, bob = start(HIDING + OTHERS)
    rename_a_model(run, bob)
    dbt(run, "staff")
    assert bob("TABLE staff") == [(1,)]
    (access := tmp_path / "access.toml").write_text(f"rule = [{HIDING.replace('people', 'peeple')}{OTHERS}]")
    wait_until(lambda: bob("TABLE staff") == [(1, "secret")], "the slip")
    access.write_text(f'rule = [{{ table = "marker", allow = [] }}, {HIDING}{OTHERS}]')
    wait_until(lambda: bob("TABLE marker") == "PERMISSION_DENIED", "the edit")
    assert bob("TABLE staff") == [(1,)]


def test_the_bindings_of_earlier_builds_are_forgotten(start, tmp_path):
    def bindings() -> int:
        return len(matches(tmp_path, "*/ledger/binding/[0-9a-f]*"))

    run, bob = start(HIDING + OTHERS)
    # New names are bound in the background, in order. A table that is being bound as it is dropped would stay.
    for dropped in range(6):
        dbt(run, "people", lambda n=dropped: wait_until(lambda: bindings() == 3 * n + 2, "the last name to be bound"))
    # An edit starts the survey, which otherwise comes every five minutes.
    (tmp_path / "access.toml").write_text(f"rule = [{NO_TEMPORARIES}{HIDING}{OTHERS}]")
    # Two names of the present table, and three of the last that was dropped.
    wait_until(lambda: bindings() == 5, "the survey")
    assert bob("TABLE people") == [(1,)]
