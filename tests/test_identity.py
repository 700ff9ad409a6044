"""Who a request is from: tokens of the users file and of a real OIDC provider, and services that act for others."""

import base64
import hashlib
import hmac
import json
from collections.abc import Iterator

import pytest
import requests
import trino

from harness import Client, Cluster, QueryFailed, wait_until
from harness.cluster.security import Security
from harness.services.oidc import AUDIENCE, OidcProvider

pytestmark = pytest.mark.xdist_group("identity")

GROUPS = {
    "cat": ["finance"],
    "dan": ["ops"],
    "root": [],
    "superset": [],
    "bob": [],
    "rita": ["ops"],
    "abe": ["guests"],
    "amy": [],
}
RULES = """
rule = [
    { groups = ["guests"], table = "supplier", allow = [] },
    { groups = ["guests"], table = "customer", allow = ["read"], hidden_columns = ["c_phone"] },
    { allow = ["read", "write"] },
]
"""


@pytest.fixture(scope="module")
def provider(tmp_path_factory) -> Iterator[OidcProvider]:
    with OidcProvider(tmp_path_factory.mktemp("oidc"), GROUPS) as provider:
        yield provider


@pytest.fixture(scope="module")
def security(tmp_path_factory, provider) -> Security:
    security = Security(tmp_path_factory.mktemp("identity"))
    security.add_to_users_file(f"""
        [oidc]
        issuer = "{provider.issuer}"
        audience = "{AUDIENCE}"
        admin_group = "ops"

        [[impersonation]]
        service = "superset"
        users = ["a*", "r*"]
    """)
    return security


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, tpch, security) -> Iterator[Cluster]:
    folder = tmp_path_factory.mktemp("cluster")
    (folder / "access.toml").write_text(RULES)
    options = security.cluster_options(access=folder / "access.toml", catalog=f"local=warehouse:{folder}/warehouse")
    with Cluster(folder, tpch, **options) as cluster:
        yield cluster.start(workers=1, **security.client_options())


@pytest.fixture
def bearing(cluster, security):
    return lambda token: cluster.client(token=token, ca_file=security.ca_file)


def status(client: Client, path: str = "/v1/queries", **headers: str) -> int:
    return client.request("GET", path, headers=headers).status


def current_user(cluster: Cluster, security: Security, **options) -> str:
    connection = security.trino_connection(cluster.urls()[0], **options)
    return connection.cursor().execute("SELECT current_user").fetchall()[0][0]


