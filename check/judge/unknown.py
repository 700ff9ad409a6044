"""Decides whether the faults of a run can have hidden a write's outcome. Only then is `COMMIT_UNKNOWN` deserved."""

from collections import defaultdict

from check.statements import REST_CATALOG

# A rename whose answer is lost is looked for until 30 s have passed. This leaves some room for clocks that differ.
SEEN_WITHIN_SECONDS = 25
# A coordinator may still be starting for so long after its fault is recorded as over.
START_SECONDS = 15
RESTARTS = ("kill", "notice", "sigterm", "power")


class Causes:
    """Takes what the machines and the catalog's gateway have written down, and the machines that have a coordinator.

    `t0` and `t1` span a statement's life.
    """

    def __init__(self, incidents: list[dict], engines: list[str]):
        faults = [event for event in incidents if event["event"] == "fault"]
        of_owners = [fault for fault in faults if _strikes_an_owner(fault["kind"])]
        restarts = [fault for fault in of_owners if fault["kind"].endswith(RESTARTS)]
        self._restarts_by_coordinator = [
            [fault for fault in restarts if fault["target"] in (engine, f"{engine}/coordinator")] for engine in engines
        ]
        self._of_owners = of_owners
        self._renames: dict[str, list[dict]] = defaultdict(list)
        for event in incidents:
            if event["event"] in ("rename begun", "rename made", "rename struck"):
                self._renames[event["source"]].append(event)

    def restart_every_coordinator(self, t0: float, t1: float) -> bool:
        """One that has kept running can tell the others that the ledger was not restored."""
        restarted = [_any_within(restarts, t0 - START_SECONDS, t1) for restarts in self._restarts_by_coordinator]
        return bool(restarted) and all(restarted)

    def hide_outcome(self, verb: str, values: dict, t0: float, t1: float, taken_over: bool = False) -> bool:
        if not values["table"].startswith(REST_CATALOG):
            return False
        if verb == "rename":
            return self._hide_rename(values, t0, t1, taken_over)
        # Any other statement must have lost its table to a rival. `races_have_an_order` checks that for an insert. A
        # DROP has its receipt even then, unless no coordinator can tell its own start from a restore.
        return "race" in values and (verb == "add" or (verb == "drop" and self.restart_every_coordinator(t0, t1)))

    def _hide_rename(self, values: dict, t0: float, t1: float, taken_over: bool) -> bool:
        """It takes a fault of its own request or owner, or a takeover."""
        source, destination = (f"{values['table']}_{values[end]}" for end in ("name", "other"))
        meanwhile = [event for event in self._renames[source] if t0 <= event["t0"] <= t1]
        events = [event for event in meanwhile if event.get("destination") == destination]
        is_made = any(event["event"] == "rename made" and event["t0"] < t0 + SEEN_WITHIN_SECONDS for event in events)
        # The effect is there to see, unless a rival hides it.
        if is_made and "race" not in values:
            # Only the refusal of a second copy leaves open whose request had it.
            return any(event.get("mishap") == "repeats" for event in events)
        owners = {event["machine"] for event in meanwhile if event["event"] == "rename begun"}
        of_its_owner = [fault for fault in self._of_owners if fault["target"].removesuffix("/coordinator") in owners]
        is_struck = any(event["event"] == "rename struck" for event in events)
        return taken_over or is_struck or _any_within(of_its_owner, t0, t1)


def _strikes_an_owner(kind: str) -> bool:
    who = kind.partition(":")[0]
    return "engine" in who or ("coordinator" in who and " for " not in who)


def _any_within(faults: list[dict], t0: float, t1: float) -> bool:
    return any(fault["t0"] < t1 and t0 < fault["t1"] for fault in faults)
