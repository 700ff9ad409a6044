"""A commit that cannot be proved made or never made ends with `COMMIT_UNKNOWN`, in bounded time. No other does."""

import re
import threading

import pyarrow as pa
import pytest

from harness.services.gateway import Answer, Request
from harness.services.iceberg_rest import IcebergRest
from harness.workloads.lake import ALWAYS, Lake, lake_cluster, rewrite_and_expire
from tests.faults.test_rest_commits import COMMIT, RENAME, UNCONDITIONAL, kill_owner_at, replace_owner, table, view

pytestmark = pytest.mark.xdist_group("unknown-commits")


@pytest.fixture(scope="module")
def iceberg_rest(tmp_path_factory):
    """One of its own, as some statements search the whole catalog."""
    with IcebergRest(tmp_path_factory.mktemp("iceberg-rest")) as server:
        yield server


@pytest.fixture
def lake(tmp_path, iceberg_rest):
    with lake_cluster(tmp_path / "cluster", iceberg_rest.url, stall_seconds=5) as own:
        yield Lake(*own, iceberg_rest.pyiceberg())


@pytest.fixture(scope="module")
def shared(tmp_path_factory, iceberg_rest):
    with lake_cluster(tmp_path_factory.mktemp("unknown-commits"), iceberg_rest.url) as shared:
        yield shared


@pytest.fixture
def shared_lake(shared, iceberg_rest) -> Lake:
    return Lake(*shared, iceberg_rest.pyiceberg())


def times_sent(lake: Lake, pattern: str) -> int:
    return sum(bool(re.search(pattern, str(request))) for request in list(lake.gateway.seen))


def test_a_request_without_a_condition_is_sent_once_and_may_take_effect_after_the_end(lake):
    lake.direct(table(1, "a"), view(1), f"CREATE SCHEMA {lake.schema}_b_new")
    statements = ["ALTER TABLE a RENAME TO u", "CREATE OR REPLACE VIEW t AS SELECT 2 AS n"]
    statements += [f"CREATE SCHEMA {lake.schema}_a_new", f"DROP SCHEMA {lake.schema}_b_new"]
    late: list[Request] = []
    lake.gateway.on(UNCONDITIONAL, late.append, ALWAYS)

    assert [lake.ending(query) for query in [lake.submit(sql) for sql in statements]] == ["COMMIT_UNKNOWN"] * 4

    # The view's fence, which makes no version current, is lost too.
    (fence,) = [it for it in late if b"add-view-version" in it.body and b"set-current-view-version" not in it.body]
    assert [request.forward().status < 300 for request in late if request is not fence] == [True] * 4
    assert lake.contents() == {"u": [1], "t": [2]}


def test_a_request_that_the_catalog_itself_has_put_off_is_sent_again(lake):
    lake.direct(table(1))
    lake.gateway.on(RENAME, lambda _: Answer.of_catalog(429, "SlowDownException"), 2)
    assert (lake.run("ALTER TABLE t RENAME TO u"), lake.contents()) == ("complete", {"u": [1]})


def test_a_successor_sends_a_request_that_the_log_does_not_have(lake, iceberg_rest):
    lake.direct(table(1))
    query = kill_owner_at(lake, "ALTER TABLE t RENAME TO u", "^POST .*renamed-by", arrives=True)
    replace_owner(lake, lake.gateway.url, iceberg_rest.url, stall_seconds=300)
    assert (lake.ending(query), lake.contents(), times_sent(lake, RENAME)) == ("complete", {"u": [1]}, 1)


def test_a_rename_that_another_engine_undoes_after_a_lost_answer_is_not_made_again(lake):
    lake.direct(table(1))
    lake.lose_answer(RENAME, lambda: lake.other.rename_table((lake.schema, "u"), (lake.schema, "t")))
    assert (lake.run("ALTER TABLE t RENAME TO u"), lake.contents()) == ("COMMIT_UNKNOWN", {"t": [1]})


def test_a_write_ends_though_a_gateway_keeps_putting_it_off(lake):
    late: list[Request] = []
    lake.direct(table(1))
    lake.gateway.on(COMMIT, lambda request: late.append(request) or Answer(429, b"later"), ALWAYS)
    assert lake.run("INSERT INTO t VALUES 2") == "COMMIT_UNKNOWN"
    late[0].forward()
    assert lake.contents() == {"t": [1, 2]}


def test_a_drop_that_ends_unknown_leaves_no_table_hidden(lake):
    lake.direct(table(1))
    lake.lose_answer(RENAME, lambda: lake.gateway.on(".", lambda _: Answer.of_catalog(403, "Forbidden"), ALWAYS))
    assert lake.run("DROP TABLE t") == "COMMIT_UNKNOWN"
    assert lake.leftovers()
    lake.gateway.on(".", Request.forward, ALWAYS)
    lake.wait_until_tidy()
    assert lake.contents() == {}


