"""Upkeep that runs by itself: when it does, what it leaves alone, and how it gets along with writers."""

import json
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import pyarrow as pa
import pytest

from harness import Cluster, QueryFailed, wait_until
from harness.cluster.security import Security
from harness.known_issues import outcome
from harness.services.iceberg_rest import IcebergRest
from harness.system.files import matches
from harness.trino.answers import Endpoint
from harness.trino.server import small_trino
from harness.workloads.lake import Lake, lake_cluster
from harness.workloads.shared_files import files_below, needed_files, on_disk
from harness.workloads.upkeep import files_and_snapshots, jobs, tended
from harness.workloads.writes import Place, data_files, named_files

pytestmark = pytest.mark.xdist_group("auto_upkeep")
COMMIT = "^POST .*add-snapshot"
COMPACTION = '^POST .*"operation":"replace"'
OPTIMIZE, EXPIRE = (f"ALTER TABLE t EXECUTE {it}(automatic => true)" for it in ("optimize", "expire_snapshots"))
BY_P = "ARRAY['p']"
MERGE = "MERGE INTO t USING (VALUES {}) s(n) ON t.n = s.n WHEN MATCHED THEN UPDATE SET n = t.n + 100"


@pytest.fixture(scope="module")
def iceberg_rest(tmp_path_factory):
    with IcebergRest(tmp_path_factory.mktemp("iceberg-rest")) as server:
        yield server


@pytest.fixture(scope="module")
def own(tmp_path_factory, iceberg_rest):
    folder = tmp_path_factory.mktemp("auto-upkeep")
    with lake_cluster(folder / "cluster", iceberg_rest.url, more_catalogs=[f"w=warehouse:{folder}/w"]) as own:
        yield *own, f"warehouse:{folder}/w"


@pytest.fixture
def lake(own, iceberg_rest) -> Lake:
    return Lake(*own[:2], iceberg_rest.pyiceberg())


@pytest.fixture
def place(own) -> Place:
    return Place(own[0].client(), "w", own[2])


def insert_each(run, values) -> None:
    for value in values:
        run(f"INSERT INTO t VALUES {value}")


def test_a_table_of_many_small_commits_shrinks_once_however_many_coordinators_there_are(new_cluster, tmp_path):
    url = f"warehouse:{tmp_path}/w"
    cluster = new_cluster(None, coordinator={"catalog": f"w={url}", "sweep_seconds": 1}).start(3, 1)
    place, left_alone = Place(cluster.client(), "w", url), Place(cluster.client(), "w", url)
    left_alone.run(f"CREATE TABLE t (n int) WITH ({tended(1, auto_upkeep='false')})")
    insert_each(left_alone.run, range(20))
    place.run("CREATE TABLE t (n int)")
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda n: place.run(f"INSERT INTO t VALUES {n}"), range(150)))
    place.run(f"ALTER TABLE t SET PROPERTIES {tended(10_000)}")
    # Each coordinator that has written the table watches it.
    for n in range(150, 156):
        place.run(f"INSERT INTO t VALUES {n}")
    wait_until(lambda: max(files_and_snapshots(place.client, f"w.{place.schema}.t")) <= 16, "upkeep", timeout=180)
    folder = on_disk(place.iceberg("t").location())
    wait_until(lambda: len(matches(folder, "data/**/*.parquet")) <= 32, "the replaced files to go", timeout=180)
    wait_until(lambda: len(matches(folder, "metadata/*.metadata.json")) <= 101, "the old metadata to go")
    assert place.run("SELECT n FROM t ORDER BY n") == [(n,) for n in range(156)]

    history = "SELECT query_id, state, query FROM system.runtime.history WHERE \"user\" = 'holdfast-jobs'"
    ran = wait_until(lambda: (rows := place.run(history)) and "expire" in str(rows) and rows, "the history")
    [(query, _, sql)] = [it for it in ran if "optimize(" in it[2]]
    assert sql == f'ALTER TABLE "w"."{place.schema}"."t" EXECUTE optimize(automatic => true)'
    assert len({state for _, state, _ in ran}) == 1 and place.client.status(query)["state"] == "complete"
    assert files_and_snapshots(place.client, f"w.{left_alone.schema}.t") == (20, 21)


