"""On a REST catalog with idempotency keys, an unanswered request is repeated, and no copy takes effect again."""

import re
import uuid
from dataclasses import replace
from datetime import timedelta
from email.utils import format_datetime, parsedate_to_datetime

import pytest

from harness import Client, wait_until
from harness.services.gateway import Answer, Request
from harness.services.iceberg_rest import IcebergRest
from harness.workloads.lake import ALWAYS, CHANGE, Lake, lake_cluster
from tests.faults.test_late_requests import (
    CHANGE_OF_VIEW,
    WITH_A_VERSION,
    complete_and_copy,
    current_text,
    replace_as_another_engine,
    replacement,
)
from tests.faults.test_rest_commits import COMMIT, RENAME, kill_owner_at, replace_owner, table, view

pytestmark = pytest.mark.xdist_group("idempotency-keys")
KEY, LIFETIME = "idempotency-key", "PT30M"
RENAME_T, CHOICE_OF_VERSION = "ALTER TABLE t RENAME TO u", "^POST .*set-current-view-version"
SCHEMAS = pytest.mark.parametrize(("verb", "opposite"), [("CREATE", "DROP"), ("DROP", "CREATE")])


@pytest.fixture(scope="module")
def iceberg_rest(tmp_path_factory):
    """One of its own, as some statements search the whole catalog."""
    with IcebergRest(tmp_path_factory.mktemp("iceberg-rest"), with_keys=True) as server:
        yield server


@pytest.fixture(scope="module")
def shared(tmp_path_factory, iceberg_rest):
    with lake_cluster(tmp_path_factory.mktemp("keys"), iceberg_rest.url, key_lifetime=LIFETIME) as shared:
        yield shared


@pytest.fixture
def lake(shared, iceberg_rest):
    iceberg_rest.clear()
    return Lake(*shared, iceberg_rest.pyiceberg())


@pytest.fixture
def mortal(tmp_path, iceberg_rest):
    iceberg_rest.clear()
    with lake_cluster(tmp_path / "cluster", iceberg_rest.url, key_lifetime=LIFETIME, stall_seconds=8) as own:
        yield Lake(*own, iceberg_rest.pyiceberg())


@pytest.fixture(params=["its owner", "a successor"])
def repeater(request):
    """A lake, and how to run a statement there whose first request of some kind gets no answer."""
    lake = request.getfixturevalue("lake" if request.param == "its owner" else "mortal")

    def run(sql, pattern, arrives=False, meanwhile=lambda: None):
        """Returns the ending and that request."""
        if request.param == "its owner":
            (lake.lose_answer if arrives else lake.keep)(pattern, meanwhile)
            query = lake.submit(sql)
        else:
            query = kill_owner_at(lake, sql, pattern, arrives)
            meanwhile()
            replace_owner(lake, lake.gateway.url, request.getfixturevalue("iceberg_rest").url, stall_seconds=8)
        return lake.ending(query), sent(lake, pattern)[0]

    return lake, run


def sent(lake: Lake, pattern: str) -> list[Request]:
    return [it for it in list(lake.gateway.seen) if re.search(pattern, str(it))]


def keys(lake: Lake, pattern: str) -> list[str | None]:
    return [it.headers.get(KEY) for it in sent(lake, pattern)]


def move(lake: Lake, old: str, new: str) -> None:
    lake.other.rename_table((lake.schema, old), (lake.schema, new))


def test_each_change_has_a_key_of_its_own(lake):
    statements = [table(1), "INSERT INTO t VALUES 2", RENAME_T, "DROP TABLE u", view(1), replacement(2)]
    statements += [f"CREATE SCHEMA {lake.schema}_new", f"DROP SCHEMA {lake.schema} CASCADE"]
    assert {lake.run(sql) for sql in statements} == {"complete"}
    used = keys(lake, CHANGE)
    assert len(set(used)) == len(used) > len(statements)
    assert {uuid.UUID(key).version for key in used} == {7}


@pytest.mark.parametrize("arrives", [False, True])
def test_an_unanswered_rename_is_complete_and_its_late_copy_moves_nothing(arrives, repeater):
    lake, run = repeater
    lake.direct(table(1))
    ending, late = run(RENAME_T, RENAME, arrives)
    assert (ending, lake.contents()) == ("complete", {"u": [1]})
    assert keys(lake, RENAME) == [late.headers[KEY]] * 2
    assert [lake.run("DROP TABLE u"), lake.run(table(2))] == ["complete"] * 2
    late.forward()
    assert lake.contents() == {"t": [2]}


