"""Nodes take S3's refusals and redirects as its documentation describes them. A gateway on loopback gives them."""

import math
from collections.abc import Iterator
from dataclasses import replace

import pytest

from harness.clients.client import QueryFailed
from harness.services.gateway import Answer, Gateway, Request
from harness.services.s3 import BUCKET, s3_env

SUM = "SELECT sum(n_nationkey * n_regionkey) FROM nation"
RIGHT = [(646,)]


def refusal(status: int, code: str, message: str = "", **headers: str) -> Answer:
    body = f"<Error><Code>{code}</Code><Message>{message}</Message></Error>"
    return Answer(status, body.encode(), [(name.replace("_", "-"), value) for name, value in headers.items()])


@pytest.fixture
def gateway(s3) -> Iterator[Gateway]:
    with Gateway(s3.endpoint) as gateway:
        yield gateway


@pytest.mark.parametrize(
    ("answer", "cause"),
    [
        (refusal(400, "KMS.DisabledException"), "KMS.DisabledException"),
        (refusal(403, "InvalidObjectState"), "must be restored"),
        (refusal(301, "PermanentRedirect"), "region"),
    ],
)
def test_a_lasting_refusal_of_a_file_is_final_and_names_its_cause(answer, cause, new_cluster, tpch_on_s3, s3, gateway):
    client = new_cluster(tpch_on_s3, env=s3.env, worker_env=s3_env(gateway.url)).start(1, 2).client()
    gateway.on(r"^GET \S*/nation/", lambda _: answer, math.inf)
    with pytest.raises(QueryFailed) as failure:
        client.query(SUM)
    assert (failure.value.code, failure.value.retryable) == ("PERMISSION_DENIED", False)
    assert cause in str(failure.value)


def test_a_write_to_a_bucket_with_object_lock_says_what_to_set(new_cluster, s3, gateway):
    settings = {"catalog": [f"w=warehouse:{s3.new_url()}"]}
    client = new_cluster(None, env=s3_env(gateway.url), coordinator=settings).start(1, 1).client()
    client.query("CREATE SCHEMA w.s")
    message = (
        "Content-MD5 OR x-amz-checksum- HTTP header is required for Put Object requests with Object Lock parameters"
    )
    gateway.on(r"^PUT \S*\.parquet", lambda _: refusal(400, "InvalidRequest", message), math.inf)
    with pytest.raises(QueryFailed, match="AWS_CHECKSUM_ALGORITHM") as failure:
        client.query("CREATE TABLE w.s.t AS SELECT 1 AS n")
    assert not failure.value.retryable


def test_a_passing_refusal_is_retried_by_a_coordinator(new_cluster, tpch_on_s3, s3, gateway):
    client = new_cluster(tpch_on_s3, env=s3_env(gateway.url), worker_env=s3.env).start(1, 1).client()
    refused = []
    gateway.on(r"^GET \S*/nation/", lambda it: refused.append(it) or refusal(400, "RequestTimeout"), 3)
    assert client.request("PUT", "/v1/queries/q", {"sql": SUM}).status == 201
    assert len(refused) == 3 and client.result("q").rows == RIGHT


def test_a_bucket_in_another_region_is_read_and_written(new_cluster, tpch_on_s3, services, gateway):
    redirected = []

    def redirect(request: Request) -> Answer:
        if "/eu-west-1/s3/" in str(request.headers) + request.path.replace("%2F", "/"):
            return request.forward()
        redirected.append(request)
        answer = refusal(301, "PermanentRedirect", x_amz_bucket_region="eu-west-1")
        return replace(answer, body=b"") if request.method == "HEAD" else answer

    gateway.on("", redirect, math.inf)
    client = new_cluster(tpch_on_s3, **services | {"env": s3_env(gateway.url)}).start(1, 1).client()
    assert client.query(SUM).rows == RIGHT
    assert len(client.query("SELECT c_custkey, c_comment FROM customer").rows) == 15_000
    assert 0 < len(redirected) < len(gateway.seen) / 2


def test_a_store_in_express_one_zone_goes_with_ordinary_tables(new_cluster, tpch_on_s3, s3, gateway):
    bucket = "fast--use1-az4--x-s3"
    s3.client.create_bucket(Bucket=bucket)
    token = "<SessionToken>t</SessionToken><Expiration>2999-01-01T00:00:00Z</Expiration>"
    keys = f"<AccessKeyId>{s3.env['AWS_ACCESS_KEY_ID']}</AccessKeyId>"
    keys += f"<SecretAccessKey>{s3.env['AWS_SECRET_ACCESS_KEY']}</SecretAccessKey>"
    session = f"<CreateSessionResult><Credentials>{token}{keys}</Credentials></CreateSessionResult>"
    gateway.on(rf"^GET /{bucket}\?session", lambda _: Answer(200, session.encode()), math.inf)
    env = s3_env(gateway.url) | {"AWS_S3_EXPRESS": "true"}
    client = new_cluster(tpch_on_s3, store=f"s3://{bucket}/store", env=env).start(1, 1).client()
    assert client.query(SUM).rows == RIGHT
    assert len(client.query("SELECT c_custkey, c_comment FROM customer").rows) == 15_000
    with_session = {it.path.split("?")[0].split("/")[1] for it in gateway.seen if "x-amz-s3session-token" in it.headers}
    assert with_session == {bucket} and any(it.path.startswith(f"/{BUCKET}/") for it in gateway.seen)
