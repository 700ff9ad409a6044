"""A worker stays within its --memory: operators and outputs spill, and a query that is too big even so fails alone."""

import contextlib
import os
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import Cluster, Oracle, QueryFailed, tpc, wait_until
from harness.known_issues import outcome
from harness.system.process import memory_bytes

MIB = 1 << 20
LIMIT = 256 * MIB


def repeated(column: str, times: int) -> str:
    return f"rpad({column}, CAST({times} * length({column}) AS integer), {column})"


def many(expression: str, count: int) -> str:
    return ", ".join(expression.format(number) for number in range(count))


# Each handles several times the memory of the two workers together.
LARGE = {
    "sort in one task": """
        SELECT count(*), sum(place * l_quantity), sum(l_extendedprice + l_tax + l_discount) FROM (
            SELECT *, row_number() OVER (ORDER BY l_extendedprice, l_orderkey, l_linenumber) AS place FROM lineitem
        )""",
    "windows without partitions": """
        SELECT sum(place), sum(total), max(l_comment) FROM (
            SELECT l_comment, rank() OVER (ORDER BY l_linestatus) AS place,
                count(l_tax) OVER (ORDER BY l_linestatus ROWS UNBOUNDED PRECEDING) AS total
            FROM lineitem
        )""",
    "window over large partitions": """
        SELECT sum(total), sum(so_far), sum(tile), max(l_comment) FROM (
            SELECT l_comment, sum(l_quantity) OVER (PARTITION BY l_linestatus) AS total,
                count(l_tax) OVER (PARTITION BY l_linestatus ORDER BY l_returnflag) AS so_far,
                ntile(7) OVER (PARTITION BY l_linestatus ORDER BY l_returnflag) AS tile
            FROM lineitem
        )""",
    "frames over large partitions": """
        SELECT sum(others), sum(later), sum(near), max(last) FROM (
            SELECT sum(l_quantity) OVER (w RANGE BETWEEN UNBOUNDED PRECEDING AND 9 FOLLOWING EXCLUDE GROUP) AS others,
                count(l_tax) OVER (w GROUPS BETWEEN l_linenumber FOLLOWING AND UNBOUNDED FOLLOWING) AS later,
                count(*) OVER (w RANGE 100000 PRECEDING) AS near,
                max(l_comment) OVER (w RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) AS last
            FROM lineitem WHERE l_linenumber < 3 WINDOW w AS (PARTITION BY l_linestatus ORDER BY l_orderkey)
        )""",
    "sort of strings": """
        SELECT l_comment, l_shipinstruct, l_orderkey FROM lineitem ORDER BY 1, 2, 3 LIMIT 100 OFFSET 6000000""",
    "aggregate": """
        SELECT n, count(*), sum(total), min(l_comment) FROM (
            SELECT l_comment, l_partkey, count(*) AS n, sum(l_extendedprice) AS total FROM lineitem GROUP BY 1, 2
        ) GROUP BY n""",
    "join": """
        SELECT count(*), sum(a.l_quantity * b.l_tax), min(a.l_comment || b.l_comment)
        FROM lineitem a JOIN lineitem b ON a.l_orderkey = b.l_orderkey AND a.l_linenumber = b.l_linenumber""",
}
TOO_LARGE = {
    "accounted": f"SELECT length(string_agg({repeated('l_comment', 5)}, '')) FROM lineitem",
    # All the arguments are there at once for a batch of rows, and no memory pool is told.
    "unaccounted": f"SELECT max(greatest({many('rpad(l_comment, 1000 + {}, l_comment)', 60)})) FROM lineitem",
}
# Four tasks of each would take twice a worker's memory, and tell no pool.
GROWING = {
    "in large steps": f"greatest({many('rpad(s, 1000 + {}, s)', 60)})",
    "in small steps and then a large one": f"cardinality(concat({many('repeat(id + {}, 12)', 200)}))",
}
ROWS, WIDTH = 700_000, 400
REST = "max(s) OVER (ORDER BY {} ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING)"
# Each with the number of its rows that have no value.
TEXTS = {
    "lag": ("lag(s) OVER (ORDER BY id)", 1),
    "ordered by a double": (REST.format("CAST(id AS double)"), 0),
    "ordered by a real": (REST.format("CAST(id AS real)"), 0),
    "ordered by an array": (REST.format("ARRAY[id]"), 0),
    "lag by a column": ("lag(s, least(g + 1, 1)) OVER (ORDER BY id)", 1),
    "lag with a column as its default": ("lag(s, 1, s) OVER (ORDER BY id)", 0),
    "lag that ignores NULLs": ("lag(if(id < 10 OR id > 600000, s)) IGNORE NULLS OVER (ORDER BY id)", 1),
    "lag by many rows": ("lag(s, 600000) OVER (ORDER BY id)", 600_000),
    "lag to rows all over": ("lag(s, if(g < 40, id * g / 40, 0)) OVER (ORDER BY id)", 0),
    "computed tiles": ("if(ntile(g + 1) OVER (ORDER BY id) > 0, s)", 0),
    "two counts of distinct values": (
        "if(count(DISTINCT s) OVER () = count(*) OVER () AND count(DISTINCT g) OVER () = 1000, s)",
        0,
    ),
    "running count of distinct values": ("if(count(DISTINCT s) OVER (ORDER BY id) = id + 1, s)", 0),
    "sliding count of distinct values": (
        "if(count(DISTINCT g / 10) OVER (ORDER BY id ROWS 600000 PRECEDING) = least(id / 10 + 1, 100), s)",
        0,
    ),
}
ASOF = "SELECT b.s AS c FROM t a ASOF JOIN t b MATCH_CONDITION (a.id >= b.id) ON {}"
SPILLING = {name: (f"SELECT {text} AS c FROM t", nulls) for name, (text, nulls) in TEXTS.items()} | {
    "ASOF join": (ASOF.format("a.g = b.g"), 0),
    "ASOF join without keys": (ASOF.format("true"), 0),
}
# Holds a few megabytes, and tells its pool, for as long as it is left to run.
BYSTANDER = "SELECT max(n) FROM (SELECT count(*) AS n FROM generate_series(1, 1000000000000) GROUP BY value % 100000)"


