"""A query that would compute for ever stops when it is told to, and one that would fill a node fails before it does."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import Client, Cluster, Node, QueryFailed, tpc, wait_until
from harness.cluster import DISTRIBUTE
from harness.known_issues import is_computing, outcome
from harness.system.process import memory_bytes

MIB = 1 << 20
CORES = 2
DEPTH = 130
COUNT = "SELECT count(*) FROM nation WHERE n_name > 'B'"
THOUSANDS = "sequence(1, 9000 + n_nationkey)"


def subscripts(index: int, count: int) -> str:
    return ",".join([str(index)] * count)


ENDLESS = {
    "join that fans out": """
        SELECT sum(a.l_tax * b.l_tax) FROM lineitem a JOIN lineitem b ON a.l_linestatus = b.l_linestatus""",
    "join that gives nothing": """
        SELECT count(*) FROM lineitem a JOIN lineitem b
        ON CAST(a.l_linenumber AS double) = CAST(b.l_linenumber AS double) AND a.l_partkey + b.l_partkey = 0""",
    "nested loop": "SELECT count(*) FROM lineitem a, lineitem b WHERE a.l_partkey + b.l_suppkey = 0",
    "cross join": "SELECT max(a.l_partkey + b.l_suppkey) FROM lineitem a, lineitem b",
    "recursion": "WITH RECURSIVE t(n) AS (SELECT BIGINT '1' UNION ALL SELECT n + 1 FROM t) SELECT max(n) FROM t",
    "window": """
        SELECT max(m) FROM (
            SELECT approx_percentile(l_partkey, 0.5)
                OVER (ORDER BY l_comment ROWS BETWEEN 200000 PRECEDING AND 9 FOLLOWING) m
            FROM lineitem
        )""",
    "function": """
        SELECT sum(levenshtein_distance(rpad(l_comment, 999, 'a'), rpad(l_comment, 999, 'b'))) FROM lineitem""",
    "one long value": "SELECT max(strpos(rpad(n_name, 9000000, 'a'), rpad('a', 999999, 'a') || 'b', 2)) FROM nation",
    "one trim": "SELECT max(ltrim(rpad('', 9000000, 'a') || n_name, rpad('', 9000000, 'b') || 'a')) FROM nation",
    "descendants in JSON": f"""
        SELECT json_exists('[[[' || rpad('', 2000000 + 2 * n_nationkey, '1,') || '1]]]',
            'lax $[{subscripts(0, 500)}][{subscripts(0, 2000)}]..a') FROM nation LIMIT 1""",
    "pairs in JSON": f"""
        SELECT json_exists('["' || rpad('', 9000000 + n_nationkey, 'a') || '1","' || rpad('', 9000000, 'a') || '2"]',
            'strict $?(@[{subscripts(0, 7000)}] == @[{subscripts(1, 7000)}])') FROM nation LIMIT 1""",
    "regular expression": r"""
        SELECT count(*) FROM lineitem WHERE regexp_like(rpad(l_comment, 90, 'a'), '(a+)(a*)\1\d')""",
    "one search that never ends": f"""
        SELECT regexp_like(rpad(n_name, 20000000, '{3**9000:b}'), '1[01]{{900}}[^01A-Z ]') FROM nation LIMIT 1""",
    "one LIKE that never ends": f"""
        SELECT rpad(n_name, 20000000, '{3**9000:b}') LIKE '%1{"_" * 900}x%' FROM nation LIMIT 1""",
    "one search that looks ahead": f"""
        SELECT regexp_like(rpad(n_name, 20000000, '{3**9000:b}'), '(?=.*1[01]{{900}}[^01A-Z ])') FROM nation LIMIT 1""",
    "lambdas": f"""
        SELECT max(reduce({THOUSANDS}, BIGINT '0', (a, x) -> a + reduce({THOUSANDS}, x, (b, y) ->
            greatest(b, reduce({THOUSANDS}, y, (c, z) -> greatest(c, z), c -> c)), b -> b), a -> a)) FROM nation""",
    "sequences": "SELECT sum(cardinality(array_sort(sequence(l_partkey + 900, l_partkey, -1)))) FROM lineitem, region",
}

ALL_PRICES = "(SELECT array_agg(l_extendedprice) FROM lineitem)"
# Each copies one long array for thousands of rows, in a single allocation or step of DataFusion's.
TOO_LARGE = {
    "window": "SELECT l_suppkey, array_agg(l_suppkey) OVER (PARTITION BY l_shipmode) FROM lineitem",
    "subquery": f"SELECT l_orderkey, {ALL_PRICES} FROM lineitem",
    "join": """
        WITH a AS (SELECT l_shipmode, array_agg(l_suppkey) keys FROM lineitem GROUP BY 1)
        SELECT count(*) FROM lineitem JOIN a USING (l_shipmode) WHERE contains(keys, l_suppkey + 1)""",
    "unnest": f"SELECT a, x FROM (SELECT {ALL_PRICES} a), UNNEST(a) t(x)",
    "row": "SELECT rpad(n_name, 40000000, 'x'), rpad(n_name, 40000000, 'y') FROM nation WHERE n_nationkey = 1",
}


@pytest.fixture
def cluster(new_cluster) -> Cluster:
    return new_cluster(tpc.tables("tpch", 0.1), worker={"cores": CORES, "memory": "1GiB"})


def start_burning(cluster: Cluster, sql: str, cpu_seconds: float = 2) -> str:
    worker, client = cluster.workers[0], cluster.client()
    before, query = worker.cpu_seconds(), client.submit(sql)["id"]
    client.wait_for(query, lambda _: worker.cpu_seconds() > before + cpu_seconds, "it to be under way")
    return query


def assert_comes_to_rest(node: Node, told_cpu_seconds: float) -> None:
    """Waits until no thread of the node wants a core, which may cost it a second of CPU time since it was told to stop.

    CPU time alone would not show rest: on a busy machine a thread that still computes may get next to none.
    """

    def rests() -> bool:
        before = node.cpu_seconds()
        wants_a_core = any(is_computing(node.pid) for _ in range(2))
        assert node.cpu_seconds() - told_cpu_seconds < 1
        return not wants_a_core and node.cpu_seconds() - before < 0.05

    wait_until(rests, f"{node} to rest")


def assert_stops(cluster: Cluster) -> None:
    worker = cluster.workers[0]
    wait_until(lambda: worker.metric("running_attempts") == 0, "the worker to be told")
    assert_comes_to_rest(worker, worker.cpu_seconds())
    assert cluster.client().query(COUNT).rows == [(23,)]


def threads_stand_still(cluster: Cluster) -> bool:
    """Whether the compute threads all sleep for a second.

    A step that is only throttled wakes twice a second. On a busy machine it may then wait for a core all that time.
    """

    def nanoseconds_run_if_asleep() -> dict[str, str] | None:
        threads = Path(f"/proc/{cluster.workers[0].pid}/task").iterdir()
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            computing = [thread for thread in threads if (thread / "comm").read_text() == "compute\n"]
            if all("(compute) S " in (thread / "stat").read_text() for thread in computing):
                return {thread.name: (thread / "schedstat").read_text().split()[0] for thread in computing}

    return bool(before := nanoseconds_run_if_asleep()) and not time.sleep(1) and nanoseconds_run_if_asleep() == before


@pytest.mark.parametrize("sql", ENDLESS.values(), ids=ENDLESS.keys())
def test_a_cancel_frees_the_cores(sql, cluster):
    query = start_burning(cluster.start(workers=1), sql)

    assert cluster.client().cancel(query)["state"] == "cancelled"
    assert_stops(cluster)
    wait_until(lambda: threads_stand_still(cluster), "stillness", 20)


def test_cancelled_searches_give_their_memory_back(cluster):
    client = cluster.start(workers=1).client()
    sql = ENDLESS["one search that looks ahead"].replace("rpad(n_name, 20000000", "rpad(n_name, 50000000")
    for _ in range(5):
        client.cancel(start_burning(cluster, sql.replace("nation LIMIT 1", "nation WHERE n_nationkey = 1")))

    wait_until(lambda: memory_bytes(cluster.workers[0].pid) < 200 * MIB, "the memory to be free", 120)


@pytest.mark.parametrize("pattern", ["1[01]{900}[^01]", "(?=[01]*x)"])
def test_a_cancel_on_any_coordinator_stops_the_planning_of_a_query_that_is_not_accepted_yet(pattern, cluster):
    planner, other = cluster.start(coordinators=2, workers=1).coordinators
    long = "replace('{}', 'a', '{}')".format("a" * 2000, f"{3**9000:b}"[:9000])
    body, before = {"sql": f"SELECT regexp_like({long}, '{pattern}')"}, planner.cpu_seconds()
    with ThreadPoolExecutor(1) as pool:
        submission = pool.submit(Client([planner.url]).request, "PUT", "/v1/queries/slow", body)
        wait_until(lambda: planner.cpu_seconds() > before + 1, "it to be under way")

        assert Client([other.url]).request("DELETE", "/v1/queries/slow").status == 404

        told = planner.cpu_seconds()
        assert submission.result().json()["error"]["code"] == "CANCELLED"
    assert_comes_to_rest(planner, told)
    assert cluster.client().request("GET", "/v1/queries/slow").status == 404


def test_so_does_the_time_limit(cluster):
    cluster.settings["coordinator"]["time_limit_seconds"] = 8
    client = cluster.start(workers=1).client()

    assert client.wait_ended(client.submit(ENDLESS["window"])["id"])["state"] == "failed"
    assert_stops(cluster)


@pytest.mark.parametrize("sql", TOO_LARGE.values(), ids=TOO_LARGE.keys())
def test_one_huge_allocation_fails_its_query_for_good_and_no_worker_passes_its_memory(sql, cluster):
    client = cluster.start(workers=2).client()
    for worker in cluster.workers:
        # Should the refusal fail, this saves the machine.
        worker.process.limit_data(8 << 30)

    with pytest.raises(QueryFailed) as failure:
        client.query(sql)

    assert (failure.value.code, failure.value.retryable) == ("MEMORY_LIMIT_EXCEEDED", False)
    assert [memory_bytes(worker.pid, "VmHWM") <= 1024 * MIB for worker in cluster.workers] == [True, True]
    assert client.query(COUNT).rows == [(23,)]


def test_constants_that_fold_to_gigabytes_are_refused(cluster):
    client = cluster.start(workers=1).client()
    long = "replace(replace('{}', 'a', '{}'), 'b', '{}')".format("a" * 400, "b" * 400, "c" * 400)

    with pytest.raises(QueryFailed, match="QUERY_TOO_COMPLEX"):
        client.query("SELECT " + ", ".join([long] * 40))

    assert memory_bytes(cluster.coordinators[0].pid, "VmHWM") < 1024 * MIB


def test_a_page_that_is_gigabytes_of_json_can_be_read_only_as_arrow(cluster):
    client = cluster.start(workers=1).client()
    sql = f"SELECT CAST(ROW(l_suppkey) AS ROW({'n' * 200_000} bigint)) FROM lineitem LIMIT 10000"
    query = client.submit(sql, page_rows=10_000)["id"]
    assert len(client.result(query).rows) == 10_000

    error = client.request("GET", f"/v1/queries/{query}/pages/0").json()["error"]

    assert (error["code"], error["retryable"]) == ("MEMORY_LIMIT_EXCEEDED", False)
    assert memory_bytes(cluster.coordinators[0].pid, "VmHWM") < 1024 * MIB


def test_a_plan_hundreds_of_operators_deep_overflows_no_stack(new_cluster, tpch):
    steps = ["t0 AS (SELECT n_regionkey k, count(*) v FROM nation GROUP BY 1)"]
    steps += [f"t{n + 1} AS (SELECT k, v + row_number() OVER (PARTITION BY k) v FROM t{n})" for n in range(DEPTH)]
    client = new_cluster(tpch, coordinator=DISTRIBUTE).start(workers=1).client()

    result = client.query(f"WITH {', '.join(steps)} SELECT sum(v) FROM t{DEPTH}")

    assert result.rows == [(25 + 5 * DEPTH,)]


def test_a_cancel_stops_a_like_on_one_huge_text_that_a_join_repeats(new_cluster, tables):
    sql = """SELECT count(*) FROM (SELECT rpad('', 100000000 + value, 'a') s FROM range(1)), range({}) r(n)
        WHERE IF(n < 0, 'x', s) LIKE '%a_b%'"""
    cluster = new_cluster(tables, worker={"cores": 1, "memory": "2GiB"}).start(1, 1)
    # One row shows what it costs to make the text. After much more than that, the LIKE has begun.
    assert outcome(cluster.client(), sql.format(1)) == [(0,)]
    cpu_seconds = 2 + 2 * cluster.workers[0].cpu_seconds()
    cluster.client().cancel(start_burning(cluster, sql.format(100_000_000), cpu_seconds))
    wait_until(lambda: threads_stand_still(cluster), "the LIKE to stop", timeout=20)
