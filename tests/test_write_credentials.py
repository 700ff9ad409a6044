"""Writes renew their vended credentials, also in the middle of a file."""

import itertools
import json
import secrets
import time
from urllib.parse import parse_qs, urlsplit

import pyarrow as pa
import pytest

from harness.known_issues import outcome
from harness.services import emulators
from harness.services.gateway import Answer, Gateway, Request
from harness.services.s3 import S3, s3_client, s3_env
from harness.tables.iceberg import NAMESPACE, rest_catalog
from harness.workloads.lake import ALWAYS


def test_a_write_renews_credentials_that_the_store_refuses(new_cluster, tmp_path):
    no_keys = {"AWS_ACCESS_KEY_ID": "nobody", "AWS_SECRET_ACCESS_KEY": "nothing"}
    insert = f"INSERT INTO lake.{NAMESPACE}.t VALUES 1"
    with S3(tmp_path / "s3") as s3:
        catalog, url, env = rest_catalog(s3)
        catalog.create_table(f"{NAMESPACE}.t", pa.schema({"n": pa.int64()}))
        s3.vend_credentials(s3.endpoint)
        settings = {"catalog": f"lake={url}&vended-credentials=true", "stall_seconds": 30}
        cluster = new_cluster(None, env=s3.env | no_keys | env, worker_env=s3.env | no_keys, coordinator=settings)
        client = cluster.start(1, 1).client()
        assert outcome(client, insert) == [(1,)]
        s3.vend_credentials(s3.endpoint)
        after_revocation = outcome(client, insert)
    assert after_revocation == [(1,)]


@pytest.mark.parametrize("end", ["expired", "revoked"])
def test_a_file_outlives_the_credentials_that_it_began_with(new_cluster, tmp_path, iceberg_rest, end):
    def vend(request: Request) -> Answer:
        answer = request.forward()
        if answer.status == 200 and b'"metadata"' in answer.body:
            config = {"s3.access-key-id": "key", "s3.secret-access-key": "not-a-secret", "s3.endpoint": bucket.url}
            config["s3.session-token"] = str(next(tokens))
            config["s3.session-token-expires-at-ms"] = str(int(1000 * (time.time() + life)))
            answer.body = json.dumps(json.loads(answer.body) | {"config": config}).encode()
        return answer

    def begin(request: Request) -> Answer:
        answer = request.forward()
        if not uploads and end == "expired":
            time.sleep(life + 1)
        uploads.append(int(request.headers["x-amz-security-token"]))
        return answer

    def check(request: Request) -> Answer:
        written_to.add(parse_qs(urlsplit(request.path).query)["uploadId"][0])
        is_valid = int(request.headers["x-amz-security-token"]) > uploads[0]
        return request.forward() if is_valid else Answer(403, b"<Error><Code>InvalidAccessKeyId</Code></Error>")

    life, tokens, uploads, schema = 2 if end == "expired" else 3600, itertools.count(), [], f"s{secrets.token_hex(6)}"
    # A request to begin may be repeated if its answer is slow, and then nothing is written to its first upload.
    written_to: set[str] = set()
    rows = """SELECT sha512(to_big_endian_64(1000 * a + b))
        FROM UNNEST(sequence(1, 300)) t(a), UNNEST(sequence(a, a + 999)) u(b)"""
    with emulators.moto(tmp_path) as moto, Gateway(moto) as bucket, Gateway(iceberg_rest.url) as catalog:
        s3_client(s3_env(moto)).create_bucket(Bucket="lake")
        (other := iceberg_rest.pyiceberg()).create_namespace(schema)
        other.create_table((schema, "t"), pa.schema({"b": pa.binary()}), properties={"write.data.path": "s3://lake/t"})
        catalog.on("/tables", vend, ALWAYS)
        bucket.on(r"^POST \S*\?uploads", begin, ALWAYS)
        bucket.on(r"^(PUT|POST) \S*uploadId=", check, ALWAYS)
        cluster = new_cluster(None, coordinator={"catalog": f"lake={catalog.url}?vended-credentials=true"})
        assert outcome(cluster.start(1, 1).client(), f"INSERT INTO lake.{schema}.t {rows}") == [(300_000,)]
    assert len(written_to) == (1 if end == "expired" else 2)
