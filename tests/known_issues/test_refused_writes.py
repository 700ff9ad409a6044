"""Valid writes that fail."""

import pytest
import requests

from harness.known_issues import scene
from harness.workloads.lake import Lake, lake_cluster


@pytest.fixture
def lake(tmp_path, iceberg_rest):
    with lake_cluster(tmp_path / "cluster", iceberg_rest.url) as own:
        yield Lake(*own, iceberg_rest.pyiceberg())


def update(lake: Lake, *updates: dict) -> None:
    """Another engine changes the table `t`."""
    url = f"{lake.gateway.url}/v1/namespaces/{lake.schema}/tables/t"
    requests.post(url, json={"requirements": [], "updates": updates}).raise_for_status()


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
