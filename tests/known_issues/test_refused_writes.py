"""Valid writes that fail."""

import json
import secrets
import time
from pathlib import Path

import pyarrow as pa
import pytest
import requests

from harness import wait_until
from harness.known_issues import outcome, scene
from harness.services import emulators
from harness.services.gateway import Answer, Gateway, Request
from harness.services.s3 import S3, s3_client, s3_env
from harness.tables.iceberg import NAMESPACE, rest_catalog
from harness.workloads.lake import ALWAYS, Lake, lake_cluster


@pytest.fixture
def lake(tmp_path, iceberg_rest):
    with lake_cluster(tmp_path / "cluster", iceberg_rest.url) as own:
        yield Lake(*own, iceberg_rest.pyiceberg())


def update(lake: Lake, *updates: dict) -> None:
    """Another engine changes the table `t`."""
    url = f"{lake.gateway.url}/v1/namespaces/{lake.schema}/tables/t"
    requests.post(url, json={"requirements": [], "updates": updates}).raise_for_status()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-other-partitions-conflict.md")
def test_writers_of_different_partitions_by_a_double_do_not_conflict(lake):
    def update_beside_insert(type: str) -> str:
        lake.direct(f"CREATE TABLE by_{type} WITH (partitioning = ARRAY['p']) AS SELECT {type} '1' AS p, 1 AS n")
        insert = f"INSERT INTO by_{type} VALUES (2, 2)"
        lake.gateway.on("^POST .*add-snapshot", lambda request: lake.direct(insert) and request.forward())
        return lake.run(f"UPDATE by_{type} SET n = 0 WHERE p = 1")

    with scene():
        assert update_beside_insert("bigint") == "complete"
    assert update_beside_insert("double") == "complete"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-default-before-1970.md")
def test_a_table_with_a_default_before_1970_takes_writes(lake):
    with scene():
        lake.direct("CREATE TABLE t WITH (format_version = 3) AS SELECT 1 AS n")
        at = {"id": 2, "name": "at", "type": "timestamptz", "initial-default": "1969-12-31T23:59:59.999+00:00"}
        fields = [field | {"required": False} for field in ({"id": 1, "name": "n", "type": "int"}, at)]
        added = {"action": "add-schema", "schema": {"type": "struct", "schema-id": 1, "fields": fields}}
        update(lake, added, {"action": "set-current-schema", "schema-id": -1})
        assert lake.direct('SELECT count("at") FROM t') == [(1,)]
    assert lake.run("INSERT INTO t VALUES (2, now())") == "complete"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/tables-unknown-transform-is-corrupt.md")
def test_a_table_that_lists_an_unknown_transform_is_read(lake):
    with scene():
        lake.direct("CREATE TABLE t WITH (format_version = 3) AS SELECT 1 AS n")
        field = {"source-id": 1, "field-id": 1000, "name": "part", "transform": "zorder"}
        update(lake, {"action": "add-spec", "spec": {"spec-id": 1, "fields": [field]}})
    assert lake.run("SELECT n FROM t") == "complete"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-null-array-with-null-elements.md")
def test_a_null_array_fits_a_column_of_required_elements(lake):
    insert = "INSERT INTO t SELECT IF(x = 1, a) FROM (VALUES (1, ARRAY[1]), (2, ARRAY[{}])) v(x, a)"
    with scene():
        lake.other.create_table((lake.schema, "t"), pa.schema({"l": pa.list_(pa.field("e", pa.int32(), False))}))
        assert lake.run(insert.format(2)) == "complete"
    assert lake.run(insert.format("NULL")) == "complete"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-table-without-a-uuid.md")
def test_a_table_without_a_uuid_is_written_or_refused_by_name(tmp_path, iceberg_rest):
    with scene(), lake_cluster(tmp_path / "cluster", iceberg_rest.url, stall_seconds=5) as own:
        lake, rows = Lake(*own, iceberg_rest.pyiceberg()), pa.table({"n": [1]})
        table = lake.other.create_table((lake.schema, "t"), rows.schema, properties={"format-version": "1"})
        table.append(rows)
        metadata = json.loads((file := Path(table.metadata_location.removeprefix("file:"))).read_text())
        del metadata["table-uuid"]
        (file := file.with_name(f"00009{file.name[5:]}")).write_text(json.dumps(metadata))
        lake.other.drop_table((lake.schema, "t"))
        entry = {"name": "t", "metadata-location": f"file://{file}"}
        requests.post(f"{iceberg_rest.url}/v1/namespaces/{lake.schema}/register", json=entry).raise_for_status()
        assert lake.direct("TABLE t") == [(1,)]
        ending = lake.run("INSERT INTO t VALUES 2")
    assert ending in ("complete", "NOT_SUPPORTED")


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/writes-seaweedfs-refuses-deletion-vectors.md"
)
def test_a_delete_in_version_3_on_seaweedfs_works_or_is_refused_by_name(new_cluster, s3):
    def delete(version: int) -> list | str:
        table = f"lake.{NAMESPACE}.t{version}"
        client.query(f"CREATE TABLE {table} WITH (format_version = {version}) AS SELECT * FROM (VALUES 1, 2) v(n)")
        return outcome(client, f"DELETE FROM {table} WHERE n = 1")

    with scene():
        _, url, env = rest_catalog(s3)
        client = new_cluster(None, env=s3.env | env, coordinator={"catalog": f"lake={url}"}).start(1, 1).client()
        assert delete(2) == [(1,)]
    assert delete(3) in ([(1,)], "NOT_SUPPORTED")


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/writes-creates-at-once-miss-their-schema.md"
)
def test_a_table_is_created_though_seaweedfs_loses_the_mark_on_its_schema(tmp_path, s3):
    def erase(request: Request) -> Answer:
        """As when the server stores another statement's mark over this one."""
        marks = {name for name in other.load_namespace_properties("bare") if "holdfast" in name}
        erased.extend(other.update_namespace_properties("bare", marks).removed)
        return request.forward()

    other, url, env = rest_catalog(s3)
    with scene(), lake_cluster(tmp_path / "cluster", url, s3.env | env) as own:
        lake, erased = Lake(*own, other), []
        other.create_namespace("bare")
        lake.schema = "bare"
        lake.gateway.on("assert-create", erase)
        ending = lake.run("CREATE TABLE t (n integer)")
        assert erased
    assert ending == "complete"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-keep-refused-credentials.md")