@pytest.fixture
def cluster(new_cluster) -> Cluster:
    return new_cluster(tpc.tables("tpch", 1), worker={"memory": LIMIT}).start(workers=2)


def assert_within_limit(cluster: Cluster) -> None:
    assert len(cluster.workers) == 2
    assert max(memory_bytes(worker.pid, "VmHWM") for worker in cluster.workers) <= LIMIT * 1.25


@pytest.mark.parametrize("name", LARGE)
def test_what_does_not_fit_is_spilled(name, cluster):
    Oracle(tpc.tables("tpch", 1)).check(LARGE[name], cluster.client().query(LARGE[name]))

    assert sum(worker.metric("spilled_bytes_total") for worker in cluster.workers) > 0
    assert not any(worker.metric('attempts_total{end="out_of_memory"}') for worker in cluster.workers)
    assert_within_limit(cluster)


@pytest.mark.parametrize("name", ["sort in one task", "aggregate"])
def test_a_damaged_spill_costs_an_attempt_and_nothing_else(name, new_cluster):
    # Without the small allowance, the aggregate fits and leaves no file to damage.
    worker = {"memory": LIMIT} | ({"spill_bytes": "8MiB"} if name == "aggregate" else {})
    cluster = new_cluster(tpc.tables("tpch", 1), worker=worker).start(workers=2)
    client, workers, damaged = cluster.client(), cluster.workers, set()

    def damage_until_noticed() -> bool:
        for path in {path for worker in workers for path in worker.data_dir.glob("*/spill/*")} - damaged:
            with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
                if middle := os.fstat(file.fileno()).st_size // 2:
                    os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, middle)[0] ^ 1]), middle)
                    damaged.add(path)
        return any(worker.metric('attempts_total{end="transient"}') for worker in workers)

    query = client.submit(LARGE[name])["id"]
    wait_until(damage_until_noticed, "an attempt to notice the damage")

    Oracle(tpc.tables("tpch", 1)).check(LARGE[name], client.result(query))
    assert all(worker.alive for worker in workers)


@pytest.mark.parametrize(("key", "condition"), [("'all'", "true"), ("l_linestatus", "l_linestatus = (SELECT 'O')")])
def test_groups_with_a_constant_key_are_spilled_too(key, condition, new_cluster):
    tables = tpc.tables("tpch", 1)
    cluster = new_cluster(tables, coordinator={"single_task_bytes": "1GiB"}, worker={"spill_bytes": "1MiB"})
    sql = f"""SELECT count(*), max(n), max(kind) FROM (
        SELECT {key} AS kind, l_comment, count(*) AS n FROM lineitem
        WHERE l_orderkey < 200000 AND {condition} GROUP BY 1, 2
    )"""
    Oracle(tables).check(sql, cluster.start(workers=1).client().query(sql))


