"""A false answer to any one request of a statement gives the right result or a retryable error, and is not remembered.

The answers come from a gateway in front of each service. They are what a proxy, or the service in trouble, might say.
"""

import io
import itertools
import json
import math
import secrets
from urllib.parse import parse_qs, urlsplit

import boto3
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import requests
from pyiceberg.catalog.glue import GlueCatalog

from harness import Client, QueryFailed, wait_until
from harness.known_issues import Submission
from harness.services import emulators
from harness.services.gateway import Answer, Gateway, Request
from harness.services.s3 import s3_client, s3_env

RETRYABLE = ("STORE_UNAVAILABLE", "CATALOG_UNAVAILABLE")
PAGE = b"<html><body>Back soon</body></html>"
PARQUET = {
    "InputFormat": "org.apache.hadoop.hive.ql.io.parquet.MapredParquetInputFormat",
    "SerdeInfo": {"SerializationLibrary": "org.apache.hadoop.hive.ql.io.parquet.serde.ParquetHiveSerDe"},
    "Columns": [{"Name": "n", "Type": "bigint"}],
}


def of_bucket(status: int, code: str) -> Answer:
    return Answer(status, f"<Error><Code>{code}</Code></Error>".encode())


def of_glue(kind: str) -> Answer:
    return Answer(400, json.dumps({"__type": kind}).encode())


OF_ANY = [Answer(200), Answer(200, PAGE), Answer(404, PAGE)]
OF_BUCKETS = [*OF_ANY, Answer(404), of_bucket(200, "InternalError")]
OF_GLUE = [*OF_ANY, Answer(200, b"{}"), of_glue("ValidationException")]
OF_REST = {
    "empty": Answer(200),
    "empty object": Answer(200, b"{}"),
    "other JSON": Answer(200, b'{"message": "back soon"}'),
    "no route": Answer(404, PAGE),
    "throttled": Answer.of_catalog(400, "ThrottlingException"),
    "bad request": Answer.of_catalog(400, "BadRequestException"),
    "not found": Answer.of_catalog(404, "NotFoundException"),
}


def parquet(n: int) -> bytes:
    """No two are the same, so nothing that is cached fits the next."""
    pq.write_table(pa.table({"n": [n]}, metadata={"salt": secrets.token_hex()}), file := io.BytesIO())
    return file.getvalue()


def once(cluster, sql: str) -> list[tuple] | str:
    """The rows or the error's code, of a statement that is not sent again."""
    (submission := Submission(cluster.urls()[0], sql)).wait()
    try:
        return submission.code or cluster.client().result(submission.id).rows
    except QueryFailed as failure:
        return failure.code


def try_each_request(gateway: Gateway, lies: list[Answer], run, right, serve=Request.forward) -> None:
    """Calls `run` with each lie as the answer to its first request, then to its second, and so on to its last."""
    assert run() == right
    for lie in lies:
        for n in itertools.count():
            numbers, told = itertools.count(), []

            def answer(request, lie=lie, n=n, numbers=numbers, told=told):
                return told.append(str(request)) or lie if next(numbers) == n else serve(request)

            gateway.on("", answer, math.inf)
            found = run()
            gateway.clear()
            assert found == right or (told and found in RETRYABLE), f"after {lie} to {told}"
            if not told:
                assert n > 0
                break


@pytest.fixture
def moto(tmp_path):
    with emulators.moto(tmp_path) as endpoint, Gateway(endpoint) as gateway:
        s3 = s3_client(s3_env(endpoint))
        s3.create_bucket(Bucket="lake")
        keys = {"aws_access_key_id": "any", "aws_secret_access_key": "any"}
        glue = boto3.client("glue", endpoint_url=endpoint, region_name="us-east-1", **keys)
        glue.create_database(DatabaseInput={"Name": "db"})
        yield endpoint, gateway, s3, glue


def with_query(request: Request, needed: str, added: str) -> Answer:
    request.path += added * (needed in request.path)
    return request.forward()


