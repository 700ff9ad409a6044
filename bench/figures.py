"""Percentiles and tables."""

import json
import math
import statistics
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any


def percentile(values: Iterable[float], share: float) -> float:
    """By nearest rank, so that it is a value that was measured, and infinite if too many never finished."""
    ordered = sorted(values)
    return ordered[max(math.ceil(share * len(ordered)) - 1, 0)] if ordered else math.nan


def spread(values: Sequence[float], digits: int = 2) -> str:
    """The median, with the best and the worst run."""
    median = f"{statistics.median(values):.{digits}f}"
    return median if len(values) == 1 else f"{median} ({min(values):.{digits}f} to {max(values):.{digits}f})"


def table(header: Sequence[str], rows: Iterable[Sequence[Any]]) -> str:
    """Markdown that is also easy to read as it is."""
    cells = [header, *([f"{cell:.3f}" if isinstance(cell, float) else str(cell) for cell in row] for row in rows)]
    widths = [max(len(row[column]) for row in cells) for column in range(len(header))]
    cells.insert(1, ["-" * width for width in widths])
    return "\n".join("| " + " | ".join(map(str.ljust, row, widths)) + " |" for row in cells)


def publish(folder: Path, report: Iterable[str], measurements: Any) -> None:
    """Prints the paragraphs of a report, and keeps them beside the raw measurements."""
    text = "\n\n".join(report)
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "report.md").write_text(text + "\n")
    (folder / "measurements.json").write_text(json.dumps(measurements, indent=1))
    print(f"\nKept in {folder}\n\n{text}")
