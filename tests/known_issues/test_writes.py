"""What Iceberg's REST protocol, or one of its servers, leaves no way to prevent."""

import pytest

from harness.known_issues import scene
from harness.services.gateway import Answer, Request
from harness.trino.answers import Endpoint
from harness.trino.server import small_trino
from harness.workloads.lake import ALWAYS, Lake, lake_cluster
from tests.faults.test_restored_writes import Backup

COMMIT, RENAME = "^POST .*add-snapshot", "^POST .*/rename "


@pytest.fixture
def lake(tmp_path, iceberg_rest):
    # A table that an earlier test has damaged would stop every deletion of files.
    iceberg_rest.clear()
    with lake_cluster(tmp_path / "cluster", iceberg_rest.url) as own:
        yield Lake(*own, iceberg_rest.pyiceberg())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-refused-commit-is-replayed.md")
def test_a_refused_commit_that_a_gateway_replays_has_no_effect(lake):
    with scene():
        kept: list[Request] = []
        lake.direct("CREATE TABLE t AS SELECT 1 AS n")
        lake.gateway.on(COMMIT, lambda it: kept.append(it) or Answer.of_catalog(403, "ForbiddenException"), ALWAYS)
        ending = lake.run("INSERT INTO t VALUES 2")
        kept[0].forward()
    assert ending == "COMMIT_UNKNOWN" or len(lake.table().snapshots()) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-overtaken-rename-is-unknown.md")
@pytest.mark.parametrize("rival", ["ALTER TABLE t RENAME TO v", "DROP TABLE t"])
def test_a_rename_that_is_overtaken_while_in_doubt_finds_no_table(rival, lake):
    with scene():
        lake.direct("CREATE TABLE t AS SELECT 1 AS n")
        lake.keep(RENAME, lambda: lake.direct(rival))
        ending = lake.run("ALTER TABLE t RENAME TO u")
        assert ending in ("TABLE_NOT_FOUND", "COMMIT_UNKNOWN") and "u" not in lake.contents()
    assert ending == "TABLE_NOT_FOUND"


@pytest.fixture(scope="module")
def trino_on_lake(tmp_path_factory, iceberg_rest):
    rest = {"iceberg.catalog.type": "rest", "iceberg.rest-catalog.uri": iceberg_rest.url, "fs.hadoop.enabled": True}
    catalog = {"connector.name": "iceberg", "iceberg.expire-snapshots.min-retention": "0s", **rest}
    with small_trino(tmp_path_factory.mktemp("trino"), {"lake": catalog}) as url:
        yield url


@pytest.mark.xdist_group("trino_on_lake")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-views-that-trino-cannot-read.md")
def test_trino_reads_every_view_that_holdfast_creates(lake, trino_on_lake):
    values = ["'a'", "CAST('a' AS char(3))", "TIMESTAMP '2020-01-01 10:00:00.123456789'", "median(1)"]
    with scene():
        for n, value in enumerate(values):
            assert lake.run(f"CREATE VIEW v{n} AS SELECT {value} AS x") == "complete"
        control, *errors = (
            Endpoint(trino_on_lake, "lake", lake.schema).ask(f"TABLE v{n}").error for n in range(len(values))
        )
        assert control is None
    assert errors == [None] * 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-optimize-beside-merge.md")
def test_a_compaction_commits_beside_a_merge_into_its_files(lake):
    merge = "MERGE INTO t USING (VALUES 1) s(n) ON t.n = s.n WHEN MATCHED THEN UPDATE SET n = 9"
    with scene():
        lake.direct("CREATE TABLE t (n) AS VALUES 1, 2", "INSERT INTO t VALUES 3")
        lake.gateway.on(COMMIT, lambda it: lake.direct(merge) and it.forward())
        ending = lake.run("ALTER TABLE t EXECUTE optimize")
        assert ending in ("complete", "COMMIT_CONFLICT") and lake.contents() == {"t": [2, 3, 9]}
    assert ending == "complete"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-cancel-after-a-restart.md")
def test_a_cancel_after_a_restart_wins_though_the_tables_folder_has_been_deleted(iceberg_rest, tmp_path):
    with scene():
        waiting = Backup(tmp_path, iceberg_rest.url, "insert")
        iceberg_rest.pyiceberg().drop_table((waiting.schema, "t"))
        for file in (iceberg_rest.warehouse / waiting.schema).rglob("*"):
            file.is_dir() or file.unlink()
        with waiting.cluster("real") as cluster:
            status = cluster.start(1, 0).client().cancel("w")
    assert (status["error"] or {}).get("code") != "COMMIT_UNKNOWN"
