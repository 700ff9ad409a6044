"""A late or replayed request to a REST catalog neither revives its statement nor undoes a newer one."""

import contextlib

import pyarrow as pa
import pytest
import requests

from harness import Client, wait_until
from harness.services.gateway import Answer, Request
from harness.services.iceberg_rest import IcebergRest
from harness.system.files import matches
from harness.tables.iceberg import rest_catalog
from harness.workloads.lake import ALWAYS, CHANGE, Lake, lake_cluster
from tests.faults.test_clones import age
from tests.faults.test_rest_commits import COMMIT, PUBLISH, RENAME, kill_owner_at, replace_owner, table, view
from tests.faults.test_restored_writes import KEPT

pytestmark = pytest.mark.xdist_group("late-requests")
NEW_VERSION = "^POST .*add-view-version"
CHANGE_OF_VIEW = "^POST .*/views/t "
HELD_BACK = "CATALOG_UNAVAILABLE"


@pytest.fixture(scope="module")
def iceberg_rest(tmp_path_factory):
    """One of its own, as some statements search the whole catalog."""
    with IcebergRest(tmp_path_factory.mktemp("iceberg-rest")) as server:
        yield server


@pytest.fixture
def lake(tmp_path, iceberg_rest):
    iceberg_rest.clear()
    with lake_cluster(tmp_path / "cluster", iceberg_rest.url, deletion_delay_seconds=0) as own:
        yield Lake(*own, iceberg_rest.pyiceberg())


@pytest.fixture
def seaweed(tmp_path, s3):
    other, url, env = rest_catalog(s3)
    with lake_cluster(tmp_path / "cluster", url, s3.env | env) as own:
        yield Lake(*own, other)


def replacement(n: int) -> str:
    return f"CREATE OR REPLACE VIEW t AS SELECT {n} AS n"


WITH_A_VERSION = pytest.mark.parametrize("sql", [replacement(0), "COMMENT ON COLUMN t.n IS NULL"])


def answer_in_its_place(lake: Lake, sql: str, pattern: str, answer: Answer, ending: str) -> Request:
    """Runs the statement, and returns its request, which the catalog has not seen."""
    kept: list[Request] = []
    lake.gateway.on(pattern, lambda request: kept.append(request) or answer, ALWAYS)
    assert lake.run(sql) == ending
    lake.gateway.clear()
    return kept[0]


def leave_unknown(lake: Lake, sql: str, pattern: str) -> Request:
    return answer_in_its_place(lake, sql, pattern, Answer(403, b"no"), "COMMIT_UNKNOWN")


def deny(lake: Lake, sql: str, pattern: str) -> Request:
    return answer_in_its_place(lake, sql, pattern, Answer.of_catalog(403, "ForbiddenException"), "PERMISSION_DENIED")


def complete_and_copy(lake: Lake, sql: str, pattern: str) -> Request:
    """Runs the statement, and returns the copy of its request that a gateway might send again."""
    copies: list[Request] = []
    lake.gateway.on(pattern, lambda request: copies.append(request) or request.forward())
    assert lake.run(sql) == "complete"
    return copies[0]


def url_of_view(lake: Lake) -> str:
    return f"{lake.gateway.url}/v1/namespaces/{lake.schema}/views/t"


def current_version(lake: Lake) -> dict:
    """The version of the view `t` that other engines read."""
    metadata = requests.get(url_of_view(lake), timeout=60).json()["metadata"]
    return next(it for it in metadata["versions"] if it["version-id"] == metadata["current-version-id"])


def current_text(lake: Lake) -> str:
    return current_version(lake)["representations"][0]["sql"]


def replace_as_another_engine(lake: Lake, n: int) -> None:
    sql = [{"type": "sql", "sql": f"SELECT {n} AS n", "dialect": "trino"}]
    updates = [
        {"action": "add-view-version", "view-version": current_version(lake) | {"summary": {}, "representations": sql}},
        {"action": "set-current-view-version", "view-version-id": -1},
    ]
    requests.post(url_of_view(lake), json={"requirements": [], "updates": updates}, timeout=60).raise_for_status()


