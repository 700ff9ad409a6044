"""Checkers of refusals and failures: each is explicit, and only a fault of the query itself is final."""

from collections.abc import Iterator

from check.judge.history import History, Story, error_code
from check.plan import ATTACKER

# Besides these, any request may go unanswered or get 503.
CODES = {
    "submit": (200, 201, 400, 409, 410, 429),
    "status": (200, 404, 410),
    "page": (200, 202, 404, 409, 410, 416),
    "ack": (200, 404, 410, 416),
    "cancel": (200, 404, 410),
    "trino start": (200, 429),
    "trino next": (200,),
    "trino cancel": (200, 204),
}
# Retryable, but never deserved.
UNDESERVED = {
    # These are bugs by their own account.
    "INTERNAL",
    "NOT_REPEATABLE",
    # A run always has workers with sound disks and enough room, of one version, and no fault outlasts --stall-seconds.
    "DISK_FAILED",
    "DISK_FULL",
    "OUT_OF_MEMORY",
    "VERSION_GONE",
    "NO_PROGRESS",
    # No table is dropped, renamed or given other columns under a write.
    "COMMIT_CONFLICT",
}
RETRYABLE = {
    "OVERLOADED",
    "LEDGER_UNAVAILABLE",
    "STORE_UNAVAILABLE",
    "CATALOG_UNAVAILABLE",
    "SNAPSHOT_GONE",
    "OUTPUT_LOST",
}
OF_REQUESTS = {"NOT_FOUND", "EXPIRED", "ID_CONFLICT", "PAGE_OUT_OF_RANGE", "CANCELLED"}
OWN_FAULTS = {
    "division_by_zero": "DIVISION_BY_ZERO",
    "bad_sql": "COLUMN_NOT_FOUND",
    "out_of_time": "EXCEEDED_TIME_LIMIT",
    "out_of_cpu": "EXCEEDED_CPU_LIMIT",
}


def _codes(story: Story, op: str) -> tuple[int, ...]:
    if op == "submit" and "PERMISSION_DENIED" in story.template.errors:
        return (*CODES[op], 403)
    if op == "submit" and "BODY_TOO_LARGE" in story.template.errors:
        return (*CODES[op], 413)
    if op == "page" and story.about["user"] == ATTACKER:
        return (*CODES[op], 429)
    return (*CODES[op], 409) if op == "trino cancel" and story.template.verb else CODES[op]


def errors_are_explicit(story: Story) -> Iterator[str]:
    for request in story.requests + story.intrusions:
        op, code, body = request["op"], request["code"], request["body"]
        if request.get("spoilt") and code >= 400 and code != 410:
            if not body["error"]["retryable"]:
                yield f"a damaged page got {code} with the error {body['error']}"
        elif code not in (0, 503, *_codes(story, op)) or ("unreadable" in body and code not in (202, 204)):
            yield f"{op} got {code} {body}"
        elif code == 503 and op == "trino next" and not story.template.verb:
            yield "a link got 503, on which stock clients soon give up"
        elif code == 429 and not request["retry_after"]:
            yield "a 429 came without Retry-After"
        elif not op.startswith("trino") and (code >= 400 or body.get("state") in ("failed", "cancelled")):
            error = body.get("error") or {}
            if not error.get("message") or error.get("retryable") is not (error.get("code") in RETRYABLE | UNDESERVED):
                yield f"{op} got {code} with the error {error}"
            elif code in (429, 503) and not error["retryable"]:
                yield f"{op} got {code}, but may not be tried again: {error}"


def errors_are_deserved(story: Story) -> Iterator[str]:
    deserved = RETRYABLE | OF_REQUESTS | {OWN_FAULTS.get(story.template.name), *story.template.errors}
    if story.template.verb:
        deserved |= {"TOO_LATE_TO_CANCEL"}
    if story.may_end_unknown:
        deserved |= {"COMMIT_UNKNOWN"}
    if story.turned_away:
        deserved |= {"PERMISSION_DENIED"}
    if not (story.template.rule == "snapshot" and story.about["values"]["table"].startswith("overwritten")):
        deserved -= {"SNAPSHOT_GONE"}
    was_committing = any(request["body"].get("committing") for request in story.statuses)
    cancel_could_win = story.template.verb and story.sent("cancel", "trino cancel") and not was_committing
    for request in story.requests:
        if error := request["body"].get("error"):
            code = error_code(error)
            # A cancel has found the write without an owner, and its catalog down. It must still make no snapshot.
            is_orphan = code == "COMMIT_UNKNOWN" and "has lost its coordinator" in error["message"]
            if code not in deserved and not (is_orphan and story.may_be_orphaned and cancel_could_win):
                yield f"{request['op']} got {code}: {error['message']}"


class Losses:
    def __init__(self, history: History):
        self._vandalism = [fault for fault in history.faults if fault["kind"].startswith("saved outputs")]

    def could_strike(self, story: Story) -> bool:
        return any(fault["t0"] < story.ended_by and story.submitted_at < fault["t1"] for fault in self._vandalism)

    def only_the_store_loses_outputs(self, story: Story) -> Iterator[str]:
        for request in story.requests:
            error = request["body"].get("error")
            if (
                error
                and error_code(error) == "OUTPUT_LOST"
                and not request.get("spoilt")
                and not self.could_strike(story)
            ):
                yield f"{request['op']} got OUTPUT_LOST, though the store had lost nothing: {error['message']}"
