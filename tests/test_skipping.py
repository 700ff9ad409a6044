"""A selective query fetches little from the store, and gets the same answer for it."""

import random
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import Cluster, Oracle

pytestmark = pytest.mark.xdist_group("skipping")

FILES, ROW_GROUPS, GROUP_ROWS = 4, 2, 150_000
ROWS = FILES * ROW_GROUPS * GROUP_ROWS
COLD = {"cache_memory": "1MiB", "cache_disk": 0, "peer_cache": "never"}


def shipments(rng: np.random.Generator, first: int, count: int) -> pa.Table:
    """In order of `id` and `day`. `note` is most of the bytes."""
    ids, missing = np.arange(first, first + count), rng.random(count) < 0.1
    text = rng.integers(97, 123, count * 60, dtype=np.uint8).view("S60")
    return pa.table(
        {
            "id": ids,
            "day": pa.array((ids * 1000 // ROWS).astype(np.int32), pa.date32()),
            "customer": rng.integers(0, ROWS, count) * 2,
            "weight": pa.array(rng.random(count), mask=np.roll(missing, 1)),
            "reading": np.select([ids % 500_000 == 7, ids % 1000 == 1, ids % 1000 == 2], [np.nan, 0.0, -0.0], -ids),
            "status": pa.array(["sent", "lost", "delivered"]).take(rng.integers(0, 3, count)),
            "note": pa.array(text, pa.string(), mask=missing),
        }
    )


@pytest.fixture(scope="module")
def lake(tmp_path_factory) -> Path:
    """`indexed` has page indexes, `filtered` Bloom filters, and `plain` neither. `ranked` has ties and NULLs."""
    folder, rng = tmp_path_factory.mktemp("skipping"), np.random.default_rng(0)
    options = {
        "indexed": {"write_page_index": True, "write_page_checksum": True, "max_rows_per_page": 5_000},
        "filtered": {"bloom_filter_options": {"customer": {"ndv": GROUP_ROWS, "fpp": 0.05}}},
        "plain": {},
    }
    for number in range(FILES):
        rows = shipments(rng, number * ROW_GROUPS * GROUP_ROWS, ROW_GROUPS * GROUP_ROWS)
        for table, its in options.items():
            (folder / table).mkdir(exist_ok=True)
            file = folder / table / f"{number}.parquet"
            pq.write_table(rows, file, row_group_size=GROUP_ROWS, use_dictionary=["status", "day"], **its)
        ranks = pa.array(rows["customer"].to_numpy() % 300_000, mask=rows["id"].to_numpy() % 250_000 == 0)
        (folder / "ranked").mkdir(exist_ok=True)
        ranked = rows.select(["id", "note"]).append_column("threshold", ranks)
        pq.write_table(ranked, folder / f"ranked/{number}.parquet")
    (folder / "days").mkdir()
    days = pa.table({"day": pa.array(range(1000), pa.date32()), "is_audit": [day % 990 < 3 for day in range(1000)]})
    pq.write_table(days, folder / "days/0.parquet")
    (folder / "calendar").mkdir()
    ages = range(-99_000, 99_000)
    calendar = pa.table({"day": pa.array(ages, pa.date32()), "is_audit": [day % 990 < 30 for day in ages]})
    pq.write_table(calendar, folder / "calendar/0.parquet")
    return folder


@pytest.fixture(scope="module")
def client(lake, s3, tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("skipping-cluster"), s3.upload(lake), env=s3.env, worker=COLD) as cluster:
        yield cluster.start(workers=2).client()


@pytest.fixture(scope="module")
def bytes_read(lake, client):
    """Runs a query, checks its answer, and gives the bytes that workers read as a share of one table's."""
    oracle, table_bytes = Oracle(lake), sum(file.stat().st_size for file in (lake / "plain").iterdir())

    def run(sql: str) -> float:
        oracle.check(sql, result := client.query(sql))
        return sum(stage["metrics"]["store_bytes"] for stage in client.profile(result.id).stages) / table_bytes

    return run


def a_customer(lake: Path) -> int:
    return pq.read_table(lake / "plain/2.parquet", columns=["customer"])[0][70_000].as_py()


def test_a_query_that_needs_everything_reads_it_about_once(bytes_read):
    assert 0.7 < bytes_read("SELECT max(note), max(weight) FROM indexed WHERE status <> 'lost'") < 1.2


def test_page_bounds_find_one_row_of_a_sorted_column(bytes_read):
    # Its row group is an eighth of the table.
    assert bytes_read("SELECT * FROM indexed WHERE id = 290123") < 0.03


def test_bloom_filters_spare_even_the_column_that_is_tested(bytes_read, lake):
    sql = f"SELECT count(*) FROM {{}} WHERE customer IN ({a_customer(lake)}, 7)"
    assert bytes_read(sql.format("filtered")) < 0.6 * bytes_read(sql.format("plain"))


@pytest.mark.parametrize(("table", "share"), [("plain", 0.5), ("indexed", 0.15)])
def test_a_wide_column_is_fetched_only_where_a_row_passes(table, share, bytes_read, lake):
    assert bytes_read(f"SELECT id, note FROM {table} WHERE customer = {a_customer(lake)}") < share


def test_and_so_for_a_narrow_range_of_a_column_in_no_order(bytes_read, lake):
    first = a_customer(lake)
    assert bytes_read(f"SELECT id, note FROM indexed WHERE customer BETWEEN {first} AND {first + 9}") < 0.15


@pytest.mark.parametrize("order", ["weight DESC", "weight", "customer DESC, id"])
def test_and_only_for_the_rows_within_a_limit(order, bytes_read):
    assert bytes_read(f"SELECT id, note FROM indexed ORDER BY {order} LIMIT 3") < 0.4


@pytest.mark.parametrize("order", ["customer", "customer DESC", "day DESC"])
def test_also_if_the_limit_has_a_condition(order, bytes_read):
    assert bytes_read(f"SELECT id, note FROM indexed WHERE weight < 0.9 ORDER BY {order}, id LIMIT 3") < 0.4


@pytest.mark.parametrize("order", ["ASC NULLS FIRST", "ASC NULLS LAST", "DESC NULLS FIRST", "DESC NULLS LAST"])
def test_a_limits_threshold_orders_nan_and_zero_as_the_sort_does(order, client):
    for rows in (2, 8):
        wide, narrow = (
            f"SELECT {it} FROM plain ORDER BY reading {order}, id LIMIT {rows}" for it in ("id, note", "id")
        )
        assert "threshold" in str(client.query(f"EXPLAIN {wide}").rows)
        assert [row[:1] for row in client.query(wide).rows] == client.query(narrow).rows


@pytest.mark.parametrize("order", ["ASC NULLS FIRST", "ASC NULLS LAST", "DESC NULLS FIRST"])
def test_a_limit_that_is_joined_to_its_first_keys_keeps_ties_and_nulls(order, client, bytes_read):
    for rows in (2, 15):
        sql = f"SELECT * FROM ranked WHERE id > 1000 ORDER BY threshold {order}, id DESC LIMIT {rows}"
        assert "semi" in str(client.query(f"EXPLAIN {sql}").rows).lower()
        bytes_read(sql)


def test_a_scalar_subquery_prunes_like_a_constant(bytes_read):
    assert bytes_read("SELECT max(note) FROM plain WHERE day = (SELECT max(day) FROM days)") < 0.2


def test_a_runtime_filter_rules_out_what_lies_between_its_keys(bytes_read):
    assert bytes_read("SELECT max(note) FROM plain JOIN days USING (day) WHERE is_audit") < 0.4


def test_and_spends_its_runs_on_the_days_that_the_table_has(bytes_read):
    assert bytes_read("SELECT max(note) FROM plain JOIN calendar USING (day) WHERE is_audit") < 0.4


@pytest.mark.parametrize("seed", range(3))
def test_whatever_is_skipped_the_answer_is_the_same(seed, bytes_read, lake):
    rng, customer = random.Random(seed), a_customer(lake)
    for _ in range(12):
        # Rows at the edges of pages, of decoded blocks and of row groups.
        edges = [rng.choice([5_000, 1 << 17, GROUP_ROWS]) * rng.randint(0, 4) + rng.randint(-1, 1) for _ in range(3)]
        conditions = [
            f"id IN ({', '.join(map(str, edges))})",
            f"id BETWEEN {edges[0]} AND {edges[0] + rng.choice([1, 7_000])}",
            f"customer IN ({customer}, {2 * rng.randrange(ROWS)}, {2 * rng.randrange(ROWS)})",
            f"day = DATE '1971-0{rng.randint(1, 9)}-15'",
            f"customer % 50000 = {2 * rng.randrange(100)}",
            f"weight > (SELECT max(weight) - 0.0001 FROM plain WHERE id < {edges[1]})",
        ]
        where = rng.choice(conditions) + rng.choice(["", "", " AND status = 'lost'", " AND note IS NULL"])
        key = f"{rng.choice(['weight', 'customer', '-id'])} {rng.choice(['ASC', 'DESC'])}"
        order = f"{key} NULLS {rng.choice(['FIRST', 'LAST'])}, id LIMIT {rng.choice([1, 5, 40])}"
        table = rng.choice(["indexed", "indexed", "filtered"])
        bytes_read(f"SELECT * FROM {table} " + rng.choice([f"WHERE {where}"] * 3 + [f"ORDER BY {order}"]))
