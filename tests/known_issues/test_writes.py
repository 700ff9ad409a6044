"""What Iceberg's REST protocol, or one of its servers, leaves no way to prevent."""

import dataclasses
import threading
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest

from harness import wait_until
from harness.known_issues import happens, scene
from harness.services.gateway import Answer, Request
from harness.services.iceberg_rest import IcebergRest
from harness.tables.iceberg import rest_catalog
from harness.trino.answers import Endpoint
from harness.trino.server import small_trino
from harness.workloads.lake import ALWAYS, CHANGE, Lake, lake_cluster
from tests.faults.test_rest_commits import kill_owner_at, replace_owner, table

COMMIT, RENAME = "^POST .*add-snapshot", "^POST .*/rename "
UNTOLD = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-outcome-cannot-be-told.md")
LATE_RENAME = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-07-late-rename.md")
UNCONDITIONAL = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/writes-33-late-views-and-schemas.md"
)


@pytest.fixture
def lake(tmp_path, iceberg_rest):
    with lake_cluster(tmp_path / "cluster", iceberg_rest.url) as own:
        yield Lake(*own, iceberg_rest.pyiceberg())


@LATE_RENAME
def test_a_late_rename_leaves_the_next_table_of_its_name_alone(lake):
    with scene():
        lake.direct("CREATE TABLE t AS SELECT 1 AS n")
        late = lake.keep(RENAME)
        assert lake.run("ALTER TABLE t RENAME TO u") == "complete"
        lake.direct("DROP TABLE u", "CREATE TABLE t AS SELECT 2 AS n")
        late[0].forward()
        assert list(lake.contents().values()) == [[2]], "no row may be lost"
    assert lake.contents() == {"t": [2]}


@LATE_RENAME
def test_a_rename_that_another_engine_undoes_after_a_lost_answer_is_not_made_again(lake):
    with scene():
        lake.direct("CREATE TABLE t AS SELECT 1 AS n")
        lake.lose_answer(RENAME, lambda: lake.other.rename_table((lake.schema, "u"), (lake.schema, "t")))
        assert lake.run("ALTER TABLE t RENAME TO u") == "complete"
    assert lake.contents() == {"t": [1]}


@LATE_RENAME
def test_a_slow_drop_leaves_another_table_its_name(lake):
    def meet_another(request: Request) -> Answer:
        lake.other.rename_table((lake.schema, "t"), (lake.schema, "old"))
        lake.other.rename_table((lake.schema, "new"), (lake.schema, "t"))
        answer = request.forward()
        seen.append(lake.other.table_exists((lake.schema, "t")))
        return answer

    with scene():
        seen = []
        lake.direct("CREATE TABLE t AS SELECT 1 AS n", "CREATE TABLE new AS SELECT 2 AS n")
        lake.gateway.on(RENAME, meet_another)
        assert (lake.run("DROP TABLE t"), lake.contents(), len(seen)) == ("TABLE_NOT_FOUND", {"old": [1], "t": [2]}, 1)
    assert seen == [True]


@UNTOLD
def test_a_write_that_a_gateway_turns_away_has_a_certain_outcome(lake):
    with scene():
        lake.direct("CREATE TABLE t AS SELECT 1 AS n")
        lake.gateway.on(COMMIT, lambda _: Answer(403, b"no"), ALWAYS)
        ending = lake.run("INSERT INTO t VALUES 2")
        assert lake.contents() == {"t": [1]}
    assert ending != "COMMIT_UNKNOWN"


@UNTOLD
def test_an_insert_that_never_arrived_is_not_complete_when_its_table_is_dropped(lake):
    with scene():
        lake.direct("CREATE TABLE t AS SELECT 1 AS n")
        lake.keep(COMMIT, lambda: lake.direct("DROP TABLE t"))
        ending = lake.run("INSERT INTO t VALUES 2")
    assert ending == "COMMIT_CONFLICT"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-receipt-is-erased.md")
