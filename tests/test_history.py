"""`system.runtime.history` has one row for each statement that has ended or was refused."""

import datetime as dt
import json
import re
import shutil
from collections.abc import Iterator

import pytest
import trino

from harness import Client, Cluster, QueryFailed, paths, wait_until
from harness.cluster.security import Security

pytestmark = pytest.mark.xdist_group("history")

HISTORY = "system.runtime.history"


@pytest.fixture(scope="module")
def security(tmp_path_factory) -> Security:
    return Security(tmp_path_factory.mktemp("security"))


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, tpch, security) -> Iterator[Cluster]:
    with Cluster(tmp_path_factory.mktemp("history"), tpch, **security.cluster_options(sweep_seconds=1)) as cluster:
        yield cluster.start(2, 1, **security.client_options())


@pytest.fixture(scope="module")
def users(cluster, security) -> list[Client]:
    return [cluster.client(**security.client_options(name)) for name in ("root", "ann", "bob")]


def wait_for_rows(admin: Client, condition: str, count: int) -> None:
    sql = f"SELECT count(*) >= {count} FROM {HISTORY} WHERE {condition}"
    wait_until(lambda: admin.query(sql).rows == [(True,)], "the history", interval=0.3)


def test_the_manuals_cost_by_tags_counts_each_statement_once(cluster, security, users):
    login = trino.auth.BasicAuthentication("bob", security.tokens["bob"])
    for tags in ["b", "a"], ["a", "b"], ["a"], None:
        connection = security.trino_connection(cluster.urls()[0], auth=login, source="by-tags", client_tags=tags)
        connection.cursor().execute("SELECT 1").fetchall()
    wait_for_rows(users[0], "source = 'by-tags'", 4)
    sql = re.search(r"(?s)```sql\n(.*?)```", (paths.ROOT / "docs/history.md").read_text())[1]
    rows = users[0].query(sql.replace("WHERE", "WHERE source = 'by-tags' AND")).rows
    assert {tags: count for tags, count, _ in rows} == {"a,b": 2, "a": 1, "": 1}


def test_a_user_finds_their_own_statements_whole_with_source_tags_and_cost(cluster, security, users):
    root, ann, bob = users
    login = trino.auth.BasicAuthentication("ann", security.tokens["ann"])
    cursor = security.trino_connection(cluster.urls()[0], auth=login, source="dbt", client_tags=["fin", "q3"]).cursor()
    long_sql = f"SELECT sum(l_tax) FROM lineitem -- {'é' * 100_000}"
    query = cursor.execute(long_sql).fetchall() and cursor.query_id
    failing = "SELECT 1 / (n_regionkey - 1) FROM nation"
    for sql in (failing, "SELECT nothing"):
        with pytest.raises(trino.exceptions.TrinoQueryError):
            cursor.execute(sql).fetchall()
    bob.query("SELECT 7")
    wait_for_rows(root, "source = 'dbt' OR query = 'SELECT 7'", 4)

    mine = f"SELECT query, state, error_code, user, tags FROM {HISTORY} WHERE source = 'dbt' ORDER BY created"
    assert cursor.execute(mine).fetchall() == [
        [long_sql, "complete", None, "ann", ["fin", "q3"]],
        [failing, "failed", "DIVISION_BY_ZERO", "ann", ["fin", "q3"]],
        ["SELECT nothing", "refused", "COLUMN_NOT_FOUND", "ann", ["fin", "q3"]],
    ]
    bill = ann.status(query)["bill"]
    [cost] = ann.query(f"SELECT price, core_seconds FROM {HISTORY} WHERE query_id = '{query}'").rows
    assert cost == pytest.approx((bill["price"], bill["core_seconds"])) and bill["price"] > 0

    assert bob.query(f"SELECT DISTINCT user FROM {HISTORY}").rows == [("bob",)]
    # Each would fail on a row of ann's, and the error would quote it.
    probe = f"SELECT count(*) FROM {HISTORY} WHERE CAST(IF(source = 'dbt', query, '0') AS integer) = 1"
    assert bob.query(probe).rows == [(0,)]
    for hidden in ("_credential", '"$path"'):
        with pytest.raises(QueryFailed, match="COLUMN_NOT_FOUND"):
            bob.query(f"SELECT {hidden} FROM {HISTORY}")
    assert ("history",) in bob.query("SHOW TABLES FROM system.runtime").rows
    assert ("tags", "array(varchar)", "", "") in bob.query(f"DESCRIBE {HISTORY}").rows


def test_a_line_that_comes_again_adds_no_row_and_a_filter_on_time_reads_only_its_hours(cluster, users, tmp_path):
    root, ann, _ = users
    folder, noon = cluster.folder / "store/history", dt.datetime(2020, 1, 1, 12, tzinfo=dt.UTC)
    (folder / "inbox").mkdir(parents=True, exist_ok=True)
    rights = {"clearance": "Name", "groups": [], "has_barrier": False}
    same = {"user": "ann", "sql": "", "state": "refused", "rights": rights}
    for count in (200, 300):
        times = (noon + dt.timedelta(minutes=minute) for minute in range(count))
        lines = ({"id": "old", "at": at.isoformat(), **same} for at in times)
        (tmp_path / "lines").write_text("\n".join(map(json.dumps, lines)))
        shutil.move(tmp_path / "lines", folder / f"inbox/{0:016}-{count:016}.jsonl")
        wait_for_rows(root, "query_id = 'old'", count)
    assert ann.query(f"SELECT count(*) FROM {HISTORY} WHERE query_id = 'old'").rows == [(300,)]

    one_hour = f"""
        SELECT count(query_id) FROM {HISTORY}
        WHERE created >= TIMESTAMP '2020-01-01 13:00 UTC' AND created < TIMESTAMP '2020-01-01 14:00 UTC'"""
    assert ann.query(one_hour).rows == [(60,)]
    plan = "\n".join(line for (line,) in root.query(f"EXPLAIN {one_hour}").rows)
    assert "files=1," in plan, plan


def test_the_history_can_be_copied_to_the_store_of_a_new_ledger(cluster, users, new_cluster, tpch):
    users[1].query("SELECT 'kept'", id="kept")
    wait_for_rows(users[0], "query_id = 'kept'", 1)
    fresh, coordinators = new_cluster(tpch), list(cluster.coordinators)
    try:
        for node in coordinators:
            node.freeze()
        for part in ("audit", "history"):
            shutil.copytree(cluster.folder / "store" / part, fresh.folder / "store" / part)
    finally:
        for node in coordinators:
            node.thaw()
    found = fresh.start(1, 1).client().query(f"SELECT user, query FROM {HISTORY} WHERE query_id = 'kept'")
    assert found.rows == [("ann", "SELECT 'kept'")]
