"""Login by browser: Trino's own clients and the console, a real OpenID provider, and a real browser."""

import re
import subprocess
from collections.abc import Iterator
from urllib.parse import urlsplit

import pytest
import requests
import trino
from playwright.sync_api import Page, expect

from harness import Cluster, wait_until
from harness.browser import browser_page
from harness.cluster.security import Security
from harness.services.oidc import AUDIENCE, OidcProvider
from harness.system.process import free_port
from harness.trino.clients import Server

pytestmark = pytest.mark.xdist_group("login")

WHO = "SELECT current_user || ':' || array_join(current_groups(), ',')"


@pytest.fixture(scope="module")
def url() -> str:
    return f"https://127.0.0.1:{free_port()}"


@pytest.fixture(scope="module")
def security(tmp_path_factory, url) -> Iterator[Security]:
    security = Security(folder := tmp_path_factory.mktemp("login"))
    with OidcProvider(folder, {"cat": ["finance"], "bob": []}, f"{url}/oauth2/callback") as provider:
        security.add_to_users_file(f"""
            [oidc]
            issuer = "{provider.issuer}"
            audience = "{AUDIENCE}"
            [oidc.login]
            client_id = "holdfast"
            client_secret = "a secret: 100%"
            parameters = {{ resource = "{AUDIENCE}" }}
        """)
        yield security


@pytest.fixture(scope="module", autouse=True)
def cluster(tmp_path_factory, tpch, security, url) -> Iterator[Cluster]:
    with Cluster(tmp_path_factory.mktemp("cluster"), tpch, **security.cluster_options()) as cluster:
        cluster.add_coordinator(port=urlsplit(url).port)
        yield cluster.start(0, 1, **security.client_options())


@pytest.fixture
def page() -> Iterator[Page]:
    with browser_page() as page:
        yield page


@pytest.fixture
def http(security) -> requests.Session:
    session = requests.Session()
    session.trust_env, session.verify = False, security.ca_file
    return session


def sign_in_at_provider(page: Page, user: str = "cat") -> None:
    page.locator("[name=login]").fill(user)
    page.locator("[name=password]").fill("any")
    page.get_by_role("button", name="Sign-in").click()
    page.get_by_role("button", name="Continue").click()


def confirm(page: Page, link: str) -> None:
    page.goto(link)
    page.get_by_role("button", name="Continue").click()
    page.wait_for_url("**/interaction/*")


def sign_in(page: Page, link: str) -> None:
    confirm(page, link)
    sign_in_at_provider(page)
    expect(page.get_by_text("You can close this tab")).to_be_visible()


def challenge(http: requests.Session, url: str) -> list[str]:
    """The link for the browser, and the URL of the token."""
    return re.findall('"(.*?)"', http.post(f"{url}/v1/statement", "SELECT 1").headers["WWW-Authenticate"])


def test_a_login_from_python_survives_the_loss_of_its_coordinator_at_each_step(cluster, security, url, page):
    def replace_coordinator() -> None:
        cluster.coordinators[-1].kill()
        cluster.add_coordinator(port=urlsplit(url).port)

    def browse(link: str) -> None:
        replace_coordinator()
        confirm(page, link)
        replace_coordinator()
        sign_in_at_provider(page)
        expect(page.get_by_text("You can close this tab")).to_be_visible()
        replace_coordinator()

    connection = security.trino_connection(url, auth=trino.auth.OAuth2Authentication(browse))
    assert connection.cursor().execute(WHO).fetchall() == [["cat:finance"]]


@pytest.mark.parametrize("client", ["cli", "jdbc"])
def test_trinos_java_clients_sign_in(security, url, page, client):
    words = ["--external-authentication", "--external-authentication-redirect-handler=PRINT", "--output-format=TSV"]
    properties = "&SSL=true&externalAuthentication=true&externalAuthenticationRedirectHandlers=PRINT"
    command = {
        "cli": Server(url).cli(*words, "--truststore-path", security.ca_file, "--execute", WHO),
        "jdbc": Server(url).jdbc("query", WHO, properties=f"{properties}&SSLTrustStorePath={security.ca_file}"),
    }[client]
    with subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, text=True) as process:
        sign_in(page, next(line for line in process.stdout if line.startswith(url)).strip())
        assert process.stdout.read().split() == ["cat:finance"]


def test_the_console_signs_in_and_returns_to_its_view(cluster, url, page):
    before = set(cluster.folder.glob("store/logins/*"))
    page.goto(f"{url}/#/editor")
    page.get_by_role("button", name="Use single sign-on").click()
    # That is the answer of a coordinator that is leaving.
    page.route("**/oauth2/token/*", lambda route: route.fulfill(json={"nextUri": route.request.url}), times=1)
    sign_in_at_provider(page)
    page.get_by_label("SQL").fill(WHO)
    page.get_by_role("button", name="Run").click()
    expect(page.get_by_role("cell", name="cat:finance")).to_be_visible()
    assert set(cluster.folder.glob("store/logins/*")) == before


def test_a_login_that_is_cancelled_at_the_provider_can_be_tried_again(url, page, http):
    link, token_url = challenge(http, url)
    confirm(page, link)
    page.get_by_role("link", name="Cancel").click()
    expect(page.get_by_role("alert")).to_contain_text("access_denied", timeout=30_000)
    page.get_by_role("link", name="Try again").click()
    page.get_by_role("button", name="Continue").click()
    sign_in_at_provider(page)
    assert "token" in http.get(token_url).json()


def test_only_the_client_that_began_a_login_gets_its_token(cluster, url, page, http):
    before = set(cluster.folder.glob("store/logins/*"))
    link, token_url = challenge(http, url)
    login = link.rpartition("/")[2]

    # A link straight to the provider would skip the question whether the user has begun this login.
    page.goto(http.post(f"{url}/oauth2/begin/{login}").json()["url"])
    sign_in_at_provider(page)
    expect(page.get_by_text("begun in another browser")).to_be_visible()
    assert http.post(f"{url}/oauth2/begin/{login}", headers={"Sec-Fetch-Site": "cross-site"}).status_code == 403
    page.context.clear_cookies()
    confirm(page, link)
    sign_in_at_provider(page, "bob")
    expect(page.get_by_text("the name of a user of the users file")).to_be_visible()
    assert set(cluster.folder.glob("store/logins/*")) == before

    page.context.clear_cookies()
    sign_in(page, link)
    token, stored = http.get(token_url).json()["token"], cluster.folder / "store/logins" / login
    assert login not in token_url and token[-20:].encode() not in stored.read_bytes()
    assert http.delete(token_url).status_code == 204 and not stored.exists()


def test_the_id_token_serves_if_the_access_token_is_not_for_this_cluster(security, url, page, http):
    def token() -> dict:
        page.context.clear_cookies()
        link, token_url = challenge(http, url)
        sign_in(page, link)
        return {"Authorization": f"Bearer {http.get(token_url).json()['token']}"}

    def set_users(text: str, takes_access_token: bool) -> None:
        users.write_text(text)
        wait_until(lambda: http.get(f"{url}/v1/queries", headers=access).ok == takes_access_token, "the users file")

    access, original = token(), (users := security.settings["users"]).read_text()
    try:
        set_users(original.replace(f'audience = "{AUDIENCE}"', 'audience = "holdfast"'), False)
        assert http.get(f"{url}/v1/queries", headers=token()).ok
    finally:
        set_users(original, True)
