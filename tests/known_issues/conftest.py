"""Fixtures for the expected failures."""

from collections.abc import Iterator

import pytest

from harness.known_issues import scene


@pytest.hookimpl(wrapper=True)
def pytest_runtest_setup() -> Iterator[None]:
    """pytest would take a fixture's failed assertion for the expected one."""
    with scene():
        return (yield)
