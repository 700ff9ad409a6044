"""An Iceberg file has no version in its manifest, so its time of writing shows an overwrite, by its store's clock."""

import io
import math
import os
import time
from datetime import timedelta
from email.utils import format_datetime, parsedate_to_datetime
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.table import Table

from harness import wait_until
from harness.known_issues import outcome
from harness.services.gateway import Answer, Gateway, Request
from harness.services.s3 import CREDENTIALS, s3_env
from harness.tables.iceberg import NAMESPACE, append_files, delete_equal, delete_positions, folder_catalog
from tests.faults.test_clocks import add_skewed  # noqa: F401

SCHEMA = pa.schema({"id": pa.int64()})


def path_of(file) -> Path:
    return Path(file.file_path.removeprefix("file://"))


def parquet(*ids: int) -> bytes:
    pq.write_table(pa.table({"id": ids}), file := io.BytesIO(), compression="none")
    return file.getvalue()


def table_in_bucket(s3, tmp_path: Path) -> tuple[str, Table]:
    """A folder of tables, and its table `t`."""
    url, (key, secret) = s3.new_url(), CREDENTIALS.values()
    access = {
        "s3.endpoint": s3.endpoint,
        "s3.region": "us-east-1",
        "s3.access-key-id": key,
        "s3.secret-access-key": secret,
    }
    catalog = SqlCatalog("writer", uri=f"sqlite:///{tmp_path}/catalog.db", warehouse=url, **access)
    catalog.create_namespace(NAMESPACE)
    return url, catalog.create_table(f"{NAMESPACE}.t", SCHEMA, f"{url}/t")


@pytest.mark.parametrize("has_footer", [False, True], ids=["new_worker", "worker_with_the_footer"])
def test_an_overwrite_that_keeps_the_files_time_fails_only_earlier_queries(new_cluster, tmp_path, has_footer):
    def overwrite() -> bool:
        pq.write_table(pa.table({"id": [1, 5, 9], "other": [0] * 3}), file, compression="none")
        os.utime(file, ns=(before.st_atime_ns, before.st_mtime_ns))
        return file.stat().st_ctime > accepted

    catalog, tables = folder_catalog(tmp_path)
    table = catalog.create_table(f"{NAMESPACE}.t", SCHEMA.append(pa.field("other", pa.int64())))
    file = Path(table.location().removeprefix("file://")) / "0.parquet"
    pq.write_table(pa.table({"id": [1, 2, 9], "other": [0] * 3}), file, compression="none")
    table.add_files([f"file://{file}"])
    cluster, before = new_cluster(tables).start(1, 1), file.stat()
    client, (worker,) = cluster.client(), cluster.workers
    if has_footer:
        assert outcome(client, "SELECT sum(other) FROM t") == [(0,)]
    worker.freeze()
    client.submit("SELECT sum(id) FROM t", id="q")
    accepted = time.time()
    wait_until(overwrite, "a later time")
    assert file.stat().st_size == before.st_size
    worker.thaw()

    assert outcome(client, "SELECT sum(id) FROM t", id="q") == "SNAPSHOT_GONE"
    assert outcome(client, "SELECT sum(id) FROM t") == [(15,)]


def test_an_overwrite_of_the_same_size_fails_only_earlier_queries(new_cluster, tmp_path):
    catalog, tables = folder_catalog(tmp_path)
    files = {}
    for name in ("data", "positions", "keys"):
        table = catalog.create_table(f"{NAMESPACE}.{name}", SCHEMA)
        (data,) = append_files(table, [((), [{"id": 0}, {"id": 1}])], "full")
        files[name] = data
        if name != "data":
            files[name] = (
                delete_positions(table, data, [0]) if name == "positions" else delete_equal(table, {"id": [0]})
            )
    cluster = new_cluster(tables).start(1, 0)
    client = cluster.client()
    for name in files:
        client.submit(f"SELECT sum(id) FROM {name}", id=name)
    for file in files.values():
        # A query cannot know whether the bytes are the same.
        accepted, path = time.time(), path_of(file)
        wait_until(lambda: path.write_bytes(path.read_bytes()) and path.stat().st_mtime > accepted, "a later time")  # noqa: B023
    cluster.add_worker()

    assert [outcome(client, f"SELECT sum(id) FROM {name}", id=name) for name in files] == ["SNAPSHOT_GONE"] * 3
    assert [outcome(client, f"SELECT sum(id) FROM {name}") for name in files] == [[(1,)]] * 3


