"""A shop's star schema, with millions of skewed rows, in every layout that is read in a way of its own.

The sizes are just beyond those at which the optimizations begin with default settings. DuckDB gets the rows from here,
and reads none of the files.
"""

import os
import random
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from pyiceberg.catalog import Catalog

from ...answers.oracle import Oracle
from ...tables import iceberg
from ...tables.small_files import SmallFiles
from ..large_tables import RANGES, Domain, random_column, random_values

SALES, ORDERS, CUSTOMERS, REFUNDS, PRODUCTS, DAYS = 3_000_000, 1_000_000, 900_000, 1_100_000, 3_000, 730
FIRST_DAY = 19_723
# Scans read a file's indexes only for columns that no worker has cached, so lookups get their own copies of `sales`.
COLD_COPIES = 12
# More files than a coordinator lists itself.
SMALL_FILES = SmallFiles(parts=21, files_in_part=480)
WORDS = ["amber", "birch", "coral", "delta", "ember", "fjord", "grove", "heath", "ivory", "jade", "Köln", "", "o neil"]

# For each table, its columns with a sample of their values in order.
Schema = dict[str, list[Domain]]


def write_tables(folder: Path, seed: int, oracle: Oracle) -> tuple[Path, Schema]:
    """Returns the folder for --tables."""
    rng, (catalog, root) = random.Random(seed), iceberg.folder_catalog(folder)
    SMALL_FILES.write(root / "small_files")
    draws = _Draws(np.random.default_rng(seed))
    sales, tables = _sales(draws), _dimensions(draws)
    edges = [Domain(f"c{n}", random_values(rng, type)) for n, type in enumerate(rng.sample(list(RANGES), 3))]
    tables["sales"] = pa.table(
        dict(zip(sales.column_names, sales.columns, strict=True))
        | {domain.name: random_column(rng, domain, SALES) for domain in edges}
    )
    for name, table in tables.items():
        _write_folder(root / name, table, rng)
    for copy in range(COLD_COPIES):
        (root / f"sales_{copy}").mkdir()
        for file in (root / "sales").iterdir():
            os.link(file, root / f"sales_{copy}" / file.name)
    tables["sales_by_region"] = _write_partitions(root / "sales_by_region", sales[: SALES // 2], rng)
    tables["sales_iceberg"] = _write_iceberg(catalog, sales[SALES // 2 :], draws)
    tables["small_files"] = pa.table(list(zip(*SMALL_FILES.rows(), strict=True)), names=["id", "part"])
    for name, table in tables.items():
        oracle.db.from_arrow(table).create(name)
    for copy in range(COLD_COPIES):
        oracle.db.execute(f"CREATE VIEW sales_{copy} AS FROM sales")
    return root, {name: _sample(table, draws, edges) for name, table in tables.items()}


@dataclass(frozen=True)
class _Draws:
    rng: np.random.Generator

    def even(self, rows: int, values: int) -> np.ndarray:
        return self.rng.integers(values, size=rows)

    def skewed(self, rows: int, values: int, hot: float = 0) -> np.ndarray:
        """By a power law, and one value has the share `hot` of the rows besides."""
        ranks = (values * self.rng.random(rows) ** self.rng.uniform(2, 4)).astype(np.int64)
        ranks[self.rng.random(rows) < hot] = 0
        return self.rng.permutation(values)[ranks]

    def with_nulls(self, values: np.ndarray, share: float) -> pa.Array:
        return pa.array(values, mask=self.rng.random(len(values)) < share)

    def labels(self, rows: int, values: int, nulls: float = 0) -> pa.Array:
        texts = [f"{WORDS[n % len(WORDS)]}{n // len(WORDS) or ''}" for n in range(values)]
        return pa.array(texts).take(self.with_nulls(self.skewed(rows, values), nulls))

    def texts(self, prefix: str, numbers: np.ndarray) -> pa.Array:
        return pc.binary_join_element_wise(prefix, pa.array(numbers).cast(pa.string()), "")

    def dates(self, days: np.ndarray, nulls: float = 0) -> pa.Array:
        return self.with_nulls((FIRST_DAY + days).astype(np.int32), nulls).cast(pa.date32())


def _sales(draws: _Draws) -> pa.Table:
    """Stored as they came, so `id`, `order_id`, `day` and `sold_at` rise through the files."""
    rows, ids = SALES, np.arange(SALES)
    seconds = ids * DAYS * 86_400 // rows + draws.even(rows, 7_200)
    days, cents = seconds // 86_400, draws.skewed(rows, 50_000)
    return pa.table(
        {
            "id": ids,
            "order_id": np.sort(draws.even(rows, ORDERS)),
            "reference": draws.rng.permutation(rows) * 1_000_003,
            "customer_id": draws.with_nulls(draws.skewed(rows, CUSTOMERS, hot=0.4), 0.08),
            "product_id": draws.skewed(rows, PRODUCTS + 50).astype(np.int32),
            "region": pa.array(WORDS[:6]).take(draws.skewed(rows, 6)),
            "status": draws.labels(rows, 5, nulls=0.02),
            "store": draws.labels(rows, 400),
            "day": draws.dates(days),
            "shipped": draws.dates(days + draws.skewed(rows, 90), nulls=0.3),
            "sold_at": pa.array((FIRST_DAY * 86_400 + seconds) * 10**6, pa.timestamp("us")),
            "quantity": 1 + draws.skewed(rows, 50),
            "cost": draws.even(rows, 100_000),
            "revenue": draws.with_nulls(draws.skewed(rows, 120_000), draws.rng.choice([0, 0.01])),
            "price": pa.array(cents.astype(np.int32)).cast(pa.decimal128(12, 0)).view(pa.decimal128(12, 2)),
            # Quarters add up exactly in any order.
            "weight": draws.with_nulls(draws.skewed(rows, 4_000) / 4, 0.1),
            "is_gift": draws.with_nulls(draws.even(rows, 9) == 0, 0.05),
            "token": draws.texts("t", draws.even(rows, 10**12)),
            "url": draws.texts("https://shop.example/basket?session=", draws.skewed(rows, 2 * rows)),
        }
    )


def _dimensions(draws: _Draws) -> dict[str, pa.Table]:
    bounds, legs = np.sort(draws.even(201, 120_000)), 300
    columns = {
        "orders": {
            "order_id": np.flatnonzero(draws.even(ORDERS, 20))[: (orders := ORDERS * 9 // 10)],
            "priority": draws.labels(orders, 4, nulls=0.1),
            "promised": draws.dates(np.arange(orders) * DAYS // orders + draws.even(orders, 30)),
            "freight": draws.skewed(orders, 9_000),
        },
        "customers": {
            "customer_id": draws.rng.permutation(CUSTOMERS),
            "name": draws.texts("customer number ", draws.even(CUSTOMERS, 10**9)),
            "city": draws.labels(CUSTOMERS, 2_500, nulls=0.05),
            "segment": draws.labels(CUSTOMERS, 7),
            "credit": draws.with_nulls(draws.skewed(CUSTOMERS, 100_000), 0.2),
        },
        "refunds": {
            "id": draws.even(REFUNDS, SALES),
            "reference": draws.even(REFUNDS, SALES) * 1_000_003,
            "reason": draws.labels(REFUNDS, 12, nulls=0.2),
            "amount": draws.skewed(REFUNDS, 100_000),
        },
        "products": {
            "product_id": np.arange(PRODUCTS, dtype=np.int32),
            "successor": draws.with_nulls(draws.even(PRODUCTS, PRODUCTS).astype(np.int32), 0.5),
            "title": draws.texts("a product with the long title ", draws.even(PRODUCTS, 10**6)),
            "brand": draws.labels(PRODUCTS, 60, nulls=0.03),
            "category": draws.labels(PRODUCTS, 9),
            "list_price": draws.even(PRODUCTS, 100_000),
        },
        "bands": {"band": np.arange(200), "low": bounds[:-1], "high": bounds[1:] + draws.even(200, 300)},
        "routes": {
            "origin": draws.skewed(legs, 40),
            "target": draws.even(legs, 40),
            **{flag: draws.with_nulls(draws.even(legs, 3) > 0, 0.05) for flag in ("is_cold", "is_fast")},
            **{dock: draws.with_nulls(draws.even(legs, 3), 0.5) for dock in ("from_dock", "to_dock")},
            **{firm: draws.labels(legs, 3, nulls=0.5) for firm in ("carrier", "agent")},
        },
    }
    return {name: pa.table(table) for name, table in columns.items()}


def _write_folder(folder: Path, table: pa.Table, rng: random.Random) -> None:
    folder.mkdir(parents=True)
    files, row_group_rows = 1 + len(table) // 400_000, rng.choice([65_536, 100_000, 122_880])
    filters = {name: {"ndv": row_group_rows, "fpp": 0.02} for name in {"token", "reference"} & {*table.column_names}}
    for number in range(files):
        pq.write_table(
            table[len(table) * number // files : len(table) * (number + 1) // files],
            folder / f"{number}.parquet",
            row_group_size=row_group_rows,
            write_page_index=True,
            bloom_filter_options=filters or None,
            store_decimal_as_integer=rng.random() < 0.5,
        )


def _write_partitions(folder: Path, table: pa.Table, rng: random.Random) -> pa.Table:
    for region in sorted(table["region"].unique().to_pylist()):
        _write_folder(folder / f"region={region}", table.filter(pc.field("region") == region).drop(["region"]), rng)
    return table


def _write_iceberg(catalog: Catalog, rows: pa.Table, draws: _Draws) -> pa.Table:
    """Partitioned by region, with deletes of both kinds in some partitions. Returns the rows that are left."""
    properties = {"write.parquet.compression-codec": "snappy", "write.parquet.row-group-limit": "100000"}
    table = catalog.create_table(f"{iceberg.NAMESPACE}.sales_iceberg", rows.schema, properties=properties)
    with table.update_spec() as spec:
        spec.add_identity("region")
    table.append(rows)
    files = sorted(iceberg.data_files(table), key=lambda file: file.partition[0])
    for file in files[:3]:
        positions = np.unique(draws.skewed(file.record_count // 10, file.record_count))
        iceberg.delete_positions(table, file, positions.tolist())
        ids = pq.read_table(file.file_path.removeprefix("file://"), columns=["id"])["id"].take(positions)
        rows = rows.filter(~pc.field("id").isin(ids))
    for file in files[2:4]:
        products, region = np.unique(draws.even(60, PRODUCTS)).tolist(), file.partition[0]
        iceberg.delete_equal(table, {"product_id": products}, [region])
        rows = rows.filter(~((pc.field("region") == region) & pc.field("product_id").isin(products)))
    return rows


def _sample(table: pa.Table, draws: _Draws, edges: list[Domain]) -> list[Domain]:
    """A constant that is drawn from these is as likely to be a hot value as a row is."""
    rows, known = table.take(draws.even(200, len(table))), {domain.name: domain for domain in edges}
    return [
        known.get(name) or Domain(name, rows[name].combine_chunks().drop_null().sort()) for name in rows.column_names
    ]
