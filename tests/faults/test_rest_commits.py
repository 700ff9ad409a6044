"""Through a REST catalog a statement takes effect once, and its state says so, whatever becomes of its requests."""

import itertools
import json
import re
import secrets
import threading
import time
from pathlib import Path
from urllib.parse import urlsplit

import pyarrow as pa
import pytest
import requests

from harness import wait_until
from harness.known_issues import happens, outcome
from harness.services.gateway import Answer, Gateway, Request
from harness.services.iceberg_rest import IcebergRest
from harness.system.files import matches
from harness.system.relay import Relay
from harness.workloads.lake import ALWAYS, CHANGE, Lake, lake_cluster

pytestmark = pytest.mark.xdist_group("rest-commits")
COMMIT, RENAME = "^POST .*add-snapshot", "^POST .*/rename "
# The last request of a CREATE, and the one by which a DROP takes its relation.
PUBLISH, TAKE = r'^POST .*/rename .*"destination":{[^}]*"name":"t"', r'^POST .*/rename .*"name":"held"'
# The requests that have no condition, and so are sent only once.
UNCONDITIONAL = r'^POST .*("destination":{[^}]*"name":"u"|add-view-version)|^(POST|DELETE) .*_new\b'
PAGE = [("Content-Type", "text/html")]


@pytest.fixture(scope="module")
def iceberg_rest(tmp_path_factory):
    """One of its own, as some statements search the whole catalog."""
    with IcebergRest(tmp_path_factory.mktemp("iceberg-rest")) as server:
        yield server


@pytest.fixture(scope="module")
def shared(tmp_path_factory, iceberg_rest):
    """Its drops purge at once. Under a delay, one that hit the wrong table would show only an hour later."""
    with lake_cluster(tmp_path_factory.mktemp("rest-commits"), iceberg_rest.url, deletion_delay_seconds=0) as shared:
        yield shared


@pytest.fixture
def lake(shared, iceberg_rest) -> Lake:
    # Each DROP loads every table of the catalog.
    iceberg_rest.clear()
    return Lake(*shared, iceberg_rest.pyiceberg())


@pytest.fixture
def mortal(tmp_path, iceberg_rest):
    """On a cluster of its own, whose collector searches the catalog for no earlier test's tables."""
    with lake_cluster(tmp_path / "cluster", iceberg_rest.url) as own:
        yield Lake(*own, iceberg_rest.pyiceberg())


@pytest.fixture
def impatient(tmp_path, iceberg_rest):
    with lake_cluster(tmp_path / "cluster", iceberg_rest.url, stall_seconds=5) as own:
        yield Lake(*own, iceberg_rest.pyiceberg())


def table(n: int, name: str = "t") -> str:
    return f"CREATE TABLE {name} AS SELECT {n} AS n"


def view(n: int) -> str:
    return f"CREATE VIEW t AS SELECT {n} AS n"


# What is there before, the statement, what it leaves, and how the name is then used again.
STATEMENTS = {
    "insert": ([table(1)], "INSERT INTO t VALUES 2", {"t": [1, 2]}, []),
    "replace": ([table(1)], "CREATE OR REPLACE TABLE t AS SELECT 2 AS n", {"t": [2]}, ["INSERT INTO t VALUES 3"]),
    "create table": ([], table(1), {"t": [1]}, ["ALTER TABLE t RENAME TO u"]),
    "create view": ([], view(1), {"t": [1]}, ["DROP VIEW t"]),
    "drop table": ([table(1)], "DROP TABLE t", {}, [table(3)]),
    "drop view": ([view(1)], "DROP VIEW t", {}, [view(3)]),
    # The protocol lets these strike a name that is used again.
    "rename": ([table(1)], "ALTER TABLE t RENAME TO u", {"u": [1]}, []),
    "replace view": ([view(1)], "CREATE OR REPLACE VIEW t AS SELECT 2 AS n", {"t": [2]}, []),
}


def spoil(fault: str, request: Request, late: list[Request], gateway: Gateway) -> Answer | None:
    """Whatever is put in `late` arrives once the statement has ended and its name has been used again."""
    match fault:
        case "late" | "overtaking" | "a page" if re.search(UNCONDITIONAL, str(request)):
            # No second request follows. This one arrives after a look has missed it.
            gateway.on("^GET ", lambda look: (look.forward(), request.forward())[0])
            return Answer(200, b"<html>Please sign in</html>", PAGE) if fault == "a page" else None
        case "late":
            late.append(request)
        case "overtaking":
            gateway.on(CHANGE, lambda second: request.forward() and second.forward())
        case "unanswered, and again late":
            request.forward()
            late.append(request)
        case "twice":
            return request.forward() and request.forward()
        case "a page":
            late.append(request)
            return Answer(200, b"<html>Please sign in</html>", PAGE)
        case "made, but not found":
            return request.forward() and Answer(404, b"no route", PAGE)
    return None


@pytest.mark.parametrize("status", [301, 302, 307, 308])
def test_a_redirect_does_not_turn_a_commit_into_a_look(status, lake, iceberg_rest):
    lake.gateway.on(".", lambda it: Answer(status, headers=[("Location", iceberg_rest.url + it.path)]), ALWAYS)
    assert [lake.run(sql) for sql in (table(1), "INSERT INTO t VALUES 2")] == ["complete"] * 2
    assert lake.contents() == {"t": [1, 2]}


def test_a_plus_in_a_name_is_no_space(lake):
    lake.direct(table(1, '"a b"'))
    assert [lake.run(sql) for sql in ('TABLE "a+b"', 'DROP TABLE "a+b"')] == ["TABLE_NOT_FOUND"] * 2
    lake.direct(table(2, '"a+b"'), 'INSERT INTO "a+b" VALUES 3', table(4, '"a&b=c;d?e#f"'))
    assert lake.contents() == {"a b": [1], "a+b": [2, 3], "a&b=c;d?e#f": [4]}
    lake.direct('DROP TABLE "a+b"', 'DROP TABLE "a&b=c;d?e#f"')
    assert lake.contents() == {"a b": [1]}


@pytest.mark.parametrize("then", ["renamed", 400, 403, 404])
def test_a_commit_that_is_made_and_then_refused_keeps_its_files(then, lake):
    def twice(request: Request) -> Answer:
        answer = request.forward() and request.forward()
        if then == "renamed":
            lake.other.rename_table((lake.schema, "t"), (lake.schema, "u"))
        else:
            lake.gateway.on(f"^GET .*{lake.schema}/tables/t ", lambda _: Answer(then, b"no route", PAGE), 3)
        return answer

    lake.direct(table(1))
    lake.gateway.on(COMMIT, twice)
    assert lake.run("INSERT INTO t VALUES 2") == "complete"
    assert list(lake.contents().values()) == [[1, 2]]
    assert not lake.leftovers()


@pytest.mark.parametrize("status", [400, 404])
@pytest.mark.parametrize("kind", ["insert", "drop table", "drop view"])
def test_a_gateways_error_decides_nothing(kind, status, lake):
    def restart() -> None:
        lake.gateway.on(f"^GET .*({lake.schema}|private)", lambda _: Answer(status, b"default backend", PAGE), 4)

    before, sql, after, _ = STATEMENTS[kind]
    lake.direct(*before)
    lake.lose_answer(COMMIT, restart) if kind == "insert" else lake.keep(CHANGE, restart)
    assert (lake.run(sql), lake.contents()) == ("complete", after)


