"""Statements by which one user ends a coordinator, or keeps others' queries from running."""

import pytest

from harness.known_issues import scene


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/security-pruning-shows-in-metrics.md")
def test_no_result_tells_whether_a_hidden_row_lies_in_a_range(cluster_with_users, security, write_table, tmp_path):
    """By the number of its pages, which unlike its time does not depend on the machine."""
    with scene():
        write_table("pay", "SELECT IF(range = 9999, 'us', 'eu') region, range salary FROM range(10000)")
        (access := tmp_path / "access.toml").write_text("rule = [{ catalog = 'w', allow = ['read'] }]")
        settings = {"access": access, "catalog": f"w=warehouse:{tmp_path}/warehouse", "single_task_bytes": 1000}
        cluster = cluster_with_users(coordinator=settings)
        root, bob = (cluster.client(token=security.tokens[name]) for name in ("root", "bob"))
        root.query("CREATE VIEW w.default.v AS SELECT region, salary FROM pay WHERE region = 'eu'")

        def pages(salary: int) -> int:
            result = bob.query(
                f"SELECT salary FROM w.default.v WHERE salary > {salary} UNION ALL SELECT 1 UNION ALL SELECT 2"
            )
            assert sorted(result.rows) == [(1,), (2,)]
            return result.pages

        beyond_all, beyond_the_visible = pages(9999), pages(9998)

    assert beyond_all == beyond_the_visible


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/security-session-limits-beneath-a-view.md")
def test_a_sessions_limit_on_scans_holds_for_a_query_on_a_view(cluster_with_users, security, write_table, tmp_path):
    def ending(client) -> str:
        query = client.submit("SELECT sum(id) FROM w.default.v", limits={"query_max_scan_physical_bytes": "1B"})
        return client.wait_ended(query["id"])["state"]

    with scene():
        write_table("pay", "SELECT range id FROM range(100000)")
        (access := tmp_path / "access.toml").write_text("rule = [{ table = 'pay', allow = [] }, { allow = ['read'] }]")
        cluster = cluster_with_users(coordinator={"access": access, "catalog": f"w=warehouse:{tmp_path}/warehouse"})
        root, bob = (cluster.client(token=security.tokens[name]) for name in ("root", "bob"))
        root.query("CREATE VIEW w.default.v AS SELECT id FROM pay WHERE id % 2 = 0")
        assert ending(root) == "failed"

    assert ending(bob) == "failed"