@pytest.mark.parametrize("renamed", ["table", "column"])
def test_an_insert_that_the_catalog_has_refused_cannot_be_replayed(renamed, lake):
    def rename(old: str, new: str) -> None:
        if renamed == "table":
            lake.other.rename_table((lake.schema, "t" + old), (lake.schema, "t" + new))
        else:
            lake.table().update_schema().rename_column("n" + old, "n" + new).commit()

    kept: list[Request] = []
    lake.direct(table(1))
    lake.gateway.on(COMMIT, lambda request: kept.append(request) or rename("", "2") or request.forward())
    assert lake.run("INSERT INTO t VALUES 2") == "COMMIT_CONFLICT"
    rename("2", "")
    assert (kept[0].forward().status, lake.contents()) == (409, {"t": [1]})


def test_nor_can_one_that_it_has_put_off_in_an_earlier_try(lake):
    def put_off(request: Request) -> Answer:
        kept.append(request)
        lake.gateway.on("^GET .*/tables/t ", rename_after)
        return Answer.of_catalog(429, "SlowDownException")

    def rename_after(look: Request) -> Answer:
        answer = look.forward()
        lake.other.rename_table((lake.schema, "t"), (lake.schema, "u"))
        return answer

    kept: list[Request] = []
    lake.direct(table(1))
    lake.gateway.on(COMMIT, put_off)
    assert lake.run("INSERT INTO t VALUES 2") == "COMMIT_CONFLICT"
    lake.other.rename_table((lake.schema, "u"), (lake.schema, "t"))
    assert (kept[0].forward().status, lake.contents()) == (409, {"t": [1]})


@pytest.mark.parametrize(
    ("sql", "pattern"), [("INSERT INTO t VALUES 2", '"added-records":"1"'), (table(2, "u"), '"destination":{[^}]*"u"')]
)
def test_nor_can_a_write_that_it_has_put_off_until_it_failed(sql, pattern, tmp_path, iceberg_rest):
    with lake_cluster(tmp_path / "cluster", iceberg_rest.url, stall_seconds=3, sweep_seconds=3600) as own:
        lake = Lake(*own, iceberg_rest.pyiceberg())
        lake.direct(table(1))
        throttled = Answer.of_catalog(429, "SlowDownException")
        late = answer_in_its_place(lake, sql, pattern, throttled, "CATALOG_UNAVAILABLE")
        assert (late.forward().status >= 400, lake.contents()) == (True, {"t": [1]})


@pytest.mark.parametrize("is_replayed", [True, False])
def test_a_denied_insert_keeps_its_files_until_it_cannot_be_replayed(is_replayed, lake, iceberg_rest):
    files = lambda: set(matches(iceberg_rest.warehouse / lake.schema, "*/data/*/s*.parquet"))  # noqa: E731
    lake.direct(table(1))
    before = files()
    late = deny(lake, "INSERT INTO t VALUES 2", COMMIT)
    log = lake.cluster.coordinators[0].process.log
    wait_until(lambda: files() == before or KEPT in log.read_text(), "a sweep")
    own = files() - before
    assert own
    if is_replayed:
        late.forward()
        assert lake.run("TABLE t") == "complete"
    else:
        lake.direct("INSERT INTO t VALUES 3")
        wait_until(lambda: not files() & own, "the files to go")
        assert (late.forward().status, lake.contents()) == (409, {"t": [1, 3]})


@pytest.mark.parametrize(
    ("is_repeated", "drop", "ending"),
    [(False, "drop", "COMMIT_CONFLICT"), (True, "purge", "COMMIT_UNKNOWN")],
)
def test_an_insert_conflicts_with_a_drop_if_the_tables_last_metadata_lacks_it(is_repeated, drop, ending, lake):
    def drop_first(request: Request) -> Answer:
        assert not is_repeated or request.forward().status == 200
        getattr(lake.other, f"{drop}_table")((lake.schema, "t"))
        return request.forward()

    lake.direct(table(1))
    lake.gateway.on(COMMIT, drop_first)
    assert lake.run("INSERT INTO t VALUES 2") == ending


@pytest.mark.parametrize("drop", ["drop", "purge"])
def test_an_older_metadata_file_does_not_pass_for_the_last(drop, lake, tmp_path):
    def repeat(request: Request) -> Answer:
        assert request.forward().status == 200
        getattr(lake.other, f"{drop}_table")((lake.schema, "t"))
        return request.forward()

    lake.direct(table(1))
    moved, few = {"write.metadata.path": f"file://{tmp_path}/meta"}, {"write.metadata.previous-versions-max": "2"}
    for properties in [moved if drop == "drop" else few, {"a": "1"}, {"a": "2"}, {"a": "3"}]:
        lake.table().transaction().set_properties(properties).commit_transaction()
    lake.gateway.on(COMMIT, repeat)
    assert lake.run("INSERT INTO t VALUES 2") == "COMMIT_UNKNOWN"