def test_a_grouping_above_a_window_spills(new_cluster, tables, write_table):
    grouping = """
        SELECT count(*), sum(a), sum(b), sum(c) FROM (
            SELECT g, id, sum(DISTINCT v) a, count(DISTINCT s) b, percentile_disc(0.5) WITHIN GROUP (ORDER BY n) c
            FROM (SELECT g, id, v, s, {} AS n FROM t) GROUP BY g, id
        )"""
    control, sql = grouping.format("v"), grouping.format("rank() OVER (PARTITION BY g ORDER BY v)")
    write_table("t", "SELECT i AS id, i % 3 AS g, i % 11 AS v, md5(i::varchar) AS s FROM range(30000) t(i)")
    client, oracle = new_cluster(tables, worker={"spill_bytes": "1MiB"}).start(1, 1).client(), Oracle(tables)
    assert outcome(client, control) == oracle.rows(control)

    assert outcome(client, sql) == oracle.rows(sql)


@pytest.mark.parametrize(("select", "nulls"), SPILLING.values(), ids=SPILLING.keys())
def test_every_window_and_join_spills(select, nulls, new_cluster, tables, write_table):
    text = f"md5(i::varchar) || repeat('-', {WIDTH - 32})"
    write_table("t", f"SELECT i AS id, i % 1000 AS g, {text} AS s FROM range({ROWS}) t(i)", 20_480)
    client = new_cluster(tables, worker={"memory": LIMIT}).start(1, 1).client()

    assert outcome(client, f"SELECT count(*), sum(length(c)) FROM ({select})") == [(ROWS, (ROWS - nulls) * WIDTH)]


def test_distinct_counts_spill_though_their_rows_were_underestimated(new_cluster, tables, write_table):
    values = """(SELECT (i * 8 + x) * 1.5e0 AS n, CAST(i * 8 + x AS varchar) AS s
        FROM t, UNNEST(sequence(0, 7)) u(x) WHERE i < 1000000)"""
    write_table("t", "SELECT range AS i FROM range(8000000)")
    client = new_cluster(tables, worker={"memory": LIMIT, "cores": 2}).start(1, 1).client()

    assert outcome(client, f"SELECT count(DISTINCT n), count(DISTINCT s) FROM {values}") == [(8_000_000, 8_000_000)]


def test_nine_distinct_counts_spill_though_their_rows_were_underestimated(new_cluster, tables, write_table):
    counts = ", ".join(f"count(DISTINCT CAST(i * 1500 + x + {n} AS varchar))" for n in range(9))
    write_table("t", "SELECT range AS i FROM range(1000)")
    client = new_cluster(tables, worker={"memory": "256MiB", "cores": 2}).start(1, 1).client()

    assert outcome(client, f"SELECT {counts} FROM t, UNNEST(sequence(0, 1499)) u(x)") == [(1_500_000,) * 9]


def test_a_cube_of_eight_columns_spills(new_cluster, tables, write_table):
    def cube(columns: int) -> list[tuple] | str:
        keys = ", ".join(f"c{n}" for n in range(columns))
        return outcome(
            client, f"SELECT sum(n), max(m) FROM (SELECT count(*) n, max(s) m FROM t GROUP BY CUBE ({keys}))"
        )

    rows, sizes = 200_000, [50, 7, 3, 100, 2, 30, 5, 9]
    columns = ", ".join(f"(hash(i, {n}) % {size})::bigint AS c{n}" for n, size in enumerate(sizes))
    write_table("t", f"SELECT {columns}, md5(i::varchar) AS s FROM range({rows}) t(i)")
    [(greatest,)] = Oracle(tables).rows("SELECT max(s) FROM t")
    client = new_cluster(tables, worker={"memory": "512MiB"}).start(1, 1).client()
    assert cube(4) == [(rows * 2**4, greatest)]

    assert cube(8) == [(rows * 2**8, greatest)]


def test_texts_made_of_one_long_string_over_and_over_are_charged_in_full(cluster):
    sql = f"""SELECT sum(length(text)) FROM (
        SELECT string_agg(long, ',' ORDER BY c_custkey) AS text
        FROM customer, (SELECT {repeated("n_comment", 30)} AS long FROM nation WHERE n_nationkey = 1)
        GROUP BY c_custkey % 8000
    )"""
    Oracle(tpc.tables("tpch", 1)).check(sql, cluster.client().query(sql))
    assert_within_limit(cluster)


@pytest.mark.parametrize("sql", TOO_LARGE.values(), ids=TOO_LARGE.keys())
def test_a_query_that_cannot_fit_fails_alone(sql, cluster):
    client = cluster.client()

    with pytest.raises(QueryFailed) as failure:
        client.query(sql)

    assert (failure.value.code, failure.value.retryable) == ("MEMORY_LIMIT_EXCEEDED", False)
    assert "--memory" in failure.value.message
    assert client.query("SELECT count(*) FROM orders WHERE o_totalprice > 0").rows == [(1_500_000,)]
    assert_within_limit(cluster)


