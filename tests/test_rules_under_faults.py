"""Rights stay as they were meant, and nothing leaks, when a catalog, the store or a file of settings misbehaves."""

import json

import pyarrow as pa
import pytest

from harness import wait_until
from harness.known_issues import outcome
from harness.services.gateway import Answer, Gateway

DENIED = "PERMISSION_DENIED"
ALWAYS = float("inf")


@pytest.fixture
def start(cluster_with_users, security, tmp_path):
    """Takes a rule and a catalog, and gives the clients of `root` and `bob`."""

    def start(rule: str, url: str):
        (tmp_path / "access.toml").write_text(f"rule = [{{ {rule} }}, {{ allow = ['read', 'write'] }}]")
        cluster = cluster_with_users(coordinator={"access": tmp_path / "access.toml", "catalog": f"lake={url}"})
        return [cluster.client(token=security.tokens[name]) for name in ("root", "bob")]

    return start


def test_a_late_comment_brings_back_no_earlier_text_of_a_view(start, iceberg_rest):
    with Gateway(iceberg_rest.url) as gateway:
        root, bob = start("""table = "pay", allow = ["read"], masks = { ssn = "'***'" }""", gateway.url)
        root.query("CREATE SCHEMA lake.commented")
        root.query("CREATE TABLE lake.commented.pay AS SELECT 'secret' ssn")
        for own_replacements in (0, 1):
            view, late = f"lake.commented.v{own_replacements}", []
            create = f"CREATE OR REPLACE VIEW {view} AS SELECT ssn FROM lake.commented.pay"
            bob.query(create)
            # The server refuses a late request if its schema is new.
            bob.query(comment := f"COMMENT ON COLUMN {view}.ssn IS 'masked'")
            refusal = Answer.of_catalog(403, "ForbiddenException")
            gateway.on("^POST .*/views/", lambda request, late=late, it=refusal: late.append(request) or it, ALWAYS)
            assert outcome(bob, comment) == DENIED
            gateway.clear()
            for _ in range(own_replacements):
                bob.query(create)
            root.query(f"CREATE OR REPLACE VIEW {view} AS SELECT 'replaced' ssn")
            assert late[0].forward().status == 400
            assert outcome(bob, f"TABLE {view}") == [("replaced",)]


def test_a_table_that_fails_to_load_lifts_no_rule(start, iceberg_rest, tables):
    other, rows = iceberg_rest.pyiceberg(), pa.table({"salary": [9]})
    other.create_namespace("unloaded")
    other.create_table("unloaded.pay", rows.schema).append(rows)
    (tables / "copy").symlink_to(iceberg_rest.warehouse / "unloaded/pay")
    with Gateway(iceberg_rest.url) as gateway:
        gateway.on("^GET .*/tables/pay", lambda _: Answer.of_catalog(401, "NotAuthorizedException"), ALWAYS)
        _, bob = start("catalog = 'lake', schema = 'unloaded', allow = []", gateway.url)
        assert bob.request("PUT", "/v1/queries/q", {"sql": "TABLE copy"}).status == 503
        gateway.clear()
        assert outcome(bob, "TABLE copy") == DENIED


def test_a_table_that_is_not_supported_lifts_no_rule_and_stops_no_other(start, tables, write_table):
    def glue(_) -> Answer:
        stored = {"Location": f"file://{tables}/pay", "Columns": [], "InputFormat": "OrcInputFormat"}
        table = {"Name": "pay", "StorageDescriptor": stored}
        return Answer(
            200, json.dumps({"DatabaseList": [{"Name": "hr"}], "TableList": [table], "Table": table}).encode()
        )

    for name in ("pay", "open"):
        write_table(name, "SELECT 1 id")
    with Gateway("http://127.0.0.1:9") as gateway:
        gateway.on("", glue, ALWAYS)
        _, bob = start("catalog = 'lake', table = 'pay', allow = []", f"glue://us-east-1?endpoint={gateway.url}")
        assert (outcome(bob, "TABLE pay"), outcome(bob, "TABLE open")) == (DENIED, [(1,)])


def test_a_wrong_file_shows_at_once_and_stops_new_statements_after_a_minute(start, tmp_path):
    root, bob = start("table = 'pay', allow = []", f"warehouse:{tmp_path}/w")
    before, earlier = (tmp_path / "access.toml").read_text(), bob.query("SELECT 1").id

    def is_ignored() -> bool:
        return b'holdfast_config_file_ignored{file="access"} 1' in root.request("GET", "/metrics").body

    (tmp_path / "access.toml").write_text("rule = [{ users = ['bob'], alow = [] }]")
    wait_until(is_ignored, "the metric")
    ids = iter(range(10**6))

    def is_refused() -> bool:
        return bob.request("PUT", f"/v1/queries/q{next(ids)}", {"sql": "TABLE nothing"}).status == 429

    wait_until(is_refused, "the end of the grace", timeout=180)
    assert bob.request("GET", f"/v1/queries/{earlier}/pages/0").status == bob.request("GET", "/v1/health").status == 200
    assert bob.request("PUT", f"/v1/queries/{earlier}", {"sql": "SELECT 1"}).status == 200
    (tmp_path / "access.toml").write_text(before)
    wait_until(lambda: not is_ignored(), "the mended file")
    assert bob.query("SELECT 2").rows == [(2,)]