def test_no_table_gets_a_name_from_which_a_late_rename_would_take_it(lake):
    lake.direct(table(1), table(2, "fresh"))
    late = leave_unknown(lake, "ALTER TABLE t RENAME TO u", RENAME)
    assert lake.run("DROP TABLE t") == "complete"
    assert [lake.run(sql) for sql in (table(3), "ALTER TABLE fresh RENAME TO t")] == [HELD_BACK] * 2
    assert lake.ending(lake.submit(table(3), "direct")) == HELD_BACK
    assert lake.run(table(4, "other")) == "complete"
    late.forward()
    assert lake.contents() == {"fresh": [2], "other": [4]}


def test_a_table_is_swapped_after_a_lost_rename_and_only_its_backup_has_to_stay(lake):
    lake.direct(table(1))
    late = leave_unknown(lake, "ALTER TABLE t RENAME TO backup", RENAME)
    swap = [table(2, "fresh"), "ALTER TABLE t RENAME TO backup", "ALTER TABLE fresh RENAME TO t"]
    assert [lake.run(sql) for sql in [*swap, "INSERT INTO t VALUES 3"]] == ["complete"] * 4
    assert lake.run("DROP TABLE backup") == HELD_BACK
    late.forward()
    assert lake.contents() == {"t": [2, 3], "backup": [1]}


@pytest.mark.parametrize("lost", ["rename", "schema"])
def test_a_cascade_that_is_held_back_drops_nothing(lost, lake):
    if lost == "schema":
        lake.schema += "_new"
        leave_unknown(lake, f"CREATE SCHEMA {lake.schema}", "^POST /v1/namespaces ")
        lake.direct(f"CREATE SCHEMA {lake.schema}")
    lake.direct(table(0, "a"), table(1))
    if lost == "rename":
        leave_unknown(lake, "ALTER TABLE t RENAME TO backup", RENAME)
    lake.direct("ALTER TABLE t RENAME TO backup", table(2))
    assert lake.run(f"DROP SCHEMA {lake.schema} CASCADE") == HELD_BACK
    assert lake.contents() == {"a": [0], "backup": [1], "t": [2]}


def test_a_cascade_runs_if_it_drops_the_source_of_a_late_rename_first(lake):
    lake.direct(table(1))
    leave_unknown(lake, "ALTER TABLE t RENAME TO u", RENAME)
    lake.direct("ALTER TABLE t RENAME TO u", table(2))
    assert lake.run(f"DROP SCHEMA {lake.schema} CASCADE") == "complete"


def test_a_cascade_and_another_threatened_statement_do_not_wait_for_each_other(tmp_path, iceberg_rest):
    def let_another_queue(request: Request) -> Answer:
        drops.append(other.submit("DROP TABLE c_backup"))
        wait_until(lambda: list(locks.glob(f"{drops[0]}*threatened*ticket")), "the other drop to queue")
        return request.forward()

    with lake_cluster(tmp_path / "cluster", iceberg_rest.url, stall_seconds=3600) as own:
        lake, other = (Lake(*own, iceberg_rest.pyiceberg()) for _ in range(2))
        drops, locks = [], lake.cluster.folder / "ledger" / "lock"
        for where, name in [(lake, "a"), (lake, "b"), (other, "c")]:
            where.direct(table(1, name))
            leave_unknown(where, f"ALTER TABLE {name} RENAME TO {name}_backup", RENAME)
            where.direct(f"ALTER TABLE {name} RENAME TO {name}_backup")
        lake.gateway.on(RENAME, let_another_queue)
        assert (lake.run(f"DROP SCHEMA {lake.schema} CASCADE"), other.ending(drops[0])) == ("complete",) * 2


