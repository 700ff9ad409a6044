"""A join hashes all its keys, and one that asks only for a match stops at the first.

The large joins have 10¹⁰ pairs or more, so they do not end if every pair is tried.
"""

import itertools
from collections.abc import Iterator

import duckdb
import pytest

from harness import Client, Cluster, QueryFailed

ROWS = 240_000
SIZES = {
    "one-task": {"single_task_bytes": "1GiB"},
    "shuffled": {"single_task_bytes": 0, "broadcast_bytes": 0, "partition_bytes": "2MiB"},
}
TABLES = {
    # Half the rows have no `sparse`. The planner cannot tell how few values `note` begins with.
    "big": f"""SELECT i AS n, i % 2 AS tenant, nullif(i, 7) AS id, if(i % 2 = 0, i, NULL) AS sparse,
        i % 2 || i::varchar AS note FROM range({ROWS}) r(i)""",
    # Each column has NULLs, and the value that stands in for them in a key.
    "small": """SELECT i AS n, nullif(i % 4, 3) AS tenant, k AS number,
        [0.0, -0.0::double, 'nan'::double][k + 1] AS float,
        repeat('x', k) AS text, repeat('x', k)::blob AS bytes, k > 0 AS truth, k::decimal(20, 2) AS money,
        DATE '1970-01-01' + k::int AS day, to_timestamp(k) AS instant, [[], [NULL], [0]][k + 1] AS list,
        [{'x': 0}, {'x': NULL}, {'x': 1}][k + 1] AS record
        FROM (SELECT i, nullif(i % 5 % 4, 3) AS k FROM range(300) r(i))""",
}


@pytest.fixture(scope="module")
def duck() -> duckdb.DuckDBPyConnection:
    connection = duckdb.connect()
    for name, rows in TABLES.items():
        connection.execute(f"CREATE TABLE {name} AS {rows}")
    return connection


@pytest.fixture(scope="module", params=[pytest.param(it, marks=pytest.mark.xdist_group(f"keys-{it}")) for it in SIZES])
def client(request, tmp_path_factory, duck) -> Iterator[Client]:
    tables = tmp_path_factory.mktemp("tables")
    for name in TABLES:
        (tables / name).mkdir()
        duck.execute(f"COPY {name} TO '{tables / name}/0.parquet'")
    with Cluster(tmp_path_factory.mktemp("join-keys"), tables, coordinator=SIZES[request.param]) as cluster:
        yield cluster.start(1, 1).client()


def count(client: Client, rows: str) -> int:
    query = client.submit(f"SELECT count(*) FROM {rows}")["id"]
    client.wait_ended(query)
    return client.result(query).rows[0][0]


MIXED = "a.tenant = b.tenant AND a.id IS NOT DISTINCT FROM b.id"
MAPS = "(SELECT tenant, ROW(map(ARRAY[1], ARRAY[id])) AS id FROM big)"


