"""Statements by Trino's protocol that do not wait out an outage."""

import pytest
import requests

from harness.known_issues import scene
from tests.faults.test_outages import ANN, WRITE, new_scene, outcome  # noqa: F401


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/clients-new-coordinator-does-not-wait.md")
def test_a_write_waits_at_a_coordinator_that_has_started_in_an_outage(new_scene):  # noqa: F811
    """Stock clients send a statement again after a 503, so that is a way to wait too."""
    with scene():
        services = new_scene()
        with services.without("ledger"):
            newcomer = services.cluster.add_coordinator()
            answer = requests.post(f"{newcomer.url}/v1/statement", WRITE, headers=ANN, timeout=120)

    assert answer.status_code == 503 or outcome([newcomer], answer.json()) == [[1]]