@pytest.mark.parametrize(("arrives", "ending"), [(True, "complete"), (False, "COMMIT_UNKNOWN")])
def test_a_peer_learns_from_the_key_of_a_dead_owner_who_has_made_a_rename(arrives, ending, mortal):
    def kill(request: Request) -> None:
        wait_until(lambda: queries, "the query's id")
        owner.kill()
        request.forward() if arrives else move(mortal, "t", "u")

    queries, owner, peer = [], mortal.cluster.coordinators[0], mortal.cluster.add_coordinator()
    mortal.cluster.wait_ready()
    mortal.direct(table(1))
    mortal.gateway.on(RENAME, kill)
    queries.append(Client([owner.url]).submit(RENAME_T, catalog="lake", schema=mortal.schema)["id"])
    mortal.client = Client([peer.url])
    assert (mortal.ending(queries[0]), mortal.contents()) == (ending, {"u": [1]})
    first, second = keys(mortal, RENAME)
    assert first == second


@SCHEMAS
def test_an_unanswered_request_for_a_schema_is_complete_and_undoes_no_later_statement(verb, opposite, repeater):
    lake, run = repeater
    schema = f"{lake.schema}_new" if verb == "CREATE" else lake.schema
    ending, late = run(f"{verb} SCHEMA {schema}", f"{CHANGE}.*{schema}")
    assert (ending, lake.run(f"{opposite} SCHEMA {schema}")) == ("complete", "complete")
    late.forward()
    assert lake.other.namespace_exists(schema) == (opposite == "CREATE")


@WITH_A_VERSION
def test_an_unanswered_change_of_a_view_is_complete_and_undoes_none_of_another_engine(sql, repeater):
    lake, run = repeater
    lake.direct(view(1))
    ending, late = run(sql, CHOICE_OF_VERSION)
    assert (ending, keys(lake, CHOICE_OF_VERSION)) == ("complete", [late.headers[KEY]] * 2)
    replace_as_another_engine(lake, 2), replace_as_another_engine(lake, 3)
    late.forward()
    assert current_text(lake) == "SELECT 3 AS n"


def test_a_late_request_of_a_create_brings_back_no_dropped_schema(repeater):
    lake, run = repeater
    ending, late = run(table(1), "assert-create")
    assert (ending, lake.contents()) == ("complete", {"t": [1]})
    assert lake.run(f"DROP SCHEMA {lake.schema} CASCADE") == "complete"
    # No sweep may hide what the request does.
    lake.gateway.on("^DELETE", lambda _: Answer(503), ALWAYS)
    late.forward()
    assert not lake.other.namespace_exists(lake.schema)


def test_a_replayed_rename_leaves_the_next_table_of_its_name_alone(lake):
    lake.direct(table(1))
    late = complete_and_copy(lake, RENAME_T, RENAME)
    assert [lake.run("DROP TABLE u"), lake.run(table(2))] == ["complete"] * 2
    late.forward()
    assert lake.contents() == {"t": [2]}


def test_so_does_a_replay_of_every_request_of_a_drop(lake):
    lake.direct(table(1))
    assert lake.run("DROP TABLE t") == "complete"
    lake.wait_until_tidy()
    copies = sent(lake, CHANGE)
    lake.direct(table(2))
    for copy in copies:
        copy.forward()
        assert lake.other.table_exists((lake.schema, "t")), copy


@SCHEMAS
def test_a_replayed_request_for_a_schema_undoes_no_later_statement(verb, opposite, lake):
    schema = f"{lake.schema}_new" if verb == "CREATE" else lake.schema
    late = complete_and_copy(lake, f"{verb} SCHEMA {schema}", f"{CHANGE}.*{schema}")
    assert lake.run(f"{opposite} SCHEMA {schema}") == "complete"
    late.forward()
    assert lake.other.namespace_exists(schema) == (opposite == "CREATE")


def test_a_replayed_comment_on_a_whole_view_undoes_no_newer_one(lake):
    lake.direct(view(1))
    late = complete_and_copy(lake, "COMMENT ON VIEW t IS 'old'", CHANGE_OF_VIEW)
    assert lake.run("COMMENT ON VIEW t IS 'new'") == "complete"
    late.forward()
    assert "COMMENT 'new'" in lake.direct("SHOW CREATE VIEW t")[0][0]


