"""The tables and queries of the suites "tpch" and "tpcds". Both are made on first use, from packages."""

import itertools
import subprocess
import sys
import tempfile
from pathlib import Path

import pyarrow.parquet as pq

from ..paths import DATA, build_once, tool

QUERY_NAMES = {suite: [f"q{n:02}" for n in range(1, count + 1)] for suite, count in (("tpch", 22), ("tpcds", 99))}
# These compute with a quotient of decimals, which Trino rounds and DuckDB does not, so DuckDB cannot judge them.
ROUNDING_QUERIES = {"tpch": [], "tpcds": ["q53", "q58", "q61", "q66", "q78", "q83"]}

# DuckDB's extensions carry the query texts. Each loads only into its own release, which is older than our oracle.
_QUERY_PACKAGES = [f"{name}==1.5.5" for name in ("duckdb", "duckdb-extension-tpch", "duckdb-extension-tpcds")]
_EXPORT_QUERIES = """
import duckdb, pathlib, sys
for suite in ("tpch", "tpcds"):
    duckdb.execute(f"LOAD '{next(pathlib.Path().rglob(f'{suite}.duckdb_extension')).resolve()}'")
    folder = pathlib.Path(sys.argv[1], suite)
    folder.mkdir()
    for number, sql in duckdb.execute(f"FROM {suite}_queries()").fetchall():
        (folder / f"q{number:02}.sql").write_text(sql)
"""


def queries(suite: str) -> dict[str, str]:
    def build(folder: Path) -> None:
        with tempfile.TemporaryDirectory() as packages:
            install = ["pip", "install", "--quiet", "--disable-pip-version-check", "--root-user-action=ignore"]
            subprocess.run([sys.executable, "-m", *install, "--target", packages, *_QUERY_PACKAGES], check=True)
            subprocess.run([sys.executable, "-c", _EXPORT_QUERIES, folder], cwd=packages, check=True)

    folder = build_once(DATA / "queries", build) / suite
    return {name: (folder / f"{name}.sql").read_text().strip().removesuffix(";") for name in QUERY_NAMES[suite]}


def tables(suite: str, scale: float) -> Path:
    """As the generator writes them. Its seeds are fixed by the specifications."""

    def build(folder: Path) -> None:
        parts = 8 if scale < 10 else max(16, round(scale * 1.6))
        options = ["--quiet", f"--scale-factor={scale:g}", f"--parts={parts}", f"--output-dir={folder}"]
        subprocess.run([tool("tpcgen-cli"), suite, "parquet", *options], check=True)

    return build_once(DATA / f"{suite}-sf{scale:g}", build)


def scattered_tables(suite: str, scale: float, files: int = 12) -> Path:
    """The same rows with every table, however small, in many files of uneven size and several row groups each."""

    def build(folder: Path) -> None:
        for source in tables(suite, scale).iterdir():
            table = pq.read_table(source)
            cuts = sorted({round(len(table) * (n / files) ** 1.5) for n in range(files + 1)})
            (folder / source.name).mkdir()
            for number, (start, stop) in enumerate(itertools.pairwise(cuts)):
                part = table.slice(start, stop - start)
                group_rows = max(len(table) // (3 * files), 1000)
                pq.write_table(part, folder / source.name / f"{number:02}.parquet", row_group_size=group_rows)

    return build_once(DATA / f"{suite}-sf{scale:g}-scattered", build)