@pytest.mark.parametrize("scheme", ["s3", "gs"])
def test_a_bucket_that_lists_in_pages(scheme, moto, new_cluster):
    """Google's protocol for reading is that of S3."""
    _, gateway, s3, _ = moto
    env = s3_env(gateway.url) | {"GOOGLE_BASE_URL": gateway.url, "GOOGLE_SKIP_SIGNATURE": "true"}
    cluster = new_cluster(f"{scheme}://lake/tables", env=env).start(1, 1)

    def run():
        for n in (1, 2, 4):
            s3.put_object(Bucket="lake", Key=f"tables/t/{n}.parquet", Body=parquet(n), ACL="public-read")
        return once(cluster, "SELECT sum(n) FROM t")

    try_each_request(gateway, OF_BUCKETS, run, [(7,)], lambda it: with_query(it, "list-type=2", "&max-keys=2"))


def test_azure(tmp_path, new_cluster):
    with emulators.azurite(tmp_path) as (env, files), Gateway(env["AZURE_STORAGE_ENDPOINT"]) as gateway:
        files.create_dir("lake")
        env |= {"AZURE_STORAGE_ENDPOINT": f"{gateway.url}/{emulators.AZURE_ACCOUNT}"}
        cluster = new_cluster("az://lake/tables", env=env).start(1, 1)

        def run():
            with files.open_output_stream("lake/tables/t/0.parquet") as file:
                file.write(parquet(7))
            return once(cluster, "SELECT sum(n) FROM t")

        try_each_request(gateway, OF_BUCKETS, run, [(7,)])
        gateway.on("^HEAD ", lambda _: Answer(404), math.inf)
        assert run() == [(7,)]


def test_the_store_and_a_warehouse_in_it(moto, new_cluster):
    _, gateway, _, _ = moto
    settings = {"catalog": "w=warehouse:s3://lake/warehouse"}
    cluster = new_cluster(None, store="s3://lake/store", env=s3_env(gateway.url), coordinator=settings).start(1, 1)
    cluster.client().query("CREATE TABLE w.default.t AS SELECT 7 AS n")
    gateway.ignore(["PUT ", "POST "])
    try_each_request(gateway, OF_BUCKETS, lambda: once(cluster, "SELECT n FROM w.default.t"), [(7,)])
    cluster.client().query("CREATE TABLE w.default.unread AS SELECT 7 AS n")
    gateway.on(r"^GET .*\.avro ", lambda _: Answer(200, PAGE), math.inf)
    assert once(cluster, "SELECT n FROM w.default.unread") == "STORE_UNAVAILABLE"


@pytest.mark.parametrize(("sql", "right"), [("SELECT sum(n) FROM glue.db.t", 7), ("SHOW TABLES FROM glue.db", "t")])
def test_glue(sql, right, moto, new_cluster):
    endpoint, gateway, s3, glue = moto
    s3.put_object(Bucket="lake", Key="t/p=1/0.parquet", Body=parquet(7))
    table, partition = ({"StorageDescriptor": PARQUET | {"Location": f"s3://lake/{it}"}} for it in ("t", "t/p=1"))
    keys = [{"Name": "p", "Type": "int"}]
    glue.create_table(DatabaseName="db", TableInput={"Name": "t", "PartitionKeys": keys, **table})
    glue.create_partition(DatabaseName="db", TableName="t", PartitionInput={"Values": ["1"], **partition})
    settings = {"catalog": f"glue=glue://us-east-1?endpoint={gateway.url}"}
    cluster = new_cluster(None, env=s3_env(endpoint), coordinator=settings).start(1, 1)
    try_each_request(gateway, OF_GLUE, lambda: once(cluster, sql), [(right,)])