def test_an_insert_of_which_every_trace_is_erased_is_not_made_again(lake):
    def erase() -> None:
        table = lake.other.load_table((lake.schema, "t"))
        for tag in table.refs().keys() - {"main"}:
            table.manage_snapshots().remove_tag(tag).commit()
        table.transaction().remove_properties("holdfast.latest-writes").commit_transaction()
        table.overwrite(table.scan().to_arrow())
        table.maintenance.expire_snapshots().by_ids([it.snapshot_id for it in table.snapshots()[:-1]]).commit()

    with scene():
        lake.direct("CREATE TABLE t AS SELECT 1 AS n")
        lost = lake.lose_answer(COMMIT, erase)
        lake.run("INSERT INTO t VALUES 2")
        assert lost
    assert lake.contents() == {"t": [1, 2]}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-wait-without-end.md")
def test_a_write_ends_though_a_gateway_keeps_putting_it_off(tmp_path, iceberg_rest):
    with lake_cluster(tmp_path / "cluster", iceberg_rest.url, stall_seconds=5) as own:
        with scene():
            lake = Lake(*own, iceberg_rest.pyiceberg())
            lake.direct("CREATE TABLE t AS SELECT 1 AS n")
            lake.gateway.on(COMMIT, lambda _: Answer(429, b"later"), ALWAYS)
            query = lake.submit("INSERT INTO t VALUES 2")
            wait_until(lambda: any("add-snapshot" in str(it) for it in lake.gateway.seen), "its first try")
        assert happens(lambda: lake.client.status(query)["state"] != "running", 15)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-overtaken-rename-is-unknown.md")
@pytest.mark.parametrize("rival", ["ALTER TABLE t RENAME TO v", "DROP TABLE t"])
def test_a_rename_that_is_overtaken_while_in_doubt_finds_no_table(rival, lake):
    with scene():
        lake.direct("CREATE TABLE t AS SELECT 1 AS n")
        lake.keep(RENAME, lambda: lake.direct(rival))
        ending = lake.run("ALTER TABLE t RENAME TO u")
        assert ending in ("TABLE_NOT_FOUND", "COMMIT_UNKNOWN") and "u" not in lake.contents()
    assert ending == "TABLE_NOT_FOUND"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-garbage-beside-stray-metadata.md")
def test_a_purged_tables_lost_files_go_though_strays_are_beside_them(lake, iceberg_rest):
    def overtake(request: Request) -> Answer:
        (file,) = folder.rglob("*.parquet")
        file.with_name("s9-t9-e9-a9_0.parquet").touch()
        for stray in ("00000-stray.metadata.json", "manifest-stray.avro"):
            (file.parents[2] / "metadata" / stray).touch()
        lake.direct("CREATE TABLE t (n int)")
        return request.forward()

    with scene():
        folder, ledger = iceberg_rest.warehouse / lake.schema, lake.cluster.folder / "ledger"
        lake.gateway.on('"destination":{[^}]*"name":"t"', overtake)
        query = lake.submit("CREATE TABLE t AS SELECT 1 AS n")
        assert lake.ending(query) == "ALREADY_EXISTS"
        wait_until(lambda: not (ledger / "live" / query).exists(), "the write to be retired")
        wait_until(lambda: not list(ledger.glob(f"verdict/{query}.*")), "the write to be collected")
    assert not list(folder.rglob("*.parquet"))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-garbage-beside-stray-metadata.md")
def test_lost_files_go_though_their_table_cannot_be_read(lake, iceberg_rest):
    def damage(request: Request) -> Answer:
        (file,) = folder.rglob("*.parquet")
        file.with_name(lost).touch()
        answer = request.forward()
        [manifest.write_bytes(b"damaged") for manifest in folder.rglob("manifest-*.avro")]
        return answer

    with scene():
        folder, ledger, lost = (
            iceberg_rest.warehouse / lake.schema,
            lake.cluster.folder / "ledger",
            "s9-t9-e9-a9_0.parquet",
        )
        lake.direct("CREATE TABLE t (n int)")
        lake.gateway.on(COMMIT, damage)
        query = lake.submit("INSERT INTO t VALUES 1")
        assert lake.ending(query) == "complete"
        wait_until(lambda: not (ledger / "live" / query).exists(), "the write to be retired")
        wait_until(lambda: not list(ledger.glob(f"verdict/{query}.*")), "the write to be collected")
    assert not list(folder.rglob(lost))


