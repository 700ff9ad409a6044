"""Checkers of the run as a whole: the cluster came through it, and it was hard enough to mean something."""

from collections import Counter
from collections.abc import Iterator

from check import changes, extremes
from check.cluster.schedule import BASIC_LANES, lanes
from check.judge.history import History, Story, Table, stories_of
from check.plan import GUEST, SIEGES
from check.queries import NAMED_TWICE

# The least that a run must show for each of its minutes.
LEAST_A_MINUTE = {
    "faults of the basic lanes": 10,
    "faults that damaged spill files": 1,
    "complete": 100,
    "complete on several workers": 10,
    "complete in several pages": 40,
    "complete through Trino's protocol": 10,
    "complete on a changing table": 8,
    "complete and not repeatable": 20,
    "complete and naming something unrepeatable twice": 15,
    "complete with a reused result": 1,
    "complete after tasks were run again": 10,
    # Neither this nor the last tells a task that a fault struck from one that an idle worker took from a busy one.
    "complete after work was wasted": 10,
    "complete after a loss was made up for": 10,
    "complete after a takeover": 2,
    "cancelled": 2,
    "requests that met a fault": 10,
    "writes complete": 15,
    "writes complete through Trino's protocol": 1,
    "writes complete after a loss or a takeover": 1,
    "snapshots read by another engine": 15,
    "reads of written tables": 8,
    "changes of names": 1,
    "statements denied": 1,
    "changes of rows complete": 3,
    "reads of changed rows": 3,
    "complete behind a mask": 2,
    "reads of a user's history": 1,
    "due in the history": 100,
}
# These are too rare to be sure of in a run of less than ten minutes.
LONG_MINUTES = 10
LEAST_A_MINUTE_IF_LONG = {
    "changes of rows complete after a loss or a takeover": 1,
    "compactions committed": 1,
    "snapshots expired": 5,
    "snapshots of automatic upkeep": 0.2,
    "snapshots that automatic upkeep expired": 1,
    "reads that waited through an outage": 0.1,
    "reads of changing tables that reused work": 5,
    "reads of changing tables that reused a whole result": 1,
}
LEAST_A_FULL_MINUTE = {
    "complete on text": 5,
    "exports complete": 3,
    "changes of rows beside automatic upkeep": 2,
    "checks of readiness answered": 100,
}
LEAST_A_HARSH_MINUTE = LEAST_A_MINUTE | {
    "writes complete through REST": 15,
    "changes of names through REST": 1,
    "commits that the gateway turned away": 1,
    "statements that lost a race for a table": 3,
    "complete after a pause": 10,
    "complete after a pause and a takeover": 1,
    "complete close to a limit": 10,
    "complete close to a limit, after tasks were run again": 2,
    "ended by a limit on scans or results": 2,
    "hostile statements refused": 2,
    "queries of a flood accepted": 5,
    "connections held by the attacker": 200,
}
# The least that a run of any length must show.
LEAST = {"archived ids sent again": 50, "archived pages read": 50}
LEAST_IF_HARSH = LEAST | {
    "sieges": SIEGES,
    "audit logs read during a siege": SIEGES,
    "most changes of one table at once": 20,
    "truncations": 3,
    "rollbacks": 3,
    "changes of columns": 3,
    "removals of orphans": 3,
}
# Of the queries that have an answer and that their user wanted to see.
LEAST_SHARE_COMPLETE = 0.9
# As long as a query may take.
LATEST_VISIT_SECONDS = 180


def _lane(fault: dict) -> str:
    return fault["id"].rpartition("-")[0]


def _has_many_answers(story: Story) -> bool:
    template = story.template
    return bool(template.oracle) and template not in NAMED_TWICE and not template.time_zone