def test_a_catalogs_option_covers_another_engines_tables_and_trino_reads_them(new_cluster, tmp_path):
    with IcebergRest(tmp_path / "rest") as server:
        other, age = server.pyiceberg(), {"history.expire.max-snapshot-age-ms": "1000"}
        other.create_namespace("s")
        own = {"expiring": {"holdfast.auto-expiry": "true"}, "kept": {}, "off": {"holdfast.auto-upkeep": "false"}}
        rows = [pa.table({"n": [n]}) for n in range(18)]
        for name, properties in own.items():
            table = other.create_table(("s", name), rows[0].schema, properties=age | properties)
            for row in rows:
                table.append(row)
        before = files_below(folder := on_disk(other.load_table("s.expiring").location()))
        settings = {"catalog": f"lake={server.url}?auto_upkeep=true", "sweep_seconds": 1, "deletion_delay_seconds": 0}
        client = new_cluster(None, coordinator=settings).start(1, 1).client()

        def shapes() -> list[tuple[int, int]]:
            return [files_and_snapshots(client, f"lake.s.{name}") for name in own]

        wait_until(lambda: shapes() == [(1, 2), (1, 19), (18, 18)], "upkeep", timeout=180)
        wait_until(lambda: matches(folder, "metadata/_expired-*"), "the list of the files that wait")
        rest = {"iceberg.catalog.type": "rest", "iceberg.rest-catalog.uri": server.url, "fs.hadoop.enabled": True}
        with small_trino(tmp_path / "trino", {"lake": {"connector.name": "iceberg", **rest}}) as url:
            for name in own:
                answer = Endpoint(url, "lake", "s").ask(f"SELECT count(*), sum(n) FROM {name}")
                assert [tuple(row) for row in answer.rows] == [(18, 153)]
        assert before <= files_below(folder), "through REST they wait for a day"


def test_a_successor_finds_the_tables_that_have_the_property_and_asks_for_no_other(tmp_path, iceberg_rest):
    with lake_cluster(tmp_path, iceberg_rest.url) as own:
        lake = Lake(*own, iceberg_rest.pyiceberg())
        lake.direct("CREATE TABLE idle (n int)")
        assert lake.run(f"CREATE TABLE u (n bigint) WITH ({tended()})") == "complete"
        assert lake.run("ALTER TABLE u RENAME TO t") == "complete"
        subjects = lambda: [it.read_bytes() for it in matches(tmp_path / "ledger", "job-subject/*")]  # noqa: E731
        wait_until(lambda: any(b'"t"' in it for it in subjects()), "the ledger to name the table")
        wait_until(lambda: not matches(tmp_path / "ledger", "verdict/*"), "the writes to be collected")
        (first := lake.cluster.coordinators[0]).kill()
        for n in range(12):
            lake.table().append(pa.table({"n": [n]}))
        lake.gateway.clear()
        lake.cluster.add_coordinator(port=urlsplit(first.url).port)
        wait_until(lambda: len(lake.table().inspect.files()) == 1, "the compaction", timeout=120)
        assert not [it for it in lake.gateway.seen if "/tables/idle" in str(it)]
        wait_until(lambda: len(subjects()) == 1, "the ledger to forget the old name")


def test_a_jobs_statement_does_only_what_its_table_allows(place):
    place.run(f"CREATE TABLE t (n) WITH ({tended(1, auto_upkeep='false')}) AS VALUES 1")
    insert_each(place.run, [2, 3])
    time.sleep(1.1)

    def after_both() -> tuple[int, int]:
        place.run(OPTIMIZE), place.run(EXPIRE)
        return files_and_snapshots(place.client, f"w.{place.schema}.t")

    assert after_both() == (3, 3)
    place.run("ALTER TABLE t SET PROPERTIES auto_upkeep = true, auto_expiry = false")
    assert after_both() == (1, 5)
    place.run("ALTER TABLE t SET PROPERTIES auto_expiry = DEFAULT")
    time.sleep(1.1)
    assert after_both()[1] <= 3
    for wrong in ["EXECUTE optimize(automatic => false)", "SET PROPERTIES auto_upkeep = 'yes'"]:
        assert outcome(place.client, f"ALTER TABLE w.{place.schema}.t {wrong}") == "INVALID_QUERY"
    with pytest.raises(QueryFailed, match="the cluster's own jobs"):
        place.run("VALUES 1", id="holdfast_job_1")