@pytest.mark.parametrize("sql", TOO_LARGE.values(), ids=TOO_LARGE.keys())
def test_a_query_beside_it_is_not_blamed(sql, new_cluster):
    cluster = new_cluster(tpc.tables("tpch", 1), worker={"memory": LIMIT}).start(workers=1)
    client = cluster.client()
    bystander = client.submit(BYSTANDER)["id"]
    wait_until(lambda: cluster.workers[0].metric("operator_bytes") > MIB, "the bystander to fill its table")

    with pytest.raises(QueryFailed, match="MEMORY_LIMIT_EXCEEDED"):
        client.query(sql)

    status = client.status(bystander)
    assert (status["state"], status["stats"]["tasks_rerun"]) == ("running", 0)


@pytest.mark.parametrize("value", GROWING.values(), ids=GROWING.keys())
def test_tasks_that_grow_at_once_keep_a_worker_within_its_machine(value, new_cluster, tables, write_table):
    """The machine is a tenth larger, as docs/operations.md asks."""
    memory, one_each = 1024 * MIB, {"split_bytes": 1000, "single_task_bytes": 0}
    write_table("t", "SELECT i AS id, md5(i::varchar) AS s FROM range(4 * 8192) t(i)", 8192)
    cluster = new_cluster(tables, coordinator=one_each, worker={"cores": 4, "memory": memory}).start(1, 1)
    client, worker = cluster.client(), cluster.workers[0]
    assert outcome(client, f"SELECT count({value}) FROM t WHERE id % 32 = 0") == [(1024,)]

    # Tasks that are tried again may happen to run one after another.
    assert outcome(client, f"SELECT count({value}) FROM t") in ([(4 * 8192,)], "MEMORY_LIMIT_EXCEEDED")

    assert memory / 3 < memory_bytes(worker.pid, "VmHWM") <= memory / 0.9


def test_results_that_nobody_reads_keep_a_worker_within_its_memory_and_are_whole_when_read(new_cluster, tpch):
    cluster = new_cluster(tpch, worker={"memory": LIMIT, "cores": 1}).start(workers=1)
    client, worker = cluster.client(), cluster.workers[0]
    # Each holds its 20 MB of sorted rows for as long as it is paused.
    sql = "SELECT value, lpad('', 100, 'x') AS pad FROM generate_series(1, 150000) ORDER BY value % 1000, pad"
    queries = [client.submit(sql, limits={"result_max_unread_size": "1MB"})["id"] for _ in range(20)]
    for query in queries:
        client.wait_for(query, lambda status: status["waiting_for"] == "reader")
    wait_until(lambda: worker.metric("running_attempts") <= 4, "most of them to be handed back")

    assert client.query("SELECT count(*) FROM nation WHERE n_name > 'B'").rows == [(23,)]
    with ThreadPoolExecutor(len(queries)) as readers:
        assert {result.table.num_rows for result in readers.map(client.result, queries[::4])} == {150_000}
    assert memory_bytes(worker.pid, "VmHWM") <= LIMIT * 1.25


def test_an_idle_worker_is_small(new_cluster, tpch):
    worker = new_cluster(tpch).start(coordinators=3, workers=1).workers[0]

    assert memory_bytes(worker.pid) <= 50 * MIB


def test_a_full_join_of_mostly_null_keys_spills(new_cluster, tables, write_table):
    rows = "SELECT if(i % 10 = 0, i, NULL) AS k, rpad(i::varchar, 100, 'x') AS s FROM range(6000000) t(i)"
    write_table("t", rows)
    client = new_cluster(tables, worker={"memory": "512MiB"}).start(1, 1).client()
    sql = "SELECT count(*), count(a.s || b.s) FROM t a FULL JOIN t b ON a.k = b.k"
    assert outcome(client, sql) == [(11_400_000, 600_000)]


def test_one_row_of_many_long_texts_is_read(new_cluster, tables):
    (tables / "t").mkdir()
    texts = pa.table({"text": [str(n).ljust(20_000, "x") for n in range(1000)]})
    rows = pa.concat_tables([texts] * 64)
    pq.write_table(rows, tables / "t/0.parquet", use_dictionary=False, compression="zstd", write_batch_size=50)
    client = new_cluster(tables, worker={"memory": "512MiB"}).start(1, 1).client()
    assert outcome(client, "SELECT length(text) FROM t LIMIT 1") == [(20_000,)]
    assert outcome(client, "SELECT count(*), sum(length(text)) FROM t WHERE text LIKE '1%'") == [(7104, 142_080_000)]