def test_a_gateways_error_does_not_hide_a_view_from_a_statement(lake):
    lake.direct(view(1))
    lake.gateway.on(f"^GET .*{lake.schema}/views/t ", lambda _: Answer(404, b"default backend", PAGE), 3)
    assert (lake.run("DROP VIEW IF EXISTS t"), lake.contents()) == ("complete", {})


@pytest.mark.parametrize("is_empty", [False, True])
@pytest.mark.parametrize("obstacle", ["forbidden", "renamed", "column renamed"])
def test_an_insert_that_fails_in_doubt_has_shut_its_request_out(obstacle, is_empty, lake):
    def change(old: str, new: str) -> None:
        if obstacle == "renamed":
            lake.other.rename_table((lake.schema, old), (lake.schema, new))
        elif obstacle == "column renamed":
            old, new = ("n", "m") if old == "t" else ("m", "n")
            lake.other.load_table((lake.schema, "t")).update_schema().rename_column(old, new).commit()
        elif old == "t":
            lake.gateway.on('"added-records":"1"', lambda _: Answer.of_catalog(403, "ForbiddenException"), ALWAYS)

    lake.other.create_table((lake.schema, "t"), pa.schema({"n": pa.int32()}))
    is_empty or lake.direct("INSERT INTO t VALUES 1")
    late = lake.keep(COMMIT, lambda: change("t", "u"))
    assert lake.run("INSERT INTO t VALUES 2") == ("PERMISSION_DENIED" if obstacle == "forbidden" else "COMMIT_CONFLICT")
    change("u", "t")
    late[0].forward()
    assert lake.contents() == {"t": [] if is_empty else [1]}


def test_a_replacement_does_not_drop_a_column_that_has_become_a_partition_meanwhile(lake):
    def partition(request: Request) -> Answer:
        lake.other.load_table((lake.schema, "t")).update_spec().add_identity("k").commit()
        return request.forward()

    lake.direct("CREATE TABLE t AS SELECT 1 AS n, 2 AS k")
    lake.gateway.on(COMMIT, partition)
    assert (lake.run("CREATE OR REPLACE TABLE t AS SELECT 3 AS n"), lake.contents()) == ("COMMIT_CONFLICT", {"t": [1]})


@pytest.mark.parametrize("status", [401, 403, 405, 413, 419, 429])
def test_a_request_that_a_gateway_has_refused_may_yet_arrive(status, lake):
    def refuse(request: Request) -> Answer:
        late.append(request)
        len(late) == 2 and lake.other.rename_table((lake.schema, "t"), (lake.schema, "u"))
        return Answer(status, b"no", PAGE)

    late = []
    lake.direct(table(1))
    lake.gateway.on(COMMIT, refuse, 2)
    assert lake.run("INSERT INTO t VALUES 2") == "COMMIT_CONFLICT"
    lake.other.rename_table((lake.schema, "u"), (lake.schema, "t"))
    late[0].forward()
    assert lake.contents() == {"t": [1]}


def test_a_commit_whose_state_is_unknown_to_the_catalog_is_no_refusal_whatever_its_status(lake):
    late = []
    lake.direct(table(1))
    lake.gateway.on(COMMIT, lambda it: late.append(it) or Answer.of_catalog(400, "CommitStateUnknownException"), 2)
    assert lake.run("INSERT INTO t VALUES 2") == "complete"
    late[0].forward()
    assert lake.contents() == {"t": [1, 2]}


def unreadable(request: Request, status: int = 404, kind: str = "FileIOUnknownHostException") -> Answer:
    """As a server answers that cannot reach the metadata files."""
    answer = request.forward()
    return Answer.of_catalog(status, kind) if answer.status == 200 else answer


def test_a_new_table_that_the_catalog_cannot_read_is_not_taken_for_published(mortal):
    lake = mortal

    def then_a_blip(request: Request) -> Answer:
        lake.gateway.on(f"^GET .*{lake.schema}/tables/", unreadable, 2)
        return request.forward()

    lake.gateway.on(f"^GET .*{lake.schema}/tables/t_holdfast_private_[0-9a-f]{{32}}_", then_a_blip)
    assert (lake.run(table(1)), lake.contents()) == ("complete", {"t": [1]})


@pytest.mark.parametrize("error", [(404, "NotFoundException"), (400, "NoSuchKeyException")])
def test_a_table_that_the_catalog_cannot_read_is_not_taken_for_dropped(error, lake):
    lake.direct(table(1))
    lake.gateway.on(f"^GET .*{lake.schema}/tables/t ", lambda request: unreadable(request, *error), 2)
    assert (lake.run("DROP TABLE IF EXISTS t"), lake.contents()) == ("complete", {})


def test_a_gateway_that_lets_no_change_through_holds_up_no_statement(lake):
    lake.direct(table(1))
    lake.gateway.on(f"{CHANGE}(?!/v1/namespaces )", lambda _: Answer(403, b"no", PAGE), ALWAYS)
    statements = [table(1, "u"), "DROP TABLE t", "ALTER TABLE t RENAME TO u", "INSERT INTO t VALUES 2"]
    assert [lake.run(sql) for sql in statements] == ["PERMISSION_DENIED"] * 2 + ["COMMIT_UNKNOWN"] * 2
    assert lake.contents() == {"t": [1]}
    next(it for it in lake.gateway.seen if '"added-records":"1"' in str(it) and "/tables/t " in str(it)).forward()
    assert lake.contents() == {"t": [1, 2]}


def test_the_wait_for_an_unanswered_request_adds_up_over_owners(tmp_path, iceberg_rest):
    with lake_cluster(tmp_path / "cluster", iceberg_rest.url, stall_seconds=10) as own:
        lake = Lake(*own, iceberg_rest.pyiceberg())
        lake.direct(table(1))
        kept, query = lake.keep(RENAME), lake.submit("ALTER TABLE t RENAME TO u")
        wait_until(lambda: kept, "the request")

        for _ in range(12):
            lake.cluster.coordinators[0].kill()
            owner, client = lake.cluster.add_coordinator(), lake.cluster.client()
            client.wait_for(query, lambda status, owner=owner: status["error"] or status["owner"] == owner.id)
            if happens(lambda client=client: client.status(query)["error"], 4):
                break

        assert (client.status(query)["error"] or {}).get("code") == "COMMIT_UNKNOWN"


def test_a_create_that_fails_in_doubt_has_shut_its_request_out(lake):
    late = lake.keep(PUBLISH, lambda: lake.direct(table(2)))
    assert lake.run(table(1)) == "ALREADY_EXISTS"
    lake.direct("DROP TABLE t")
    late[0].forward()
    assert (lake.contents(), lake.leftovers()) == ({}, [])


def test_a_slow_drop_that_meets_another_table_puts_it_back(lake):
    lake.direct(table(1), table(7, "fresh"))
    swap = ["ALTER TABLE t RENAME TO backup", "ALTER TABLE fresh RENAME TO t"]
    # Not any DELETE: the collector may still be tidying up after an earlier test.
    lake.gateway.on(f"{TAKE}|^DELETE .*{lake.schema}", lambda request: lake.direct(*swap) and request.forward())
    assert lake.run("DROP TABLE t") == "TABLE_NOT_FOUND"
    assert (lake.contents(), lake.leftovers()) == ({"t": [7], "backup": [1]}, [])


