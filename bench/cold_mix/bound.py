"""The least p95 that any engine could give the dashboards, if it fetched no byte twice."""

import functools
import math
import re
from pathlib import Path

import pyarrow.parquet as pq

from ..load import Arrival

# A file, a row group and a column, and the bytes that it is stored in.
Chunk = tuple[Path, int, str, int]


def chunks_needed(folder: Path, sql: str) -> set[Chunk]:
    """The columns that the text names, of the row groups that its days cannot rule out."""
    words, (first, end), needed = set(re.findall(r"\w+", sql)), re.findall(r"DATE '(.*?)'", sql), set()
    for table in re.findall(r"(?:FROM|JOIN) (\w+)", sql):
        for days, chunks in _row_groups(folder / table):
            if days is None or (days[0] < end and first <= days[1]):
                needed.update(chunk for chunk in chunks if chunk[2] in words)
    return needed


def size(chunks: set[Chunk]) -> int:
    return sum(chunk[3] for chunk in chunks)


def least_p95(dashboards: list[tuple[Arrival, set[Chunk]]], bytes_per_s: float) -> float:
    """The largest twentieth may be late. Of the rest, whichever arrive within some span have their distinct bytes
    fetched between its start and that long after its end."""
    in_time = sorted(dashboards, key=lambda it: size(it[1]))[: math.ceil(0.95 * len(dashboards))]
    in_time.sort(key=lambda it: it[0].at)
    least = 0.0
    for start, (first, _) in enumerate(in_time):
        fetched, total = set(), 0
        for last, chunks in in_time[start:]:
            total += size(chunks - fetched)
            fetched |= chunks
            least = max(least, total / bytes_per_s - (last.at - first.at))
    return least


@functools.cache
def _row_groups(table: Path) -> list[tuple[tuple[str, str] | None, list[Chunk]]]:
    found = []
    for file in table.glob("*.parquet"):
        footer = pq.read_metadata(file)
        for index in range(footer.num_row_groups):
            columns = {it.path_in_schema: it for it in map(footer.row_group(index).column, range(footer.num_columns))}
            dates = columns["ship_date"].statistics if "ship_date" in columns else None
            chunks = [(file, index, name, it.total_compressed_size) for name, it in columns.items()]
            found.append((dates and (str(dates.min), str(dates.max)), chunks))
    return found