def test_refused_credentials_fail_a_listing_and_a_denied_table_is_left_out(moto, new_cluster):
    endpoint, gateway, _, glue = moto
    keys = {"s3.access-key-id": "any", "s3.secret-access-key": "any", "s3.region": "us-east-1"}
    writer = GlueCatalog("writer", client=glue, warehouse="s3://lake/w", **keys, **{"s3.endpoint": endpoint})
    for name in ("open", "shut"):
        writer.create_table(f"db.{name}", pa.schema([("n", pa.int64())]))
    settings = {"catalog": f"glue=glue://us-east-1?endpoint={gateway.url}"}
    cluster = new_cluster(None, env=s3_env(gateway.url), coordinator=settings).start(1, 1)
    for request, refusal, expected in [
        ("^GET .*/shut/", of_bucket(403, "AccessDenied"), [("open",)]),
        ("^GET .*/shut/", of_bucket(403, "InvalidAccessKeyId"), "PERMISSION_DENIED"),
        ('"shut"', of_glue("AccessDeniedException"), [("open",)]),
        ('"shut"', of_glue("UnrecognizedClientException"), "PERMISSION_DENIED"),
    ]:
        gateway.clear()
        gateway.on(request, lambda _, refusal=refusal: refusal, math.inf)
        assert once(cluster, "SELECT table_name FROM glue.information_schema.columns") == expected, refusal


@pytest.fixture
def rest(iceberg_rest, new_cluster):
    """A schema whose last table can be found only by a listing, as it has capitals."""
    other, schema = iceberg_rest.pyiceberg(), f"s{secrets.token_hex(6)}"
    other.create_namespace(schema)
    for name in ("A", "B", "Orders"):
        other.create_table((schema, name), pa.schema([("n", pa.int64())]))
    with Gateway(iceberg_rest.url) as gateway:
        cluster = new_cluster(None, coordinator={"catalog": f"lake={gateway.url}"})
        yield gateway, cluster, other, schema


@pytest.mark.parametrize("lie", OF_REST)
def test_a_rest_catalog_that_lists_in_pages(lie, rest):
    gateway, cluster, other, schema = rest
    cluster.start(1, 1).client().query(f"CREATE VIEW lake.{schema}.v AS SELECT 1 AS n")

    def in_pages(request: Request) -> Answer:
        url = urlsplit(request.path)
        if request.method == "GET" and url.path.endswith("/tables"):
            request.path = f"{url.path}?pageSize=2&pageToken={parse_qs(url.query).get('pageToken', [''])[0]}"
        return request.forward()

    for sql, right in [
        (f"SHOW TABLES FROM lake.{schema}", [("a",), ("b",), ("orders",), ("v",)]),
        (f"SELECT n FROM lake.{schema}.v", [(1,)]),
        (f"CREATE TABLE IF NOT EXISTS lake.{schema}.orders AS SELECT 1 AS n", [(0,)]),
    ]:
        try_each_request(gateway, [OF_REST[lie]], lambda sql=sql: once(cluster, sql), right, in_pages)
    assert len(other.list_tables(schema)) == 3


def test_a_rest_catalog_that_keeps_failing_is_not_empty(rest):
    gateway, cluster, _, schema = rest
    assert once(cluster.start(1, 1), f"TABLE lake.{schema}.a") == []
    for lie in ("throttled", "bad request", "not found"):
        gateway.on("/namespaces", lambda _, lie=lie: OF_REST[lie], math.inf)
        for sql in ("SHOW SCHEMAS FROM lake", f"DROP TABLE IF EXISTS lake.{schema}.a"):
            assert once(cluster, sql) == "CATALOG_UNAVAILABLE", (lie, sql)


def test_a_rest_catalog_that_gets_another_prefix_is_followed(rest):
    gateway, cluster, _, schema = rest
    prefix = "first"

    def serve(request: Request) -> Answer:
        if request.path.startswith("/v1/config"):
            return Answer(200, json.dumps({"defaults": {}, "overrides": {"prefix": prefix}}).encode())
        if not request.path.startswith(f"/v1/{prefix}/"):
            return Answer.of_catalog(404, "NoSuchWarehouseException")
        request.path = request.path.replace(f"/{prefix}", "", 1)
        return request.forward()

    gateway.on("", serve, math.inf)
    assert once(cluster.start(1, 1), f"TABLE lake.{schema}.a") == []
    prefix = "second"
    assert once(cluster, f"TABLE lake.{schema}.a") == []


