"""Writing through SeaweedFS's REST catalog, which keeps its tables as folders, and deletes those whole."""

import json
import threading
from pathlib import Path
from urllib.parse import urlsplit

import pyarrow as pa
import pytest

from harness import Client, QueryFailed, wait_until
from harness.services.gateway import Answer, Request
from harness.services.s3 import S3
from harness.tables.iceberg import rest_catalog
from harness.workloads.lake import ALWAYS, CHANGE, Lake, lake_cluster

pytestmark = pytest.mark.xdist_group("seaweedfs")


@pytest.fixture(scope="module")
def shared(tmp_path_factory, s3):
    other, url, env = rest_catalog(s3)
    with lake_cluster(tmp_path_factory.mktemp("seaweedfs"), url, s3.env | env) as own:
        own[0].add_coordinator()
        own[0].wait_ready()
        yield *own, other


@pytest.fixture
def lake(shared) -> Lake:
    return Lake(*shared)


@pytest.mark.parametrize("properties", [{}, {"location": "s3://some/where"}])
def test_a_schema_whose_folder_holds_a_table_that_has_moved_out_is_not_empty(properties, lake):
    away = f"{lake.schema}_away"
    lake.other.create_namespace(away, properties)
    lake.direct(f"CREATE TABLE {away}.t AS SELECT 1 AS n", f"CREATE VIEW {away}.v AS SELECT 2 n")
    lake.direct(f"ALTER TABLE {away}.t RENAME TO {lake.schema}.t", f"ALTER VIEW {away}.v RENAME TO {lake.schema}.v")
    assert lake.run(f"DROP SCHEMA {away}") == "SCHEMA_NOT_EMPTY"
    assert lake.contents() == {"t": [1], "v": [2]}
    lake.direct("DROP TABLE t", f"DROP SCHEMA {away}")
    assert lake.contents() == {"v": [2]}


def test_by_default_no_statement_runs_that_the_server_can_lose_a_table_by(tmp_path, s3):
    other, url, env = rest_catalog(s3, allows_ddl=False)
    with lake_cluster(tmp_path / "cluster", url, s3.env | env) as own:
        lake = Lake(*own, other)
        other.create_table((lake.schema, "t"), pa.schema([("n", pa.int32())]))
        creations = ["CREATE TABLE u AS SELECT 1 n", "CREATE OR REPLACE TABLE u (n int)", "CREATE VIEW u AS SELECT 1 n"]
        for sql in [*creations, "ALTER TABLE t RENAME TO u", "DROP TABLE t", f"DROP SCHEMA {lake.schema}"]:
            with pytest.raises(QueryFailed, match=r"NOT_SUPPORTED.*allow-unsafe-ddl=true"):
                lake.submit(sql)
        assert {it.method for it in lake.gateway.seen if "oauth" not in it.path} == {"GET"}
        lake.direct("CREATE OR REPLACE TABLE t AS SELECT 1 n", "INSERT INTO t VALUES 2")
        assert lake.contents() == {"t": [1, 2]}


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


@pytest.mark.parametrize(
    ("first", "rival", "ending", "left"),
    [
        ("CREATE TABLE t AS SELECT 3 n", "CREATE TABLE t AS SELECT 4 n", "ALREADY_EXISTS", {"a": 1, "b": 2, "t": 3}),
        ("CREATE VIEW t AS SELECT 3 n", "CREATE TABLE t AS SELECT 4 n", "ALREADY_EXISTS", {"a": 1, "b": 2, "t": 3}),
        ("ALTER TABLE a RENAME TO t", "ALTER TABLE b RENAME TO t", "ALREADY_EXISTS", {"b": 2, "t": 1}),
        ("ALTER TABLE a RENAME TO t", "CREATE TABLE t AS SELECT 4 n", "ALREADY_EXISTS", {"b": 2, "t": 1}),
        ("ALTER TABLE a RENAME TO t", "DROP TABLE a", "TABLE_NOT_FOUND", {"b": 2, "t": 1}),
        ("ALTER TABLE a RENAME TO t", "INSERT INTO a VALUES 4", "COMMIT_CONFLICT", {"b": 2, "t": 1}),
        ("DROP SCHEMA {0}_x", "ALTER TABLE a RENAME TO {0}_x.t", "SCHEMA_NOT_FOUND", {"a": 1, "b": 2}),
        ("DROP SCHEMA {0}_x", "DROP SCHEMA {0}_x", "SCHEMA_NOT_FOUND", {"a": 1, "b": 2}),
    ],
)
def test_a_statement_asks_for_nothing_while_a_rival_does(first, rival, ending, left, lake):
    """The server might let both succeed. The rival has another coordinator, and is given time to overtake."""

    def hold(request: Request) -> Answer:
        lake.gateway.on(CHANGE, lambda it: has_asked.set() or it.forward())
        rivals.append(second.submit(rival.format(lake.schema), catalog="lake", schema=lake.schema)["id"])
        wait_until(lambda: has_asked.is_set() or second.status(rivals[0]).get("committing"), "the rival to commit")
        has_overtaken.append(has_asked.wait(1))
        return request.forward()

    (lake.client, second), has_asked = [Client([it.url]) for it in lake.cluster.coordinators], threading.Event()
    rivals, has_overtaken = [], []
    lake.direct(f"CREATE SCHEMA {lake.schema}_x", "CREATE TABLE a AS SELECT 1 n", "CREATE TABLE b AS SELECT 2 n")
    lake.gateway.on('"destination":{[^}]*"name":"t"|^DELETE .*_x ', hold)
    assert (lake.run(first.format(lake.schema)), lake.ending(rivals[0]), has_overtaken) == ("complete", ending, [False])
    assert lake.contents() == {name: [n] for name, n in left.items()}


