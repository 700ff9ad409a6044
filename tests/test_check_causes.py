"""The independent check accepts `COMMIT_UNKNOWN` only where a fault can have caused it."""

import pytest

from check.judge.unknown import Causes

RENAME = {"table": "restmoved", "name": "x", "other": "y"}
LIFETIME = 100, 140
ENGINES = ["engine0", "engine1"]


def fault(kind, t0=99, target="engine0/coordinator"):
    return {"event": "fault", "kind": kind, "target": target, "t0": t0, "t1": t0 + 3}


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
        ([request("begun", machine="engine0"), fault("coordinator: kill")], True),
        ([request("begun", machine="engine0"), fault("engine machine: cut", target="engine0")], True),
        ([request("begun", machine="engine1"), fault("coordinator: kill")], False),
        (
            [request("begun", machine="engine0"), fault("coordinator and workers: kill", target="engine0/worker0")],
            False,
        ),
        ([request("begun", machine="engine0"), fault("etcd member: kill", target="ledger0/etcd")], False),
        ([request("struck", 50, mishap="lost requests")], False),
    ],
)
def test_an_unknown_rename_needs_a_fault_and_an_effect_that_cannot_be_seen(incidents, is_deserved):
    assert Causes(incidents, ENGINES).hide_outcome("rename", RENAME, *LIFETIME) == is_deserved


def test_a_takeover_excuses_an_unknown_rename_unless_its_effect_can_be_seen():
    assert Causes([], ENGINES).hide_outcome("rename", RENAME, *LIFETIME, taken_over=True)
    assert not Causes([request("made")], ENGINES).hide_outcome("rename", RENAME, *LIFETIME, taken_over=True)


@pytest.mark.parametrize(
    ("second_fault", "is_deserved"),
    [
        (fault("coordinator: kill", 120), False),
        (fault("coordinator: kill", 50, "engine1/coordinator"), False),
        (fault("coordinator: freeze", 120, "engine1/coordinator"), False),
        (fault("coordinator and workers: kill", 120, "engine1/worker0"), False),
        (fault("coordinator: notice", 120, "engine1/coordinator"), True),
        (fault("engine machine: power", 120, "engine1"), True),
    ],
)
def test_restarts_excuse_nothing_while_one_coordinator_keeps_running(second_fault, is_deserved):
    causes = Causes([fault("coordinator: kill"), second_fault], ENGINES)
    assert causes.hide_outcome("drop", RENAME | {"race": True}, *LIFETIME) == is_deserved


def test_an_unknown_drop_needs_a_rival_and_a_restart():
    restart, freeze = (
        Causes([fault(f"coordinator: {action}", target=f"{engine}/coordinator") for engine in ENGINES], ENGINES)
        for action in ("kill", "freeze")
    )
    race = RENAME | {"race": True}
    assert restart.hide_outcome("drop", race, *LIFETIME)
    assert not restart.hide_outcome("drop", RENAME, *LIFETIME)
    assert not freeze.hide_outcome("drop", race, *LIFETIME)
    assert not restart.hide_outcome("drop", race | {"table": "racer_0"}, *LIFETIME)