def test_a_slow_rename_that_meets_another_table_puts_it_back(lake):
    lake.direct(table(1), table(7, "fresh"))
    swap = ["ALTER TABLE t RENAME TO backup", "ALTER TABLE fresh RENAME TO t"]
    lake.gateway.on(RENAME, lambda request: lake.direct(*swap) and request.forward())
    assert lake.run("ALTER TABLE t RENAME TO u") == "TABLE_NOT_FOUND"
    assert lake.contents() == {"t": [7], "backup": [1]}


@pytest.mark.parametrize(
    ("leaves", "ending"), [("DROP TABLE u", "COMMIT_UNKNOWN"), ("ALTER TABLE u RENAME TO w", "complete")]
)
@pytest.mark.parametrize("comes", [table(3, "u"), "ALTER TABLE fresh RENAME TO u"])
def test_a_rename_leaves_the_next_table_of_its_new_name_alone(leaves, ending, comes, lake):
    def answer_slowly(request: Request) -> Answer:
        answer = request.forward()
        lake.direct(leaves, comes)
        return answer

    lake.direct(table(1), table(3, "fresh"))
    lake.gateway.on(RENAME, answer_slowly)
    assert (lake.run("ALTER TABLE t RENAME TO u"), lake.contents().get("u")) == (ending, [3])


@pytest.mark.parametrize("rival", ["ALTER TABLE t RENAME TO v", "DROP TABLE t"])
def test_no_statement_of_the_cluster_overtakes_a_rename_that_is_in_doubt(lake, rival):
    lake.direct("CREATE TABLE t AS SELECT 1 AS n")
    late = lake.keep(RENAME)
    first = lake.submit("ALTER TABLE t RENAME TO u")
    wait_until(lambda: late, "its request")
    second = lake.submit(rival)
    happens(lambda: lake.client.status(second)["state"] == "complete", 3)
    late[0].forward()

    assert lake.ending(first) == "complete"
    assert lake.ending(second) == "TABLE_NOT_FOUND"
    assert lake.contents() == {"u": [1]}


@pytest.mark.parametrize("at", [CHANGE, RENAME])
@pytest.mark.parametrize("kind", ["TABLE", "VIEW"])
def test_of_two_statements_that_ask_for_one_rename_only_one_is_complete(kind, at, lake):
    sql = f"ALTER {kind} t RENAME TO u"
    lake.direct(f"CREATE {kind} t AS SELECT 1 AS n")
    lake.gateway.on(at, lambda request: lake.direct(sql) and request.forward())
    assert (lake.run(sql), lake.contents()) == ("TABLE_NOT_FOUND", {"u": [1]})


def test_a_private_name_is_out_of_reach_and_its_statement_is_running(lake):
    def look(request: Request) -> Answer:
        answer, namespace = request.forward(), json.loads(request.body)["destination"]["namespace"][0]
        seen.append((namespace,) in lake.direct("SHOW SCHEMAS"))
        seen.append(outcome(lake.client, f"TABLE direct.{namespace}.held"))
        seen.append(lake.client.status("private")["state"])
        return answer

    seen = []
    lake.direct(table(1))
    lake.gateway.on(TAKE, look)
    lake.client.query(f"DROP TABLE lake.{lake.schema}.t", id="private")
    assert seen == [False, "TABLE_NOT_FOUND", "running"]


def test_a_slow_ledger_fails_no_commit(new_cluster, etcd, lake, iceberg_rest):
    with Relay(etcd.members[0].endpoint) as relay:
        ledger = f"etcd://{relay.endpoint}/{etcd.new_url().rpartition('/')[2]}"
        settings = {"catalog": f"lake={lake.gateway.url}", "stall_seconds": 1}
        client = new_cluster(None, ledger=ledger, coordinator=settings).start(1, 1).client(patience=120)
        schema = f"{lake.schema}_new"
        lake.gateway.on(f"^GET .*{schema} ", lambda request: setattr(relay, "delay", 2.2) or request.forward())
        client.submit(f"CREATE SCHEMA lake.{schema}", id="slow")
        wait_until(lambda: iceberg_rest.pyiceberg().namespace_exists(schema), "the schema")
        relay.delay = 0
        assert client.wait_ended("slow")["state"] == "complete"


def test_a_drop_does_with_the_rights_that_it_has(lake):
    forbidden = lambda _: Answer.of_catalog(403, "ForbiddenException")  # noqa: E731
    lake.direct(table(1), table(2, "u"))
    lake.gateway.on("^POST /v1/namespaces ", forbidden, ALWAYS)
    assert lake.run("DROP TABLE u") == "complete"
    lake.gateway.clear()
    lake.gateway.on("^DELETE .*/tables/", forbidden, ALWAYS)
    assert lake.run("DROP TABLE t") == "PERMISSION_DENIED"
    assert (lake.contents(), lake.leftovers()) == ({"t": [1]}, [])


def test_a_drop_without_a_namespace_of_its_own_knows_its_late_request(lake):
    lake.direct(table(1))
    lake.gateway.on("^POST /v1/namespaces ", lambda _: Answer.of_catalog(403, "ForbiddenException"), ALWAYS)
    late = lake.keep(RENAME, lambda: lake.gateway.on(RENAME, lambda second: late[0].forward() and second.forward()))
    assert (lake.run("DROP TABLE IF EXISTS t"), lake.contents(), lake.leftovers()) == ("complete", {}, [])


def test_a_dropped_table_is_purged_though_the_catalog_fails_at_that_for_long(tmp_path, iceberg_rest):
    with lake_cluster(tmp_path / "cluster", iceberg_rest.url, retention_seconds=80) as own:
        lake = Lake(*own, iceberg_rest.pyiceberg())
        lake.direct(table(1))
        lake.gateway.on("^DELETE", lambda _: Answer(503), ALWAYS)
        assert lake.run("DROP TABLE t") == "complete"
        # A drop that has left nothing behind is forgotten after a quarter of the retention.
        time.sleep(23)
        assert lake.leftovers()
        lake.gateway.on("^DELETE", Request.forward, ALWAYS)
        lake.wait_until_tidy()


@pytest.mark.parametrize("lost_too", ["its files", "its tag"])
def test_an_insert_is_known_again_when_all_that_can_be_expired_is(lost_too, lake):
    def forget() -> None:
        loaded = lake.other.load_table((lake.schema, "t"))
        if lost_too == "its files":
            loaded.overwrite(loaded.scan().to_arrow())
        else:
            loaded.append(loaded.scan().to_arrow()[:0])
            for tag in loaded.refs().keys() - {"main"}:
                loaded.manage_snapshots().remove_tag(tag).commit()
        loaded.transaction().remove_properties(
            *[it for it in loaded.properties if "holdfast" in it]
        ).commit_transaction()
        named = {ref.snapshot_id for ref in loaded.refs().values()}
        old = [it.snapshot_id for it in loaded.snapshots() if it.snapshot_id not in named]
        loaded.maintenance.expire_snapshots().by_ids(old).commit()

    lake.direct(table(1))
    lost = lake.lose_answer(COMMIT, forget)
    assert lake.run("INSERT INTO t VALUES 2") == "complete"
    assert lost and (lake.contents(), lake.leftovers()) == ({"t": [1, 2]}, [])