def encode(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


def test_a_providers_token_names_its_user_and_its_groups_make_an_admin(cluster, security, provider, bearing):
    cat, dan = bearing(provider.token("cat")), bearing(provider.token("dan"))
    assert cat.query("SELECT current_user").rows == [("cat",)]
    assert current_user(cluster, security, auth=trino.auth.JWTAuthentication(provider.token("cat"))) == "cat"
    assert [status(client, "/v1/audit/2020-01-01") for client in (cat, dan)] == [403, 200]


def test_no_other_token_gets_in(provider, bearing, tmp_path):
    header, claims, signature = provider.token("cat").split(".")
    raised = encode(json.dumps(json.loads(base64.urlsafe_b64decode(claims + "==")) | {"groups": ["ops"]}).encode())
    [key] = requests.get(f"{provider.issuer}/jwks", timeout=60).json()["keys"]
    symmetric = encode(json.dumps({"alg": "HS256", "kid": key["kid"]}).encode()) + "." + raised
    with OidcProvider(tmp_path, GROUPS) as other:
        of_another_provider = other.token("cat")
    forged = [
        f"{header}.{raised}.{signature}",
        f"{header}.{claims}.",
        encode(b'{"alg": "none"}') + f".{raised}.",
        f"{symmetric}.{encode(hmac.digest(key['n'].encode(), symmetric.encode(), 'sha256'))}",
        of_another_provider,
        provider.token("cat", audience="https://mail.example"),
        # The names of an admin and of a user of the users file.
        provider.token("root"),
        provider.token("bob"),
    ]
    assert [status(bearing(token)) for token in forged] == [401] * len(forged)


@pytest.mark.parametrize("algorithm", ["ES256", "ES384", "PS256", "RS512", "RS256"])
def test_tokens_outlive_the_provider_but_not_their_key(provider, bearing, algorithm):
    old = bearing(provider.token("cat"))
    assert status(old) == 200
    provider.stop()
    assert status(old) == 200
    provider.start(algorithm)
    new = bearing(provider.token("cat"))
    wait_until(lambda: status(new) == 200, "the new key", interval=0.3)
    assert status(old) == 401


def test_a_service_acts_for_those_whom_its_rule_names_and_never_for_an_admin(cluster, security, provider, bearing):
    token = provider.token("superset")
    superset, login = bearing(token), trino.auth.BasicAuthentication("superset", token)
    assert current_user(cluster, security, user="ann", auth=login) == "ann"
    for name in ("bob", "root"):
        with pytest.raises(trino.exceptions.TrinoUserError, match=f"superset may not act as {name}"):
            current_user(cluster, security, user=name, auth=login)
    anns = bearing(security.tokens["ann"]).submit("SELECT 1")["id"]
    asked = [status(superset, f"/v1/queries/{anns}", **{"Holdfast-User": name}) for name in ("ann", "amy", "bob")]
    assert (asked, status(superset, f"/v1/queries/{anns}")) == ([200, 404, 403], 404)


@pytest.mark.parametrize("name", ["rita", "amy"])
def test_a_service_reads_no_result_that_took_its_users_own_token(provider, bearing, name):
    user, superset = bearing(provider.token(name)), bearing(provider.token("superset"))
    sql, as_user = "SELECT count(*) FROM supplier", {"Holdfast-User": name}
    id = user.query(sql).id
    for path in (f"/v1/queries/{id}", f"/v1/queries/{id}/pages/0", f"/v1/statement/{id}/0"):
        assert (status(superset, path, **as_user), status(bearing(provider.token(name)), path)) == (404, 200)
    assert superset.request("PUT", f"/v1/queries/{id}", {"sql": sql}, headers=as_user).status == 409
    assert superset.request("PUT", f"/v1/queries/for-{name}", {"sql": "SELECT 1"}, headers=as_user).status == 201
    listed = superset.request("GET", "/v1/queries", headers=as_user).json()["queries"]
    assert [query["id"] for query in listed] == [f"for-{name}"] and status(user, f"/v1/queries/for-{name}") == 200


def test_a_token_without_a_group_reads_no_result_that_took_it(new_cluster, tpch, tmp_path):
    groups = {"cat": ["finance", "chess"], "dan": ["finance", "chess"], "eve": ["finance"], "rita": ["ops"]}
    with OidcProvider(tmp_path, groups) as provider:
        oidc = f"[oidc]\nissuer = '{provider.issuer}'\naudience = '{AUDIENCE}'\nadmin_group = 'ops'\n"
        (tmp_path / "users.toml").write_text(oidc)
        (tmp_path / "access.toml").write_text(
            'rule = [{ groups = ["guests"], allow = [] }, { groups = ["fin*", "audit"], allow = ["read"] }]'
        )
        settings = {"users": tmp_path / "users.toml", "access": tmp_path / "access.toml", "sweep_seconds": 1}
        cluster = new_cluster(tpch, coordinator=settings, env={"HOLDFAST_CLUSTER_SECRET": "x" * 32})
        cluster.start(1, 1, token=provider.token("rita"))
        for name in "cat", "dan", "eve":
            cluster.client(token=provider.token(name)).query("TABLE nation", id=name)

        provider.stop()
        groups.update(cat=["chess"], dan=["finance", "audit"], eve=["finance", "guests"])
        provider.start()
        cat, dan = (cluster.client(token=provider.token(name)) for name in ("cat", "dan"))
        wait_until(lambda: status(cat) == 200, "the provider's new key", interval=0.5)

        assert (status(cat, "/v1/queries/cat/pages/0"), status(dan, "/v1/queries/dan/pages/0")) == (404, 200)
        listed = [[it["id"] for it in user.request("GET", "/v1/queries").json()["queries"]] for user in (cat, dan)]
        assert listed == [[], ["dan"]]
        assert status(cluster.client(token=provider.token("eve")), "/v1/queries/eve/pages/0") == 404

        def history_of(name: str) -> list[tuple]:
            sql = "SELECT query_id FROM system.runtime.history WHERE query = 'TABLE nation'"
            return cluster.client(token=provider.token(name)).query(sql).rows

        wait_until(lambda: len(history_of("rita")) == 3, "the history", interval=0.3)
        assert [history_of(name) for name in ("cat", "dan", "eve")] == [[], [("dan",)], []]


def test_a_lesser_token_of_the_same_name_reads_nothing_but_hears_of_a_write(provider, new_cluster, tmp_path):
    def users(admin_group: str) -> None:
        oidc = f"[oidc]\nissuer = '{provider.issuer}'\naudience = '{AUDIENCE}'\nadmin_group = '{admin_group}'\n"
        (tmp_path / "new").write_text(oidc)
        (tmp_path / "new").rename(tmp_path / "users.toml")

    users("ops")
    settings = {"users": tmp_path / "users.toml", "catalog": f"w=warehouse:{tmp_path}/warehouse"}
    cluster = new_cluster(None, coordinator=settings, env={"HOLDFAST_CLUSTER_SECRET": "x" * 32})
    first, second = provider.token("rita"), provider.token("rita")
    admin, sql = cluster.start(1, 1, token=first).client(token=first), "CREATE TABLE w.default.t AS SELECT 1 n"
    read, write = admin.query("SELECT 1").id, admin.query(sql).id
    assert b"credential" not in admin.request("GET", "/v1/queries").body

    users("others")
    lesser = cluster.client(token=second)
    wait_until(lambda: status(lesser, f"/v1/queries/{read}") == 404, "the demotion")
    assert status(lesser, f"/v1/queries/{write}") == 403 and status(admin, f"/v1/queries/{write}") == 200
    assert "do not run it again" in lesser.request("PUT", f"/v1/queries/{write}", {"sql": sql}).body.decode()


def test_nobody_sheds_a_group_of_their_token_by_a_view_or_a_service(provider, bearing):
    guest, other, superset = (bearing(provider.token(name)) for name in ("abe", "amy", "superset"))
    # For a guest this is the outer column, since `*` leaves the hidden one out.
    phone = "SELECT (SELECT max(c_phone || c_name) FROM (TABLE customer)) x FROM (VALUES VARCHAR 'mine') t(c_phone)"
    guest.query(f"CREATE VIEW local.default.gift AS {phone}")
    assert other.query("TABLE local.default.gift").rows[0][0].startswith("mine")
    # Its owner may have become a guest since.
    other.query("CREATE VIEW local.default.suppliers AS TABLE supplier")
    with pytest.raises(QueryFailed, match="PERMISSION_DENIED"):
        guest.query("TABLE local.default.suppliers")
    asked = superset.request("PUT", "/v1/queries/shed", {"sql": "TABLE supplier"}, headers={"Holdfast-User": "abe"})
    assert asked.status == 403


def test_a_tool_without_a_rule_is_refused_and_not_served_with_its_own_rights(cluster, security, bearing):
    with pytest.raises(trino.exceptions.TrinoUserError, match="bob may not act as ann"):
        current_user(cluster, security, user="ann", auth=trino.auth.BasicAuthentication("bob", security.tokens["bob"]))
    assert status(bearing(security.tokens["root"]), **{"Holdfast-User": "ann"}) == 403


def test_a_query_stays_with_the_token_that_sent_it_when_its_rights_shrink(new_cluster, tables, tmp_path):
    def user(name: str, token: str, admin: str = "false") -> str:
        digest = hashlib.sha256(token.encode()).hexdigest()
        return f"[[user]]\nname = '{name}'\ntoken_sha256 = '{digest}'\nadmin = {admin}\n"

    others = user("root", "r", "true") + user("ann", "twin") + user("tool", "t")
    others += "[[impersonation]]\nservice = 'tool'\nusers = ['c*']\n"
    (file := tmp_path / "users.toml").write_text(user("ann", "a", "true") + others)
    cluster = new_cluster(tables, coordinator={"users": file}, env={"HOLDFAST_CLUSTER_SECRET": "x" * 32})
    cluster.start(1, 0, token="r")
    senders, body = {"a": {}, "t": {"Holdfast-User": "cat"}}, {"sql": "SELECT 1"}
    for token, headers in senders.items():
        assert cluster.client(token=token).request("PUT", f"/v1/queries/{token}", body, headers=headers).status == 201

    provider = "[oidc]\nissuer = 'http://127.0.0.1:9'\naudience = 'holdfast'\n"
    (tmp_path / "new").write_text(user("ann", "a") + user("new", "n") + others + provider)
    (tmp_path / "new").rename(file)
    wait_until(lambda: status(cluster.client(token="n")) == 200, "the new file")

    assert status(cluster.client(token="twin"), "/v1/queries/a") == 404
    for token, headers in senders.items():
        client, path = cluster.client(token=token), f"/v1/queries/{token}"
        assert client.request("PUT", path, body, headers=headers).status == 200
        assert client.request("GET", "/v1/queries", headers=headers).json()["queries"][0]["id"] == token
        assert client.request("DELETE", path, headers=headers).json()["state"] == "cancelled"


def test_tokens_are_added_and_revoked_without_a_restart(cluster, security, bearing):
    file, eve = security.settings["users"], bearing("e-token")
    before, log = file.read_text(), cluster.coordinators[0].process.log
    security.add_to_users_file(f"[[user]]\nname = 'eve'\ntoken_sha256 = '{hashlib.sha256(b'e-token').hexdigest()}'")
    wait_until(lambda: status(eve) == 200, "the new user")
    file.write_text("[[user]")
    wait_until(lambda: "--users is ignored" in log.read_text(), "a complaint")
    assert status(eve) == 200
    file.write_text(before)
    wait_until(lambda: status(eve) == 401, "the revocation")


def test_a_service_can_neither_read_nor_start_a_write_that_its_user_has_sent(cluster, security, provider):
    def follow(headers: dict[str, str], document: dict) -> dict:
        while "nextUri" in document:
            document = requests.get(document["nextUri"], headers=headers, verify=security.ca_file).json()
        return document

    def post(sql: str) -> dict:
        return requests.post(f"{cluster.urls()[0]}/v1/statement", sql, headers=rita, verify=security.ca_file).json()

    rita = {"Authorization": f"Bearer {provider.token('rita')}"}
    service = {"Authorization": f"Bearer {provider.token('superset')}", "X-Trino-User": "rita"}
    refused = post("CREATE TABLE local.default.never AS SELECT s_nam FROM supplier")
    assert "s_name" in str(follow(rita, refused)) and "s_nam" not in str(follow(service, refused))
    waiting = post("CREATE SCHEMA local.ritas")
    assert "error" in follow(service, waiting)
    assert "error" not in follow(rita, waiting)