def test_a_throttled_rename_keeps_its_key_so_that_its_replay_moves_nothing(lake):
    lake.direct(table(1))
    lake.gateway.on(RENAME, lambda _: Answer.of_catalog(429, "SlowDownException"))
    assert [lake.run(sql) for sql in (RENAME_T, "DROP TABLE u", table(2))] == ["complete"] * 3
    sent(lake, RENAME)[0].forward()
    assert lake.contents() == {"t": [2]}


def test_a_rename_that_a_gateway_repeats_and_others_undo_is_neither_failed_nor_made_again(lake):
    def repeat(request: Request) -> Answer:
        answer = request.forward() and request.forward()
        move(lake, "u", "t"), move(lake, "new", "u")
        return answer

    lake.direct(table(1), table(2, "new"))
    lake.gateway.on(RENAME, repeat)
    assert (lake.run(RENAME_T), lake.contents()) == ("COMMIT_UNKNOWN", {"t": [1], "u": [2]})


@pytest.mark.parametrize("to", ["u", "elsewhere"])
def test_a_lost_rename_that_another_engine_overtakes_is_not_complete_and_never_made(to, lake):
    lake.direct(table(1))
    late = lake.keep(RENAME, lambda: move(lake, "t", to))
    assert lake.run(RENAME_T) == "COMMIT_UNKNOWN"
    move(lake, to, "t"), late[0].forward()
    assert lake.contents() == {"t": [1]}


def test_after_a_restart_of_every_coordinator_it_is_not_complete_either(mortal, iceberg_rest):
    mortal.direct(table(1))
    query = kill_owner_at(mortal, RENAME_T, RENAME, arrives=False)
    move(mortal, "t", "u")
    replace_owner(mortal, mortal.gateway.url, iceberg_rest.url)
    assert mortal.ending(query) in ("TABLE_NOT_FOUND", "COMMIT_UNKNOWN")


@pytest.mark.parametrize(("verb", "ending"), [("CREATE", "ALREADY_EXISTS"), ("DROP", "COMMIT_UNKNOWN")])
def test_so_does_a_lost_request_for_a_schema(verb, ending, lake):
    schema = f"{lake.schema}_new" if verb == "CREATE" else lake.schema
    rival = lake.other.create_namespace if verb == "CREATE" else lake.other.drop_namespace
    lake.keep(f"{CHANGE}.*{schema}", lambda: rival(schema))
    assert lake.run(f"{verb} SCHEMA {schema}") == ending


def test_the_refusal_of_a_first_copy_is_a_certain_failure(lake):
    lake.direct(table(1))
    lake.gateway.on(RENAME, lambda request: move(lake, "t", "u") or request.forward())
    assert lake.run(RENAME_T) == "TABLE_NOT_FOUND"
    lake.other.create_namespace(schema := f"{lake.schema}_new")
    lake.gateway.on(f"{CHANGE}.*{schema}", lambda request: lake.other.drop_namespace(schema) or request.forward())
    assert lake.run(f"DROP SCHEMA {schema}") == "SCHEMA_NOT_FOUND"


def test_what_was_made_before_the_catalog_lost_its_keys_does_not_fail(tmp_path):
    def restart() -> None:
        server.process.kill(), server.start()

    with (
        IcebergRest(tmp_path / "server", with_keys=True) as server,
        lake_cluster(tmp_path / "cluster", server.url, key_lifetime=LIFETIME) as own,
    ):
        lake = Lake(*own, server.pyiceberg())
        lake.direct(table(1))
        lake.lose_answer(RENAME, restart)
        assert (lake.run(RENAME_T), lake.contents()) == ("COMMIT_UNKNOWN", {"u": [1]})
        lake.other.create_namespace(schema := f"{lake.schema}_new")
        lake.lose_answer(f"{CHANGE}.*{schema}", restart)
        assert (lake.run(f"DROP SCHEMA {schema}"), lake.other.namespace_exists(schema)) == ("COMMIT_UNKNOWN", False)


def test_a_rename_is_not_repeated_while_it_would_move_another_table(mortal):
    mortal.direct(table(1), table(2, "new"))
    mortal.keep(RENAME, lambda: (move(mortal, "t", "old"), move(mortal, "new", "t")))
    assert (mortal.run(RENAME_T), mortal.contents()) == ("COMMIT_UNKNOWN", {"old": [1], "t": [2]})
    assert len(sent(mortal, RENAME)) == 1