def test_a_late_upload_of_a_file_of_ours_fails_nothing_but_another_file_in_its_place_does(new_cluster, tmp_path):
    cluster = new_cluster(None, coordinator={"catalog": f"w=warehouse:{tmp_path}/w"}).start(1, 1)
    client, paths = cluster.client(), {}
    for name, value in ("repeated", 1), ("replaced", 2):
        client.query(f"CREATE TABLE w.default.{name} AS SELECT {value} AS id")
        (paths[name],) = {*(tmp_path / "w").rglob("*.parquet")} - {*paths.values()}
    (worker,) = cluster.workers
    worker.freeze()
    for name in paths:
        client.submit(f"SELECT sum(id) FROM w.default.{name}", id=name)
    accepted, contents = time.time(), paths["repeated"].read_bytes()
    for path in paths.values():
        wait_until(lambda: path.write_bytes(contents) and path.stat().st_mtime > accepted, "a later time")  # noqa: B023
    worker.thaw()

    outcomes = [outcome(client, f"SELECT sum(id) FROM w.default.{name}", id=name) for name in paths]
    assert outcomes == [[(1,)], "SNAPSHOT_GONE"]


@pytest.mark.parametrize("lead", [timedelta(minutes=10), timedelta(minutes=-10)], ids=["ahead", "behind"])
def test_a_buckets_clock_neither_hides_an_overwrite_nor_feigns_one(new_cluster, s3, tmp_path, lead):
    def shift(request: Request) -> Answer:
        answer = request.forward()
        for at, (name, value) in enumerate(answer.headers):
            if name.lower() in ("date", "last-modified"):
                answer.headers[at] = name, format_datetime(parsedate_to_datetime(value) + lead, usegmt=True)
        return answer

    def put(*ids: int, after_seconds: int) -> None:
        due = time.time() + after_seconds
        wait_until(lambda: time.time() > due, "a later second")
        with table.io.new_output(file).create(overwrite=True) as output:
            output.write(parquet(*ids))

    url, table = table_in_bucket(s3, tmp_path)
    file = f"{url}/t/data/0.parquet"
    put(1, 2, 9, after_seconds=0)
    table.add_files([file])
    # As in a copy of the table, the file is later than its manifest list.
    put(1, 3, 9, after_seconds=1)
    with Gateway(s3.endpoint) as gateway:
        gateway.on("", shift, float("inf"))
        cluster = new_cluster(url, env=s3_env(gateway.url)).start(1, 0)
        client, began = cluster.client(), time.time()
        client.submit("SELECT sum(id) FROM t", id="earlier")
        # The store's clock is known to within a second and the time that its answer took, and counts whole seconds.
        put(1, 5, 9, after_seconds=2 + math.ceil(time.time() - began))
        cluster.add_worker()

        assert outcome(client, "SELECT sum(id) FROM t", id="earlier") == "SNAPSHOT_GONE"
        assert outcome(client, "SELECT sum(id) FROM t") == [(15,)]


@pytest.mark.parametrize("add_skewed", [-25], indirect=True)
def test_a_clock_that_is_behind_refuses_no_fresh_file_on_a_disk(new_cluster, tmp_path, add_skewed):  # noqa: F811
    catalog, tables = folder_catalog(tmp_path)
    table = catalog.create_table(f"{NAMESPACE}.t", SCHEMA)
    (file,) = append_files(table, [((), [{"id": 7}])], "full", column_sizes={})
    rows = pq.read_table(path_of(file))
    pq.write_table(rows.replace_schema_metadata({"padding": "x" * 5000}), path_of(file))
    cluster = new_cluster(tables)
    add_skewed(cluster)
    cluster.add_worker()

    assert outcome(cluster.client(), "SELECT sum(id) FROM t") == [(7,)]


def test_a_file_on_a_disk_may_have_a_time_that_is_still_to_come(new_cluster, tmp_path):
    catalog, tables = folder_catalog(tmp_path)
    (file,) = append_files(catalog.create_table(f"{NAMESPACE}.t", SCHEMA), [((), [{"id": 7}])], "full")
    os.utime(path_of(file), (time.time() + 86_400,) * 2)

    assert outcome(new_cluster(tables).start(1, 1).client(), "SELECT sum(id) FROM t") == [(7,)]