@pytest.mark.parametrize(
    ("kind", "arrives", "meanwhile", "ending", "left"),
    [
        ("insert", True, "ALTER TABLE t RENAME TO {away}.t", "complete", {}),
        ("insert", True, "DROP TABLE t", "COMMIT_UNKNOWN", {}),
        ("insert", False, "DROP TABLE t", "COMMIT_UNKNOWN", {}),
        ("insert", False, "ALTER TABLE t RENAME TO {away}.t", "COMMIT_CONFLICT", {}),
        ("create table", True, "DROP TABLE t", "complete", {}),
        ("create table", True, "ALTER TABLE t RENAME TO {away}.t", "complete", {}),
        ("create view", True, "CREATE OR REPLACE VIEW t AS SELECT 2 AS n", "complete", {"t": [2]}),
        ("drop table", False, "DROP TABLE t", "TABLE_NOT_FOUND", {}),
        ("drop table", False, "ALTER TABLE t RENAME TO u", "TABLE_NOT_FOUND", {"u": [1]}),
        ("drop table", True, table(2), "complete", {"t": [2]}),
        ("rename", False, "ALTER TABLE t RENAME TO u", "COMMIT_UNKNOWN", {"u": [1]}),
        ("rename", True, "ALTER TABLE u RENAME TO w", "complete", {"w": [1]}),
        ("rename", True, "ALTER TABLE u RENAME TO t", "complete", {"t": [1]}),
        ("rename", True, "DROP TABLE u", "COMMIT_UNKNOWN", {}),
    ],
)
def test_after_a_lost_answer_and_another_statement(kind, arrives, meanwhile, ending, left, lake):
    (before, sql, *_), away = STATEMENTS[kind], f"{lake.schema}_away"
    lake.direct(f"CREATE SCHEMA {away}", *before)
    request = {"insert": COMMIT, "drop table": TAKE, "rename": RENAME}.get(kind, PUBLISH)
    struck = (lake.lose_answer if arrives else lake.keep)(request, lambda: lake.direct(meanwhile.format(away=away)))
    assert (lake.run(sql), lake.contents()) == (ending, left)
    assert struck
    if "away" in meanwhile:
        assert lake.direct(f"SELECT count(*) FROM {away}.t") == [(1 + (kind == "insert" and arrives),)]


def test_an_insert_whose_table_may_be_where_it_cannot_look_says_so(lake):
    lake.direct(table(1), f"CREATE SCHEMA {lake.schema}_away")
    lake.gateway.on("^GET .*_away/", lambda _: Answer.of_catalog(403, "ForbiddenException"), ALWAYS)
    lake.lose_answer(COMMIT, lambda: lake.direct(f"ALTER TABLE t RENAME TO {lake.schema}_away.t"))
    assert lake.run("INSERT INTO t VALUES 2") == "COMMIT_UNKNOWN"
    assert lake.direct(f"SELECT count(*) FROM {lake.schema}_away.t") == [(2,)]


@pytest.mark.parametrize("was_made", [True, False])
def test_a_second_registration_of_a_table_is_not_taken_for_it(was_made, lake):
    lake.direct(table(1), f"CREATE SCHEMA {lake.schema}_away")
    lake.other.register_table((lake.schema, "copy"), lake.other.load_table((lake.schema, "t")).metadata_location)
    interrupt = lake.lose_answer if was_made else lake.keep
    interrupt(COMMIT, lambda: lake.direct(f"ALTER TABLE t RENAME TO {lake.schema}_away.t"))
    assert lake.run("INSERT INTO t VALUES 2") == ("complete" if was_made else "COMMIT_UNKNOWN")
    assert lake.direct(f"SELECT sum(n) FROM {lake.schema}_away.t") == [(3 if was_made else 1,)]
    assert len(lake.other.load_table((lake.schema, "copy")).snapshots()) == 1


@pytest.mark.parametrize(("is_answered", "ending"), [(True, "ALREADY_EXISTS"), (False, "COMMIT_UNKNOWN")])
def test_a_schema_that_another_engine_made_is_not_taken_for_ours(is_answered, ending, lake):
    def overtake(request: Request) -> Answer | None:
        lake.other.create_namespace(f"{lake.schema}_new")
        return request.forward() if is_answered else None

    lake.gateway.on(CHANGE, overtake)
    assert lake.run(f"CREATE SCHEMA {lake.schema}_new") == ending
    assert lake.run('CREATE SCHEMA "a..b"') == "SCHEMA_NOT_FOUND"


@pytest.mark.parametrize("fault", ["late", "overtaking", "twice", "a page", "made, but not found"])
def test_a_schemas_request_may_be_lost_or_repeated(fault, lake):
    for verb, is_there in [("CREATE", True), ("DROP", False)]:
        lake.gateway.on(f"{CHANGE}.*{lake.schema}_new", lambda request: spoil(fault, request, [], lake.gateway))
        # "Not found" is also the answer if somebody else has just dropped it.
        ending = "COMMIT_UNKNOWN" if (verb, fault) == ("DROP", "twice") else "complete"
        assert lake.run(f"{verb} SCHEMA {lake.schema}_new") == ending
        assert lake.other.namespace_exists(f"{lake.schema}_new") == is_there
    assert not lake.leftovers()


def test_of_two_statements_that_drop_one_schema_only_one_is_complete(lake):
    def start_rival(request: Request) -> Answer:
        rivals.append(lake.submit(sql))
        happens(lambda: lake.client.status(rivals[0])["state"] == "complete", 1)
        return request.forward()

    sql, rivals = f"DROP SCHEMA {lake.schema}_new", []
    lake.direct(f"CREATE SCHEMA {lake.schema}_new")
    lake.gateway.on("^DELETE", start_rival)
    assert (lake.run(sql), lake.ending(rivals[0])) == ("complete", "SCHEMA_NOT_FOUND")
    lake.wait_until_tidy()


@pytest.mark.parametrize(("words", "ending"), [("", "COMMIT_UNKNOWN"), ("IF EXISTS", "complete")])
def test_a_drop_of_a_schema_does_not_take_another_engines_for_its_own(words, ending, lake):
    lake.gateway.on(f"^DELETE .*/{lake.schema} ", lambda it: lake.other.drop_namespace(lake.schema) or it.forward())
    assert lake.run(f"DROP SCHEMA {words} {lake.schema}") == ending


@pytest.mark.parametrize("sql", [table(1), view(1)])
@pytest.mark.parametrize("is_answered", [True, False])
@pytest.mark.parametrize("at", ["^GET .*private", "^POST (?!.*stage-create).*private"])
def test_nothing_is_created_in_a_schema_that_has_been_dropped(sql, at, is_answered, lake):
    def drop(request: Request) -> Answer | None:
        answer = lake.direct(f"DROP SCHEMA {lake.schema}") and request.forward()
        return answer if is_answered else None

    lake.other.drop_namespace(lake.schema), lake.other.create_namespace(lake.schema)
    lake.gateway.on(at, drop)
    assert lake.run(sql) == "SCHEMA_NOT_FOUND"
    assert not lake.other.namespace_exists(lake.schema)


def test_a_table_is_created_in_a_schema_that_takes_no_properties(lake):
    lake.other.drop_namespace(lake.schema), lake.other.create_namespace(lake.schema)
    lake.gateway.on("^POST .*/properties ", lambda _: Answer.of_catalog(403, "ForbiddenException"), ALWAYS)
    lake.lose_answer(RENAME)
    assert (lake.run(table(1)), lake.contents()) == ("complete", {"t": [1]})


