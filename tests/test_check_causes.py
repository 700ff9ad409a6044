"""The independent check accepts `COMMIT_UNKNOWN` only where a fault can have caused it."""

import pytest

from check.judge.unknown import Causes

RENAME = {"table": "restmoved", "name": "x", "other": "y"}
LIFETIME = 100, 140


def fault(kind, t0=99):
    return {"event": "fault", "kind": kind, "t0": t0, "t1": t0 + 3}


def request(event, t0=101, source="restmoved_x", **rest):
    return {"event": f"rename {event}", "t0": t0, "source": source, "destination": "restmoved_y", **rest}


@pytest.mark.parametrize(
    ("incidents", "is_deserved"),
    [
        ([], False),
        ([fault("worker: kill"), fault("catalog: lost requests"), fault("store for one coordinator: stall")], False),
        ([fault("coordinator: kill", 50), fault("coordinator: kill", 150)], False),
        ([request("struck", source="restmoved_z0", mishap="lost requests")], False),
        ([request("struck", mishap="lost answers"), request("made"), fault("coordinator: kill")], False),
        ([request("struck", mishap="lost requests")], True),
        ([request("struck", mishap="stall"), request("made", 135)], True),
        ([fault("coordinator: kill")], True),
    ],
)
def test_an_unknown_rename_needs_a_fault_and_an_effect_that_cannot_be_seen(incidents, is_deserved):
    assert Causes(incidents).hide_outcome("rename", RENAME, *LIFETIME) == is_deserved


def test_an_unknown_drop_needs_a_rival_and_a_restart():
    restart, freeze = Causes([fault("all coordinators: kill")]), Causes([fault("coordinator: freeze")])
    race = RENAME | {"race": True}
    assert restart.hide_outcome("drop", race, *LIFETIME)
    assert not restart.hide_outcome("drop", RENAME, *LIFETIME)
    assert not freeze.hide_outcome("drop", race, *LIFETIME)
    assert not restart.hide_outcome("drop", race | {"table": "racer_0"}, *LIFETIME)
