"""A writer that a REST catalog denies sends no commit that could take effect later."""

import re

import pytest

from harness import wait_until
from harness.services.gateway import Answer, Request
from harness.services.s3 import s3_env
from harness.system.files import matches
from harness.workloads.lake import ALWAYS, Lake, lake_cluster
from tests.faults.test_rest_commits import COMMIT, table

pytestmark = pytest.mark.xdist_group("denied-writers")
DENIED, BARRED = Answer.of_catalog(403, "ForbiddenException"), Answer(403, b"no")


@pytest.fixture(scope="module")
def shared(tmp_path_factory, iceberg_rest):
    env = s3_env("http://127.0.0.1:9") | {"ICEBERG_TOKEN_LAKE": "made-up"}
    with lake_cluster(tmp_path_factory.mktemp("denied-writers"), iceberg_rest.url, env) as shared:
        yield shared


@pytest.fixture
def lake(shared, iceberg_rest):
    lake = Lake(*shared, iceberg_rest.pyiceberg())
    lake.direct(table(1))
    return lake


def commits_of(lake: Lake, sql: str, ending: str) -> list[Request]:
    before = len(lake.gateway.seen)
    assert lake.run(sql) == ending
    return [it for it in lake.gateway.seen[before:] if re.search(COMMIT, str(it))]


@pytest.mark.parametrize("denial", [DENIED, BARRED], ids=["by the catalog", "by a gateway"])
@pytest.mark.parametrize("sql", ["INSERT INTO t VALUES 2", "DELETE FROM t WHERE n % 2 = 1"])
def test_a_denied_write_has_no_request_that_can_be_replayed_and_leaves_no_file(sql, denial, lake, iceberg_rest):
    files = lambda: set(matches(iceberg_rest.warehouse / lake.schema, "*/data/*/s*.parquet"))  # noqa: E731
    before = files()
    lake.gateway.on(COMMIT, lambda _: denial, ALWAYS)
    denied = commits_of(lake, sql, "PERMISSION_DENIED")
    assert ({it.forward().status for it in denied}, lake.contents()) == ({409}, {"t": [1]})
    wait_until(lambda: files() == before, "the write's files to go")


def test_only_the_first_commit_to_a_table_is_probed_and_those_after_a_denial(lake):
    assert [len(commits_of(lake, f"INSERT INTO t VALUES {n}", "complete")) for n in (2, 3)] == [2, 1]
    lake.gateway.on(COMMIT, lambda _: DENIED, ALWAYS)
    assert lake.run("INSERT INTO t VALUES 4") == "PERMISSION_DENIED"
    denied = commits_of(lake, "INSERT INTO t VALUES 5", "PERMISSION_DENIED")
    assert ({it.forward().status for it in denied}, lake.contents()) == ({409}, {"t": [1, 2, 3]})


@pytest.mark.parametrize("answer", [None, DENIED, Answer.of_catalog(500, "ServerError")])
def test_one_bad_answer_to_a_probe_fails_no_write(answer, lake):
    lake.gateway.on(COMMIT, lambda _: answer)
    assert (lake.run("INSERT INTO t VALUES 2"), lake.contents()) == ("complete", {"t": [1, 2]})