@pytest.mark.parametrize("fault", ["late", "overtaking", "unanswered, and again late", "twice"])
def test_an_alteration_is_made_once_and_no_late_copy_undoes_the_next(fault, lake):
    late: list[Request] = []
    lake.direct(table(1))
    for sql in ("ALTER TABLE t ADD COLUMN m int", "COMMENT ON TABLE t IS 'first'"):
        lake.gateway.on(COMMIT, lambda request: spoil(fault, request, late, lake.gateway))
        assert lake.run(sql) == "complete"
    lake.direct("ALTER TABLE t DROP COLUMN m", "COMMENT ON TABLE t IS 'second'")
    assert all(request.forward().status == 409 for request in late)
    assert (lake.direct("TABLE t"), lake.table().properties["comment"]) == ([(1,)], "second")
    assert not lake.leftovers()


def test_a_cascade_goes_on_after_lost_answers(lake):
    lake.direct(table(1, "a"), table(2, "b"), view(3))
    for pattern in (TAKE, TAKE, TAKE, f"^DELETE .*/{lake.schema} "):
        lake.lose_answer(pattern)
    assert lake.run(f"DROP SCHEMA {lake.schema} CASCADE") == "complete"
    assert not lake.other.namespace_exists(lake.schema)


@pytest.mark.parametrize(("kept", "ending"), [("a", "PERMISSION_DENIED"), ("b", "COMMIT_UNKNOWN")])
def test_a_cascade_fails_for_certain_only_if_it_has_dropped_nothing(kept, ending, lake):
    lake.direct(table(1, "a"), table(2, "b"))
    lake.gateway.on(f'{RENAME}.*"name":"{kept}"', lambda _: Answer.of_catalog(403, "ForbiddenException"), ALWAYS)
    assert lake.run(f"DROP SCHEMA {lake.schema} CASCADE") == ending
    assert min(lake.contents()) == kept
    lake.wait_until_tidy()


def test_a_cascade_spares_a_table_that_is_created_meanwhile(lake):
    lake.direct(table(1, "a"))
    lake.gateway.on(TAKE, lambda request: lake.direct(table(2, "b")) and request.forward())
    assert (lake.run(f"DROP SCHEMA {lake.schema} CASCADE"), lake.contents()) == ("COMMIT_UNKNOWN", {"b": [2]})


def test_a_schema_with_another_in_it_is_not_empty(lake):
    lake.direct(f'CREATE SCHEMA "{lake.schema}.child"')
    assert lake.run(f"DROP SCHEMA {lake.schema}") == "SCHEMA_NOT_EMPTY"
    lake.direct(f'DROP SCHEMA "{lake.schema}.child"', f"DROP SCHEMA {lake.schema}")


def test_a_name_means_to_a_write_what_it_means_to_a_query(lake):
    rows, schema = pa.table({"n": pa.array([1], pa.int32())}), f"{lake.schema}_sales"
    lake.other.create_namespace(schema.upper())
    lake.other.create_table((schema.upper(), "Orders"), rows.schema).append(rows)
    lake.direct(f"CREATE TABLE IF NOT EXISTS {schema}.orders AS SELECT 2 AS n", f"INSERT INTO {schema}.orders VALUES 3")
    assert lake.direct(table(4, f"{schema}.t"), f"SELECT n FROM {schema}.orders ORDER BY n") == [(1,), (3,)]
    for sql in [f"CREATE SCHEMA {schema}", f"ALTER TABLE {schema}.t RENAME TO orders"]:
        assert lake.run(sql) == "ALREADY_EXISTS"
    lake.direct(f"DROP TABLE IF EXISTS {schema}.orders", f"DROP TABLE {schema}.t", f"DROP SCHEMA IF EXISTS {schema}")
    assert not lake.other.namespace_exists(schema.upper())


def test_capitals_do_not_count_for_a_view(lake, iceberg_rest):
    schema = f"{lake.schema}_sales"
    lake.other.create_namespace(schema.upper())
    lake.direct(f"CREATE VIEW {schema}.v AS SELECT 1 AS n")
    assert (lake.direct(f"TABLE {schema}.v"), lake.direct(f"SHOW TABLES FROM {schema}")) == ([(1,)], [("v",)])
    names = {"source": "v", "destination": "Orders"}
    renaming = {end: {"namespace": [schema.upper()], "name": name} for end, name in names.items()}
    requests.post(f"{iceberg_rest.url}/v1/views/rename", json=renaming, timeout=60).raise_for_status()
    assert lake.run(table(3, f"{schema}.orders")) == "ALREADY_EXISTS"
    assert lake.direct(f"CREATE OR REPLACE VIEW {schema}.orders AS SELECT 2 AS n", f"TABLE {schema}.orders") == [(2,)]
    assert lake.other.list_views(schema.upper()) == [(schema.upper(), "Orders")]
    lake.direct(f"DROP VIEW IF EXISTS {schema}.orders")
    assert lake.other.list_views(schema.upper()) == []


def test_a_table_is_meant_before_a_view_whose_name_differs_only_in_capitals(lake, iceberg_rest):
    lake.direct(table(1), "CREATE VIEW v AS SELECT 2 AS n")
    for kind, old, new in ("tables", "t", "Both"), ("views", "v", "BOTH"):
        ends = {"source": old, "destination": new}
        renaming = {end: {"namespace": [lake.schema], "name": name} for end, name in ends.items()}
        requests.post(f"{iceberg_rest.url}/v1/{kind}/rename", json=renaming, timeout=60).raise_for_status()
    assert (lake.run('DROP TABLE IF EXISTS "both"'), lake.other.list_tables(lake.schema)) == ("complete", [])


def test_a_name_that_cannot_be_sent_does_not_pass_for_absent(lake, iceberg_rest):
    def rename(old: str, new: str) -> None:
        ends = {"source": old, "destination": new}
        renaming = {end: {"namespace": [lake.schema], "name": name} for end, name in ends.items()}
        requests.post(f"{iceberg_rest.url}/v1/tables/rename", json=renaming, timeout=60).raise_for_status()

    statements = ['DROP TABLE IF EXISTS "a%20b"', 'ALTER TABLE IF EXISTS "a%20b" RENAME TO u']
    assert [lake.run(sql) for sql in statements] == ["complete"] * 2
    lake.direct(table(1))
    rename("t", "a%20b")
    endings = [lake.run(sql) for sql in statements]
    rename("a%20b", "t")
    assert endings == ["NOT_SUPPORTED"] * 2


@pytest.mark.parametrize("change", ["branch", "upgrade"])
def test_an_append_goes_on_beside_a_commit_that_leaves_main_alone(change, lake):
    rows = pa.table({"n": pa.array([1], pa.int32())})
    version = {"format-version": 1 if change == "upgrade" else 2}
    (loaded := lake.other.create_table((lake.schema, "t"), rows.schema, properties=version)).append(rows)

    def interfere(request: Request) -> Answer:
        if change == "upgrade":
            loaded.transaction().upgrade_table_version(2).commit_transaction()
        else:
            loaded.refresh().append(rows, branch="audit")
        return request.forward()

    change == "upgrade" or loaded.manage_snapshots().create_branch(
        loaded.current_snapshot().snapshot_id, "audit"
    ).commit()
    lake.gateway.on(COMMIT, interfere, 1 if change == "upgrade" else 3)
    assert (lake.run("INSERT INTO t VALUES 2"), lake.contents()) == ("complete", {"t": [1, 2]})


