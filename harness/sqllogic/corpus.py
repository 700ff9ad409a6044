"""Finds the corpus in its published crate, and reads its records."""

import os
import re
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

CRATE, VERSION = "datafusion-sqllogictest", "55.2.0"
# These need Spark's functions or data that is not in the crate.
LEFT_OUT = {"spark", "tpch"}


@dataclass(frozen=True)
class Record:
    place: str
    is_query: bool
    sql: str


def corpus_files() -> list[Path]:
    def find() -> Path | None:
        home = Path(os.environ.get("CARGO_HOME", Path.home() / ".cargo"))
        return next(home.glob(f"registry/src/*/{CRATE}-{VERSION}/test_files"), None)

    if not find():
        subprocess.run(["cargo", "info", "--quiet", f"{CRATE}@{VERSION}"], cwd="/", check=True, capture_output=True)
    return sorted(path for path in find().rglob("*.slt") if not LEFT_OUT & set(path.parts))


def records(path: Path) -> Iterator[Record]:
    """The statements and queries that DataFusion is expected to run without an error."""
    lines = enumerate([*path.read_text().splitlines(), ""], 1)
    is_for_others = False
    for number, line in lines:
        kind, _, rest = line.partition(" ")
        if kind == "include":
            yield from records(path.parent / rest.strip())
        elif kind in ("onlyif", "skipif"):
            is_for_others = (kind == "onlyif") == (rest.strip() == "postgres")
        elif kind in ("statement", "query"):
            sql, _, _answer = _block(lines).partition("\n----")
            if not is_for_others and not rest.startswith("error"):
                is_query = kind == "query" and bool(re.match(r"(\s|\(|--.*\n)*(select|with|values|from)\b", sql, re.I))
                yield Record(f"{path.name}:{number}", is_query, sql)
            is_for_others = False


def _block(lines: Iterator[tuple[int, str]]) -> str:
    block = []
    for _, line in lines:
        if not line.strip():
            break
        block.append(line)
    return "\n".join(block)