def test_a_write_renews_credentials_that_the_store_refuses(new_cluster, tmp_path):
    no_keys = {"AWS_ACCESS_KEY_ID": "nobody", "AWS_SECRET_ACCESS_KEY": "nothing"}
    insert = f"INSERT INTO lake.{NAMESPACE}.t VALUES 1"
    with scene(), S3(tmp_path / "s3") as s3:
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


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/writes-open-file-outlives-its-credentials.md"
)
def test_a_file_outlives_the_credentials_that_it_began_with(new_cluster, tmp_path, iceberg_rest):
    def vend(request: Request) -> Answer:
        answer = request.forward()
        if answer.status == 200 and b'"metadata"' in answer.body:
            ends_ms = str(int(1000 * time.time() + life_ms))
            config = {"s3.access-key-id": "key", "s3.secret-access-key": "not-a-secret", "s3.endpoint": bucket.url}
            config |= {"s3.session-token": ends_ms, "s3.session-token-expires-at-ms": ends_ms}
            answer.body = json.dumps(json.loads(answer.body) | {"config": config}).encode()
        return answer

    def note_if_late(request: Request) -> Answer:
        late.append(int(request.headers["x-amz-security-token"]) < 1000 * time.time())
        return request.forward()

    life_ms, late, schema = 3000, [], f"s{secrets.token_hex(6)}"
    slow = """SELECT length(to_hex(sha512(to_utf8(lpad(CAST(a * b AS varchar), 2000, 'x')))))
        FROM UNNEST(sequence(1, 1000)) t(a), UNNEST(sequence(a, a + 999)) u(b)"""
    with scene(), emulators.moto(tmp_path) as moto, Gateway(moto) as bucket, Gateway(iceberg_rest.url) as catalog:
        s3_client(s3_env(moto)).create_bucket(Bucket="lake")
        (other := iceberg_rest.pyiceberg()).create_namespace(schema)
        other.create_table((schema, "t"), pa.schema({"n": pa.int64()}), properties={"write.data.path": "s3://lake/t"})
        catalog.on("/tables", vend, ALWAYS)
        bucket.on(r"^(PUT|POST) \S*\.parquet", note_if_late, ALWAYS)
        cluster = new_cluster(None, coordinator={"catalog": f"lake={catalog.url}?vended-credentials=true"}).start(1, 1)
        [worker], before = cluster.workers, cluster.workers[0].cpu_seconds()
        cluster.client().submit(f"INSERT INTO lake.{schema}.t {slow}")
        wait_until(lambda: worker.cpu_seconds() > before + 1, "the file to be open")
        worker.freeze()
        time.sleep(life_ms / 1000)
        worker.thaw()
        wait_until(lambda: late, "the upload", timeout=600)
    assert not any(late)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-late-create-revives-a-schema.md")
def test_a_late_request_of_a_create_brings_back_no_dropped_schema(tmp_path, iceberg_rest):
    with scene(), lake_cluster(tmp_path / "cluster", iceberg_rest.url, sweep_seconds=3600) as own:
        lake = Lake(*own, iceberg_rest.pyiceberg())
        kept = lake.keep("assert-create")
        assert lake.run("CREATE TABLE t AS SELECT 1 AS n") == "complete"
        assert lake.run(f"DROP SCHEMA {lake.schema} CASCADE") == "complete"
        kept[0].forward()
        schemas = lake.direct("SHOW SCHEMAS")
    assert (lake.schema,) not in schemas


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-hidden-table-blocks-a-drop.md")
def test_a_failed_create_does_not_keep_its_schema_from_being_dropped(lake):
    def overtake() -> None:
        lake.other.create_table((lake.schema, "t"), pa.schema({"n": pa.int32()}))
        lake.cluster.add_coordinator()
        lake.cluster.wait_ready()
        owner.kill()

    with scene():
        [owner] = lake.cluster.coordinators
        lake.keep('tables/rename.*"name":"t"', overtake)
        assert lake.run("CREATE TABLE t AS SELECT 1 AS n") == "ALREADY_EXISTS" and not owner.alive
    assert lake.run(f"DROP SCHEMA {lake.schema} CASCADE") == "complete"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-seaweedfs-cascade-and-a-reader.md")
def test_a_schema_on_seaweedfs_is_dropped_while_a_query_reads_it(new_cluster, s3):
    with scene():
        _, url, env = rest_catalog(s3)
        client = new_cluster(None, env=s3.env | env, coordinator={"catalog": f"lake={url}"}).start(1, 1).client()
        client.query("CREATE SCHEMA lake.s")
        client.query("CREATE TABLE lake.s.t AS SELECT * FROM UNNEST(sequence(1, 9000)) u(n)")
        client.submit("SELECT sum((x.n + y.n + z.n) % 7) FROM lake.s.t x, lake.s.t y, lake.s.t z")
    assert outcome(client, "DROP SCHEMA lake.s CASCADE") == [(0,)]