@pytest.mark.parametrize("sql", ["DROP VIEW IF EXISTS t", "ALTER VIEW IF EXISTS t RENAME TO u"])
def test_a_view_that_is_denied_is_not_taken_for_one_that_is_gone(sql, lake):
    lake.direct("CREATE VIEW t AS SELECT 1 AS n")
    lake.gateway.on("^GET .*/views", lambda _: Answer.of_catalog(403, "ForbiddenException"), ALWAYS)
    assert lake.run(sql) == "PERMISSION_DENIED"
    assert lake.run("CREATE TABLE v AS SELECT 2 AS n") == lake.run("SHOW TABLES") == "complete"
    assert lake.contents() == {"t": [1], "v": [2]}


@pytest.mark.parametrize(("sql", "rows"), [("SHOW TABLES", [("t",)]), ("TABLE t", [(1,)])])
def test_one_denial_hides_no_view(sql, rows, lake):
    lake.direct("CREATE VIEW t AS SELECT 1 AS n")
    lake.gateway.on("^GET .*/views", lambda _: Answer.of_catalog(403, "ForbiddenException"))
    assert lake.client.result(lake.submit(sql)).rows == rows


def test_a_new_table_that_is_cancelled_before_its_first_file_leaves_no_folder(new_cluster, iceberg_rest):
    iceberg_rest.pyiceberg().create_namespace(schema := f"s{secrets.token_hex(6)}")
    settings, folder = {"catalog": f"lake={iceberg_rest.url}", "sweep_seconds": 1}, iceberg_rest.warehouse / schema
    client = new_cluster(None, coordinator=settings).start(1, 0).client()
    client.submit(f"CREATE TABLE lake.{schema}.t AS SELECT 1 AS n", id="w")
    client.cancel("w")
    wait_until(lambda: not matches(folder, "*"), "the table's folder to go")


def test_no_commit_names_a_file_that_is_gone(mortal):
    """As after its warehouse was restored, or a copy of its ledger has given it up."""
    lake = mortal

    def remove_files(request: Request) -> Answer:
        for file in set(folder.rglob("*.parquet")) - earlier:
            file.unlink()
        return request.forward()

    lake.direct(table(1))
    folder = Path(lake.other.load_table((lake.schema, "t")).location().removeprefix("file:"))
    earlier = set(folder.rglob("*.parquet"))
    lake.gateway.on("^GET .*/tables/t ", remove_files, ALWAYS)
    assert (lake.run("INSERT INTO t VALUES 2"), lake.contents()) == ("COMMIT_CONFLICT", {"t": [1]})


@pytest.mark.parametrize("catalog", ["lake", "own"])
def test_a_write_needs_no_folder_that_the_collector_may_remove(catalog, new_cluster, iceberg_rest, tmp_path):
    """It removes those that it has emptied: here the data of an empty table, and a schema of a new warehouse."""
    other, schema = iceberg_rest.pyiceberg(), f"s{secrets.token_hex(6)}"
    other.create_namespace(schema)
    location = other.create_table((schema, "t"), pa.schema([("n", pa.int32())])).location()
    folder, sql = {
        "lake": (Path(location.removeprefix("file:"), "data"), f"INSERT INTO lake.{schema}.t VALUES 1"),
        "own": (tmp_path / "own/default", "CREATE TABLE own.default.t AS SELECT 1 AS n"),
    }[catalog]
    catalogs = [f"lake={iceberg_rest.url}", f"own=warehouse:{tmp_path}/own"]
    cluster = new_cluster(None, coordinator={"catalog": catalogs, "stall_seconds": 60}).start(1, 0)
    folder.mkdir()
    cluster.client().submit(sql, id="w")
    folder.rmdir()
    worker = cluster.add_worker()
    cluster.client().wait_for("w", lambda it: it["state"] == "complete" or "mounted?" in worker.process.tail())
    assert cluster.client().status("w")["state"] == "complete"


def test_a_stray_metadata_file_keeps_no_lost_attempts_files(lake, iceberg_rest):
    """A request that failed may leave one, which no purge removes."""

    def overtake(request: Request) -> Answer:
        (file,) = (iceberg_rest.warehouse / lake.schema).rglob("*.parquet")
        losers.append(file.with_name("s9-t9-e9-a9_0.parquet")), losers[0].touch()
        (file.parents[2] / "metadata" / "00000-stray.metadata.json").touch()
        lake.direct("CREATE TABLE t (n int)")
        return request.forward()

    losers = []
    lake.gateway.on('"destination":{[^}]*"name":"t"', overtake)
    assert lake.run(table(1)) == "ALREADY_EXISTS"
    wait_until(lambda: not losers[0].exists(), "the file to be collected")


def test_another_engines_view_is_not_replaced(lake):
    lake.gateway.on("^POST .*/views ", lambda it: Request(**vars(it) | _for_spark(it)).forward())
    assert lake.run(view(1)) == "complete"
    assert lake.run("CREATE OR REPLACE VIEW t AS SELECT 2 AS n") == "NOT_SUPPORTED"


def _for_spark(request: Request) -> dict:
    return {"body": request.body.replace(b'"dialect":"trino"', b'"dialect":"spark"')}


def test_a_statement_ends_though_its_catalog_fails_at_it_every_time(impatient):
    lake = impatient
    lake.direct(table(1), "CREATE VIEW v AS SELECT 1 AS n")
    lake.gateway.on(
        '"added-records":"1"|add-view-version', lambda _: Answer.of_catalog(500, "RuntimeException"), ALWAYS
    )
    statements = ["INSERT INTO t VALUES 2", table(1, "u"), "CREATE OR REPLACE VIEW v AS SELECT 2 AS n"]
    endings = [lake.ending(query) for query in [lake.submit(sql) for sql in statements]]
    assert endings == ["CATALOG_UNAVAILABLE", "CATALOG_UNAVAILABLE", "COMMIT_UNKNOWN"]
    for request in [it for it in lake.gateway.seen if re.search(COMMIT, str(it))]:
        request.forward()
    assert lake.contents() == {"t": [1], "v": [1]}


@pytest.mark.parametrize(("arrives", "ending"), [(True, "complete"), (False, "COMMIT_UNKNOWN")])
def test_a_commit_in_doubt_ends_though_its_table_can_no_longer_be_parsed(arrives, ending, impatient):
    def of_a_later_version(request: Request) -> Answer:
        answer = request.forward()
        return Answer(answer.status, answer.body.replace(b'"format-version":2', b'"format-version":9'))

    lake = impatient
    lake.direct(table(1))
    strike = lake.lose_answer if arrives else lake.keep
    struck = strike(COMMIT, lambda: lake.gateway.on("^GET .*/tables/t ", of_a_later_version, ALWAYS))
    assert lake.run("INSERT INTO t VALUES 2") == ending
    struck[0].forward()
    assert lake.contents() == {"t": [1, 2]}