def test_a_statement_keeps_its_lock_when_its_owner_dies(tmp_path, s3):
    other, url, env = rest_catalog(s3)
    with lake_cluster(tmp_path / "cluster", url, s3.env | env) as own:
        lake, (owner,), is_accepted = Lake(*own, other), own[0].coordinators, threading.Event()
        lake.direct("CREATE TABLE a AS SELECT 1 n", "CREATE TABLE b AS SELECT 2 n")
        lost = lake.keep("^POST .*renamed-by", lambda: is_accepted.wait() and owner.kill())
        first = lake.submit("ALTER TABLE a RENAME TO t")
        is_accepted.set()
        wait_until(lambda: lost, "the owner to die")
        lake.cluster.add_coordinator(port=urlsplit(owner.url).port)
        assert (lake.run("ALTER TABLE b RENAME TO t"), lake.ending(first)) == ("ALREADY_EXISTS", "complete")
        assert lake.contents() == {"b": [2], "t": [1]}
        wait_until(lambda: not list(Path(lake.cluster.folder, "ledger", "lock").iterdir()), "the locks to go")


def test_no_table_is_created_whose_files_went_with_an_earlier_schema_of_that_name(lake):
    def again(request: Request) -> Answer:
        lake.other.drop_namespace(lake.schema), lake.other.create_namespace(lake.schema, {"owner": "ann"})
        return request.forward()

    lake.gateway.on("^GET .*/tables/t_holdfast_private_", again)
    assert (lake.run("CREATE TABLE t AS SELECT 1 AS n"), lake.contents()) == ("COMMIT_CONFLICT", {})


def half_done(lake: Lake) -> None:
    """The next rename ends as one does that meets another engine's commit: the table has both names."""

    def rename(request: Request) -> Answer:
        request.forward(), creation.forward()
        lake.other.rename_table((lake.schema, creation.path.rpartition("/")[2]), (lake.schema, "a"))
        return Answer.of_catalog(409, "CommitFailedException")

    assert lake.run("CREATE TABLE a AS SELECT 1 n") == "complete"
    creation = next(it for it in lake.gateway.seen if b"assert-create" in it.body)
    lake.gateway.on("^POST .*/rename ", rename)


def test_a_table_that_a_rename_has_left_with_two_names_survives_the_drop_of_one(lake):
    half_done(lake)
    assert lake.run("ALTER TABLE a RENAME TO t") == "COMMIT_UNKNOWN"
    assert (lake.run("DROP TABLE t"), lake.contents()) == ("complete", {"a": [1]})


def test_a_drop_that_has_left_a_table_its_name_goes_on(lake):
    half_done(lake)
    assert (lake.run("DROP TABLE a"), lake.contents()) == ("complete", {})


@pytest.mark.parametrize("moves_on", [False, True])
def test_a_create_whose_last_rename_stops_half_way_keeps_its_files(moves_on, lake):
    """The server does so when the connection ends. With `moves_on`, another engine then takes the name."""

    def rename(request: Request) -> None:
        creation = next(it for it in lake.gateway.seen if b"assert-create" in it.body)
        request.forward(), creation.forward()
        holding = json.loads(request.body)["source"]["name"]
        lake.other.rename_table((lake.schema, creation.path.rpartition("/")[2]), (lake.schema, holding))
        if moves_on:
            lake.other.rename_table((lake.schema, "t"), (lake.schema, "u"))
            lake.other.create_table((lake.schema, "t"), pa.schema([("n", pa.int32())]))

    lake.gateway.on('"destination":{[^}]*"name":"t"', rename)
    assert lake.run("CREATE TABLE t AS SELECT 1 AS n") == "complete"
    assert lake.other.load_table((lake.schema, "u" if moves_on else "t")).scan().to_arrow()["n"].to_pylist() == [1]


