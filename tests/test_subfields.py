"""A query that uses some fields of a struct fetches only those, and gets the same answer for it."""

import random
from datetime import date, timedelta
from decimal import Decimal
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import Cluster, Oracle

pytestmark = pytest.mark.xdist_group("subfields")

FILE_ROWS = 6000
PLACE = pa.struct(
    [("city", pa.string()), pa.field("zip", pa.uint16(), nullable=False), ("tags", pa.list_(pa.string()))]
)
CLIENT = pa.struct(
    {"serial": pa.int64(), "page": pa.string(), "os": pa.int16(), "place": PLACE}
    | {"paid": pa.decimal128(9, 2), "since": pa.date32()}
)
# Each file is written in another way.
WRITERS = [
    {"write_page_index": True, "max_rows_per_page": 500},
    {"use_dictionary": False, "data_page_version": "2.0"},
    {"store_schema": False, "data_page_version": "2.0"},
]


def visits(first: int) -> pa.Table:
    """`client.page` is nearly all of the bytes. Each struct and most fields are sometimes NULL."""
    draw = random.Random(first)

    def maybe(value):
        return value if draw.random() < 0.9 else None

    def client(id: int) -> dict:
        place = {"city": maybe(f"the city number {id % 7}"), "zip": id % 11, "tags": maybe(["a", "b"][: id % 3])}
        return {
            "serial": id,
            "page": draw.randbytes(150).hex(),
            "os": maybe(id % 5),
            "place": maybe(place),
            "paid": maybe(Decimal(id % 90) / 4),
            "since": maybe(date(2020, 1, 1) + timedelta(id % 40)),
        }

    ids = range(first, first + FILE_ROWS)
    return pa.table({"id": ids, "client": pa.array([maybe(client(id)) for id in ids], CLIENT)})


@pytest.fixture(scope="module")
def lake(tmp_path_factory) -> Path:
    folder = tmp_path_factory.mktemp("subfields")
    for table in ["visits", "grown", "namesakes"]:
        (folder / table).mkdir()
    for number, options in enumerate(WRITERS):
        pq.write_table(visits(number * FILE_ROWS), folder / f"visits/{number}.parquet", row_group_size=2000, **options)
    for number, value in enumerate([{"a": 1}, {"b": {"c": "x"}, "a": 2.5}, None, {"b": None, "a": None}]):
        pq.write_table(pa.table({"id": [number], "s": [value]}), folder / f"grown/{number}.parquet")
    pq.write_table(pa.table({"id": [4]}), folder / "grown/4.parquet")
    pq.write_table(pa.table({"s": [{"a": 1}], "s.a": [2]}), folder / "namesakes/0.parquet")
    return folder


@pytest.fixture(scope="module")
def clients(lake, s3, tmp_path_factory):
    """One cluster that caches nothing, and one that does."""
    tables, no_cache = s3.upload(lake), {"cache_memory": "1KiB", "cache_disk": 0}
    with (
        Cluster(tmp_path_factory.mktemp("cold"), tables, env=s3.env, worker=no_cache) as cold,
        Cluster(tmp_path_factory.mktemp("warm"), tables, env=s3.env) as warm,
    ):
        yield cold.start(workers=1).client(), warm.start(workers=1).client()


@pytest.fixture(scope="module")
def share_read(lake, clients):
    """Checks a query's answer on both clusters, and gives the bytes that it fetches as a share of the table's."""
    oracle, table_bytes = Oracle(lake), sum(file.stat().st_size for file in (lake / "visits").iterdir())
    cold, warm = clients

    def run(sql: str) -> float:
        oracle.check(sql, warm.query(sql))
        oracle.check(sql, result := cold.query(sql))
        return sum(stage["metrics"]["store_bytes"] for stage in cold.profile(result.id).stages) / table_bytes

    return run


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT client.os, count(*), sum(client.paid), max(client.since) FROM visits GROUP BY 1",
        "SELECT id, client.place.city, client.place.zip, client.place.tags FROM visits WHERE client.os = 3",
        "SELECT count(*) FROM visits WHERE client.place.zip IS NULL",
        "SELECT count(*), count(client.place.zip), min(client.os), max(client.serial) FROM visits",
        "SELECT count(*), count(client.place.city) FROM visits WHERE client.place IS NOT NULL",
        "SELECT client.os, client.place.zip, count(*) FROM visits GROUP BY ROLLUP (client.os, client.place.zip)",
        "SELECT a.client.os, b.client.place.city, count(*)"
        " FROM visits a LEFT JOIN visits b ON a.id = b.client.serial AND b.client.os < 2 GROUP BY 1, 2",
        "SELECT count(*) FROM visits WHERE client.serial IN (SELECT client.place.zip FROM visits)",
        "SELECT count(*) FROM visits WHERE client.paid = (SELECT max(client.paid) FROM visits)",
        "SELECT count(*) FROM visits a WHERE EXISTS (SELECT 1 FROM visits b WHERE b.client.os = a.client.place.zip)",
        "SELECT p.city, count(*) FROM (SELECT c.place AS p FROM (SELECT client AS c FROM visits) t) u GROUP BY 1",
        "SELECT c.os, count(*) FROM (SELECT client AS c FROM visits UNION ALL SELECT client FROM visits) t GROUP BY 1",
        "SELECT id, client.os FROM (SELECT * FROM visits ORDER BY id DESC LIMIT 30) t",
        "SELECT id, client.since, sum(client.paid) OVER (PARTITION BY client.os ORDER BY id) FROM visits",
        "SELECT tag, client.os, count(*) FROM visits CROSS JOIN UNNEST(client.place.tags) t(tag) GROUP BY 1, 2",
        "WITH v AS (SELECT * FROM visits) SELECT a.client.os, b.client.paid FROM v a JOIN v b ON a.id = b.id + 17900",
    ],
)
def test_only_the_fields_that_are_used_are_fetched(sql, share_read):
    assert 0 < share_read(sql) < 0.15


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT count(client), count(client.os), count(client.place), max(client.page) FROM visits",
        "SELECT p.zip, n FROM (SELECT client.place AS p, count(*) AS n FROM visits GROUP BY 1) t",
        "SELECT c.os, count(*) FROM (SELECT CASE WHEN id % 2 = 0 THEN client END AS c FROM visits) t GROUP BY 1",
        "SELECT c.os, count(*) FROM (SELECT client AS c FROM visits UNION ALL SELECT NULL) t GROUP BY 1",
    ],
)
def test_a_struct_may_be_used_both_whole_and_by_its_fields(sql, share_read):
    assert share_read(sql) < 1.1


def test_the_bounds_of_a_field_rule_out_row_groups(share_read):
    assert share_read("SELECT max(client.page) FROM visits WHERE client.serial BETWEEN 6100 AND 6200") < 0.15


def test_a_field_is_null_in_the_files_that_lack_it_or_its_struct(clients):
    rows = clients[0].query("SELECT s.a, s.b.c FROM grown ORDER BY id").rows
    assert rows == [(1, None), (2.5, "x"), (None, None), (None, None), (None, None)]


def test_a_column_may_have_the_name_of_a_field(clients):
    assert clients[0].query('SELECT s.a, "s.a" FROM namesakes').rows == [(1, 2)]