@pytest.mark.parametrize("arrives", [True, False])
def test_a_commit_whose_record_is_lost_with_its_owner_is_settled_by_the_catalog(arrives, mortal):
    lake, cluster = mortal, mortal.cluster
    lake.direct(table(1))
    (owner,) = cluster.coordinators
    is_accepted = threading.Event()
    struck = (lake.lose_answer if arrives else lake.keep)(COMMIT, lambda: is_accepted.wait() and owner.kill())
    query = lake.submit(f"INSERT INTO t VALUES 2 -- {secrets.token_hex(200_000)}")
    is_accepted.set()
    wait_until(lambda: struck, "the commit")
    for record in Path(cluster.folder, "store", "records", query).iterdir():
        record.unlink()
    cluster.add_coordinator(port=urlsplit(owner.url).port)
    assert lake.ending(query) == ("complete" if arrives else "OUTPUT_LOST")
    struck[0].forward()
    assert (lake.contents(), lake.leftovers()) == ({"t": [1, 2] if arrives else [1]}, [])


def test_the_count_of_rows_outlives_the_description_of_the_files(tmp_path, iceberg_rest):
    with lake_cluster(tmp_path / "cluster", iceberg_rest.url, inline_result_bytes=0) as own:
        lake = Lake(*own, iceberg_rest.pyiceberg())
        lake.direct("CREATE TABLE t (n int)")
        pages = lambda: [it for it in Path(lake.cluster.folder, "store", "pages").rglob("*") if it.is_file()]  # noqa: E731
        removed = []
        lake.lose_answer(COMMIT, lambda: removed.extend(it.unlink() for it in pages()))
        assert lake.client.result(lake.submit("INSERT INTO t VALUES 1, 2, 3")).rows == [(3,)]
        assert removed


@pytest.mark.parametrize("kind", STATEMENTS)
def test_any_one_request_may_be_lost_repeated_or_late(kind, shared, iceberg_rest):
    before, sql, after, reuse = STATEMENTS[kind]

    def play(fault: str, nth: int) -> bool:
        """False if the statement has no such request."""
        lake, late, numbers, struck = Lake(*shared, iceberg_rest.pyiceberg()), [], itertools.count(), []

        def strike(request: Request) -> Answer | None:
            if next(numbers) != nth:
                return request.forward()
            struck.append(f"{fault}: {request}"[:300])
            return spoil(fault, request, late, lake.gateway)

        lake.direct("SELECT 1", *before)
        lake.gateway.on(CHANGE, strike, ALWAYS)
        assert (lake.run(sql), lake.contents()) == ("complete", after), struck
        lake.wait_until_tidy()
        if late:
            lake.direct("SELECT 1", *reuse)
            expected = lake.contents()
            late[0].forward()
            assert lake.contents() == expected, struck
            lake.wait_until_tidy()
        return bool(struck)

    for fault in ["late", "overtaking", "unanswered, and again late", "twice", "a page", "made, but not found"]:
        assert next(nth for nth in itertools.count() if not play(fault, nth)) > 0


@pytest.mark.parametrize("kind", ["insert", "replace", "create table", "create view", "drop table", "drop view"])
def test_the_first_request_of_every_step_may_be_late(kind, lake):
    before, sql, after, reuse = STATEMENTS[kind]
    late: dict[str, Request] = {}

    def keep_first(request: Request) -> Answer | None:
        step = re.sub("[0-9a-f]{16}", "", f"{request.method} {request.path} {request.body[:150]}")
        return None if late.setdefault(step, request) is request else request.forward()

    lake.direct("SELECT 1", *before)
    lake.gateway.on(CHANGE, keep_first, ALWAYS)
    assert (lake.run(sql), lake.contents()) == ("complete", after)
    lake.direct("SELECT 1", *reuse)
    expected = lake.contents()
    for request in list(late.values()):
        request.forward()
    assert lake.contents() == expected
    lake.wait_until_tidy()
    assert lake.contents() == expected


@pytest.mark.parametrize("kind", ["create table", "drop table"])
def test_the_owner_may_die_after_any_request_and_others_go_on_meanwhile(kind, mortal):
    """Once its change is visible, somebody undoes it. A successor must not make it again."""
    (before, sql, after, _), cluster = STATEMENTS[kind], mortal.cluster

    def play(nth: int) -> None:
        lake, (owner,), expected = Lake(cluster, mortal.gateway, mortal.other), cluster.coordinators, after
        name, is_accepted = (lake.schema, "t"), threading.Event()
        lake.direct("SELECT 1", *before)
        struck = lake.lose_answer(CHANGE, lambda: is_accepted.wait() and owner.kill())
        lake.gateway.on(CHANGE, Request.forward, nth)
        query = lake.submit(sql)
        is_accepted.set()
        wait_until(lambda: struck, "the owner to die")
        if lake.other.table_exists(name) == bool(after):
            lake.other.drop_table(name) if after else lake.other.create_table(name, pa.schema({"n": pa.int32()}))
            expected = {} if after else {"t": []}
        cluster.add_coordinator(port=urlsplit(owner.url).port)
        assert (lake.ending(query), lake.contents()) == ("complete", expected), nth
        lake.wait_until_tidy()

    for nth in range(3 if after else 4):
        play(nth)


def test_a_search_for_a_table_ends_though_others_keep_moving(mortal):
    """Whenever a bystander is loaded, a table that has been listed and not loaded yet is renamed."""
    lake = mortal

    def move(request: Request) -> Answer:
        lake.other.rename_table((lake.schema, f"z{len(moves)}"), (lake.schema, f"z{len(moves) + 1}"))
        moves.append(request)
        has_moved.set()
        return request.forward()

    def load_late(request: Request) -> Answer:
        has_moved.wait(2)
        has_moved.clear()
        return request.forward()

    def drop() -> None:
        lake.other.drop_table((lake.schema, "t"))
        lake.gateway.on(f"^GET [^ ]*/{lake.schema}/tables/bystander", move, ALWAYS)
        lake.gateway.on(f"^GET [^ ]*/{lake.schema}/tables/z", load_late, ALWAYS)

    moves, has_moved = [], threading.Event()
    lake.direct(*(f"CREATE TABLE {name} (n int)" for name in ("t", "bystander", "z0")))
    lake.lose_answer("add-snapshot", drop)

    query = lake.submit("INSERT INTO t VALUES 1")

    wait_until(lambda: len(moves) > 8 or lake.client.status(query)["state"] in ("complete", "failed"), "its end")
    assert lake.client.status(query)["error"]["code"] == "COMMIT_UNKNOWN"


@pytest.mark.parametrize("is_seen_twice", [False, True])
def test_a_search_is_not_misled_by_two_tables_that_swap_their_names(is_seen_twice, mortal):
    """In three passes they swap between the two loads, so that one of them is seen under both names."""
    lake = mortal

    def swap() -> None:
        for old, new in [("t", "tmp"), ("u", "t"), ("tmp", "u")]:
            lake.other.rename_table((lake.schema, old), (lake.schema, new))
        names.reverse()

    def begin() -> None:
        swap()
        lake.gateway.on(f"^GET [^ ]*/{lake.schema}/tables[ ?]", listing, 3)
        lake.gateway.on(f"^GET [^ ]*/{lake.schema}/tables/[tu] ", load, ALWAYS)

    def listing(request: Request) -> Answer:
        first, second = names if is_seen_twice else reversed(names)
        has_swapped = threading.Event()
        due.update({first: (has_swapped, True), second: (has_swapped, False)})
        return request.forward()

    def load(request: Request) -> Answer:
        has_swapped, is_first = due.pop(request.path[-1], (None, False))
        if is_first:
            answer = request.forward()
            swap()
            has_swapped.set()
            return answer
        if has_swapped:
            has_swapped.wait(60)
        return request.forward()

    # The first is that of the table that the statement means.
    names, due = ["t", "u"], {}
    lake.direct(table(1), table(2, "u"))
    lake.keep(COMMIT, begin)

    ending = lake.run("INSERT INTO t VALUES 3")

    rows = sorted(n for rows in lake.contents().values() for n in rows)
    assert (ending, rows) in [("complete", [1, 2, 3]), ("COMMIT_CONFLICT", [1, 2])]


