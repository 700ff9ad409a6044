"""Compaction, expiry and rollback beside other writers and running queries, and through the loss of nodes."""

import pytest

from harness import Client, wait_until
from harness.cluster import DISTRIBUTE
from harness.services.iceberg_rest import IcebergRest
from harness.services.trap import Trap
from harness.tables.iceberg import delete_equal
from harness.workloads.writes import Place, data_files, reachable_files, stored_files

pytestmark = pytest.mark.xdist_group("upkeep_faults")
OPTIMIZE = "ALTER TABLE t EXECUTE optimize"
EXPIRE = "ALTER TABLE t EXECUTE expire_snapshots(retention_threshold => '0s')"
ORPHANS = "ALTER TABLE t EXECUTE remove_orphan_files(retention_threshold => '0s')"
COMMIT = r"^POST .*/tables/t$"


@pytest.fixture(scope="module")
def iceberg_rest(tmp_path_factory):
    """A catalog of its own, since the removal of orphan files loads every table."""
    with IcebergRest(tmp_path_factory.mktemp("iceberg-rest")) as server:
        yield server


@pytest.fixture
def trap(iceberg_rest):
    with Trap(iceberg_rest.url) as trap:
        yield trap


@pytest.fixture
def cluster(new_cluster, tpch_on_s3, services, proxy, trap, iceberg_rest):
    """Its catalogs `lake` and `trapped` have the same tables. A commit that waits in one holds up none in the other."""
    catalogs = [f"lake={iceberg_rest.url}", f"trapped={trap.url}"]
    settings = {**DISTRIBUTE, "catalog": catalogs, "sweep_seconds": 1, "least_orphan_age_seconds": 0}
    uncached = {"cache_memory": 0, "cache_disk": 0, "cores": 4}
    return new_cluster(tpch_on_s3, **services, worker_env=proxy.env, coordinator=settings, worker=uncached).start(2, 2)


def outcome(client: Client, query: str) -> str:
    status = client.wait_ended(query)
    return status["error"]["code"] if status["state"] == "failed" else status["state"]


def stopped_at_commit(place: Place, trap: Trap, sql: str, when: str = "before"):
    catch = trap.catch(COMMIT, when)
    status = place.client.submit(sql, catalog="trapped", schema=place.schema)
    catch.wait()
    return status, catch


def values(place: Place) -> list[int]:
    return [n for (n,) in place.run("SELECT n FROM t ORDER BY n")]


def test_a_compaction_conflicts_only_with_changes_that_its_files_would_miss(cluster, trap, iceberg_rest):
    def upsert(place: Place) -> None:
        for old, new in [(1, 7), (7, 8)]:
            delete_equal(iceberg_rest.pyiceberg().load_table((place.schema, "t")), {"n": [old]}, [1])
            place.run(f"INSERT INTO t VALUES (1, {new})")

    def roll_back(place: Place) -> None:
        place.run(f"ALTER TABLE t EXECUTE rollback_to_snapshot({place.iceberg('t').history()[1].snapshot_id})")

    for meanwhile, expected, left in [
        (upsert, "complete", [3, 4, 5, 8]),
        ("UPDATE t SET n = 9 WHERE n = 4", "complete", [1, 3, 5, 9]),
        ("ALTER TABLE t EXECUTE optimize_manifests", "complete", [1, 3, 4, 5]),
        (f"INSERT INTO t VALUES (1, 6); {EXPIRE}; {ORPHANS}", "complete", [1, 3, 4, 5, 6]),
        ("UPDATE t SET n = 9 WHERE n = 1", "COMMIT_CONFLICT", [3, 4, 5, 9]),
        (OPTIMIZE, "COMMIT_CONFLICT", [1, 3, 4, 5]),
        (roll_back, "COMMIT_CONFLICT", [1, 2, 3, 4, 5]),
    ]:
        place = Place(cluster.client(), "lake", iceberg_rest.url)
        place.run(
            "CREATE TABLE t (part, n) WITH (partitioning = ARRAY['part']) AS VALUES (1, 1), (1, 2), (1, 3), (2, 4)"
        )
        place.run("INSERT INTO t VALUES (1, 5)")
        place.run("DELETE FROM t WHERE n = 2")
        status, catch = stopped_at_commit(place, trap, OPTIMIZE)
        meanwhile(place) if callable(meanwhile) else [place.run(sql) for sql in meanwhile.split(";")]
        catch.release()
        assert (outcome(place.client, status["id"]), values(place)) == (expected, left), meanwhile


