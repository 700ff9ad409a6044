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


def rows(file: Path) -> list[list[str]]:
    return [line.split("\t") for line in file.read_text().splitlines()]


def unit(item: pytest.Item) -> str:
    groups = sorted({mark.args[0] for mark in item.iter_markers("xdist_group")})
    return f"group {'_'.join(groups)}" if groups else item.nodeid


class Recorder:
    """Writes a line for each test, with its seconds, its id and its unit."""

    def __init__(self, file: Path):
        self._file = file
        self._seconds: defaultdict[str, float] = defaultdict(float)

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        # The report of a process that has crashed has no properties.
        name = dict(report.user_properties).get("unit", report.nodeid)
        self._seconds[f"{report.nodeid}\t{name}"] += report.duration

    def pytest_sessionfinish(self) -> None:
        self._file.parent.mkdir(parents=True, exist_ok=True)
        self._file.write_text("".join(f"{seconds:.2f}\t{test}\n" for test, seconds in self._seconds.items()))


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--record-times", metavar="NAME", help="write each test's seconds to .cache/times/NAME.txt")


def pytest_configure(config: pytest.Config) -> None:
    if (name := config.getoption("record_times")) and not hasattr(config, "workerinput"):
        config.pluginmanager.register(Recorder(RECORDS / f"{name}.txt"))


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    for item in items:
        item.user_properties.append(("unit", unit(item)))
    if hasattr(config, "workerinput"):
        seconds = {name: int(taken) for taken, name in rows(LONG_UNITS)}
        items.sort(key=lambda item: -seconds.get(unit(item), 0))


if __name__ == "__main__":
    units: defaultdict[str, float] = defaultdict(float)
    for taken, _, name in rows(RECORDS / "python.txt"):
        units[name] += float(taken)
    long_units = sorted(((total, name) for name, total in units.items() if total >= LONG_SECONDS), reverse=True)
    LONG_UNITS.write_text("".join(f"{total:.0f}\t{name}\n" for total, name in long_units))
