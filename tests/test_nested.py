"""Arrays, maps, rows and JSON on a cluster: read from Parquet, shuffled, grouped, joined, sorted and paged.

A real Trino computes the table from its definition. Its rows are written as files, and both engines get each query.
"""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import Cluster
from harness.cluster import DISTRIBUTE
from harness.trino.answers import Endpoint, Verdict, judge

pytestmark = pytest.mark.xdist_group("sql")

EVENTS = """
SELECT n AS id,
    IF(n % 11 <> 0, transform(slice(sequence(1, 6), 1, n % 7), i -> (n / 7 + i * i) % 9)) AS numbers,
    IF(n % 13 <> 0,
        CAST(ARRAY['a rather long tag ' || CAST(n % 5 AS varchar), IF(n % 3 > 0, 'b')] AS array(varchar))) AS tags,
    IF(n % 17 <> 0,
        CAST(IF(n % 2 = 0, map(ARRAY['x', 'y'], ARRAY[n % 3, 1]), map(ARRAY['y', 'x'], ARRAY[1, nullif(n % 3, 2)]))
        AS map(varchar, bigint))) AS counts,
    IF(n % 19 <> 0, CAST((IF(n % 4 = 0, -0e0, n % 4 - 1), ARRAY[n % 2]) AS row(x double, path array(bigint)))) AS place,
    IF(n % 23 = 0, '{"user": ',
        format('{"pad": "%s", "user": {"id": %s}, "list": [%s, "z"]}', n, n % 50, n % 3)) AS payload
FROM (SELECT a * 100 + b FROM UNNEST(sequence(0, 299)) t(a), UNNEST(sequence(0, 99)) u(b)) v(n)"""

# Other layouts and field names than those that the functions compute with.
SCHEMA = pa.schema(
    {
        "id": pa.int64(),
        "numbers": pa.large_list(pa.field("element", pa.int64(), nullable=False)),
        "tags": pa.list_(pa.string()),
        "counts": pa.map_(pa.string(), pa.int64()),
        "place": pa.struct({"x": pa.float64(), "path": pa.list_(pa.int64())}),
        "payload": pa.string(),
    }
)

QUERIES = [
    "SELECT * FROM events ORDER BY id",
    "SELECT numbers, tags, count(*) FROM events GROUP BY 1, 2",
    "SELECT counts, count(*), min(id) FROM events GROUP BY counts",
    "SELECT place.x + 0, place.path, count(*) FROM events GROUP BY place",
    "SELECT count(DISTINCT numbers), count(DISTINCT counts), count(DISTINCT place),"
    " max(numbers), min(numbers) FROM events",
    "SELECT DISTINCT map_entries(map_filter(counts, (k, v) -> k = 'x')), ARRAY[NULL], map() FROM events",
    "SELECT numbers FROM events EXCEPT SELECT reverse(numbers) FROM events",
    "SELECT numbers, id FROM events ORDER BY numbers DESC, id",
    "SELECT numbers, id FROM events ORDER BY numbers, id DESC LIMIT 5000",
    "SELECT id, rank() OVER (PARTITION BY place.path ORDER BY numbers), lag(tags) OVER (ORDER BY id) FROM events",
    "SELECT a.id, count(*) FROM events a JOIN events b ON a.tags = b.tags AND a.id / 50 = b.id / 50 GROUP BY 1",
    "SELECT a.id, b.place, b.counts FROM events a LEFT JOIN events b ON a.id = b.id * 2 AND a.counts = b.counts",
    "SELECT count(*), count(b.id) FROM events a LEFT JOIN events b ON a.place = b.place AND b.id < 40",
    "SELECT count(*) FROM events a JOIN (SELECT ARRAY[id, 1] v FROM events) b ON ARRAY[a.id, a.id % 2] = b.v",
    "SELECT count(*) FROM events WHERE numbers IN (SELECT array_sort(numbers) FROM events WHERE id < 100)",
    "SELECT id FROM events WHERE any_match(numbers, x -> x = id % 100) AND element_at(counts, 'x') = 1",
    "SELECT id, transform(numbers, x -> filter(numbers, y -> y < x + id % 2)),"
    " reduce(numbers, id, (s, x) -> s * 2 - x, s -> s) FROM events",
    "SELECT id, array_sort(numbers, (x, y) -> CAST(sign(y % 3 - x % 3) AS integer)),"
    " array_histogram(numbers || place.path) FROM events",
    "SELECT id % 100, array_sort(array_distinct(flatten(array_agg(numbers)))),"
    " max_by(place, id) FROM events GROUP BY 1",
    "SELECT tag, number, count(*) FROM events CROSS JOIN UNNEST(tags, numbers) t(tag, number) GROUP BY 1, 2",
    "SELECT id, try(id / numbers[2]), try(counts[IF(id % 5 = 0, 'z', 'x')]), try(json_parse(payload)) FROM events",
    "SELECT json_extract_scalar(payload, '$.user.id'),"
    " sum(json_value(payload, 'lax $.list[0]' RETURNING integer)) FROM events GROUP BY 1",
    "SELECT id, CAST(CAST((numbers, counts) AS row(n array(bigint), c map(varchar, bigint))) AS json),"
    " TRY_CAST(json_extract(payload, '$') AS row(list array(varchar))) FROM events",
]


@pytest.fixture(scope="module")
def trino(trino_url):
    return Endpoint(trino_url)


@pytest.fixture(scope="module")
def holdfast(trino, tmp_path_factory):
    tables = tmp_path_factory.mktemp("tables")
    (tables / "events").mkdir()
    rows = [dict(zip(SCHEMA.names, row, strict=True)) for row in trino.rows(EVENTS)]
    for row in rows:
        row["place"] = row["place"] and tuple(row["place"])
    for number, part in enumerate([rows[:20_000], rows[20_000:29_999], rows[29_999:]]):
        pq.write_table(
            pa.Table.from_pylist(part, SCHEMA), tables / "events" / f"{number}.parquet", row_group_size=12_000
        )
    with Cluster(tmp_path_factory.mktemp("cluster"), tables, coordinator=DISTRIBUTE) as cluster:
        yield Endpoint(cluster.start(workers=2).urls()[0])


@pytest.mark.parametrize("sql", QUERIES)
def test_answers_equal_trinos(sql, trino, holdfast):
    def ask_trino(text):
        return trino.ask(f"WITH events AS ({EVENTS}) {text}")

    ours, theirs = holdfast.ask(sql), ask_trino(sql)
    assert theirs.error is None and theirs.rows, theirs
    assert judge(sql, ours, theirs, ask_trino) == Verdict.SAME, f"{ours}\n{theirs}"


@pytest.mark.parametrize("column", ["place", "tags", "counts"])
def test_a_join_on_a_nested_value_is_hashed(column, holdfast):
    plan = holdfast.rows(f"EXPLAIN SELECT count(*) FROM events a JOIN events b ON a.{column} = b.{column}")
    assert "HashJoin" in str(plan) and "NestedLoop" not in str(plan)