@pytest.mark.parametrize(("arrives", "ending"), [(False, "COMMIT_CONFLICT"), (True, "complete")])
def test_an_unanswered_insert_whose_table_is_dropped_has_a_certain_outcome(arrives, ending, lake):
    lake.direct(table(1))
    (lake.lose_answer if arrives else lake.keep)(COMMIT, lambda: lake.other.drop_table((lake.schema, "t")))
    assert lake.run("INSERT INTO t VALUES 2") == ending
    first, second = sent(lake, COMMIT)
    assert (first.headers[KEY], first.body) == (second.headers[KEY], second.body)


@pytest.mark.parametrize(
    ("status", "kind"),
    [(409, "IdempotencyKeyInProgress"), (429, "SlowDownException"), (403, "ForbiddenException"), (503, "Unavailable")],
)
def test_an_answer_that_is_not_the_keys_decides_nothing(status, kind, lake):
    lake.direct(table(1))
    lake.gateway.on(RENAME, lambda _: Answer.of_catalog(status, kind), 3)
    lake.lose_answer(RENAME)
    assert (lake.run(RENAME_T), len(sent(lake, RENAME)), len(set(keys(lake, RENAME)))) == ("complete", 5, 1)


@pytest.mark.parametrize("is_made", [False, True])
def test_after_a_failure_of_the_catalog_a_rename_is_repeated_but_its_refusal_is_not_believed(is_made, lake):
    def fail(request: Request) -> Answer:
        if is_made:
            replace(request, headers={name: it for name, it in request.headers.items() if name != KEY}).forward()
        return Answer.of_catalog(500, "ServerError")

    lake.direct(table(1))
    lake.gateway.on(RENAME, fail)
    assert (lake.run(RENAME_T), lake.contents()) == ("complete", {"u": [1]})


def an_hour_later(request: Request) -> Answer:
    answer = request.forward()
    date = next(parsedate_to_datetime(value) for name, value in answer.headers if name == "Date")
    later = format_datetime(date + timedelta(hours=1), usegmt=True)
    return replace(answer, headers=[(name, later if name == "Date" else value) for name, value in answer.headers])


@pytest.mark.parametrize("change", ["an hour has passed", "it has no keys any more"])
def test_no_request_is_repeated_under_a_key_that_the_catalog_may_have_forgotten(change, mortal):
    def forget() -> None:
        if change == "an hour has passed":
            mortal.gateway.on("^GET /v1/config", an_hour_later, ALWAYS)
        else:
            mortal.gateway.key_lifetime = None

    mortal.direct(table(1))
    mortal.lose_answer(RENAME, lambda: (move(mortal, "u", "t"), forget()))
    assert (mortal.run(RENAME_T), len(sent(mortal, RENAME))) == ("COMMIT_UNKNOWN", 1)


@pytest.mark.parametrize(("lifetime", "copies"), [(None, 1), ("PT1M", 1), ("soon", 1), ("P1D", 2)])
def test_a_request_is_repeated_only_if_its_key_outlives_a_late_copy(lifetime, copies, tmp_path, iceberg_rest):
    with lake_cluster(tmp_path / "cluster", iceberg_rest.url, key_lifetime=lifetime) as own:
        lake = Lake(*own, iceberg_rest.pyiceberg())
        lake.direct(table(1))
        lake.lose_answer(RENAME)
        assert (lake.run(RENAME_T), len(sent(lake, RENAME))) == ("complete", copies)
        assert (keys(lake, RENAME)[0] is None) == (lifetime in (None, "soon"))


def test_a_nested_namespace_is_named_with_the_separator_that_this_server_asks_for(lake):
    nested = f'"{lake.schema}.in side"'
    statements = [f"CREATE SCHEMA {nested}", table(1, f"{nested}.t"), table(2), f"ALTER TABLE t RENAME TO {nested}.u"]
    assert {lake.run(sql) for sql in [*statements, f"DROP TABLE {nested}.t"]} == {"complete"}
    assert lake.other.list_tables((lake.schema, "in side")) == [(lake.schema, "in side", "u")]
    assert lake.direct(f"TABLE {nested}.u") == [(2,)]