def test_a_list_of_queries_that_lacks_a_live_one_says_so(moto, new_cluster, tables, etcd):
    """The record of a large plan is in the store. Without a worker, the query stays live."""
    endpoint, gateway, _, _ = moto
    cluster = new_cluster(tables, store="s3://lake/store", ledger=etcd.new_url(), env=s3_env(endpoint)).start(1, 0)
    owner = Client(cluster.urls())
    cluster.env["coordinator"] = {"AWS_ENDPOINT_URL": gateway.url}
    peer = cluster.add_coordinator()
    cluster.wait_ready()
    gateway.on("^GET [^?]*/records/", lambda _: Answer(403), math.inf)
    id = owner.submit(f"SELECT '{secrets.token_hex(200_000)}' || CAST(value AS varchar) FROM range(9)")["id"]

    def listed() -> tuple[bool, list[str]]:
        found = requests.get(f"{peer.url}/v1/queries", timeout=120).json()
        return found["whole"], [query["id"] for query in found["queries"]]

    assert listed() == (False, [])
    gateway.clear()
    assert listed() == (True, [id])


def test_a_managed_table_that_is_half_way_through_a_move_is_not_read(moto, new_cluster):
    endpoint, _, s3, glue = moto
    for n in range(4):
        s3.put_object(Bucket="lake", Key=f"t/{n}.parquet", Body=parquet(1))

    def write(name: str) -> int:
        s3.put_object(Bucket="lake", Key=f"t/{name}", Body=b"")
        return int(s3.head_object(Bucket="lake", Key=f"t/{name}")["LastModified"].timestamp())

    counts = {"numFiles": "4", "transient_lastDdlTime": str(counted_at := write("_SUCCESS"))}
    table = {"Name": "t", "TableType": "MANAGED_TABLE", "Parameters": counts}
    glue.create_table(
        DatabaseName="db", TableInput=table | {"StorageDescriptor": PARQUET | {"Location": "s3://lake/t"}}
    )
    settings = {"catalog": f"glue=glue://us-east-1?endpoint={endpoint}"}
    cluster, sql = (
        new_cluster(None, env=s3_env(endpoint), coordinator=settings).start(1, 1),
        "SELECT sum(n) FROM glue.db.t",
    )
    assert once(cluster, sql) == [(4,)]
    for n in range(4):
        s3.delete_object(Bucket="lake", Key=f"t/{n}.parquet")
        assert once(cluster, sql) == "SNAPSHOT_GONE"
    # A job that overwrites the folder does not tell the metastore.
    s3.put_object(Bucket="lake", Key="t/new.parquet", Body=parquet(7))
    wait_until(lambda: write("_SUCCESS") > counted_at, "the next second", interval=0.3)
    assert once(cluster, sql) == [(7,)]


def test_the_statistics_of_a_hive_table_are_of_its_present_files(moto, new_cluster):
    endpoint, gateway, s3, glue = moto
    table = {
        "StorageDescriptor": PARQUET | {"Location": "s3://lake/t"},
        "PartitionKeys": [{"Name": "p", "Type": "int"}],
    }
    glue.create_table(DatabaseName="db", TableInput={"Name": "t", **table})
    for p in "12":
        partition = {"Values": [p], "StorageDescriptor": PARQUET | {"Location": f"s3://lake/t/p={p}"}}
        glue.create_partition(DatabaseName="db", TableName="t", PartitionInput=partition)
    settings = {"catalog": f"glue=glue://us-east-1?endpoint={endpoint}"}
    cluster = new_cluster(None, env=s3_env(gateway.url), coordinator=settings).start(1, 1)
    for n in (7, 8):
        for p in "12":
            s3.put_object(Bucket="lake", Key=f"t/p={p}/0.parquet", Body=parquet(n))
        assert once(cluster, "SHOW STATS FOR glue.db.t")[0][-1] == str(n)
    gateway.on("", lambda _: of_bucket(403, "AccessDenied"), math.inf)
    assert once(cluster, "SHOW STATS FOR glue.db.t") == "PERMISSION_DENIED"
