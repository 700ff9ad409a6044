"""Checkers of pages and acknowledgements, across all the coordinators that were asked."""

from collections.abc import Iterator

from check.judge.history import NEVER, Story, floor


def pages_never_change(story: Story) -> Iterator[str]:
    pages = story.pages
    for request in story.answered("page"):
        if request["body"] != pages[request["page"]]:
            yield f"page {request['page']} was {request['body']} and then {pages[request['page']]}"


def pages_are_numbered(story: Story) -> Iterator[str]:
    pages = story.pages
    last = min((number for number, page in pages.items() if page["last"]), default=None)
    for number, page in pages.items():
        if page["page"] != number:
            yield f"page {number} calls itself {page['page']}"
        if page["count"] > story.about.get("page_rows", NEVER):
            yield f"page {number} has {page['count']} rows"
    if last is None:
        return
    if max(pages) > last:
        yield f"page {max(pages)} comes after the last"
    if last > 0 and len(pages) > last and not any(page["count"] for page in pages.values()):
        yield "an empty result has several pages"
    if story.outcome == "complete" and story.ending["body"]["pages"] != last + 1:
        yield f"its status counts {story.ending['body']['pages']} pages, and the last is {last}"
    for request in story.sent("page"):
        if request["code"] == 416 and request["page"] <= last:
            yield f"page {request['page']} was said to be past the end"


def pages_stay_published(story: Story) -> Iterator[str]:
    published = [(request["t1"], request["body"]["pages"]) for request in story.statuses]
    published += [(request["t1"], request["page"] + 1) for request in story.answered("page")]
    for request in story.statuses:
        if request["body"]["pages"] < (known := floor(published, request, 0)):
            yield f"its status went back from {known} pages to {request['body']['pages']}"
    for request in story.sent("page", "ack"):
        if request["code"] in (202, 416) and request["page"] < floor(published, request, 0):
            yield f"{request['op']} {request['page']} got {request['code']} after that page was published"


def acknowledgements_hold(story: Story) -> Iterator[str]:
    readings = story.statuses + story.answered("ack")
    marks = [-1 if (mark := request["body"]["acknowledged"]) is None else mark for request in readings]
    known = [(request["t1"], mark) for request, mark in zip(readings, marks, strict=True)]
    maybe = [request for request in story.sent("ack") if request["code"] in (0, 200, 503)]
    for request, mark in zip(readings, marks, strict=True):
        least = max(floor(known, request, -1), request.get("page", -1))
        if mark < least:
            yield f"the mark went back from {least} to {mark}"
        asked = {-1} | {ack["page"] for ack in maybe if ack["t0"] < request["t1"]}
        if mark not in asked:
            yield f"the mark is at {mark}, which nobody acknowledged"
