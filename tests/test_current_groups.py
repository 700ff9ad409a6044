"""`current_groups()`, and what else a view asks about its reader's session."""

from collections.abc import Iterator

import pytest

from harness import Client, Cluster, wait_until
from harness.cluster import DISTRIBUTE
from harness.services.oidc import AUDIENCE, OidcProvider

RULES = """
group = [{ name = "EUROPE", users = ["ann", "eve", "fay"] }, { name = "contractors", users = ["f*"] }]
rule = [{ users = ["root"], allow = ["read"] }, { catalog = "local", allow = ["read"] }]
"""
MASKED = """
    CREATE VIEW local.default.masked AS
    SELECT r_name, IF(contains(current_groups(), 'contractors'), -1, r_regionkey) AS secret
    FROM region WHERE contains(current_groups(), r_name)
"""
READ, GROUPS = "TABLE local.default.masked ORDER BY 1", "SELECT current_groups()"


@pytest.fixture
def groups() -> dict[str, list[str]]:
    people = {"ann": ["EUROPE", "ASIA"], "cat": ["contractors", "ASIA"], "eve": ["contractors"], "fay": []}
    return people | {"root": ["ops"], "superset": []}


@pytest.fixture
def provider(tmp_path, groups) -> Iterator[OidcProvider]:
    with OidcProvider(tmp_path, groups) as provider:
        yield provider


@pytest.fixture
def start(new_cluster, tpch_on_s3, services, proxy, tmp_path, provider):
    def start(coordinators: int = 1, claim: str = "") -> Cluster:
        oidc = f"[oidc]\nissuer = '{provider.issuer}'\naudience = '{AUDIENCE}'\nadmin_group = 'ops'\n{claim}\n"
        (tmp_path / "users.toml").write_text(f"{oidc}[[impersonation]]\nservice = 'superset'\nusers = ['*']\n")
        (tmp_path / "access.toml").write_text(RULES)
        settings = {name: tmp_path / f"{name}.toml" for name in ("users", "access")}
        settings |= {**DISTRIBUTE, "catalog": f"local=warehouse:{tmp_path}/warehouse"}
        secret = {"HOLDFAST_CLUSTER_SECRET": "x" * 32}
        options = services | {"env": services["env"] | secret, "worker_env": proxy.env | secret}
        cluster = new_cluster(tpch_on_s3, **options, coordinator=settings)
        cluster.start(coordinators, 1, token=provider.token("root"))
        cluster.client(token=provider.token("root")).query(MASKED)
        return cluster

    return start


def acting_for(service: Client, user: str, query: str, sql: str) -> list | str:
    """The rows, or the code of the refusal."""
    headers = {"Holdfast-User": user}
    accepted = service.request("PUT", f"/v1/queries/{query}", {"sql": sql}, headers=headers)
    if accepted.status != 201:
        return accepted.json()["error"]["code"]
    path = f"/v1/queries/{query}"
    wait_until(lambda: service.request("GET", path, headers=headers).json()["state"] == "complete", "the query")
    return service.request("GET", f"{path}/pages/0", headers=headers).json()["rows"]


def test_views_go_by_the_groups_and_the_session_of_their_reader(start, provider):
    cluster = start()
    root, ann, cat, fay, superset = (
        cluster.client(token=provider.token(name)) for name in ("root", "ann", "cat", "fay", "superset")
    )
    assert [user.query(GROUPS).rows for user in (root, ann)] == [[(["ops"],)], [(["ASIA", "EUROPE"],)]]
    assert ann.query(READ).rows == [("ASIA", 2), ("EUROPE", 3)]
    assert (cat.query(READ).rows, fay.query(READ).rows) == ([("ASIA", -1)], [("EUROPE", -1)])

    assert acting_for(superset, "cat", "by-token", READ) == "PERMISSION_DENIED"
    assert acting_for(superset, "cat", "tried", "SELECT try(current_groups())") == "PERMISSION_DENIED"

    facts = "SELECT DISTINCT current_catalog AS c, current_schema AS s, current_groups() AS g FROM masked"
    root.query(f"CREATE VIEW facts SECURITY INVOKER AS {facts}", catalog="local")
    root.query("CREATE VIEW nested AS TABLE facts", catalog="local")
    for view in "facts", "nested":
        rows = fay.query(f"TABLE local.default.{view}", catalog="system", schema="runtime").rows
        assert rows == [("system", "runtime", ["EUROPE", "contractors"])]


@pytest.mark.parametrize("claim", ["", "groups_claim = 'groups'"], ids=["by default", "named"])
def test_a_service_cannot_shed_the_groups_that_only_tokens_tell(start, provider, claim):
    cluster = start(claim=claim)
    eve, superset = (cluster.client(token=provider.token(name)) for name in ("eve", "superset"))
    assert eve.query(READ).rows == [("EUROPE", -1)]
    assert acting_for(superset, "eve", "masked", READ) == "PERMISSION_DENIED"
    assert acting_for(superset, "ann", "shed", GROUPS) == "PERMISSION_DENIED"
    assert acting_for(superset, "ann", "named", "SELECT current_user") == [["ann"]]


def test_without_the_providers_groups_a_user_has_the_same_through_a_service(new_cluster, tpch, tmp_path, provider):
    oidc = f"[oidc]\nissuer = '{provider.issuer}'\naudience = '{AUDIENCE}'\ngroups_claim = ''\n"
    (tmp_path / "users.toml").write_text(f"{oidc}[[impersonation]]\nservice = 'superset'\nusers = ['*']\n")
    (tmp_path / "access.toml").write_text(RULES)
    settings = {name: tmp_path / f"{name}.toml" for name in ("users", "access")}
    cluster = new_cluster(tpch, coordinator=settings, env={"HOLDFAST_CLUSTER_SECRET": "x" * 32})
    cluster.start(1, 1, token=provider.token("eve"))
    eve, superset = (cluster.client(token=provider.token(name)) for name in ("eve", "superset"))
    assert eve.query(GROUPS).rows == [(["EUROPE"],)]
    for user, expected in {"eve": ["EUROPE"], "fay": ["EUROPE", "contractors"], "cat": []}.items():
        assert acting_for(superset, user, user, GROUPS) == [[expected]]


def test_a_query_keeps_its_groups_through_a_takeover_and_from_tokens_with_others(start, provider, groups, proxy):
    cluster, token = start(coordinators=2), provider.token("ann")
    proxy.hold("/region/")
    owner = cluster.node(cluster.client(token=token).submit(READ, id="ann")["owner"])
    survivors = [node.url for node in cluster.coordinators if node is not owner]
    owner.kill()
    proxy.release()
    assert Client(survivors, token=token).result("ann").rows == [("ASIA", 2), ("EUROPE", 3)]
    Client(survivors, token=token).query("SELECT 1", id="plain")
    Client(survivors, token=provider.token("cat")).query(READ, id="cat")

    provider.stop()
    groups.update(ann=["EUROPE", "ASIA", "contractors"], cat=["ASIA", "contractors"])
    provider.start()
    ann, cat = (Client(survivors, token=provider.token(name)) for name in ("ann", "cat"))
    wait_until(lambda: ann.request("GET", "/v1/queries").status == 200, "the provider's new key", interval=0.5)
    asked = [(ann, "ann"), (ann, "plain"), (cat, "cat")]
    assert [user.request("GET", f"/v1/queries/{query}/pages/0").status for user, query in asked] == [404, 200, 200]
