"""Optimizations that depend on size or act at run time: they are counted, can be disabled, and change no answer.

A failure of the search says how to replay it. docs/internals/optimizations.md says how to search for longer.
"""

import re
import subprocess
from collections import Counter

import duckdb
import pytest
import requests

from harness import Cluster, QueryFailed, paths
from harness.random_sql.search import optimizations, search

ROWS = "SELECT i AS id, i * 7919 % 100003 AS cost, i % 7 AS kind, md5(i::varchar) AS note FROM range(600000) t(i)"
# Planning would itself prune by a constant.
PRUNED = "SELECT count(*), sum(cost) FROM sales WHERE id < (SELECT max(kind) FROM sales WHERE cost > 5)"


def test_the_search_finds_no_wrong_answer_and_reaches_every_optimization(tmp_path):
    findings = search(tmp_path, seed=1)

    assert not findings.failures, f"{len(findings.failures)}; the shortest: {min(findings.failures, key=len)}"
    assert not findings.never_fired, "give harness/random_sql/search a shape of query that reaches these"
    assert findings.answered > 0.8 * findings.queries, "the queries are too selective to show much"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    tables = tmp_path_factory.mktemp("tables")
    (tables / "sales").mkdir()
    duckdb.sql(f"COPY ({ROWS}) TO '{tables}/sales/0.parquet' (ROW_GROUP_SIZE 100000)")
    with Cluster(tmp_path_factory.mktemp("cluster"), tables) as cluster:
        yield cluster.start(workers=1)


def run(cluster, sql, **options):
    client = cluster.client()
    result = client.query(sql, **options)
    profile = client.profile(result.id)
    return result.rows, sum((Counter(stage["optimizations"]) for stage in profile.stages), Counter()), profile.stats


@pytest.mark.xdist_group("optimizations")
@pytest.mark.parametrize(
    ("sql", "name"),
    [
        ("SELECT count(*) FROM sales", "metadata_aggregate"),
        ("SELECT max(a.note) FROM sales a JOIN (VALUES 1, 2) b(kind) ON a.kind = b.kind", "broadcast_join"),
        ("SELECT id FROM sales ORDER BY cost, id LIMIT 3", "dynamic_filter"),
        (PRUNED, "row_group_pruning"),
    ],
)
def test_one_is_counted_unless_it_is_disabled(cluster, sql, name):
    rows, counts, _ = run(cluster, sql, reuse=False)
    assert counts[name] > 0
    same_rows, other_counts, _ = run(cluster, sql, reuse=False, disabled_optimizations=name)
    assert same_rows == rows and name not in other_counts
    assert run(cluster, sql, reuse=False, disabled_optimizations="all")[:2] == (rows, {})


@pytest.mark.xdist_group("optimizations")
def test_a_query_reuses_nothing_that_was_made_with_other_optimizations(cluster):
    sql = "SELECT kind, max(note) FROM sales GROUP BY 1 ORDER BY 1"
    run(cluster, sql)
    assert run(cluster, sql)[2]["reused_result"]
    assert run(cluster, f"{sql} DESC")[2]["reused_bytes"] > 0

    stats = run(cluster, sql, disabled_optimizations="band_join")[2]
    assert not stats["reused_result"] and stats["reused_bytes"] == 0


@pytest.mark.xdist_group("optimizations")
def test_explain_analyze_shows_the_counts_and_a_session_can_disable_them(cluster):
    url, explain = cluster.coordinators[0].url, f"EXPLAIN ANALYZE {PRUNED}"

    def shell(script):
        return subprocess.run([paths.BINARY, "sql", "-c", script, "--url", url], capture_output=True, text=True).stdout

    def trino(**headers):
        documents = [requests.post(f"{url}/v1/statement", explain, headers=headers, timeout=60).json()]
        while "nextUri" in documents[-1]:
            documents.append(requests.get(documents[-1]["nextUri"], timeout=60).json())
        return str([document.get("data") for document in documents])

    disable = "SET SESSION disabled_optimizations = 'late_fetch, row_group_pruning';"
    for text in (shell(explain), shell(f"{disable} RESET SESSION disabled_optimizations; {explain}"), trino()):
        assert re.search(r"Optimizations: .*row_group_pruning 5", text)
    for text in (shell(disable + explain), trino(**{"X-Trino-Session": "disabled_optimizations=all"})):
        assert "Scan sales" in text and "row_group_pruning" not in text
    with pytest.raises(QueryFailed, match="400 BAD_REQUEST: there is no optimization 'fast'"):
        cluster.client().query(PRUNED, disabled_optimizations="late_fetch,fast")


@pytest.mark.xdist_group("optimizations")
def test_the_documents_list_them_all(cluster):
    listed = re.findall(r"^\| `(\w+)` \|", (paths.ROOT / "docs/internals/optimizations.md").read_text(), re.MULTILINE)
    assert listed == optimizations(cluster.client())
