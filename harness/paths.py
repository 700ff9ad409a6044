"""Where binaries and generated data live.

The variables start with HARNESS_ because the engine reads every HOLDFAST_ variable as one of its settings.
"""

import fcntl
import os
import shutil
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
CACHE = ROOT / ".cache"
DATA = Path(os.environ.get("HARNESS_DATA", CACHE / "data")).resolve()
BINARY = Path(os.environ.get("HARNESS_BINARY", ROOT / "target/release/holdfast")).resolve()
SABOTAGE_BINARY = Path(os.environ.get("HARNESS_SABOTAGE_BINARY", ROOT / "target/sabotage/release/holdfast")).resolve()


def tool(name: str) -> str:
    """A program that came with a Python package, or else one on the PATH."""
    found = shutil.which(name, path=f"{Path(sys.executable).parent}:{os.environ['PATH']}:/usr/sbin:/sbin")
    if found is None:
        raise FileNotFoundError(f"{name} is not installed: run scripts/install")
    return found


def build_once(folder: Path, build: Callable[[Path], None]) -> Path:
    """Has `build` fill the folder unless it exists. Parallel callers wait for one build and never see half of one."""
    if folder.exists():
        return folder
    folder.parent.mkdir(parents=True, exist_ok=True)
    with open(folder.with_name(f".{folder.name}.lock"), "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not folder.exists():
            partial = folder.with_name(f".{folder.name}.partial")
            shutil.rmtree(partial, ignore_errors=True)
            partial.mkdir()
            build(partial)
            partial.rename(folder)
    return folder


def python_package(requirement: str) -> Path:
    """A folder for PYTHONPATH, with a package whose dependencies must not meet ours. Give it as NAME==VERSION."""

    def build(folder: Path) -> None:
        pip = [sys.executable, "-m", "pip", "install", "--quiet", "--disable-pip-version-check"]
        subprocess.run([*pip, "--root-user-action=ignore", "--target", folder, requirement], check=True)

    name, version = requirement.split("==")
    return build_once(CACHE / f"{name.partition('[')[0]}-{version}", build)
