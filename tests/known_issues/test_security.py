"""Statements by which one user ends a coordinator, or keeps others' queries from running."""

import pytest

from harness.known_issues import scene

GIB = 1 << 30


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/security-pruning-shows-in-metrics.md")
def test_no_metric_tells_whether_a_hidden_row_lies_in_a_range(cluster_with_users, security, write_table, tmp_path):
    with scene():
        write_table("pay", "SELECT * FROM (VALUES ('eu', 1), ('us', 9)) t(region, salary)")
        (access := tmp_path / "access.toml").write_text("rule = [{ catalog = 'w', allow = ['read'] }]")
        cluster = cluster_with_users(coordinator={"access": access, "catalog": f"w=warehouse:{tmp_path}/warehouse"})
        root, bob = (cluster.client(token=security.tokens[name]) for name in ("root", "bob"))
        root.query("CREATE VIEW w.default.v AS SELECT * FROM pay WHERE region = 'eu'")

        def read_bytes() -> int:
            metrics = bob.request("GET", "/metrics", url=cluster.workers[0].url).body.decode().splitlines()
            return sum(int(line.split()[1]) for line in metrics if line.startswith("holdfast_worker_store_read_bytes"))

        def seems_to_scan(salary: int) -> bool:
            before = read_bytes()
            assert bob.query(f"SELECT * FROM w.default.v WHERE salary > {salary}").rows == []
            return read_bytes() - before > 200

        beyond_all, beyond_the_visible = seems_to_scan(9), seems_to_scan(8)

    assert beyond_all == beyond_the_visible