def counts(history: History) -> dict[str, int]:
    stories = history.stories
    complete = [story for story in stories if story.outcome == "complete"]
    requests = [request for story in stories for request in story.requests]
    boots = [event["machine"] for event in history.incidents if event["event"] == "boot"]
    rerun = [story for story in complete if story.most("tasks_rerun")]
    return {
        "queries": len(stories),
        "requests": len(requests),
        "requests that met a fault": sum(
            r["code"] == 503 or (r["code"] == 0 and "wait" not in r) for r in requests if not r.get("spoilt")
        ),
        "submissions refused with 429": sum(r["code"] == 429 for r in requests),
        "reads of damaged pages that were refused": sum(r["code"] >= 400 for r in requests if r.get("spoilt")),
        "faults": len(history.faults),
        "faults of the basic lanes": sum(_lane(fault) in BASIC_LANES for fault in history.faults),
        "faults that damaged spill files": sum(fault["kind"] == "spill files: damaged" for fault in history.faults),
        "boots after a power loss": len(boots) - len(set(boots)),
        "commits": sum(map(len, history.commits.values())),
        "complete": len(complete),
        "complete on several workers": sum(
            any(len(request["body"]["stats"]["workers"]) > 1 for request in story.statuses) for story in complete
        ),
        "complete in several pages": sum(len(story.pages) > 1 for story in complete),
        "complete through Trino's protocol": sum(story.about["habit"] == "trino" for story in complete),
        "complete on a changing table": sum(story.template.rule == "snapshot" for story in complete),
        "complete and not repeatable": sum(map(_has_many_answers, complete)),
        "complete and naming something unrepeatable twice": sum(story.template in NAMED_TWICE for story in complete),
        "complete with a reused result": sum(story.most("reused_result") for story in complete),
        "complete with reused partial aggregates": sum(
            story.most("reused_bytes") > 0 and not story.most("reused_result") for story in complete
        ),
        "complete after tasks were run again": len(rerun),
        "complete after work was wasted": sum(story.most("wasted_ms") > 0 for story in rerun),
        "complete after a loss was made up for": sum(story.most("recovery_attempts") > 0 for story in complete),
        "complete and not repeatable, after tasks were run again": sum(map(_has_many_answers, rerun)),
        "complete and naming it twice, after tasks were run again": sum(s.template in NAMED_TWICE for s in rerun),
        "complete in a time zone, after a takeover": sum(
            bool(story.template.time_zone and story.most("takeovers")) for story in complete
        ),
        "complete after a takeover": sum(story.most("takeovers") > 0 for story in complete),
        "cancelled": sum(story.outcome == "cancelled" for story in stories),
        "failed": sum(story.outcome == "failed" for story in stories),
        "seen to expire": sum(any(request["code"] == 410 for request in story.requests) for story in stories),
        "seconds by which a visit was late, at most": round(history.latest_visit),
        "in the audit log": sum(bool(story.audit_lines) for story in history.all_stories),
        **_counts_of_writes(history),
        **_counts_of_changes(history),
        **(_counts_of_a_full_run(history) if history.is_full else {}),
        **(_counts_of_a_harsh_run(history) if history.run["harsh"] else {}),
    }


def _counts_of_a_full_run(history: History) -> dict[str, int]:
    def complete(stories: list[Story]) -> list[Story]:
        return [story for story in stories if story.outcome == "complete"]

    exports = complete(stories_of(history.places))
    snapshots = [snapshot for table in history.kept for snapshot in table.snapshots]
    probes = Counter(probe["code"] for probes in history.probes.values() for probe in probes)
    return {
        "complete on text": len(complete(history.text_stories)),
        "exports complete": len(exports),
        "exports complete after a loss or a takeover": sum(
            story.most("recovery_attempts") + story.most("takeovers") > 0 for story in exports
        ),
        "changes of rows beside automatic upkeep": sum(
            story.template in changes.CHANGES for story in complete(stories_of(history.kept))
        ),
        "snapshots of automatic upkeep": sum(
            fence["query"].startswith(changes.JOB) for snapshot in snapshots for fence in snapshot["fences"]
        ),
        "snapshots that automatic upkeep expired": sum(snapshot["rows"] is None for snapshot in snapshots),
        "checks of readiness answered": probes[200] + probes[503],
        "checks of readiness that failed": probes[503],
        "reads that waited through an outage": sum(
            story.is_held_read and bool(story.ending) for story in history.stories
        ),
    }


