"""Checkers of what only a harsh run has: paused results, near limits, an attacker, a REST catalog and sieges."""

import statistics
from collections.abc import Iterator

from check import extremes
from check.cluster.schedule import HUNG_COORDINATOR
from check.judge.errors import RETRYABLE
from check.judge.history import FINAL, NEVER, History, Story, error_code
from check.plan import ATTACKER, WORKER_MEMORY_BYTES

# During a siege nothing else is wrong, and each lasts longer than this.
LONGEST_QUERY_SECONDS = 30
# For a write whose owner's requests hang. That siege lasts longer than this too.
LONGEST_HUNG_WRITE_SECONDS = 75
# Three sweeps, where one is promised.
LATEST_AUDIT_SECONDS = 30
# For a request about an archived query, once the faults are over. It takes a few reads of the store.
MEDIAN_RECALL_SECONDS, LONGEST_RECALL_SECONDS = 0.5, 5


def waits_for_its_reader(story: Story) -> Iterator[str]:
    if story.template.limits.get(extremes.UNREAD) == "0B":
        asked = min((request["t0"] for request in story.sent("page", "trino start")), default=NEVER)
        if story.complete_at < asked:
            yield "it completed before anybody had asked for a page"


def limits_come_no_sooner(story: Story) -> Iterator[str]:
    if limit := story.template.limits.get(extremes.RUN_TIME):
        for request in story.requests:
            error, age = request["body"].get("error"), request["t1"] - story.submitted_at
            if error and error_code(error) == "EXCEEDED_TIME_LIMIT" and age < int(limit.removesuffix("s")):
                yield f"it passed its limit of {limit} at an age of {age:.2f} s at most"


def too_much_is_refused(story: Story) -> Iterator[str]:
    if story.template in extremes.TOO_MUCH and story.accepted_at < NEVER:
        yield "it was accepted"


def workers_keep_within_memory(history: History) -> Iterator[str]:
    for event in history.incidents:
        if event["event"] == "memory" and event["bytes"] > WORKER_MEMORY_BYTES:
            yield f"{event['target']} took {event['bytes']:,} bytes"


def catalog_is_left_clean(history: History) -> Iterator[str]:
    if history.traces is None:
        yield "the catalog was not searched"
    elif history.traces:
        yield f"{len(history.traces)} private names and tags are left, such as {history.traces[:3]}"


def archive_answers_in_time(history: History) -> Iterator[str]:
    for op in ("submit", "status", "page"):
        took = [
            r["t1"] - r["t0"]
            for story in history.all_stories
            for r in story.sent(op)
            if "archived" in r and not r.get("spoilt")
        ]
        if took and (statistics.median(took) > MEDIAN_RECALL_SECONDS or max(took) > LONGEST_RECALL_SECONDS):
            yield f"{op} took {statistics.median(took):.2f} s in the median, and up to {max(took):.2f} s"


class Sieges:
    def __init__(self, history: History):
        self._sieges = history.sieges
        self._audits = [(audit["t0"], set(audit["ids"])) for audit in history.audits]

    def met_by(self, story: Story) -> dict | None:
        """The last to begin before the query was sent, or just after: its volley counts."""
        begun = [siege for siege in self._sieges if siege["t0"] - 2 < story.submitted_at < NEVER]
        return max(begun, key=lambda siege: siege["t0"], default=None)

    def a_siege_holds_up_nobody(self, story: Story) -> Iterator[str]:
        waits_by_choice = extremes.UNREAD in story.template.limits
        if not (siege := self.met_by(story)) or story.about["user"] == ATTACKER or waits_by_choice:
            return
        may_hang = story.template.verb and siege["kind"].endswith(HUNG_COORDINATOR)
        longest = LONGEST_HUNG_WRITE_SECONDS if may_hang else LONGEST_QUERY_SECONDS
        for request in story.requests:
            is_live = request["code"] == 202 or request["body"].get("state") not in (None, *FINAL)
            is_outside = request["op"] == "submit" and request["t0"] < story.accepted_at
            if (is_live or is_outside) and (age := request["t0"] - story.submitted_at) > longest:
                yield f"it had not ended after {age:.0f} s, under '{siege['kind']}'"

    def a_siege_fails_no_query(self, story: Story) -> Iterator[str]:
        """`errors_are_deserved` judges the errors that are final, and SNAPSHOT_GONE."""
        if (siege := self.met_by(story)) and story.outcome == "failed" and story.error in RETRYABLE - {"SNAPSHOT_GONE"}:
            yield f"it failed with {story.error}, under '{siege['kind']}'"

    def audited_in_time(self, story: Story) -> Iterator[str]:
        for moment, ids in self._audits if story.ending and self.met_by(story) else ():
            if (age := moment - story.ending["t1"]) > LATEST_AUDIT_SECONDS and story.id not in ids:
                yield f"the audit log did not have it {age:.0f} s after its end"
