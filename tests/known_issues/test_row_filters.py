"""Open bugs of row filters."""

import pytest

from harness.cluster.security import Security
from harness.known_issues import outcome, scene

RULES = """
[[rule]]
table = "pay"
allow = ["read"]
filter = "region IN (SELECT region FROM w.default.acl)"
"""


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/security-filter-opens-when-its-list-loses-a-column.md"
)
def test_a_filter_refuses_once_its_list_has_lost_the_column(new_cluster, tmp_path, tpch):
    count = "SELECT count(*) FROM w.default.pay"
    with scene():
        security = Security(tmp_path)
        (tmp_path / "access.toml").write_text(RULES)
        options = security.cluster_options(access=tmp_path / "access.toml", catalog=f"w=warehouse:{tmp_path}/w")
        cluster = new_cluster(tpch, **options).start(workers=1, **security.client_options())
        root, bob = (cluster.client(**security.client_options(name)) for name in ("root", "bob"))
        root.query("CREATE TABLE w.default.pay AS SELECT * FROM (VALUES 'eu', 'us') t(region)")
        root.query("CREATE TABLE w.default.acl AS SELECT 'eu' region")
        assert outcome(bob, count) == [(1,)]
        root.query("ALTER TABLE w.default.acl RENAME COLUMN region TO area")
    assert outcome(bob, count) == "PERMISSION_DENIED"
