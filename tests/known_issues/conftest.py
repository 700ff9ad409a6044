"""Fixtures for the expected failures."""

from collections.abc import Iterator

import pytest

from harness.known_issues import scene
from harness.services.s3 import s3_env


@pytest.hookimpl(wrapper=True)
def pytest_runtest_setup() -> Iterator[None]:
    """pytest would take a fixture's failed assertion for the expected one."""
    with scene():
        return (yield)


@pytest.fixture(autouse=True)
def no_cloud(monkeypatch: pytest.MonkeyPatch) -> None:
    """A node that is given no S3 service has made-up keys, and an endpoint at which nobody listens."""
    for name, value in s3_env("http://127.0.0.1:9").items():
        monkeypatch.setenv(name, value)
