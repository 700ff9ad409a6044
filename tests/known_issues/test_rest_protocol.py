"""Requests to a REST catalog that are late, repeated or unanswered, and for which its protocol has no condition."""

import contextlib
import json
import re

import pyarrow as pa
import pytest
from pyiceberg.exceptions import NoSuchNamespaceError

from harness.known_issues import scene
from harness.services.gateway import Answer, Request
from harness.tables.iceberg import rest_catalog
from harness.workloads.lake import ALWAYS, CHANGE, Lake, lake_cluster
from tests.faults.test_late_requests import (
    CHANGE_OF_VIEW,
    NEW_VERSION,
    complete_and_copy,
    current_text,
    leave_unknown,
    replace_as_another_engine,
)

COMMIT, RENAME = "^POST .*add-snapshot", "^POST .*/rename "
LATE_RENAME = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-07-late-rename.md")
LATE_VIEW_OR_SCHEMA = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/writes-33-late-views-and-schemas.md"
)
UNTOLD = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-outcome-cannot-be-told.md")


@pytest.fixture
def lake(tmp_path, iceberg_rest):
    with lake_cluster(tmp_path / "cluster", iceberg_rest.url, takeover_after_ms=60_000) as own:
        yield Lake(*own, iceberg_rest.pyiceberg())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-15-seaweedfs-renames-race.md")
def test_seaweedfs_keeps_tables_from_a_late_drop_of_an_earlier_schema(tmp_path, s3):
    other, url, env = rest_catalog(s3)
    with scene(), lake_cluster(tmp_path / "cluster", url, s3.env | env, takeover_after_ms=60_000) as own:
        lake = Lake(*own, other)
        late = complete_and_copy(lake, f"DROP SCHEMA {lake.schema}", f"^DELETE .*/{lake.schema} ")
        other.create_namespace(lake.schema)
        # The server takes a schema for empty if the first ten entries of its folder are no tables.
        for n in range(10):
            other.create_table((lake.schema, f"a{n}"), pa.schema([("n", pa.int32())]))
            other.rename_table((lake.schema, f"a{n}"), (lake.schema, f"b{n}"))
        assert other.table_exists((lake.schema, "b0"))
        late.forward()
    assert other.table_exists((lake.schema, "b0"))


@LATE_RENAME
def test_a_late_rename_leaves_the_next_table_of_its_name_alone(lake):
    with scene():
        lake.direct("CREATE TABLE t AS SELECT 1 AS n")
        late = complete_and_copy(lake, "ALTER TABLE t RENAME TO u", RENAME)
        assert [lake.run("DROP TABLE u"), lake.run("CREATE TABLE t AS SELECT 2 AS n")] == ["complete"] * 2
        late.forward()
        contents = lake.contents()
        assert list(contents.values()) == [[2]], "no row may be lost"
    assert contents == {"t": [2]}


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/writes-lost-rename-holds-back-its-source.md"
)
def test_a_lost_rename_does_not_keep_its_source_from_being_created_again(lake):
    with scene():
        lake.direct("CREATE TABLE fresh AS SELECT 1 AS n")
        leave_unknown(lake, "ALTER TABLE fresh RENAME TO t", RENAME)
        assert lake.run("DROP TABLE fresh") == "complete"
    assert lake.run("CREATE TABLE fresh AS SELECT 2 AS n") == "complete"


@LATE_RENAME
def test_a_slow_drop_leaves_another_table_its_name(lake):
    def meet_another(request: Request) -> Answer:
        lake.other.rename_table((lake.schema, "t"), (lake.schema, "old"))
        lake.other.rename_table((lake.schema, "new"), (lake.schema, "t"))
        answer = request.forward()
        is_visible.append(lake.other.table_exists((lake.schema, "t")))
        return answer

    with scene():
        is_visible = []
        lake.direct("CREATE TABLE t AS SELECT 1 AS n", "CREATE TABLE new AS SELECT 2 AS n")
        lake.gateway.on(RENAME, meet_another)
        assert (lake.run("DROP TABLE t"), len(is_visible)) == ("TABLE_NOT_FOUND", 1)
        assert lake.contents() == {"old": [1], "t": [2]}
    assert is_visible == [True]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-complete-for-anothers-change.md")
def test_a_rename_that_another_engine_made_is_not_complete_too(lake):
    with scene():
        lake.direct("CREATE TABLE t AS SELECT 1 AS n")
        lost = lake.keep(RENAME, lambda: lake.other.rename_table((lake.schema, "t"), (lake.schema, "u")))
        ending = lake.run("ALTER TABLE t RENAME TO u")
        assert lake.contents() == {"u": [1]} and lost
    assert ending != "complete"


