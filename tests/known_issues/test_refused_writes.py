"""Valid writes that fail."""

import json
from pathlib import Path

import pyarrow as pa
import pytest
import requests

from harness.known_issues import scene
from harness.services.gateway import Answer, Request
from harness.tables.iceberg import rest_catalog
from harness.workloads.lake import Lake, lake_cluster


@pytest.fixture
def lake(tmp_path, iceberg_rest):
    with lake_cluster(tmp_path / "cluster", iceberg_rest.url) as own:
        yield Lake(*own, iceberg_rest.pyiceberg())


def update(lake: Lake, *updates: dict) -> None:
    """Another engine changes the table `t`."""
    url = f"{lake.gateway.url}/v1/namespaces/{lake.schema}/tables/t"
    requests.post(url, json={"requirements": [], "updates": updates}).raise_for_status()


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
