"""The limits of a provider's group, for a member whose groups are not known."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import wait_until
from harness.services.oidc import AUDIENCE, OidcProvider


@pytest.mark.parametrize("how", ["control", "through a service", "a token whose claim is null"])
def test_a_groups_limit_holds_for_its_member(new_cluster, tables, tmp_path, how):
    (tables / "t").mkdir()
    pq.write_table(pa.table({"x": [it * 7919 % 100_003 for it in range(100_000)]}), tables / "t/0.parquet")
    groups = {"abe": None if "claim" in how else ["guests"], "superset": [], "rita": ["ops"]}
    with OidcProvider(tmp_path, groups) as provider:
        (tmp_path / "users.toml").write_text(
            f"[oidc]\nissuer = '{provider.issuer}'\naudience = '{AUDIENCE}'\nadmin_group = 'ops'\n"
            "[[impersonation]]\nservice = 'superset'\nusers = ['abe']\n"
        )
        (tmp_path / "limits.toml").write_text("[[group]]\nname = 'guests'\nquery_max_scan_physical_bytes = '1kB'\n")
        users = {"users": tmp_path / "users.toml"}
        settings = {"coordinator": users | {"limits": tmp_path / "limits.toml"}, "worker": users}
        cluster = new_cluster(tables, env={"HOLDFAST_CLUSTER_SECRET": "x" * 32}, **settings)
        admin = cluster.start(1, 1, token=provider.token("rita")).client(token=provider.token("rita"))
        sender, headers = ("superset", {"Holdfast-User": "abe"}) if "service" in how else ("abe", {})
        client = cluster.client(token=provider.token(sender))
        assert client.request("PUT", "/v1/queries/q", {"sql": "SELECT sum(x) FROM t"}, headers=headers).status == 201
        status = wait_until(lambda: (it := admin.status("q"))["state"] in ("complete", "failed") and it, "its end")
        assert (status["state"], (status.get("error") or {}).get("code")) == ("failed", "EXCEEDED_SCAN_LIMIT")