@LATE_VIEW_OR_SCHEMA
@pytest.mark.parametrize(("verb", "opposite"), [("CREATE", "DROP"), ("DROP", "CREATE")])
def test_a_late_request_for_a_schema_undoes_no_later_statement(verb, opposite, lake):
    with scene():
        schema = f"{lake.schema}_new" if verb == "CREATE" else lake.schema
        late = complete_and_copy(lake, f"{verb} SCHEMA {schema}", f"{CHANGE}.*{schema}")
        assert lake.run(f"{opposite} SCHEMA {schema}") == "complete"
        late.forward()
    assert lake.other.namespace_exists(schema) == (opposite == "CREATE")


@UNTOLD
def test_a_write_that_a_gateway_turns_away_has_a_certain_outcome(lake):
    with scene():
        lake.direct("CREATE TABLE t AS SELECT 1 AS n")
        lake.gateway.on(COMMIT, lambda _: Answer(403, b"no"), ALWAYS)
        ending = lake.run("INSERT INTO t VALUES 2")
        assert lake.contents() == {"t": [1]} and ending != "complete"
    assert ending != "COMMIT_UNKNOWN"


@UNTOLD
def test_an_insert_that_never_arrived_conflicts_with_the_drop_of_its_table(lake):
    with scene():
        lake.direct("CREATE TABLE t AS SELECT 1 AS n")
        lake.keep(COMMIT, lambda: lake.other.drop_table((lake.schema, "t")))
        ending = lake.run("INSERT INTO t VALUES 2")
        assert ending in ("COMMIT_CONFLICT", "COMMIT_UNKNOWN")
    assert ending == "COMMIT_CONFLICT"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-refusal-of-a-second-copy.md")
def test_a_repeated_rename_is_not_told_as_failed_though_others_have_made_its_refusal_true(lake):
    def repeat(request: Request) -> Answer:
        answers.extend([request.forward(), request.forward()])
        lake.other.rename_table((lake.schema, "u"), (lake.schema, "t"))
        lake.other.rename_table((lake.schema, "new"), (lake.schema, "u"))
        return answers[1]

    with scene():
        answers: list[Answer] = []
        lake.direct("CREATE TABLE t AS SELECT 1 AS n", "CREATE TABLE new AS SELECT 2 AS n")
        lake.gateway.on(RENAME, repeat)
        ending = lake.run("ALTER TABLE t RENAME TO u")
        assert [answer.status < 300 for answer in answers] == [True, False]
        assert lake.contents() == {"t": [1], "u": [2]}
    assert ending in ("complete", "COMMIT_UNKNOWN")


def text_after_a_late_change(lake: Lake, sql: str) -> str:
    """What other engines read, if the request arrives after one has replaced the view twice. Its fence is lost."""
    with scene():
        lake.direct("CREATE VIEW t AS SELECT 1 AS n")
        late = leave_unknown(lake, sql, NEW_VERSION)
        replace_as_another_engine(lake, 2), replace_as_another_engine(lake, 3)
        late.forward()
    return current_text(lake)


@LATE_VIEW_OR_SCHEMA
def test_a_late_replacement_of_a_view_undoes_none_of_another_engine(lake):
    assert text_after_a_late_change(lake, "CREATE OR REPLACE VIEW t AS SELECT 0 AS n") == "SELECT 3 AS n"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-late-comment-for-other-engines.md")
def test_nor_does_a_late_comment(lake):
    assert text_after_a_late_change(lake, "COMMENT ON COLUMN t.n IS NULL") == "SELECT 3 AS n"


@LATE_VIEW_OR_SCHEMA
def test_a_replayed_comment_on_a_whole_view_undoes_no_newer_one(lake):
    with scene():
        lake.direct("CREATE VIEW t AS SELECT 1 AS n")
        late = complete_and_copy(lake, "COMMENT ON VIEW t IS 'old'", CHANGE_OF_VIEW)
        assert lake.run("COMMENT ON VIEW t IS 'new'") == "complete"
        late.forward()
    assert "COMMENT 'new'" in lake.direct("SHOW CREATE VIEW t")[0][0]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/writes-replayed-drop-takes-the-next-table.md"
)
@pytest.mark.parametrize("replayed", [2, 3], ids=["hidden", "dropped"])
def test_a_replayed_drop_leaves_the_next_table_of_its_name_alone(lake, replayed):
    with scene():
        lake.direct("CREATE TABLE t AS SELECT 1 AS n")
        assert lake.run("DROP TABLE t") == "complete"
        lake.wait_until_tidy()
        steps = ["^POST /v1/namespaces .*holdfast_private_", RENAME, "^DELETE .*/tables/"]
        copies = [next(it for it in list(lake.gateway.seen) if re.search(step, str(it))) for step in steps]
        lake.direct("CREATE TABLE t AS SELECT 2 AS n")
        # No sweep can come between the copies.
        for coordinator in lake.cluster.coordinators:
            coordinator.kill()
        for request in copies[:replayed]:
            request.forward()
        is_there = lake.other.table_exists((lake.schema, "t"))
        # The catalog's server is shared, so the private namespace goes again.
        copies[2].forward()
        with contextlib.suppress(NoSuchNamespaceError):
            lake.other.drop_namespace(json.loads(copies[0].body)["namespace"][0])
    assert is_there