def test_a_rename_whose_answer_was_lost_holds_nothing_back(lake):
    lake.direct(table(1, "fresh"))
    lost = lake.lose_answer(RENAME)
    swap = [table(2, "fresh"), "ALTER TABLE t RENAME TO backup", "ALTER TABLE fresh RENAME TO t", "DROP TABLE backup"]
    assert {lake.run(sql) for sql in ["ALTER TABLE fresh RENAME TO t", *swap]} == {"complete"}
    assert lost and lake.contents() == {"t": [2]}


def test_a_late_rename_that_has_arrived_holds_nothing_back(lake):
    lake.direct(table(1))
    leave_unknown(lake, "ALTER TABLE t RENAME TO u", RENAME).forward()
    assert [lake.run(sql) for sql in ("DROP TABLE u", table(2))] == ["complete"] * 2


@pytest.mark.parametrize(("verb", "opposite"), [("CREATE", "DROP"), ("DROP", "CREATE")])
def test_a_late_request_for_a_schema_has_nothing_to_undo(verb, opposite, lake):
    schema = f"{lake.schema}_new" if verb == "CREATE" else lake.schema
    late = leave_unknown(lake, f"{verb} SCHEMA {schema}", f"{CHANGE}.*{schema}")
    assert [lake.run(f"{it} SCHEMA {schema}") for it in (verb, opposite)] == ["complete", HELD_BACK]
    assert late.forward().status >= 400


def test_a_schema_whose_late_creation_has_arrived_can_be_dropped(lake):
    leave_unknown(lake, f"CREATE SCHEMA {lake.schema}_new", f"{CHANGE}.*_new").forward()
    assert lake.run(f"DROP SCHEMA {lake.schema}_new") == "complete"


def test_on_seaweedfs_nothing_is_created_in_a_schema_whose_drop_may_yet_arrive(seaweed):
    leave_unknown(seaweed, f"DROP SCHEMA {seaweed.schema}", f"^DELETE .*/{seaweed.schema} ")
    assert seaweed.run(table(1)) == HELD_BACK


def test_on_seaweedfs_a_view_waits_for_its_late_replacement(seaweed):
    seaweed.direct(view(1), replacement(2), "COMMENT ON COLUMN t.n IS 'a number'", replacement(3))
    assert seaweed.contents() == {"t": [3]}
    leave_unknown(seaweed, replacement(4), NEW_VERSION)
    assert seaweed.run(replacement(5)) == HELD_BACK


@WITH_A_VERSION
@pytest.mark.parametrize("first_copy", ["lost", "late", "answered"])
def test_a_late_change_of_a_view_undoes_no_newer_one(sql, first_copy, lake):
    lake.direct(view(1))
    late = (complete_and_copy if first_copy == "answered" else leave_unknown)(lake, sql, NEW_VERSION)
    assert first_copy != "late" or late.forward().status == 200
    # The server keeps ten versions.
    for n in range(2, 14):
        assert lake.run(replacement(n)) == "complete"
        late.forward()
        assert current_text(lake) == f"SELECT {n} AS n"


def test_nor_does_it_if_another_engine_has_replaced_the_view_in_between(lake):
    lake.direct(view(1))
    late = leave_unknown(lake, replacement(2), NEW_VERSION)
    replace_as_another_engine(lake, 3)
    assert lake.run(replacement(4)) == "complete"
    assert (late.forward().status, lake.contents()) == (400, {"t": [4]})


@WITH_A_VERSION
def test_a_change_of_a_view_stops_its_request_before_it_ends_unknown(sql, lake):
    late: list[Request] = []
    lake.direct(view(1))
    lake.gateway.on(NEW_VERSION, lambda request: late.append(request) or Answer(403, b"no"))
    assert (lake.run(sql), lake.contents()) == ("COMMIT_UNKNOWN", {"t": [1]})
    replace_as_another_engine(lake, 2), replace_as_another_engine(lake, 3)
    assert (late[0].forward().status, current_text(lake)) == (400, "SELECT 3 AS n")


def test_one_whose_request_arrives_just_before_it_is_stopped_is_complete(lake):
    def turn_away(request: Request) -> Answer:
        lake.gateway.on(NEW_VERSION, lambda fence: request.forward() and fence.forward())
        return Answer(403, b"no")

    lake.direct(view(1))
    lake.gateway.on(NEW_VERSION, turn_away)
    assert (lake.run(replacement(2)), lake.contents()) == ("complete", {"t": [2]})