def _counts_of_a_harsh_run(history: History) -> dict[str, int]:
    stories = history.extreme_stories
    writes = [story for story in history.rest_stories if story.template.verb and story.outcome == "complete"]
    complete = [story for story in stories if story.outcome == "complete"]
    paused = [story for story in complete if any(r["body"]["waiting_for"] == "reader" for r in story.statuses)]
    close = [story for story in complete if story.template.name.startswith("within its")]
    made = Counter(story.template.name for story in history.account_stories if story.outcome == "complete")
    return {
        "most changes of one table at once": max(map(_most_changes_at_once, history.accounts), default=0),
        "truncations": made[changes.TRUNCATE.name],
        "rollbacks": made[changes.ROLLBACK.name],
        "changes of columns": sum(made[f"{verb} column"] for verb in ("add", "rename", "drop")),
        "removals of orphans": made[changes.REMOVE_ORPHANS.name],
        "writes complete through REST": len(writes),
        "changes of names through REST": sum("name" in story.about["values"] for story in writes),
        "commits that the gateway turned away": sum(story.turned_away for story in history.rest_stories),
        "statements that lost a race for a table": sum(
            story.outcome == "failed" for table in history.tables if table.is_race for story in table.writes
        ),
        "complete after a pause": len(paused),
        "complete after a pause and a takeover": sum(story.most("takeovers") > 0 for story in paused),
        "complete close to a limit": len(close),
        "complete close to a limit, after tasks were run again": sum(story.most("tasks_rerun") > 0 for story in close),
        "ended by a limit on scans or results": sum(
            story.template.name.startswith("beyond its") and story.outcome == "failed" for story in stories
        ),
        "hostile statements refused": sum(
            story.template in extremes.TOO_MUCH and story.error in story.template.errors for story in stories
        ),
        "queries of a flood accepted": sum(
            story.template is extremes.FLOOD and bool(story.ending) for story in stories
        ),
        "connections held by the attacker": sum(e["connections"] for e in history.incidents if e["event"] == "held"),
        "sieges": len(history.sieges),
        "audit logs read during a siege": len(history.audits),
        "most megabytes of a worker": max((e["bytes"] >> 20 for e in history.incidents if "bytes" in e), default=0),
    }


def _most_changes_at_once(table: Table) -> int:
    """Of those whose clients waited for them. When the others ended is not known."""
    awaited = [story for story in table.writes if story.ending and "audit" not in story.ending]
    spans = [(story.submitted_at, story.ended_by) for story in awaited]
    return max((sum(t0 <= moment < t1 for t0, t1 in spans) for moment, _ in spans), default=0)


def _counts_of_writes(history: History) -> dict[str, int]:
    stories = history.warehouse_stories
    writes = [story for story in stories if story.template.verb]
    complete = [story for story in writes if story.outcome == "complete"]
    cancels = [request for story in writes for request in story.sent("cancel", "trino cancel")]
    return {
        "writes": len(writes),
        "writes complete": len(complete),
        "writes complete through Trino's protocol": sum(story.about["habit"] == "trino" for story in complete),
        "writes complete after a loss or a takeover": sum(
            story.most("recovery_attempts") + story.most("takeovers") > 0 for story in complete
        ),
        "writes complete after a takeover": sum(story.most("takeovers") > 0 for story in complete),
        "writes cancelled": sum(story.outcome == "cancelled" for story in writes),
        "writes failed": sum(story.outcome == "failed" for story in writes),
        "cancels of writes that came too late": sum(
            request["code"] == 409 or request["body"].get("state") in ("running", "complete") for request in cancels
        ),
        "snapshots read by another engine": sum(len(table.snapshots) for table in history.tables),
        "reads of written tables": sum(s.template.rule == "written" and s.outcome == "complete" for s in stories),
        "changes of names": sum("name" in story.about["values"] for story in complete),
        "statements denied": sum(story.error == "PERMISSION_DENIED" for story in stories),
    }


def _counts_of_changes(history: History) -> dict[str, int]:
    complete = [story for story in history.account_stories + history.reports if story.outcome == "complete"]
    changed = [story for story in complete if story.template.verb == "change"]
    reads = [story for story in complete if story.template in changes.READS + changes.DASHBOARDS]
    commits = [story for table in history.accounts for story in table.commits]
    stories = history.all_stories
    recalls = Counter(r["op"] for story in stories for r in story.requests if "archived" in r and r["code"] == 200)
    return {
        "changes of rows complete": len(changed),
        "changes of rows complete after a loss or a takeover": sum(
            story.most("recovery_attempts") + story.most("takeovers") > 0 for story in changed
        ),
        "conflicts": sum(story.error == "COMMIT_CONFLICT" for story in history.account_stories),
        "compactions committed": sum(story.template.name.startswith("optimize") for story in commits),
        "snapshots expired": sum(it["rows"] is None for table in history.accounts for it in table.snapshots),
        "reads of changed rows": sum(story.template in changes.READS for story in reads),
        "reads of changing tables that reused work": sum(
            story.most("reused_result") or story.most("reused_bytes") > 0 for story in reads
        ),
        "reads of changing tables that reused a whole result": sum(story.most("reused_result") for story in reads),
        "complete behind a mask": sum(story.about["user"] == GUEST for story in complete),
        "reads of a user's history": sum(story.template is changes.OWN_HISTORY for story in complete),
        "due in the history": sum(story.id in history.due_in_history for story in stories),
        "archived ids sent again": recalls["submit"],
        "archived pages read": recalls["page"],
    }


