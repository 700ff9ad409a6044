"""Looks at folders in which nodes are deleting. The methods of `Path` fail if something goes while they look."""

import contextlib
import glob
import sys
from pathlib import Path


def matches(folder: Path, pattern: str) -> list[Path]:
    """Like `Path.glob`."""
    return [folder / name for name in glob.glob(pattern, root_dir=folder, recursive=True, include_hidden=True)]


def let_globs_pass_over_missing_folders() -> None:
    """Makes `Path.glob` and `Path.rglob` do so, as they do from Python 3.13. A store removes emptied folders."""
    if sys.version_info >= (3, 13):
        return
    scandir = vars(Path)["_scandir"]

    def scan_if_there(folder: Path) -> object:
        try:
            return scandir(folder)
        except FileNotFoundError:
            return contextlib.nullcontext([])

    setattr(Path, "_scandir", scan_if_there)  # noqa: B010


def file_sizes(folder: Path) -> dict[Path, int]:
    """Of the files at any depth."""
    sizes = {}
    for path in matches(folder, "**"):
        with contextlib.suppress(FileNotFoundError):
            if path.is_file():
                sizes[path] = path.stat().st_size
    return sizes
