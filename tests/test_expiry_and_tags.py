"""An expiry through REST loses no tag, and leaves no history that makes another engine's expiry lose files."""

import pytest
import requests

from harness.trino.answers import Endpoint
from harness.trino.server import small_trino
from harness.workloads.lake import Lake, lake_cluster
from harness.workloads.shared_files import needed_files

EXPIRE = "ALTER TABLE t EXECUTE expire_snapshots(retention_threshold => '0s')"
GAP = "holdfast_history_gap"
pytestmark = pytest.mark.xdist_group("expiry_and_tags")


@pytest.fixture(scope="module")
def own(tmp_path_factory, iceberg_rest):
    with lake_cluster(tmp_path_factory.mktemp("cluster"), iceberg_rest.url) as own:
        yield own


@pytest.fixture
def lake(own, iceberg_rest) -> Lake:
    iceberg_rest.clear()
    return Lake(*own, iceberg_rest.pyiceberg())


@pytest.fixture(scope="module")
def trino_on_lake(tmp_path_factory, iceberg_rest):
    rest = {"iceberg.catalog.type": "rest", "iceberg.rest-catalog.uri": iceberg_rest.url, "fs.hadoop.enabled": True}
    catalog = {"connector.name": "iceberg", "iceberg.expire-snapshots.min-retention": "0s", **rest}
    with small_trino(tmp_path_factory.mktemp("trino"), {"lake": catalog}) as url:
        yield url


def leave_a_gap(lake: Lake) -> int:
    """The id of the snapshot before it, whose tag has been dropped."""
    lake.direct("CREATE TABLE t AS SELECT 0 AS n", "INSERT INTO t VALUES 1")
    lake.table().manage_snapshots().create_tag(tagged := lake.table().current_snapshot().snapshot_id, "kept").commit()
    for sql in ("INSERT INTO t VALUES 2", "ALTER TABLE t EXECUTE optimize_manifests", EXPIRE):
        lake.direct(sql), lake.wait_until_tidy()
    lake.table().manage_snapshots().remove_tag("kept").commit()
    return tagged


def test_trinos_expiry_after_a_tag_was_dropped_keeps_the_live_files(lake, trino_on_lake):
    leave_a_gap(lake)
    assert Endpoint(trino_on_lake, "lake", lake.schema).ask(EXPIRE).error is None
    assert all(file.exists() for file in needed_files([lake.table()]))


def test_the_tag_that_marks_a_gap_goes_with_the_gap(lake):
    tagged = leave_a_gap(lake)
    assert lake.table().refs()[GAP].snapshot_id == tagged
    lake.table().manage_snapshots().create_tag(later := lake.table().current_snapshot().snapshot_id, "later").commit()
    for sql in ("INSERT INTO t VALUES 3", "INSERT INTO t VALUES 4", EXPIRE):
        lake.direct(sql), lake.wait_until_tidy()
    assert lake.table().refs()[GAP].snapshot_id == later and not lake.table().snapshot_by_id(tagged)
    for sql in (f"ALTER TABLE t EXECUTE rollback_to_snapshot({later})", EXPIRE):
        lake.direct(sql), lake.wait_until_tidy()
    assert lake.table().refs().keys() == {"main", "later"} and lake.contents() == {"t": [0, 1, 2]}


@pytest.mark.parametrize(("version", "kind"), [(1, "tag"), (2, "tag"), (2, "branch"), (3, "tag")])
def test_a_reference_that_is_made_while_an_expiry_commits_stays(lake, iceberg_rest, version, kind):
    def refer(request):
        update = {"action": "set-snapshot-ref", "ref-name": "audit", "type": kind, "snapshot-id": second}
        url = f"{iceberg_rest.url}/v1/namespaces/{lake.schema}/tables/t"
        requests.post(url, json={"requirements": [], "updates": [update]}).raise_for_status()
        return request.forward()

    lake.direct(f"CREATE TABLE t WITH (format_version = {version}) AS SELECT 1 AS n", "INSERT INTO t VALUES 2")
    [(second,)] = lake.direct("""SELECT snapshot_id FROM "t$refs" WHERE name = 'main'""")
    lake.direct("TRUNCATE TABLE t", "INSERT INTO t VALUES 3")
    lake.wait_until_tidy()
    lake.gateway.on("^POST .*remove-snapshots", refer)
    assert lake.run(EXPIRE) == "complete"
    assert lake.direct("""SELECT lower(type), snapshot_id FROM "t$refs" WHERE name = 'audit'""") == [(kind, second)]
    lake.direct("INSERT INTO t VALUES 4", EXPIRE)
    assert lake.direct("SELECT n FROM t FOR VERSION AS OF 'audit' ORDER BY n") == [(1,), (2,)]
    assert sorted(lake.table().scan(snapshot_id=second).to_arrow()["n"].to_pylist()) == [1, 2]
    assert lake.contents() == {"t": [3, 4]}