@UNCONDITIONAL
def test_a_late_replacement_of_a_view_undoes_no_newer_one(lake):
    with scene():
        lake.direct("CREATE VIEW v AS SELECT 1 AS n")
        late = lake.keep(CHANGE)
        assert lake.run("CREATE OR REPLACE VIEW v AS SELECT 2 AS n") == "complete"
        lake.direct(*["CREATE OR REPLACE VIEW v AS SELECT 3 AS n"] * 11)
        late[0].forward()
    assert lake.contents() == {"v": [3]}


@UNCONDITIONAL
@pytest.mark.parametrize(("verb", "opposite"), [("CREATE", "DROP"), ("DROP", "CREATE")])
def test_a_late_request_for_a_schema_undoes_no_later_statement(verb, opposite, lake):
    with scene():
        schema = f"{lake.schema}_new" if verb == "CREATE" else lake.schema
        late = lake.keep(f"{CHANGE}.*{schema}")
        assert lake.run(f"{verb} SCHEMA {schema}") == "complete"
        lake.direct(f"{opposite} SCHEMA {schema}")
        late[0].forward()
    assert lake.other.namespace_exists(schema) == (opposite == "CREATE")


@UNCONDITIONAL
def test_a_drop_of_a_schema_that_another_engine_has_just_dropped_is_not_complete(lake):
    with scene():
        lake.gateway.on(f"^DELETE .*/{lake.schema} ", lambda it: lake.other.drop_namespace(lake.schema) or it.forward())
        ending = lake.run(f"DROP SCHEMA {lake.schema}")
        assert not lake.other.namespace_exists(lake.schema)
    assert ending == "SCHEMA_NOT_FOUND"


@UNCONDITIONAL
def test_a_drop_of_a_schema_that_a_gateway_repeats_is_complete_without_a_namespace_of_its_own(lake):
    with scene():
        lake.gateway.on("^POST /v1/namespaces ", lambda _: Answer.of_catalog(403, "ForbiddenException"), ALWAYS)
        lake.gateway.on(f"^DELETE .*/{lake.schema} ", lambda it: it.forward() and it.forward())
        ending = lake.run(f"DROP SCHEMA {lake.schema}")
        assert not lake.other.namespace_exists(lake.schema)
    assert ending == "complete"


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="journal/bugs/writes-15-seaweedfs-renames-race.md")
def test_seaweedfs_gives_one_name_to_one_of_two_tables_that_are_renamed_at_once(tmp_path, s3):
    def with_a_rival(request: Request) -> Answer:
        rival = dataclasses.replace(request, body=request.body.replace(b'"name":"a', b'"name":"b'))
        answer, _ = pool.map(Request.forward, [request, rival])
        return answer

    other, url, env = rest_catalog(s3)
    with lake_cluster(tmp_path / "cluster", url, s3.env | env) as own, ThreadPoolExecutor(2) as pool:
        with scene():
            lake = Lake(*own, other)
            for n in range(10):
                lake.direct(f"CREATE TABLE a{n} (n int)", f"CREATE TABLE b{n} (n int)")
                lake.gateway.on(RENAME, with_a_rival)
                lake.run(f"ALTER TABLE a{n} RENAME TO c{n}")
        assert len(other.list_tables(lake.schema)) == 20


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-15-seaweedfs-renames-race.md")
@pytest.mark.parametrize("whose", ["another engine's", "ours, without the right to a namespace"])
def test_seaweedfs_keeps_tables_from_a_late_drop_of_an_earlier_schema(whose, tmp_path, s3):
    other, url, env = rest_catalog(s3)
    with lake_cluster(tmp_path / "cluster", url, s3.env | env) as own:
        with scene():
            lake = Lake(*own, other)
            late = lake.keep(f"^DELETE .*/{lake.schema} ")
            if whose.startswith("ours"):
                lake.gateway.on("^POST .*/namespaces ", lambda _: Answer.of_catalog(403, "ForbiddenException"), ALWAYS)
            assert lake.run(f"DROP SCHEMA {lake.schema}") == "complete"
            other.create_namespace(lake.schema)
            if whose.startswith("ours"):
                assert lake.run("CREATE TABLE z AS SELECT 1 AS n") == "complete"
            for n in range(10):
                other.create_table((lake.schema, f"a{n}"), pa.schema([("n", pa.int32())]))
                other.rename_table((lake.schema, f"a{n}"), (lake.schema, f"b{n}"))
            late[0].forward()
        assert other.namespace_exists(lake.schema)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-views-that-trino-cannot-read.md")
