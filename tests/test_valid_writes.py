"""Valid writes are not refused for an unusual value, partition or storage."""

import time

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import requests

from harness import wait_until
from harness.known_issues import outcome
from harness.tables.iceberg import NAMESPACE, rest_catalog
from harness.workloads.lake import Lake, lake_cluster
from harness.workloads.shared_files import on_disk

pytestmark = pytest.mark.xdist_group("valid_writes")


@pytest.fixture(scope="module")
def own(tmp_path_factory, iceberg_rest):
    with lake_cluster(tmp_path_factory.mktemp("cluster"), iceberg_rest.url) as own:
        yield own


@pytest.fixture
def lake(own, iceberg_rest) -> Lake:
    iceberg_rest.clear()
    return Lake(*own, iceberg_rest.pyiceberg())


def update(lake: Lake, *updates: dict) -> None:
    """Another engine changes the table `t`."""
    url = f"{lake.gateway.url}/v1/namespaces/{lake.schema}/tables/t"
    requests.post(url, json={"requirements": [], "updates": updates}).raise_for_status()


@pytest.mark.parametrize(
    ("partitioning", "value"),
    [
        ("bucket(p, 2)", "CAST('12151fd2-7586-11e9-8f9e-2a86e4085a' || CAST(10 + {} AS varchar) AS uuid)"),
        ("bucket(p, 2)", "CAST({} AS decimal(18, 0))"),
        ("bucket(p, 2)", "CAST(-{} AS decimal(30, 2))"),
        ("p", "TIME '00:00:00.000000' + {} * INTERVAL '1' MINUTE"),
        ("p", "CAST({} AS double)"),
    ],
)
@pytest.mark.parametrize(("partitions", "ending"), [("<>", "complete"), ("=", "COMMIT_CONFLICT")])
def test_writers_conflict_only_within_a_partition(lake, partitioning, value, partitions, ending):
    rows = f"SELECT {value.format('n')} AS p, n FROM UNNEST(sequence(1, 21)) s(n)"
    lake.direct(f"CREATE TABLE t WITH (partitioning = ARRAY['{partitioning}']) AS {rows}")
    insert = f'INSERT INTO t SELECT * FROM t WHERE "$path" {partitions} (SELECT "$path" FROM t WHERE n = 11)'
    lake.gateway.on("^POST .*add-snapshot", lambda request: lake.direct(insert) and request.forward())
    assert lake.run(f"UPDATE t SET n = 0 WHERE p = {value.format(11)}") == ending
    assert lake.direct("SELECT count(*) > 21 FROM t") == [(True,)]


@pytest.mark.parametrize(
    ("added", "condition"), [("-0e0", "p = 0"), ("nan()", "p <> 1"), ("NULL", "coalesce(p, 0) = 0")]
)
def test_an_odd_double_that_passes_the_condition_is_a_conflict(lake, added, condition):
    lake.direct("CREATE TABLE t WITH (partitioning = ARRAY['p']) AS SELECT 0e0 AS p, 1 AS n")
    insert = f"INSERT INTO t VALUES ({added}, 2)"
    lake.gateway.on("^POST .*add-snapshot", lambda request: lake.direct(insert) and request.forward())
    assert lake.run(f"UPDATE t SET n = 0 WHERE {condition}") == "COMMIT_CONFLICT"


def test_a_table_with_a_default_before_1970_takes_writes(lake):
    lake.direct("CREATE TABLE t WITH (format_version = 3) AS SELECT 1 AS n")
    at = {"id": 2, "name": "at", "type": "timestamptz", "initial-default": "1969-12-31T23:59:59.999+00:00"}
    fields = [field | {"required": False} for field in ({"id": 1, "name": "n", "type": "int"}, at)]
    added = {"action": "add-schema", "schema": {"type": "struct", "schema-id": 1, "fields": fields}}
    update(lake, added, {"action": "set-current-schema", "schema-id": -1})
    assert lake.direct('SELECT count("at") FROM t') == [(1,)]
    assert lake.run("INSERT INTO t VALUES (2, now())") == "complete"
    lake.direct(
        "ALTER TABLE t ADD COLUMN m int", "DELETE FROM t WHERE n = 2", "ALTER TABLE t EXECUTE optimize_manifests"
    )
    assert lake.direct('SELECT to_unixtime("at") FROM t') == [(-0.001,)]
    assert lake.direct("UPDATE t SET m = 1", 'SELECT to_unixtime("at") FROM t') == [(-0.001,)]
    assert lake.run("CREATE OR REPLACE TABLE t AS TABLE t") == "complete"


def test_a_null_array_fits_a_column_of_required_elements(lake):
    insert = "INSERT INTO t SELECT IF(x = 1, a) FROM (VALUES (1, ARRAY[1]), (2, ARRAY[{}])) v(x, a)"
    lake.other.create_table((lake.schema, "t"), pa.schema({"l": pa.list_(pa.field("e", pa.int32(), False))}))
    assert lake.run(insert.format(2)) == "complete"
    assert lake.run(insert.format("NULL")) == "complete"
    assert lake.run("INSERT INTO t VALUES ARRAY[1, NULL]") == "CONSTRAINT_VIOLATION"
    assert lake.direct("SELECT l FROM t ORDER BY cardinality(l)") == [([1],), ([1],), (None,), (None,)]