@pytest.mark.parametrize(
    ("rows", "expected"),
    [
        *[(f"big a {kind} JOIN big b ON {MIXED}", ROWS) for kind in ("INNER", "LEFT", "RIGHT", "FULL")],
        (f"big a, big b, big c WHERE {MIXED} AND c.tenant = b.tenant AND c.id IS NOT DISTINCT FROM b.id", ROWS),
        (f"big a WHERE EXISTS (SELECT 1 FROM big b WHERE {MIXED})", ROWS),
        (f"big a WHERE NOT EXISTS (SELECT 1 FROM big b WHERE {MIXED})", 0),
        (f"big a WHERE n < 0 OR EXISTS (SELECT 1 FROM big b WHERE {MIXED})", ROWS),
        (f"big a WHERE n = (SELECT max(n) FROM big b WHERE {MIXED})", ROWS),
        (f"big a, LATERAL (SELECT n FROM big b WHERE {MIXED} ORDER BY n LIMIT 1)", ROWS),
        ("big a JOIN big b ON a.tenant = b.tenant AND (a.id = b.id OR a.id IS NULL AND b.id IS NULL)", ROWS),
        ("big a LEFT JOIN big b ON b.id IS NULL AND a.id IS NULL OR a.id = b.id", ROWS),
        (f"{MAPS} a JOIN {MAPS} b ON {MIXED}", ROWS),
        # The NULLs of an `=` must not be paired either.
        ("big a LEFT JOIN big b ON a.sparse = b.sparse AND a.tenant IS NOT DISTINCT FROM b.tenant", ROWS),
        ("big a FULL JOIN big b ON a.tenant IS NOT DISTINCT FROM b.tenant WHERE a.sparse = b.sparse", ROWS // 2),
    ],
)
def test_null_safe_keys_are_hashed_beside_others(rows, expected, client):
    assert count(client, rows) == expected


# Many rows have no partner, and others have one by either key, by both, or several.
EITHER = [
    "a.id = b.n OR a.sparse = b.id",
    "a.n <> b.id AND (a.id = b.third OR a.sparse = b.n AND b.tenant = 0 OR a.third = b.sparse)",
]


@pytest.mark.parametrize("on", EITHER)
@pytest.mark.parametrize("sizes", [(2000, 5000), (5000, 2000)])
def test_any_join_on_either_of_several_keys_is_hashed(on, sizes, client, duck):
    a = f"(SELECT *, n - n % 3 AS third FROM big WHERE n < {sizes[0]}) a"
    b = f"(SELECT *, n - n % 3 AS third FROM big WHERE n BETWEEN 999 AND {sizes[1] + 999}) b"
    exists = f"EXISTS (SELECT 1 FROM {b} WHERE {on})"
    for sql in [
        *[f"SELECT a.n, b.n, b.note FROM {a} {kind} JOIN {b} ON {on}" for kind in ("LEFT", "RIGHT", "FULL")],
        *[f"SELECT tenant, sparse, 0 FROM {a} WHERE {test}" for test in (exists, f"NOT {exists}")],
        f"SELECT tenant, sparse, {exists} FROM {a}",
    ]:
        sql += " ORDER BY 1, 2, 3"
        assert "NestedLoopJoin" not in str(client.query(f"EXPLAIN {sql}").rows), sql
        assert client.query(sql).rows == duck.execute(sql).fetchall(), sql


# Only the rows of tenant 0 have a number as their `reference`.
PAYMENTS = "(SELECT *, IF(tenant = 0, CAST(n + 2 AS varchar), 'see invoice') AS reference FROM big) a"


@pytest.mark.parametrize(
    ("alternative", "more"),
    [
        ("a.tenant = 0 AND CAST(a.reference AS bigint) = b.n", ROWS // 2 - 1),
        ("a.tenant <> 0 AND b.n = a.n / a.tenant + 1", ROWS // 2 - 1),
        ("b.note = 'none' AND CAST(a.reference AS bigint) = b.n", 0),
        ("a.tenant = 0 AND b.tenant = 0 AND CAST(a.reference AS bigint) = b.n / (1 - b.tenant)", ROWS // 2 - 1),
        # Both sides are needed to guard the one row that fails.
        ("a.n <> b.tenant * 0 + 5 AND a.n + 1 + 0 / (a.n - 5) = b.n", ROWS - 2),
    ],
)
def test_a_condition_guards_the_key_of_its_alternative(alternative, more, client):
    assert count(client, f"{PAYMENTS} JOIN big b ON a.n = b.n OR ({alternative})") == ROWS + more


def test_an_alternative_guards_the_next(client):
    on = "a.n = b.n OR (a.id = b.id AND 1 / (a.n - b.n) > 0)"
    assert count(client, f"big a JOIN big b ON {on}") == ROWS


@pytest.mark.parametrize("guard", ["a.tenant = 1", "b.n = 9", "a.n > b.n"])
def test_the_key_of_an_alternative_fails_for_a_pair_that_nothing_guards(guard, client):
    with pytest.raises(QueryFailed, match="see invoice"):
        count(client, f"{PAYMENTS} JOIN big b ON a.n = b.n OR ({guard} AND CAST(a.reference AS bigint) = b.n)")


@pytest.mark.parametrize("test", ["EXISTS", "NOT EXISTS"])
def test_an_exists_that_only_tests_its_outer_row_tries_no_pairs(test, client):
    subquery = f"{test} (SELECT 1 FROM big b WHERE a.tenant = 1 AND b.n * 2 > 150)"
    assert count(client, f"big a WHERE n < 0 OR {subquery}") == ROWS // 2


def test_a_null_safe_key_does_not_fail_for_a_row_without_a_partner(client):
    on = "a.n = b.n + 1000 AND CAST(a.text AS integer) IS NOT DISTINCT FROM b.number"
    assert count(client, f"small a LEFT JOIN small b ON {on}") == 300


@pytest.mark.parametrize(
    "key", ["number", "float", "text", "bytes", "truth", "money", "day", "instant", "list", "record"]
)
def test_a_null_safe_key_of_any_type_matches_null_with_null_alone(key, client, duck):
    a, b = "(SELECT * FROM small WHERE n < 14) a", "(SELECT * FROM small WHERE n BETWEEN 27 AND 39) b"
    on = f"a.tenant = b.tenant AND a.{key} IS NOT DISTINCT FROM b.{key}"
    for sql in f"SELECT a.n, b.n FROM {a} FULL JOIN {b} ON {on}", f"SELECT n, EXISTS (FROM {b} WHERE {on}) FROM {a}":
        sql += " ORDER BY 1, 2"
        assert client.query(sql).rows == duck.execute(sql).fetchall()


@pytest.mark.parametrize(
    ("key", "expected"),
    [
        ("digit", ROWS),
        ("CAST(digit AS double)", ROWS),
        ("CAST(digit AS real) * 0 * (n % 3 - 1)", ROWS),
        ("CAST(digit AS double) * nan()", 0),
        ("to_utf8(digit)", ROWS),
        ("ARRAY[digit]", ROWS),
    ],
)
def test_a_key_that_repeats_unexpectedly_is_not_paired_with_all_its_equals(key, expected, client):
    keys = f"(SELECT {key} AS k FROM (SELECT n, substr(note, 1, 1) AS digit FROM big))"
    assert count(client, f"{keys} WHERE k IN {keys}") == expected
    assert count(client, f"{keys} WHERE k NOT IN {keys}") == ROWS - expected


@pytest.mark.parametrize(("outer", "inner"), [(ROWS, ROWS // 2), (ROWS // 2, ROWS)])
def test_a_further_condition_is_tried_only_until_a_row_has_a_match(outer, inner, client):
    exists = f"EXISTS (SELECT 1 FROM big b WHERE b.n < {inner} AND b.tenant = a.tenant AND b.n <> a.n)"
    assert count(client, f"big a WHERE a.n < {outer} AND {exists}") == outer


def test_a_match_is_found_however_late_among_equal_keys(client, duck):
    for (outer, inner), negation, rarity in itertools.product([(300, 2000), (2000, 300)], ["", "NOT"], [7, 1999]):
        sql = f"""SELECT n FROM big a WHERE n < {outer} AND {negation} EXISTS (SELECT 1 FROM big b
            WHERE b.n < {inner} AND b.tenant = a.tenant AND a.n * b.n % {rarity} = 1) ORDER BY n"""
        assert client.query(sql).rows == duck.execute(sql).fetchall()