def test_expiry_and_the_removal_of_orphans_spare_a_running_query_until_it_ends(cluster, proxy, iceberg_rest):
    place = Place(cluster.client(), "lake", iceberg_rest.url)
    place.run("CREATE TABLE t (n) AS VALUES 1, 2")
    pinned = data_files(place.iceberg("t"))
    proxy.hold("/nation/")
    query = place.submit("SELECT sum(n) FROM t WHERE n < (SELECT max(length(n_comment)) FROM holdfast.default.nation)")
    for sql in [
        "CREATE OR REPLACE TABLE t AS SELECT 5 AS n",
        "CREATE OR REPLACE TABLE t AS SELECT 6 AS n",
        EXPIRE,
        ORPHANS,
    ]:
        place.run(sql)
    assert pinned < data_files(place.iceberg("t")) and len(data_files(place.iceberg("t"))) == 2
    proxy.release()
    assert place.client.result(query["id"]).rows == [(3,)]
    place.client.wait_ended(query["id"])
    place.run(EXPIRE)
    assert not pinned & data_files(place.iceberg("t"))


def test_a_rollback_conflicts_if_another_engine_expires_its_target_while_its_request_is_under_way(
    cluster, trap, iceberg_rest
):
    place = Place(cluster.client(), "lake", iceberg_rest.url)
    place.run("CREATE TABLE t AS SELECT 1 AS n")
    target = place.iceberg("t").current_snapshot().snapshot_id
    place.run("CREATE OR REPLACE TABLE t AS SELECT 2 AS n")
    status, catch = stopped_at_commit(place, trap, f"ALTER TABLE t EXECUTE rollback_to_snapshot({target})")
    iceberg_rest.pyiceberg().load_table((place.schema, "t")).maintenance.expire_snapshots().by_id(target).commit()
    catch.release()
    assert (outcome(place.client, status["id"]), values(place)) == ("COMMIT_CONFLICT", [2])


@pytest.mark.parametrize("when", ["before", "after"])
def test_each_procedure_takes_effect_once_when_its_owner_is_killed_at_the_commit(cluster, trap, iceberg_rest, when):
    place = Place(cluster.client(), "lake", iceberg_rest.url)
    place.run("CREATE TABLE t (n) AS VALUES 1, 2")
    place.run("UPDATE t SET n = 3 WHERE n = 2")
    target = place.iceberg("t").current_snapshot().snapshot_id
    place.run("INSERT INTO t VALUES 4")
    expected, replaced = [1, 3], data_files(place.iceberg("t"))
    for sql in [f"ALTER TABLE t EXECUTE rollback_to_snapshot({target})", OPTIMIZE, EXPIRE]:
        status, catch = stopped_at_commit(place, trap, sql, when)
        owner = cluster.node(status["owner"])
        owner.kill()
        place.client = Client([it.url for it in cluster.coordinators if it is not owner])
        assert outcome(place.client, status["id"]) == "complete"
        # The dead owner's request arrives only after another write, which it must not undo.
        expected.append(10 + len(expected))
        place.run(f"INSERT INTO t VALUES {expected[-1]}")
        catch.release()
        cluster.add_coordinator()
        cluster.wait_ready()
        assert values(place) == expected, sql
    table = place.iceberg("t")
    assert reachable_files(table) <= stored_files(table)
    wait_until(lambda: not replaced & data_files(table), "the replaced files to go")


def test_a_compaction_outlives_its_workers_and_a_sweep_for_orphans(new_cluster, tpch_on_s3, services, s3, proxy):
    settings = {**DISTRIBUTE, "catalog": f"lake=warehouse:{s3.new_url()}", "least_orphan_age_seconds": 0}
    uncached = {"cache_memory": 0, "cache_disk": 0, "cores": 4}
    cluster = new_cluster(tpch_on_s3, **services, worker_env=proxy.env, coordinator=settings, worker=uncached)
    place = Place(cluster.start(1, 2).client(), "lake", "")
    rows = "SELECT o_orderkey AS k, o_custkey % 4 AS part FROM holdfast.default.orders"
    place.run(f"CREATE TABLE t WITH (partitioning = ARRAY['part']) AS {rows}")
    place.run("DELETE FROM t WHERE k % 10 = 0")
    digest = 'SELECT count(*), checksum(ROW(k, part)), count(DISTINCT "$path") FROM t'
    [(count, checksum, _)], [(path,)] = place.run(digest), place.run('SELECT min("$path") FROM t')
    proxy.hold(path.rsplit("/", 1)[1])
    query = place.submit(OPTIMIZE)["id"]
    place.client.wait_for(query, lambda status: status["stats"]["tasks_finished"] >= 1)
    place.run(ORPHANS)
    for worker in list(cluster.workers):
        worker.kill()
    cluster.add_worker()
    proxy.release()
    assert place.client.result(query).rows == [(count,)]
    place.run(EXPIRE)
    assert place.run(digest) == [(count, checksum, 4)]
