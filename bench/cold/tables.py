"""TPC-H and TPC-DS in the layouts that a lake has. In neither do the rows lie in the order of a join key.

`random` has no order at all, so nothing is pruned. `lake` has its facts by date. Both take two steps, which any number
of machines can share: `deal` generates rows and cuts them into one bucket for each file, and `gather` sorts a file's
buckets into that file.
"""

import shutil
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import duckdb
import pyarrow.parquet as pq

from harness.paths import DATA, build_once, tool

LAYOUTS = ("random", "lake")
ROW_GROUP_ROWS = 1_000_000


@dataclass(frozen=True)
class Table:
    # What tells its rows apart.
    keys: str = "*COLUMNS(*)"
    # For files of about 250 MB.
    files_per_scale: float = 0
    # Of a fact: its date, the first of them, and the days that they span.
    date: tuple[str, str, int] | None = None


_FIRST_ORDER, _FIRST_SALE = "DATE '1992-01-01'", "2450815"
_DIMENSIONS = """call_center catalog_page customer customer_address customer_demographics date_dim
household_demographics income_band item promotion reason ship_mode store time_dim warehouse web_page web_site"""
SUITES = {
    "tpch": {
        "lineitem": Table("l_orderkey, l_linenumber", 0.96, ("l_shipdate", _FIRST_ORDER, 2527)),
        "orders": Table("o_orderkey", 0.32, ("o_orderdate", _FIRST_ORDER, 2406)),
        "partsupp": Table("ps_partkey, ps_suppkey", 0.16),
        "customer": Table("c_custkey", 0.08),
        "part": Table("p_partkey", 0.04),
        "supplier": Table("s_suppkey"),
        "nation": Table("n_nationkey"),
        "region": Table("r_regionkey"),
    },
    "tpcds": {
        "store_sales": Table("ss_ticket_number, ss_item_sk", 0.6, ("ss_sold_date_sk", _FIRST_SALE, 1828)),
        "catalog_sales": Table("cs_order_number, cs_item_sk", 0.5, ("cs_sold_date_sk", _FIRST_SALE, 1840)),
        "web_sales": Table("ws_order_number, ws_item_sk", 0.25, ("ws_sold_date_sk", _FIRST_SALE, 1828)),
        "store_returns": Table("sr_ticket_number, sr_item_sk", 0.08, ("sr_returned_date_sk", _FIRST_SALE, 2008)),
        "catalog_returns": Table("cr_order_number, cr_item_sk", 0.05, ("cr_returned_date_sk", _FIRST_SALE, 2110)),
        "web_returns": Table("wr_order_number, wr_item_sk", 0.03, ("wr_returned_date_sk", _FIRST_SALE, 2188)),
        "inventory": Table("inv_date_sk, inv_item_sk, inv_warehouse_sk", 0.06, ("inv_date_sk", _FIRST_SALE, 1821)),
    }
    | dict.fromkeys(_DIMENSIONS.split(), Table()),
}


@dataclass(frozen=True)
class Tables:
    scale: float
    layout: str
    suite: str = "tpch"

    @property
    def name(self) -> str:
        return f"{self.suite}-sf{self.scale:g}-{self.layout}"

    @property
    def all(self) -> dict[str, Table]:
        return SUITES[self.suite]

    def files(self, table: str) -> int:
        return max(1, round(self.scale * self.all[table].files_per_scale))

    def pieces(self) -> list[tuple[str, int]]:
        """Each is a part for the generator to make, and also a file of the finished table."""
        return [(table, number) for table in self.all for number in range(self.files(table))]

    def deal(self, table: str, part: int, buckets: int, folder: Path) -> None:
        """Leaves the rows for the file `n` in `folder`/bucket={n % buckets}/."""
        with tempfile.TemporaryDirectory(dir=folder.parent) as made:
            options = [f"-s{self.scale:g}", f"-T{table}", f"--parts={self.files(table)}", f"--part={part + 1}"]
            subprocess.run([tool("tpcgen-cli"), self.suite, "parquet", *options, f"-o{made}", "-q"], check=True)
            # The generator puts all of a small table in its first part.
            if any(Path(made).rglob("*.parquet")):
                rows = f"SELECT *, {self._file_of(table)} % {buckets} AS bucket FROM '{made}/**/*.parquet'"
                _run(f"COPY ({rows}) TO '{folder}' (FORMAT parquet, PARTITION_BY bucket)")

    def gather(self, table: str, number: int, buckets: str, file: Path) -> None:
        """`buckets` is a pattern of files that hold all of its rows."""
        order = [self.all[table].date[0]] if self._is_by_date(table) else []
        order.append(f"hash({self.all[table].keys}, 2)")
        rows = f"FROM read_parquet('{buckets}', hive_partitioning = false) WHERE {self._file_of(table)} = {number}"
        format = f"FORMAT parquet, COMPRESSION snappy, ROW_GROUP_SIZE {ROW_GROUP_ROWS}"
        _run(f"COPY ({rows} ORDER BY {', '.join(order)}) TO '{file}' ({format})")
        if self.suite == "tpcds":
            _add_page_indexes(file)

    def on_this_machine(self) -> Path:
        def build(folder: Path) -> None:
            def deal(table: str, part: int) -> None:
                self.deal(table, part, self.files(table), folder / "dealt" / f"{table}-{part}")

            def gather(table: str, number: int) -> None:
                (folder / table).mkdir(exist_ok=True)
                buckets = f"{folder}/dealt/{table}-*/bucket={number}/*"
                self.gather(table, number, buckets, folder / table / f"{number:04}.parquet")

            (folder / "dealt").mkdir()
            with ThreadPoolExecutor(4) as pool:
                for step in (deal, gather):
                    list(pool.map(step, *zip(*self.pieces(), strict=True)))
            shutil.rmtree(folder / "dealt")

        return build_once(DATA / self.name, build)

    def _is_by_date(self, table: str) -> bool:
        return self.layout == "lake" and self.all[table].date is not None

    def _file_of(self, table: str) -> str:
        if not self._is_by_date(table):
            return f"(hash({self.all[table].keys}) % {self.files(table)})"
        (column, first, days), files = self.all[table].date, self.files(table)
        # `least` passes over a NULL, so rows without a date go to the last file.
        return f"least(({column} - {first}) * {files} // {days}, {files - 1})"


def _add_page_indexes(file: Path) -> None:
    """As Spark writes them, for pages of 20,000 rows. DuckDB writes none."""
    options = {"write_page_index": True, "max_rows_per_page": 20_000, "store_decimal_as_integer": True}
    pq.write_table(pq.read_table(file), file, row_group_size=ROW_GROUP_ROWS, **options)


def _run(sql: str) -> None:
    with duckdb.connect(config={"threads": 2}) as db:
        db.execute(f"SET enable_progress_bar = false; {sql}")
