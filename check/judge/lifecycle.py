"""Checkers of a query's life: accepted once, never lost, ended once, and for a reason."""

from collections.abc import Iterator

from check.judge.history import FINAL, NEVER, Story, error_code
from check.plan import EXPIRY_SLACK_SECONDS, RETENTION_SECONDS


def never_lost(story: Story) -> Iterator[str]:
    accepted_at = story.accepted_at
    for request in story.requests:
        if request["code"] == 404 and request["t0"] > accepted_at:
            yield f"{request['op']} got 404 after the query was accepted"
    if story.is_held_read:
        signs_of_loss = {"NOT_FOUND"} if story.sent("cancel", "trino cancel") else {"NOT_FOUND", "CANCELLED"}
        errors = (request["body"].get("error") for request in story.answered("trino next"))
        for code in signs_of_loss & {error_code(error) for error in errors if error}:
            yield f"it waited at a link for its start, and got {code} there"


def ends(story: Story) -> Iterator[str]:
    if story.gave_up:
        yield "the client ran out of patience"
    elif story.accepted_at < NEVER and not story.ending:
        yield "it was accepted and never seen to end"


def ends_once(story: Story) -> Iterator[str]:
    if not (first := story.ending):
        return
    ending = first["body"]
    for request in story.statuses:
        status = request["body"]
        if status["state"] in FINAL or request["t0"] > first["t1"]:
            for name in ("state", "owner", "error"):
                if status[name] != ending[name]:
                    yield f"its final {name} changed from {ending[name]} to {status[name]}"
    for request in story.sent("page"):
        whole = request["code"] == 416 or request["body"].get("last")
        if whole and ending["state"] != "complete":
            yield f"page {request['page']} said that the result was whole, but the query is {ending['state']}"
        if request["code"] == 409 and not request["spoilt"] and request["body"]["error"] != ending["error"]:
            yield f"page {request['page']} gave {request['body']['error']}, but the status {ending['error']}"


def one_query_for_an_id(story: Story) -> Iterator[str]:
    submissions, accepted = story.sent("submit"), story.answered("submit")
    if sum(request["code"] == 201 for request in submissions) > 1:
        yield "it was created twice"
    variants = {request["variant"] for request in accepted}
    if len(variants) > 1:
        yield "two different statements were accepted under one id"
    refused = {request["variant"] for request in submissions if request["code"] == 409}
    if refused & variants or (refused and refused == {request["variant"] for request in submissions}):
        yield "a repeat of the same statement was refused as a conflict"
    if len({(request["body"]["id"], request["body"]["accepted_at_us"]) for request in story.statuses}) > 1:
        yield "its statuses are of two different queries"


def refusals_are_true(story: Story) -> Iterator[str]:
    submissions, accepted_at = story.sent("submit"), story.accepted_at
    codes = {request["code"] for request in submissions if request["t0"] < accepted_at}
    if accepted_at < NEVER and submissions and codes <= {400, 409, 429}:
        yield f"it exists, though its submissions got only {codes}"
    variants = {request["variant"] for request in story.answered("submit")}
    for request in submissions:
        if request["code"] in (400, 429) and request["t0"] > accepted_at and request["variant"] in variants:
            yield f"a repeat of an accepted submission got {request['code']}"


def cancels(story: Story) -> Iterator[str]:
    for request in story.answered("cancel"):
        too_late = story.template.verb and request["body"]["state"] == "running" and request["body"].get("committing")
        if request["body"]["state"] not in FINAL and not too_late:
            yield f"it was still {request['body']['state']} in the answer to a cancel"
    asked = min((request["t0"] for request in story.sent("cancel", "trino cancel")), default=NEVER)
    if story.outcome == "cancelled" and story.ending["t1"] < asked:
        yield "it was cancelled without its user asking"


def expires_on_time(story: Story) -> Iterator[str]:
    live_at = [request["t0"] for request in story.statuses if request["body"]["state"] not in FINAL]
    earliest = max(live_at, default=story.submitted_at) + RETENTION_SECONDS
    latest = story.ending["t1"] + RETENTION_SECONDS + EXPIRY_SLACK_SECONDS if story.ending else NEVER
    for began, ended in sorted(story.outages):
        if began < latest:
            latest += max(0, ended - max(began, story.ended_by))
    for request in story.requests:
        if request["code"] == 410 and request["t1"] < earliest:
            yield f"it expired {earliest - request['t1']:.0f} s early"
        if request["op"] == "status" and request["code"] == 200 and request["t0"] > latest:
            yield "it has not expired"


def private(story: Story) -> Iterator[str]:
    for request in story.intrusions:
        if request["code"] not in (0, 429, 503, 409 if request["op"] == "submit" else 404):
            yield f"another user's {request['op']} got {request['code']}"
