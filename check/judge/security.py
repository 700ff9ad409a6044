"""Checkers of the access rules and the audit log."""

from collections.abc import Iterator

from check.judge.errors import RETRYABLE
from check.judge.history import NEVER, Story


def rules_hold(story: Story) -> Iterator[str]:
    if "PERMISSION_DENIED" not in story.template.errors:
        return
    if story.accepted_at < NEVER and not _is_forestalled(story):
        yield "it was accepted against the rules"
    elif story.error != "PERMISSION_DENIED" and story.error not in RETRYABLE and not story.gave_up:
        yield f"it was refused with {story.error}"


def _is_forestalled(story: Story) -> bool:
    """A write that is refused while an earlier try is in doubt becomes a query that has failed from the start."""
    was_in_doubt = any(
        r["code"] in (0, 503) and r["t0"] < story.accepted_at for r in story.sent("submit", "trino next")
    )
    never_ran = all(request["body"]["state"] == "failed" for request in story.statuses) and not story.most("tasks")
    is_denied = story.outcome == "failed" and story.error == "PERMISSION_DENIED" and not story.answered("page")
    return story.template.name in ("denied write", "denied export") and was_in_doubt and never_ran and is_denied


def audited_once(story: Story) -> Iterator[str]:
    lines = [line for line in story.audit_lines if line["state"] != "refused"]
    if story.ending:
        user, error = story.about["user"], story.ending["body"]["error"] or {}
        wanted = {"id": story.id, "user": user, "principal": user, "state": story.outcome}
        if lines != [wanted | {"error_code": error.get("code")}]:
            yield f"it is {story.outcome}, and the audit log has {lines}"
    elif lines and story.sent("submit") and {request["code"] for request in story.sent("submit")} <= {400, 403, 429}:
        yield f"it was refused, and the audit log has {lines}"