def test_an_expiry_heeds_a_switch_that_is_turned_off_while_it_commits(lake):
    lake.direct(f"CREATE TABLE t (n) WITH ({tended(1, auto_expiry='true')}) AS VALUES 1", "INSERT INTO t VALUES 2")
    time.sleep(1.1)
    lake.gateway.on(COMMIT, lambda it: lake.direct("ALTER TABLE t SET PROPERTIES auto_expiry = false") and it.forward())
    first = lake.table().snapshots()[0].snapshot_id
    assert lake.run(EXPIRE) == "COMMIT_CONFLICT" and lake.table().snapshot_by_id(first)


def test_a_compaction_heeds_a_switch_that_is_turned_off_while_it_commits(lake):
    lake.direct(f"CREATE TABLE t (n) WITH ({tended()}) AS VALUES 1", "INSERT INTO t VALUES 2")
    lake.gateway.on(COMMIT, lambda it: lake.direct("ALTER TABLE t SET PROPERTIES auto_upkeep = false") and it.forward())
    assert lake.run(OPTIMIZE) == "COMMIT_CONFLICT" and len(lake.table().inspect.files()) == 2


def test_a_delete_from_a_table_that_had_long_been_idle_can_be_rolled_back(lake):
    """Its two snapshots are a month old, by the other engine's clock."""
    lake.direct(f"CREATE TABLE t (n) WITH ({tended(auto_upkeep='false')}) AS VALUES 1", "INSERT INTO t VALUES 2")
    file, month_ms = on_disk(lake.table().metadata_location), 30 * 86_400_000
    metadata = json.loads(file.read_text())
    for entry in metadata["snapshots"] + metadata["snapshot-log"]:
        entry["timestamp-ms"] -= month_ms
    (aged := file.with_name(f"00009-{uuid.uuid4()}.metadata.json")).write_text(json.dumps(metadata))
    lake.other.drop_table((lake.schema, "t"))
    first, last = (it.snapshot_id for it in lake.other.register_table((lake.schema, "t"), f"file:{aged}").history())
    lake.direct("DELETE FROM t", "ALTER TABLE t SET PROPERTIES auto_upkeep = true, auto_expiry = true", EXPIRE)
    assert not lake.table().snapshot_by_id(first)
    assert lake.run(f"ALTER TABLE t EXECUTE rollback_to_snapshot({last})") == "complete"
    assert lake.contents() == {"t": [1, 2]}


@pytest.mark.parametrize("version", [2, 3])
def test_a_compaction_keeps_the_partitions_that_a_writer_has_not_changed(own, iceberg_rest, version):
    """The other engine's delete comes during the commit, so the second round adds and removes other files."""
    lake = Lake(*own[:2], iceberg_rest.pyiceberg())
    lake.direct(f"CREATE TABLE t (n int, p int) WITH ({tended(format_version=version, partitioning=BY_P)})")
    insert_each(lake.direct, ["(1, 1), (2, 1), (3, 2), (4, 2)", "(5, 1), (6, 2)"])
    lake.direct("DELETE FROM t WHERE n IN (1, 3)")
    lake.gateway.on(COMMIT, lambda it: lake.direct("DELETE FROM t WHERE n = 5") and it.forward())
    assert lake.run(OPTIMIZE) == "complete"
    assert lake.contents() == {"t": [2, 4, 6]}
    assert lake.direct('SELECT p, count(DISTINCT "$path") FROM t GROUP BY 1 ORDER BY 1') == [(1, 1), (2, 1)]
    assert lake.direct('SELECT count(*) FROM "t$files" WHERE content <> 0') == [(1,)]
    folder = on_disk(lake.table().location())
    assert len(matches(folder, "data/**/*.parquet")) == (7 if version == 2 else 5)
    if version == 2:
        assert files_below(folder / "data") <= needed_files([lake.table()])


def test_a_compaction_leaves_alone_what_a_running_statement_may_change(lake):
    lake.direct(f"CREATE TABLE t (n int, p int) WITH ({tended(partitioning=BY_P)})")
    insert_each(lake.direct, ["(1, 1), (2, 2)", "(3, 1), (4, 2)"])
    counts = []

    def compact_first(request):
        counts.append(outcome(lake.client, OPTIMIZE.replace(" t ", f" direct.{lake.schema}.t ")))
        counts.extend(lake.direct('SELECT count(*) FROM "t$files"')[0])
        return request.forward()

    lake.gateway.on(COMMIT, compact_first)
    assert lake.run("UPDATE t SET n = 9 WHERE p = 1 AND n = 1") == "complete"
    assert counts == [[(4,)], 3] and lake.contents() == {"t": [2, 3, 4, 9]}