def test_a_file_has_no_name_twice_though_a_column_is_called_row_id(lake):
    lake.direct("CREATE TABLE t WITH (format_version = 3) AS SELECT 7 AS _row_id", "UPDATE t SET _row_id = 8")
    [(value, path)] = lake.direct("UPDATE t SET _row_id = _row_id + 1", 'SELECT _row_id, "$path" FROM t')
    assert value == 9 and pq.ParquetFile(on_disk(path)).read().to_pylist() == [{"_row_id": 9, "_row_id_": 0}]


def test_rows_of_a_version_3_table_are_changed_on_seaweedfs(new_cluster, s3):
    _, url, env = rest_catalog(s3)
    client = new_cluster(None, env=s3.env | env, coordinator={"catalog": f"lake={url}"}).start(1, 1).client()
    table = f"lake.{NAMESPACE}.t"
    client.query(f"CREATE TABLE {table} (n) WITH (format_version = 3) AS VALUES 1, 2, 3")
    client.query(f"DELETE FROM {table} WHERE n = 1")
    client.query(f"UPDATE {table} SET n = 9 WHERE n = 2")
    assert client.query(f"SELECT n FROM {table} ORDER BY n").rows == [(3,), (9,)]


def test_a_schema_on_seaweedfs_is_dropped_while_a_query_reads_it(new_cluster, s3):
    _, url, env = rest_catalog(s3)
    settings = {"catalog": f"lake={url}", "stall_seconds": 10}
    client = new_cluster(None, env=s3.env | env, coordinator=settings).start(1, 1).client()
    client.query("CREATE SCHEMA lake.s")
    client.query("CREATE TABLE lake.s.t AS SELECT * FROM UNNEST(sequence(1, 9000)) u(n)")
    client.submit("SELECT sum((x.n + y.n + z.n) % 7) FROM lake.s.t x, lake.s.t y, lake.s.t z")
    assert outcome(client, "DROP SCHEMA lake.s CASCADE") == [(0,)]


def read_beside_a_cascade_on_seaweedfs(new_cluster, s3, until):
    """The reader has no worker until the drop's status passes the test. Returns how both have ended."""
    _, url, env = rest_catalog(s3)
    cluster = new_cluster(None, env=s3.env | env, coordinator={"catalog": f"lake={url}"}).start(1, 1)
    client, [worker] = cluster.client(), cluster.workers
    client.query("CREATE SCHEMA lake.s")
    client.query("CREATE TABLE lake.s.t AS SELECT * FROM UNNEST(sequence(1, 9)) u(n)")
    worker.kill()
    cluster.wait_until_gone(worker)
    reader, began = client.submit("SELECT sum(n % 7) FROM lake.s.t")["id"], time.monotonic()
    drop = client.submit("DROP SCHEMA lake.s CASCADE")["id"]
    wait_until(lambda: until(client.status(drop), time.monotonic() - began), "the reader's turn")
    cluster.add_worker()
    return [(it.get("error") or {}).get("code", it["state"]) for it in map(client.wait_ended, (reader, drop))]


def test_a_schema_on_seaweedfs_waits_for_a_reader_of_a_quarter_of_a_minute(new_cluster, s3):
    assert read_beside_a_cascade_on_seaweedfs(new_cluster, s3, lambda _, seconds: seconds > 15) == ["complete"] * 2


def test_a_successor_drops_no_table_of_a_schema_on_seaweedfs_that_a_query_reads(tmp_path, s3):
    def has_waited(node):
        return any("could not commit yet" in line and drop in line for line in node.process.log.read_text().split("\n"))

    other, url, env = rest_catalog(s3)
    with lake_cluster(tmp_path, url, s3.env | env) as own:
        lake, cluster = Lake(*own, other), own[0]
        cluster.add_coordinator()
        cluster.wait_ready()
        lake.direct("CREATE TABLE t AS SELECT * FROM UNNEST(sequence(1, 9)) u(n)")
        [worker] = cluster.workers
        worker.kill()
        cluster.wait_until_gone(worker)
        reader, drop = lake.submit("SELECT sum(n % 7) FROM t"), lake.submit(f"DROP SCHEMA {lake.schema} CASCADE")
        owner = cluster.node(lake.client.status(drop)["owner"])
        [peer] = [node for node in cluster.coordinators if node is not owner]
        wait_until(lambda: has_waited(owner), "the drop to wait")
        owner.kill()
        wait_until(lambda: has_waited(peer) or lake.client.status(drop)["state"] != "running", "the successor's try")
        cluster.add_worker()
        assert (lake.ending(reader), lake.ending(drop)) == ("complete", "complete")


def test_a_schema_on_seaweedfs_loses_no_table_if_it_has_the_files_of_one_that_has_moved(tmp_path, s3):
    other, url, env = rest_catalog(s3)
    with lake_cluster(tmp_path, url, s3.env | env) as own:
        lake = Lake(*own, other)
        lake.direct("CREATE TABLE t AS SELECT 1 AS n", "CREATE TABLE moved AS SELECT 2 AS n")
        lake.direct("CREATE SCHEMA elsewhere", "ALTER TABLE moved RENAME TO elsewhere.moved")
        assert (lake.run(f"DROP SCHEMA {lake.schema} CASCADE"), lake.contents()) == ("SCHEMA_NOT_EMPTY", {"t": [1]})
