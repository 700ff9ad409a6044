"""TPC-H in the layouts that a lake has. In neither do the rows lie in the order of a join key.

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

from harness.paths import DATA, build_once, tool

LAYOUTS = ("random", "lake")
KEYS = {
    "lineitem": "l_orderkey, l_linenumber",
    "orders": "o_orderkey",
    "partsupp": "ps_partkey, ps_suppkey",
    "customer": "c_custkey",
    "part": "p_partkey",
    "supplier": "s_suppkey",
    "nation": "n_nationkey",
    "region": "r_regionkey",
}
DATES = {"lineitem": ("l_shipdate", 2527), "orders": ("o_orderdate", 2406)}  # With the days that they span.
# For files of about 250 MB.
FILES_PER_SCALE = {"lineitem": 0.96, "orders": 0.32, "partsupp": 0.16, "customer": 0.08, "part": 0.04}
FORMAT = "FORMAT parquet, COMPRESSION snappy, ROW_GROUP_SIZE 1000000"


@dataclass(frozen=True)
class Tables:
    scale: float
    layout: str

    @property
    def name(self) -> str:
        return f"tpch-sf{self.scale:g}-{self.layout}"

    def files(self, table: str) -> int:
        return max(1, round(self.scale * FILES_PER_SCALE.get(table, 0)))

    def pieces(self) -> list[tuple[str, int]]:
        """Each is a part for the generator to make, and also a file of the finished table."""
        return [(table, number) for table in KEYS for number in range(self.files(table))]

    def deal(self, table: str, part: int, buckets: int, folder: Path) -> None:
        """Leaves the rows for the file `n` in `folder`/bucket={n % buckets}/."""
        with tempfile.TemporaryDirectory(dir=folder.parent) as made:
            options = [f"-s{self.scale:g}", f"-T{table}", f"--parts={self.files(table)}", f"--part={part + 1}"]
            subprocess.run([tool("tpcgen-cli"), "tpch", "parquet", *options, f"-o{made}", "-q"], check=True)
            rows = f"SELECT *, {self._file_of(table)} % {buckets} AS bucket FROM '{made}/**/*.parquet'"
            _run(f"COPY ({rows}) TO '{folder}' (FORMAT parquet, PARTITION_BY bucket)")

    def gather(self, table: str, number: int, buckets: str, file: Path) -> None:
        """`buckets` is a pattern of files that hold all of its rows."""
        order = [DATES[table][0]] if self._is_by_date(table) else []
        order.append(f"hash({KEYS[table]}, 2)")
        rows = f"FROM read_parquet('{buckets}', hive_partitioning = false) WHERE {self._file_of(table)} = {number}"
        _run(f"COPY ({rows} ORDER BY {', '.join(order)}) TO '{file}' ({FORMAT})")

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
        return self.layout == "lake" and table in DATES

    def _file_of(self, table: str) -> str:
        if not self._is_by_date(table):
            return f"(hash({KEYS[table]}) % {self.files(table)})"
        column, days = DATES[table]
        return f"(({column} - DATE '1992-01-01') * {self.files(table)} // {days})"


def _run(sql: str) -> None:
    with duckdb.connect(config={"threads": 2}) as db:
        db.execute(f"SET enable_progress_bar = false; {sql}")