@pytest.mark.parametrize(
    ("sql", "ending"),
    [
        ("DROP VIEW v", "complete"),
        ("CREATE VIEW w AS SELECT 1 n", "COMMIT_UNKNOWN"),
        ("ALTER VIEW v RENAME TO w", "COMMIT_UNKNOWN"),
    ],
)
def test_a_statement_ends_whose_view_has_become_a_table_half_way_through_a_rename(sql, ending, lake):
    """The server says that an entry is a view only after it has made it, and stops when the connection ends."""

    def rename(request: Request) -> None:
        source, to = [json.loads(request.body)[it] for it in ("source", "destination")]
        path = request.path.replace("views/rename", f"namespaces/{lake.schema}/views/{source['name']}")
        view = Request(request.upstream, "GET", path, request.headers | {"content-length": "0"}, b"").forward()
        location = json.loads(view.body)["metadata"]["location"] + "/half"
        lake.other.create_table((*to["namespace"], to["name"]), pa.schema([("n", pa.int32())]), location=location)

    lake.direct("CREATE VIEW v AS SELECT 1 n")
    lake.gateway.on('"destination":{[^}]*"name":"(held|w)"', rename)
    assert lake.run(sql) == ending
    assert (("v",) in lake.direct("SHOW TABLES")) == (ending != "complete")


def test_a_gateways_denial_is_not_taken_for_the_absence_of_a_view(lake):
    """This server does not say whether it has views, and a new coordinator has seen none."""
    lake.direct("CREATE VIEW v AS SELECT 1 n")
    lake.gateway.on(f"^GET [^ ]*/{lake.schema}/views/v", lambda _: Answer(403), ALWAYS)
    fresh = lake.cluster.add_coordinator()
    lake.cluster.wait_ready()

    answer = Client([fresh.url]).request(
        "PUT", "/v1/queries/gone", {"sql": f"DROP VIEW IF EXISTS lake.{lake.schema}.v"}
    )

    fresh.kill()
    lake.cluster.wait_until_gone(fresh)
    assert answer.status == 403


def test_a_view_whose_creation_stops_half_way_may_be_created_again(lake):
    def create(request: Request) -> None:
        lake.other.create_table((lake.schema, json.loads(request.body)["name"]), pa.schema([("n", pa.int32())]))

    lake.gateway.on("^POST [^ ]*/views ", create)
    assert [lake.run("CREATE VIEW v AS SELECT 1 n") for _ in range(2)] == ["CATALOG_UNAVAILABLE", "complete"]


def test_a_view_that_is_half_renamed_is_not_read_as_an_empty_table(lake):
    """Until the server has marked the entry, it makes up a table without columns for it."""

    def without_columns(request: Request) -> Answer:
        loaded = json.loads(request.forward().body)
        loaded["metadata"]["schemas"][0]["fields"] = []
        return Answer(200, json.dumps(loaded).encode())

    lake.other.create_table((lake.schema, "w"), pa.schema([("n", pa.int32())]))
    lake.gateway.on(f"^GET .*/{lake.schema}/tables/w", without_columns, ALWAYS)
    assert lake.run("SELECT count(*) FROM w") == "TABLE_NOT_FOUND"
    assert lake.run(f"SELECT * FROM information_schema.columns WHERE table_schema = '{lake.schema}'") == "complete"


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


def test_a_name_that_the_server_does_not_take_is_refused_at_once(lake):
    lake.direct("CREATE TABLE t AS SELECT 1 AS n")
    for sql in ['CREATE TABLE "a b" (n int)', 'CREATE VIEW "a b" AS SELECT 1 AS n', 'ALTER TABLE t RENAME TO "a b"']:
        assert lake.run(sql) == "NOT_SUPPORTED"


def test_a_cascade_changes_nothing_if_a_tables_files_must_stay(lake):
    lake.direct("CREATE TABLE t WITH (extra_properties = MAP(ARRAY['gc.enabled'], ARRAY['false'])) AS SELECT 1 AS n")
    assert (lake.run(f"DROP SCHEMA {lake.schema} CASCADE"), lake.contents()) == ("SCHEMA_NOT_EMPTY", {"t": [1]})
    assert (lake.run("DROP TABLE t"), lake.run(f"DROP SCHEMA {lake.schema}")) == ("complete", "SCHEMA_NOT_EMPTY")


def test_a_table_is_created_though_the_server_loses_properties_of_its_schema(lake):
    def erase(request: Request) -> Answer:
        """As when the server stores another statement's properties over this one's."""
        marks = {name for name in lake.other.load_namespace_properties(lake.schema) if "holdfast" in name}
        marks and lake.other.update_namespace_properties(lake.schema, marks)
        return request.forward()

    lake.schema += "_bare"
    lake.other.create_namespace(lake.schema)
    lake.gateway.on("assert-create", erase)
    assert (lake.run("CREATE TABLE t AS SELECT 1 AS n"), lake.contents()) == ("complete", {"t": [1]})
