"""Restricted readers are refused, though no name has changed its meaning."""

import pytest

from harness.known_issues import scene
from tests.test_rebuilds_and_filters import NARROW, WIDE, start  # noqa: F401

BUG = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/security-false-alarms-of-rebuilds.md")


@BUG
def test_taking_a_new_column_back_ends_its_false_alarm(start):  # noqa: F811
    read_after = start()
    with scene():
        assert read_after(f"CREATE TABLE people AS {NARROW}") == [(1,)]
    assert read_after(*(f"CREATE OR REPLACE TABLE people AS {it}" for it in (WIDE, NARROW))) == [(1,)]