@pytest.mark.parametrize("version", [1, 2])
def test_an_insert_of_which_every_trace_is_erased_is_not_made_again(version, lake):
    lake.direct(f"CREATE TABLE t WITH (format_version = {version}) AS SELECT 1 AS n")
    lake.lose_answer(COMMIT, lambda: rewrite_and_expire(lake.table(), keeps_tokens=False))
    assert (lake.run("INSERT INTO t VALUES 2"), lake.contents()) == ("COMMIT_UNKNOWN", {"t": [1, 2]})


@pytest.mark.parametrize(("keeps_metadata_files", "ending"), [(True, "complete"), (False, "COMMIT_UNKNOWN")])
def test_nor_is_one_that_a_gateway_has_repeated(keeps_metadata_files, ending, shared_lake):
    def repeat(request: Request) -> Answer:
        assert request.forward().status == 200
        rewrite_and_expire(lake.table(), False, keeps_metadata_files)
        return request.forward()

    (lake := shared_lake).direct(table(1))
    lake.gateway.on(COMMIT, repeat)
    assert (lake.run("INSERT INTO t VALUES 2"), lake.contents()) == (ending, {"t": [1, 2]})


def test_a_repeated_insert_whose_table_has_left_the_catalog_is_not_told_to_have_failed(shared_lake):
    def repeat(request: Request) -> Answer:
        assert request.forward().status == 200
        lake.other.drop_table((lake.schema, "t"))
        return request.forward()

    (lake := shared_lake).direct(table(1))
    lake.gateway.on(COMMIT, repeat)
    assert lake.run("INSERT INTO t VALUES 2") == "COMMIT_UNKNOWN"


@pytest.mark.parametrize("version", [1, 2])
@pytest.mark.parametrize("is_answered", [False, True])
def test_the_metadata_log_proves_that_an_insert_may_be_sent_again_after_an_expiry(version, is_answered, shared_lake):
    """Holdfast has never written to the table, so it has no list of tokens."""

    def overtake(request: Request) -> Answer | None:
        rewrite_and_expire(lake.table(), keeps_tokens=True, keeps_metadata_files=True)
        return request.forward() if is_answered else None

    lake, rows = shared_lake, pa.table({"n": pa.array([1], pa.int32())})
    lake.other.create_table((lake.schema, "t"), rows.schema, properties={"format-version": version}).append(rows)
    lake.gateway.on(COMMIT, overtake)
    assert (lake.run("INSERT INTO t VALUES 2"), lake.contents()) == ("complete", {"t": [1, 2]})


@pytest.mark.parametrize("arrives", [False, True])
def test_expiry_leaves_no_doubt_while_the_table_keeps_its_tokens(arrives, lake):
    lake.direct(table(1))
    (lake.lose_answer if arrives else lake.keep)(COMMIT, lambda: rewrite_and_expire(lake.table(), keeps_tokens=True))
    assert (lake.run("INSERT INTO t VALUES 2"), lake.contents()) == ("complete", {"t": [1, 2]})


@pytest.mark.parametrize("version", [1, 2])
def test_a_whole_history_proves_that_a_lost_insert_may_be_sent_again(version, lake):
    """Holdfast has never written to the table, and a replacement, whose snapshot has no parent, comes in between."""
    rows = pa.table({"n": pa.array([1], pa.int32())})
    lake.other.create_table((lake.schema, "t"), rows.schema, properties={"format-version": version}).append(rows)
    lake.keep(COMMIT, lambda: lake.direct("CREATE OR REPLACE TABLE t AS SELECT 3 AS n", "INSERT INTO t VALUES 4"))
    assert (lake.run("INSERT INTO t VALUES 2"), lake.contents()) == ("complete", {"t": [2, 3, 4]})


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
    with IcebergRest(tmp_path / "server") as server, lake_cluster(tmp_path / "own", server.url) as own:
        lake = Lake(*own, server.pyiceberg())
        lake.direct(table(1), table(2, "u"))
        lake.keep(COMMIT, lambda: lake.gateway.on(f"^GET [^ ]*/{lake.schema}/tables/[tu] ", dodge, ALWAYS))
        ending = lake.run("INSERT INTO t VALUES 3")
        lake.gateway.clear()
        with turn:
            rows = sorted(n for rows in lake.contents().values() for n in rows)
    assert (ending, rows) == ("COMMIT_UNKNOWN", [1, 2])