def kill_owner_at(lake: Lake, sql: str, pattern: str, arrives: bool) -> str:
    is_accepted, owner = threading.Event(), lake.cluster.coordinators[-1]
    struck = (lake.lose_answer if arrives else lake.keep)(pattern, lambda: is_accepted.wait() and owner.kill())
    query = lake.submit(sql)
    is_accepted.set()
    wait_until(lambda: struck, "the owner to die")
    return query


def replace_owner(lake: Lake, url: str, direct: str, **settings: object) -> None:
    first = next(node for node in lake.cluster.nodes if node.role == "coordinator")
    lake.cluster.add_coordinator(port=urlsplit(first.url).port, catalog=[f"lake={url}", f"direct={direct}"], **settings)


@pytest.fixture(scope="module")
def another_server(tmp_path_factory):
    with IcebergRest(tmp_path_factory.mktemp("another-server")) as server:
        yield server


LAST_REQUESTS = {"insert": COMMIT, "create table": PUBLISH, "create view": PUBLISH, "drop table": TAKE}


@pytest.mark.parametrize(
    ("kind", "other"), [*((kind, "server") for kind in LAST_REQUESTS), ("insert", "namespace"), ("insert", "warehouse")]
)
def test_another_catalog_of_the_same_name_gives_no_verdict(kind, other, mortal, iceberg_rest, another_server, tmp_path):
    lake, (before, sql, *_) = mortal, STATEMENTS[kind]
    urls = {
        "server": another_server.url,
        "namespace": f"{iceberg_rest.url}?namespace={lake.schema}",
        "warehouse": f"warehouse:{tmp_path}/warehouse",
    }
    lake.direct("SELECT 1", *before)
    query = kill_owner_at(lake, sql, LAST_REQUESTS[kind], arrives=kind == "drop table" or other != "server")
    replace_owner(lake, urls[other], iceberg_rest.url, stall_seconds=2)
    assert lake.ending(query) == "COMMIT_UNKNOWN"


def test_a_table_that_is_registered_in_another_catalog_too_keeps_its_files(mortal, iceberg_rest, another_server):
    lake, other = mortal, another_server.pyiceberg()
    lake.direct(table(1))
    other.create_namespace(lake.schema)
    other.register_table((lake.schema, "old"), lake.other.load_table((lake.schema, "t")).metadata_location)
    query = kill_owner_at(lake, "INSERT INTO t VALUES 2", COMMIT, arrives=True)
    replace_owner(lake, another_server.url, iceberg_rest.url, stall_seconds=2)
    assert lake.ending(query) == "COMMIT_UNKNOWN"


def test_a_table_that_moves_to_a_deep_namespace_is_not_taken_for_dropped(tmp_path):
    with IcebergRest(tmp_path / "server") as server, lake_cluster(tmp_path / "cluster", server.url) as own:
        lake, levels = Lake(*own, server.pyiceberg()), tuple("abcdefghi")
        [lake.other.create_namespace(levels[:depth]) for depth in range(1, 10)]
        lake.direct(table(1))
        kept = lake.keep(COMMIT, lambda: lake.other.rename_table((lake.schema, "t"), (*levels, "t")))
        assert lake.run("INSERT INTO t VALUES 2") == "COMMIT_CONFLICT"
        # The failure stays true, even if the table comes back and the lost request arrives.
        lake.other.rename_table((*levels, "t"), (lake.schema, "t"))
        assert kept[0].forward().status == 409
        assert lake.contents() == {"t": [1]}


@pytest.mark.parametrize("arrives", [False, True])
@pytest.mark.parametrize(("kind", "at"), [("insert", COMMIT), ("create table", COMMIT), ("create table", PUBLISH)])
def test_a_write_waits_for_a_coordinator_that_has_its_catalog(kind, at, arrives, mortal, iceberg_rest, another_server):
    """The other catalog has the same schema, and the same table under the same name."""
    lake, (before, sql, after, _), other = mortal, STATEMENTS[kind], another_server.pyiceberg()
    lake.direct("SELECT 1", *before)
    other.create_namespace(lake.schema)
    for name in lake.other.list_tables(lake.schema):
        other.register_table(name, lake.other.load_table(name).metadata_location)
    query = kill_owner_at(lake, sql, at, arrives)
    with Gateway(another_server.url) as gateway:
        replace_owner(lake, gateway.url, iceberg_rest.url, stall_seconds=3600)
        successor = lake.cluster.coordinators[-1]
        tries = lambda: successor.process.tail().count("could not commit yet")  # noqa: E731
        wait_until(lambda: tries() > 2 or lake.client.status(query)["state"] == "complete", "further tries")
        successor.kill()
        assert not [it for it in gateway.seen if re.search(CHANGE, str(it))]
    replace_owner(lake, lake.gateway.url, iceberg_rest.url)
    assert (lake.ending(query), lake.contents()) == ("complete", after)


@pytest.mark.parametrize("arrives", [False, True])
@pytest.mark.parametrize("kind", [*LAST_REQUESTS, "rename"])
def test_a_write_is_finished_by_another_way_to_its_catalog(kind, arrives, tmp_path, iceberg_rest):
    url = f"{iceberg_rest.url}?id=prod"
    with lake_cluster(tmp_path / "cluster", url) as own:
        lake, (before, sql, after, _) = Lake(*own, iceberg_rest.pyiceberg()), STATEMENTS[kind]
        lake.direct("SELECT 1", *before)
        query = kill_owner_at(lake, sql, LAST_REQUESTS.get(kind, RENAME), arrives)
        # A rename that never arrived is not sent again.
        is_lost = kind == "rename" and not arrives
        replace_owner(lake, url, url, **{"stall_seconds": 2} if is_lost else {})
        expected = ("COMMIT_UNKNOWN", {"t": [1]}) if is_lost else ("complete", after)
        assert (lake.ending(query), lake.contents()) == expected


def test_a_write_to_a_table_without_a_uuid_is_refused_by_name(tmp_path, iceberg_rest):
    with lake_cluster(tmp_path / "cluster", iceberg_rest.url, stall_seconds=5) as own:
        lake, rows = Lake(*own, iceberg_rest.pyiceberg()), pa.table({"n": [1]})
        table = lake.other.create_table((lake.schema, "t"), rows.schema, properties={"format-version": "1"})
        table.append(rows)
        metadata = json.loads((file := Path(table.metadata_location.removeprefix("file:"))).read_text())
        del metadata["table-uuid"]
        (file := file.with_name(f"00009{file.name[5:]}")).write_text(json.dumps(metadata))
        lake.other.drop_table((lake.schema, "t"))
        entry = {"name": "t", "metadata-location": f"file://{file}"}
        requests.post(f"{iceberg_rest.url}/v1/namespaces/{lake.schema}/register", json=entry).raise_for_status()
        assert lake.direct("TABLE t") == [(1,)]
        ending = lake.run("INSERT INTO t VALUES 2")
    assert ending == "NOT_SUPPORTED"