def test_a_replacement_that_the_catalog_has_refused_cannot_be_replayed(lake):
    lake.direct(view(1))
    late = deny(lake, replacement(2), "^POST .*set-current-view-version")
    assert (late.forward().status, lake.contents()) == (400, {"t": [1]})


def test_in_a_full_history_another_engines_replacement_stops_a_late_one_too(lake):
    lake.direct(*map(replacement, range(12)))
    late = leave_unknown(lake, replacement(0), NEW_VERSION)
    replace_as_another_engine(lake, 20)
    assert (late.forward().status, current_text(lake)) == (400, "SELECT 20 AS n")


def test_a_comment_on_a_column_erases_no_replacement_that_it_races(lake):
    def race(request: Request) -> Answer:
        replace_as_another_engine(lake, 99)
        return request.forward()

    # The history of ten is not full at the first, and is at the others.
    for changes in (1, 4, 9):
        lake.direct("DROP VIEW IF EXISTS t", *map(replacement, range(changes + 1)))
        lake.gateway.on(NEW_VERSION, race)
        assert lake.run("COMMENT ON COLUMN t.n IS 'a number'") == "complete"
        assert (lake.contents(), current_text(lake)) == ({"t": [99]}, "SELECT 99 AS n")


def test_a_comment_on_a_view_first_stops_a_late_replacement(lake):
    lake.direct(view(1))
    late = leave_unknown(lake, replacement(2), CHANGE_OF_VIEW)
    assert {lake.run(f"COMMENT ON VIEW t IS '{n}'") for n in range(12)} == {"complete"}
    assert (late.forward().status, lake.contents()) == (400, {"t": [1]})
    assert "COMMENT '11'" in lake.direct("SHOW CREATE VIEW t")[0][0]


def test_a_view_gets_no_other_comment_while_a_late_one_could_undo_it(lake):
    lake.direct(view(1))
    leave_unknown(lake, "COMMENT ON VIEW t IS 'old'", CHANGE_OF_VIEW)
    for text, ending in [("new", HELD_BACK), ("old", "complete")]:
        assert lake.run(f"COMMENT ON VIEW t IS '{text}'") == ending
        assert lake.run(f"CREATE OR REPLACE VIEW t COMMENT '{text}' AS SELECT 2 AS n") == ending
    assert [lake.run(replacement(3)), lake.run("COMMENT ON COLUMN t.n IS 'new'")] == ["complete"] * 2


def test_a_replacement_of_a_view_that_others_overtake_is_sent_again(lake):
    lake.direct(view(1))
    lake.gateway.on(NEW_VERSION, lambda request: lake.direct(replacement(2)) and request.forward(), 3)
    assert (lake.run(replacement(3)), lake.contents()) == ("complete", {"t": [3]})


def test_a_rename_that_moved_another_table_is_not_complete(lake):
    def meet_another(request: Request) -> Answer:
        lake.other.drop_table((lake.schema, "t"))
        lake.other.rename_table((lake.schema, "new"), (lake.schema, "t"))
        answer = request.forward()
        lake.other.rename_table((lake.schema, "u"), (lake.schema, "elsewhere"))
        return answer

    lake.direct(table(1), table(2, "new"))
    lake.gateway.on(RENAME, meet_another)
    assert (lake.run("ALTER TABLE t RENAME TO u"), lake.contents()) == ("COMMIT_UNKNOWN", {"elsewhere": [2]})


@pytest.mark.parametrize("moved_to", ["t", "elsewhere"])
def test_a_rename_whose_second_copy_is_refused_is_neither_made_again_nor_told_as_failed(moved_to, lake):
    def repeat(request: Request) -> Answer:
        answer = request.forward() and request.forward()
        lake.other.rename_table((lake.schema, "u"), (lake.schema, moved_to))
        return answer

    lake.direct(table(1))
    lake.gateway.on(RENAME, repeat)
    assert (lake.run("ALTER TABLE t RENAME TO u"), lake.contents()) == ("COMMIT_UNKNOWN", {moved_to: [1]})


@pytest.mark.parametrize("verb", ["CREATE", "DROP"])
def test_nor_is_a_statement_on_a_schema(verb, lake):
    def repeat(request: Request) -> Answer:
        answer = request.forward() and request.forward()
        (lake.other.drop_namespace if verb == "CREATE" else lake.other.create_namespace)(schema)
        return answer

    schema = f"{lake.schema}_new" if verb == "CREATE" else lake.schema
    lake.gateway.on(f"{CHANGE}.*{schema}", repeat)
    assert lake.run(f"{verb} SCHEMA {schema}") == "COMMIT_UNKNOWN"
    assert lake.other.namespace_exists(schema) == (verb == "DROP")


