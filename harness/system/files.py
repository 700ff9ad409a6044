"""Looks at folders in which nodes are deleting. The methods of `Path` fail if something goes while they look."""

import contextlib
import glob
from pathlib import Path


def matches(folder: Path, pattern: str) -> list[Path]:
    """Like `Path.glob`."""
    return [folder / name for name in glob.glob(pattern, root_dir=folder, recursive=True, include_hidden=True)]


def file_sizes(folder: Path) -> dict[Path, int]:
    """Of the files at any depth."""
    sizes = {}
    for path in matches(folder, "**"):
        with contextlib.suppress(FileNotFoundError):
            if path.is_file():
                sizes[path] = path.stat().st_size
    return sizes