def test_a_merge_that_meets_a_committing_job_is_planned_on_its_files(lake):
    lake.direct("CREATE TABLE t (n int)")
    insert_each(lake.direct, range(12))
    merges, lanes = [], []

    def merge_meanwhile(request):
        lanes.extend(lake.client.status(job)["lane"] for job, _ in jobs(lake.client, lake.schema))
        merges.append(pool.submit(lambda: lake.direct(MERGE.format(1))))
        # It is past the compaction's right of way, and would have committed if it did not wait.
        time.sleep(4)
        return request.forward()

    with ThreadPoolExecutor(1) as pool:
        lake.gateway.on(COMPACTION, merge_meanwhile)
        assert lake.run(f"ALTER TABLE t SET PROPERTIES {tended()}") == "complete"
        assert wait_until(lambda: merges, "the job")[0].result() == [(1,)]
    assert lake.contents() == {"t": [0, *range(2, 12), 101]}
    [(job, _)] = jobs(lake.client, lake.schema)
    assert (lake.ending(job), lanes) == ("complete", ["long"])


def test_a_stream_of_merges_never_fails_and_does_not_starve_the_jobs(place):
    place.run(f"CREATE TABLE t (n, v) WITH ({tended(1000)}) AS SELECT n, 0 FROM UNNEST(sequence(1, 50)) s(n)")
    upsert = "WHEN MATCHED THEN UPDATE SET v = v + 1 WHEN NOT MATCHED THEN INSERT VALUES (s.n, 0)"
    merges = 0

    def merge_and_look() -> bool:
        nonlocal merges
        for _ in range(5):
            merges += 1
            place.run(f"MERGE INTO t USING (VALUES {1 + merges % 50}, {-merges}) s(n) ON t.n = s.n {upsert}")
        done = [it for it, _ in jobs(place.client, place.schema) if place.client.status(it)["state"] == "complete"]
        return sum("optimize" in it for it in done) >= 2 and any("expire" in it for it in done)

    wait_until(merge_and_look, "two compactions and an expiry", timeout=240)
    assert place.run("SELECT count(*), sum(v) FROM t") == [(50 + merges, merges)]
    place.run("ALTER TABLE t SET PROPERTIES auto_upkeep = false")
    assert named_files(place.iceberg("t")) <= data_files(place.iceberg("t"))


def test_turning_it_on_gives_no_right_and_a_job_copies_the_rows_that_filters_hide(tmp_path):
    security = Security(tmp_path)
    rules = """rule = [
        { users = ["bob"], table = "t", allow = ["read"], filter = "n < 3" },
        { users = ["ann"], allow = ["read", "write"] },
    ]"""
    (access := tmp_path / "access.toml").write_text(rules)
    options = security.cluster_options(access=access, catalog=f"w=warehouse:{tmp_path}/w")
    with Cluster(tmp_path / "cluster", None, **options) as cluster:
        cluster.start(1, 1, **security.client_options())
        ann, bob, root = (cluster.client(**security.client_options(name)) for name in ("ann", "bob", "root"))
        ann.query("CREATE TABLE w.default.t (n int)")
        insert_each(lambda sql: ann.query(sql, catalog="w"), range(12))
        for sql in [f"SET PROPERTIES {tended()}", "EXECUTE optimize(automatic => true)"]:
            assert outcome(bob, f"ALTER TABLE w.default.t {sql}") == "PERMISSION_DENIED"
        ann.query(f"ALTER TABLE w.default.t SET PROPERTIES {tended()}")
        wait_until(lambda: files_and_snapshots(root, "w.default.t")[0] == 1, "the compaction")
        assert [it.query("SELECT count(*) FROM w.default.t").rows for it in (ann, bob)] == [[(12,)], [(3,)]]
        assert [len(jobs(it)) for it in (root, ann, bob)] == [1, 0, 0]


def test_manifests_that_no_commit_merges_are_merged_by_a_job(place):
    """The files are too large for their table's target size to be compacted."""
    names = "ARRAY['commit.manifest-merge.enabled', 'write.target-file-size-bytes']"
    place.run(f"CREATE TABLE t (n int) WITH ({tended()}, extra_properties = MAP({names}, ARRAY['false', '100']))")
    insert_each(place.run, range(50))
    wait_until(lambda: place.run('SELECT count(*) <= 2 FROM "t$manifests"') == [(True,)], "the job", interval=0.5)
    assert place.run('SELECT count(DISTINCT "$path"), sum(n) FROM t') == [(50, 1225)]