def test_trino_reads_every_view_that_holdfast_creates(lake, iceberg_rest, tmp_path):
    rest = {"iceberg.catalog.type": "rest", "iceberg.rest-catalog.uri": iceberg_rest.url, "fs.hadoop.enabled": True}
    values = ["'a'", "CAST('a' AS char(3))", "TIMESTAMP '2020-01-01 10:00:00.123456789'", "1::bigint"]
    with scene(), small_trino(tmp_path / "trino", {"lake": {"connector.name": "iceberg", **rest}}) as url:
        for n, value in enumerate(values):
            assert lake.run(f"CREATE VIEW v{n} AS SELECT {value} AS x") == "complete"
        control, *errors = (Endpoint(url, "lake", lake.schema).ask(f"TABLE v{n}").error for n in range(len(values)))
        assert control is None
    assert errors == [None] * 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-same-table-in-another-catalog.md")
def test_a_commit_that_is_taken_over_is_not_made_in_another_catalog_that_has_the_same_table(iceberg_rest, tmp_path):
    with scene(), IcebergRest(tmp_path / "other") as server, lake_cluster(tmp_path / "own", iceberg_rest.url) as own:
        lake, other = Lake(*own, iceberg_rest.pyiceberg()), server.pyiceberg()
        lake.direct(table(1))
        other.create_namespace(lake.schema)
        other.register_table((lake.schema, "t"), lake.other.load_table((lake.schema, "t")).metadata_location)
        query = kill_owner_at(lake, "INSERT INTO t VALUES 2", COMMIT, arrives=False)
        replace_owner(lake, server.url, iceberg_rest.url, stall_seconds=2)
        ending, contents = lake.ending(query), lake.contents()
    assert ending != "complete" or contents == {"t": [1, 2]}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-table-dodges-every-look.md")
def test_an_insert_whose_table_is_swapped_away_before_every_look_is_not_complete_without_its_rows(tmp_path):
    def dodge(request: Request) -> Answer:
        with turn:
            if request.path[-1] == names[0]:
                for old, new in [("t", "tmp"), ("u", "t"), ("tmp", "u")]:
                    lake.other.rename_table((lake.schema, old), (lake.schema, new))
                names.reverse()
            return request.forward()

    # The first is that of the table that the statement means.
    names, turn = ["t", "u"], threading.Lock()
    with scene(), IcebergRest(tmp_path / "server") as server, lake_cluster(tmp_path / "own", server.url) as own:
        lake = Lake(*own, server.pyiceberg())
        lake.direct(table(1), table(2, "u"))
        lake.keep(COMMIT, lambda: lake.gateway.on(f"^GET [^ ]*/{lake.schema}/tables/[tu] ", dodge, ALWAYS))
        ending = lake.run("INSERT INTO t VALUES 3")
        lake.gateway.clear()
        with turn:
            rows = sorted(n for rows in lake.contents().values() for n in rows)
    assert ending != "complete" or rows == [1, 2, 3]