def test_a_rename_that_was_never_sent_is_not_unknown(tmp_path, iceberg_rest):
    with lake_cluster(tmp_path / "cluster", iceberg_rest.url, stall_seconds=2) as own:
        lake = Lake(*own, iceberg_rest.pyiceberg())
        lake.other.create_table((lake.schema, "t"), pa.schema({"n": pa.int32()}))
        lake.gateway.on("^POST .*renamed-by", lambda _: Answer(503), ALWAYS)
        assert lake.run("ALTER TABLE t RENAME TO u") == "CATALOG_UNAVAILABLE"


def test_a_schema_that_is_created_over_what_a_late_request_has_left_stays(lake):
    late = lake.keep("assert-create")
    assert [lake.run(table(1)), lake.run(f"DROP SCHEMA {lake.schema} CASCADE")] == ["complete"] * 2
    lake.gateway.on("^DELETE", lambda _: Answer(503), ALWAYS)
    assert late[0].forward().status == 200
    assert lake.run(f"CREATE SCHEMA IF NOT EXISTS {lake.schema}") == "complete"
    # As the collector would.
    [lake.other.drop_table(name) for name in lake.other.list_tables(lake.schema)]
    assert lake.other.namespace_exists(lake.schema)


def test_a_failed_create_leaves_no_name_and_after_its_lease_no_file(lake, iceberg_rest):
    query = kill_owner_at(lake, table(1), PUBLISH, arrives=False)
    lake.other.create_table((lake.schema, "t"), pa.schema({"n": pa.int32()}))
    replace_owner(lake, lake.gateway.url, iceberg_rest.url)
    assert lake.ending(query) == "ALREADY_EXISTS"
    assert lake.run(f"DROP SCHEMA {lake.schema} CASCADE") == "complete"
    lake.direct(f"CREATE SCHEMA {lake.schema}")
    lake.wait_until_tidy()
    folder = iceberg_rest.warehouse / lake.schema
    wait_until(lambda: "files are kept" in lake.cluster.coordinators[0].process.log.read_text(), "a sweep")
    assert matches(folder, "t_*/**/s*.parquet"), "the first owner's lease keeps the files"
    age(matches(folder, "**/snap-*.avro"), hours=1)
    wait_until(lambda: not matches(folder, "t_*/**/[!.]*.*"), "the files to go")


def test_a_view_can_be_replaced_by_ones_with_other_columns(lake):
    lake.direct(replacement(1))
    for n, columns in enumerate(["2 AS n, 1 AS c", "BIGINT '3' AS n", "4 AS n", "5 AS n, 'a' AS c"], 2):
        assert lake.run(f"CREATE OR REPLACE VIEW t AS SELECT {columns}") == "complete"
        assert lake.run(f"COMMENT ON COLUMN t.n IS '{n}'") == "complete"
        assert lake.direct("SELECT n FROM t") == [(n,)]


@pytest.mark.parametrize(
    ("change", "rival"),
    [
        ("CREATE OR REPLACE VIEW t AS SELECT 2 AS n", "DROP VIEW t"),
        ("COMMENT ON VIEW t IS 'x'", "ALTER VIEW t RENAME TO u"),
    ],
)
def test_a_view_is_not_taken_away_by_its_own_cluster_while_it_is_changed(lake, change, rival):
    def let_the_rival_try(request):
        rivals.append(second.submit(rival, catalog="lake", schema=lake.schema)["id"])
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: lake.client.status(rivals[0])["state"] == "complete", "it to overtake", timeout=2)
        return request.forward()

    # One coordinator's own commits to a name take turns anyway.
    rivals, lake.client = [], Client([lake.cluster.coordinators[0].url])
    second = Client([lake.cluster.add_coordinator().url])
    lake.cluster.wait_ready()
    lake.direct("CREATE VIEW t AS SELECT 1 AS n")
    lake.gateway.on(CHANGE_OF_VIEW, let_the_rival_try)
    assert (lake.run(change), lake.ending(rivals[0])) == ("complete", "complete")