def failures(history: History) -> Counter:
    return Counter(story.error for story in history.all_stories if story.outcome == "failed")


def hard_enough(history: History) -> Iterator[str]:
    found, minutes, harsh = counts(history.before_the_sieges()), history.run["seconds"] / 60, history.run["harsh"]
    floors = (LEAST_A_HARSH_MINUTE if harsh else LEAST_A_MINUTE) | (LEAST_A_FULL_MINUTE if history.is_full else {})
    for name, least in (floors | (LEAST_A_MINUTE_IF_LONG if minutes >= LONG_MINUTES else {})).items():
        if found[name] < least * minutes:
            yield f"{name}: only {found[name]}, and {least * minutes:.0f} are needed"
    found = counts(history) if harsh else found
    for name, least in (LEAST_IF_HARSH if harsh else LEAST).items():
        if found[name] < least:
            yield f"{name}: only {found[name]} of {least}"
    for lane in set(lanes(history.run["seconds"], harsh)) - set(map(_lane, history.faults)):
        # On real machines, whoever runs the check cuts the network and the power.
        if lane != "network":
            yield f"no fault of the lane {lane} struck"


def mostly_answered(history: History) -> Iterator[str]:
    def undecided(stories: list[Story]) -> list[Story]:
        """One that lost its name, met its time limit or was cancelled before it started has had its answer."""
        return [story for story in stories if story.error not in (*story.template.errors, "CANCELLED")]

    history = history.before_the_sieges()
    for what, stories in (
        ("queries", history.stories),
        ("statements on the warehouse", undecided(history.warehouse_stories)),
        ("statements through REST", undecided(history.rest_stories)),
        ("statements on changing rows", undecided(history.account_stories)),
        ("dashboards and reads of masks or the history", [s for s in history.reports if s.error != "SNAPSHOT_GONE"]),
        ("queries that pause or are close to a limit", undecided(history.extreme_stories)),
        ("reads of text", [story for story in history.text_stories if story.error != "SNAPSHOT_GONE"]),
        ("exports", undecided(stories_of(history.places))),
        ("statements beside automatic upkeep", undecided(stories_of(history.kept))),
    ):
        wanted = [
            story
            for story in stories
            if story.template.rule != "must_fail"
            and story.outcome != "cancelled"
            and story.about["habit"] not in ("hang_up", "attack")
        ]
        complete = sum(story.outcome == "complete" for story in wanted)
        if complete < LEAST_SHARE_COMPLETE * len(wanted):
            yield f"only {complete} of {len(wanted)} {what} completed"


def visits_keep_up(history: History) -> Iterator[str]:
    if history.latest_visit > LATEST_VISIT_SECONDS:
        yield f"a query was looked at again {history.latest_visit:.0f} s late, so pages may have expired unread"


def recovers(history: History) -> Iterator[str]:
    if not history.recoveries:
        yield "the run did not reach its end"
    for seen in history.recoveries:
        if seen["active"] != seen["nodes"]:
            yield f"after the faults, coordinator {seen['coordinator']} sees {seen['active']} of {seen['nodes']} nodes"


def no_node_crashes(history: History) -> Iterator[str]:
    for event in history.incidents:
        # An exit that a fault asked for is not among them.
        if event["event"] == "panic" or (event["event"] == "exit" and event["target"].startswith("engine")):
            yield str(event)


def collected(history: History) -> Iterator[str]:
    if history.leftovers is None:
        yield "the store was not searched"
    elif history.leftovers:
        yield f"{len(history.leftovers)} objects have outlived their queries, such as {history.leftovers[:3]}"
