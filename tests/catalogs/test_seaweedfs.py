"""Writing through SeaweedFS's REST catalog, which keeps its tables as folders, and deletes those whole."""

import re
import threading
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import pyarrow as pa
import pytest

from harness import Client, wait_until
from harness.services.gateway import Answer, Request
from harness.services.s3 import S3
from harness.tables.iceberg import rest_catalog
from harness.workloads.lake import ALWAYS, CHANGE, Lake, lake_cluster

pytestmark = pytest.mark.xdist_group("seaweedfs")


@pytest.fixture(scope="module")
def shared(tmp_path_factory, s3):
    other, url, env = rest_catalog(s3)
    with lake_cluster(tmp_path_factory.mktemp("seaweedfs"), url, s3.env | env) as own:
        yield *own, other


@pytest.fixture
def lake(shared) -> Lake:
    return Lake(*shared)


def test_a_schema_whose_folder_holds_a_table_that_has_moved_out_is_not_empty(lake):
    away = f"{lake.schema}_away"
    lake.direct(
        f"CREATE SCHEMA {away}", f"CREATE TABLE {away}.t AS SELECT 1 AS n", f"CREATE VIEW {away}.v AS SELECT 2 n"
    )
    lake.direct(f"ALTER TABLE {away}.t RENAME TO {lake.schema}.t", f"ALTER VIEW {away}.v RENAME TO {lake.schema}.v")
    assert (lake.run(f"DROP SCHEMA {away}"), lake.contents()) == ("SCHEMA_NOT_EMPTY", {"t": [1], "v": [2]})
    lake.direct("DROP TABLE t", f"DROP SCHEMA {away}")
    assert lake.contents() == {"v": [2]}


@pytest.mark.parametrize("dropped", ["a", "b"])
@pytest.mark.parametrize("is_ours", [True, False])
def test_a_renamed_table_and_the_next_of_its_name_leave_each_other_alone(is_ours, dropped, lake):
    rows = pa.table({"n": pa.array([1], pa.int32())})
    if is_ours:
        lake.direct("CREATE TABLE a AS SELECT 1 AS n")
    else:
        lake.other.create_table((lake.schema, "a"), rows.schema).append(rows)
    lake.direct("ALTER TABLE a RENAME TO b", "CREATE TABLE a AS SELECT 2 AS n", f"DROP TABLE {dropped}")
    ((name, expected),) = lake.contents().items()
    assert (name, expected) == (("b", [1]) if dropped == "a" else ("a", [2]))
    assert lake.other.load_table((lake.schema, name)).scan().to_arrow()["n"].to_pylist() == expected


def test_of_two_that_create_one_name_at_once_one_fails(lake):
    """The server may let both have it, so they must not ask for it at once, though they are kept in step."""
    both, collisions = threading.Barrier(2), []

    def together(request: Request) -> Answer:
        try:
            both.wait(0.5 if collisions else 8)
            collisions.append(bool(re.search('/tables/t |"destination":{[^}]*"name":"t"', str(request))))
        except threading.BrokenBarrierError:
            both.reset()
        return request.forward()

    lake.gateway.on(CHANGE, together, ALWAYS)
    second = lake.cluster.add_coordinator()
    try:
        lake.cluster.wait_ready()

        def create(n: int) -> str:
            client = Client([lake.cluster.coordinators[n].url])
            return lake.ending(client.submit(f"CREATE TABLE lake.{lake.schema}.t AS SELECT {n} AS n")["id"])

        with ThreadPoolExecutor(2) as pool:
            endings = list(pool.map(create, range(2)))
        assert sum(collisions) < 2 and sorted(endings) == ["ALREADY_EXISTS", "complete"]
        assert lake.contents() == {"t": [endings.index("complete")]}
    finally:
        second.kill()


def test_a_copy_that_a_late_request_makes_is_not_dropped_with_the_originals_files(lake):
    late = lake.keep(CHANGE)
    assert lake.run("CREATE TABLE t AS SELECT 1 AS n") == "complete"
    late[0].forward()
    looks = lambda: sum(it.method == "GET" and it.path == late[0].path for it in lake.gateway.seen)  # noqa: E731
    earlier = looks()
    wait_until(lambda: looks() >= earlier + 2, "the collector to find the copy")
    assert lake.other.load_table((lake.schema, "t")).scan().to_arrow()["n"].to_pylist() == [1]


@pytest.mark.parametrize(("words", "ending"), [("", "ALREADY_EXISTS"), ("IF NOT EXISTS", "complete")])
def test_a_create_that_has_lost_its_name_still_gets_vended_credentials(words, ending, tmp_path):
    with S3(tmp_path / "s3") as s3:
        other, url, env = rest_catalog(s3)
        s3.vend_credentials(s3.endpoint)
        with lake_cluster(
            tmp_path / "cluster", f"{url}&vended-credentials=true", s3.env | env, stall_seconds=30
        ) as own:
            lake, cluster = Lake(*own, other), own[0]
            cluster.workers[0].kill()
            query = lake.submit(f"CREATE TABLE {words} t AS SELECT 1 AS n")
            lake.direct("CREATE TABLE t (n int)")
            (owner,) = cluster.coordinators
            owner.kill()
            cluster.add_coordinator(port=urlsplit(owner.url).port), cluster.add_worker()
            assert (lake.ending(query), lake.contents()) == (ending, {"t": []})
