"""A plugin of pytest that records how long each test takes, and starts the long ones first.

pytest-xdist hands out units of work: the tests of one `xdist_group`, or a single other test. A long unit that starts
last makes all other processes wait for it. tests/durations.txt lists the long units, and `python -m harness.durations`
writes it from the last full run. It only orders the tests, so it may be out of date.
"""

from collections import defaultdict
from pathlib import Path

import pytest

from .paths import CACHE, ROOT

LONG_UNITS = ROOT / "tests/durations.txt"
RECORDS = CACHE / "times"
# Shorter units keep their order, in which neighbours share their module's fixtures.
LONG_SECONDS = 30


def read(file: Path) -> dict[str, float]:
    """Each line has the seconds, and then the name of a test or a unit."""
    lines = (line.split(" ", 1) for line in file.read_text().splitlines())
    return {name: float(seconds) for seconds, name in lines}


def unit(test: str) -> str:
    """Takes a test's id, to which pytest-xdist has appended `@` and its group, if it has one."""
    _, at, group = test.rpartition("@")
    return f"@{group}" if at and "]" not in group else test


class Recorder:
    def __init__(self, file: Path):
        self._file = file
        self._seconds: dict[str, float] = {}

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        self._seconds[report.nodeid] = self._seconds.get(report.nodeid, 0) + report.duration

    def pytest_sessionfinish(self) -> None:
        self._file.parent.mkdir(parents=True, exist_ok=True)
        self._file.write_text("".join(f"{seconds:.2f} {test}\n" for test, seconds in self._seconds.items()))


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--record-times", metavar="NAME", help="write each test's seconds to .cache/times/NAME.txt")


def pytest_configure(config: pytest.Config) -> None:
    if (name := config.getoption("record_times")) and not hasattr(config, "workerinput"):
        config.pluginmanager.register(Recorder(RECORDS / f"{name}.txt"))


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    if hasattr(config, "workerinput"):
        seconds = read(LONG_UNITS)
        items.sort(key=lambda item: -seconds.get(unit(item.nodeid), 0))


if __name__ == "__main__":
    units: defaultdict[str, float] = defaultdict(float)
    for test, taken in read(RECORDS / "main.txt").items():
        units[unit(test)] += taken
    long_units = sorted(((taken, name) for name, taken in units.items() if taken >= LONG_SECONDS), reverse=True)
    LONG_UNITS.write_text("".join(f"{taken:.0f} {name}\n" for taken, name in long_units))
