"""Shows that each checker can fail: it spoils a copy of the run's own record, and the checker must object."""

import copy
import dataclasses
from collections.abc import Callable, Iterator

from check.judge.history import History, Story
from check.queries import NAMED_TWICE


def _repeat(story: Story, request: dict, **changes) -> None:
    """Adds a request like this one after all the others."""
    end = story.requests[-1]["t1"]
    story.requests.append(request | {"t0": end + 1, "t1": end + 2} | changes)


def _status_again(story: Story, **changes) -> None:
    _repeat(story, story.ending, body=story.ending["body"] | changes)


def _refusal(code: str, retryable: bool) -> dict:
    return {"error": {"code": code, "message": "made up", "retryable": retryable}}


def _edit_rows(history: History, bodies: list[dict], edit: Callable[[list], list]) -> None:
    digest = history.pages.put(edit(history.pages.get(bodies[0]["digest"])))
    for body in bodies:
        body["digest"] = digest


def _edit_first_page(edit: Callable[[list], list]) -> Callable[[History, Story], None]:
    def spoil(history: History, story: Story) -> None:
        _edit_rows(history, [request["body"] for request in story.answered("page") if request["page"] == 0], edit)

    return spoil


def _drop_a_trino_row(history: History, story: Story) -> None:
    answers = [answer for answer in story.answered("trino next") if answer["body"].get("count")]
    _edit_rows(history, [a["body"] for a in answers if a["step"] == answers[0]["step"]], lambda rows: rows[1:])


def _lose_after_the_post(_: History, story: Story) -> None:
    start = story.answered("trino start")[0]
    story.requests = [start]
    _repeat(story, start, op="trino next", step=1, body=_refusal("NOT_FOUND", False))
    _repeat(story, start, op="status", code=404)


def _submit_after_all_commits(history: History, story: Story) -> None:
    for request in story.requests:
        request["t0"] += history.run["seconds"] * 2
        request["t1"] += history.run["seconds"] * 2


def _never_end(_: History, story: Story) -> None:
    for request in story.statuses:
        request["body"]["state"] = "running"


def _cancel_unasked(_: History, story: Story) -> None:
    story.ending["body"]["state"] = "cancelled"


def _is_read(story: Story) -> bool:
    return story.about["habit"] == "read" and story.outcome == "complete" and story.pages[0]["count"] > 1


def _is_paged(story: Story) -> bool:
    return _is_read(story) and len(story.pages) > 2 and bool(story.answered("ack"))


def _follows(*rules: str) -> Callable[[Story], bool]:
    return lambda story: _is_read(story) and story.template.rule in rules


def _is_of(name: str) -> Callable[[Story], bool]:
    return lambda story: _is_read(story) and story.template.name == name


def _is_trino(story: Story) -> bool:
    return story.about["habit"] == "trino" and story.outcome == "complete" and story.pages[0]["count"] > 0


def _saw_an_early_version(history: History, story: Story) -> bool:
    commits = history.commits[story.about["values"]["table"]]
    return _follows("snapshot")(story) and sum(commit["t0"] > story.accepted_at for commit in commits) > 1


def _forgeries(history: History) -> Iterator[tuple[str, str, Callable, Callable]]:
    """The checker, what is forged, which stories it can be forged in, and how."""
    for checker, name, spoil in (
        ("never_lost", "a 404", lambda _, s: _repeat(s, s.ending, op="status", code=404)),
        ("ends", "no end", _never_end),
        ("ends_once", "running again", lambda _, s: _status_again(s, state="running")),
        ("ends_once", "a new owner", lambda _, s: _status_again(s, owner="c-other")),
        ("one_query_for_an_id", "other SQL accepted", lambda _, s: _repeat(s, s.answered("submit")[0], variant=1)),
        ("one_query_for_an_id", "accepted again", lambda _, s: _status_again(s, accepted_at_us=1)),
        ("refusals_are_true", "a 429 that ran", lambda _, s: [r.update(code=429) for r in s.sent("submit")]),
        ("cancels", "cancelled by nobody", _cancel_unasked),
        ("expires_on_time", "an early 410", lambda _, s: s.requests[0].update(code=410, t1=s.submitted_at)),
        ("private", "a stranger's read", lambda _, s: s.intrusions.append(s.answered("page")[0])),
        ("pages_never_change", "a changed page", lambda _, s: _repeat(s, s.answered("page")[0], body=s.pages[1])),
        ("pages_are_numbered", "an early last page", lambda _, s: s.pages[0].update(last=True)),
        ("pages_are_numbered", "an oversized page", lambda _, s: s.pages[0].update(count=10**6)),
        ("pages_stay_published", "a page taken back", lambda _, s: _repeat(s, s.answered("page")[0], code=202)),
        ("pages_stay_published", "fewer pages", lambda _, s: _status_again(s, pages=1)),
        ("acknowledgements_hold", "a lost mark", lambda _, s: _status_again(s, acknowledged=None)),
        ("acknowledgements_hold", "a mark from nowhere", lambda _, s: _status_again(s, acknowledged=10**6)),
        ("errors_are_explicit", "a bare failure", lambda _, s: _status_again(s, state="failed")),
        ("errors_are_explicit", "a 500", lambda _, s: _repeat(s, s.ending, code=500, body=_refusal("INTERNAL", True))),
        ("errors_are_deserved", "blaming the data", lambda _, s: _status_again(s, **_refusal("CORRUPT_FILE", False))),
        ("errors_are_deserved", "blaming a disk", lambda _, s: _status_again(s, **_refusal("DISK_FAILED", True))),
        ("errors_are_deserved", "a limit", lambda _, s: _status_again(s, **_refusal("EXCEEDED_CPU_LIMIT", False))),
    ):
        yield checker, name, _is_paged, spoil
    for rule in ("bag", "ordered", "some", "tagged", "totals", "counted", "some_counted", "numbered", "snapshot"):
        yield "right_rows", f"{rule}: a lost row", _follows(rule), _edit_first_page(lambda rows: rows[1:])
        yield "right_rows", f"{rule}: a row twice", _follows(rule), _edit_first_page(lambda rows: rows[1:2] + rows[1:])
    yield "right_rows", "rows out of order", _follows("ordered"), _edit_first_page(lambda rows: rows[::-1])
    other_run = _edit_first_page(lambda rows: [(*row[:-1], row[-1] + 1) for row in rows])
    for rule in ("counted", "numbered", "totals"):
        yield "right_rows", f"{rule}: a page of another execution", _follows(rule), other_run
    for template in NAMED_TWICE:
        yield "right_rows", f"{template.name}: a lost row", _is_of(template.name), _edit_first_page(lambda r: r[1:])
    yield "right_rows", "a stale snapshot", lambda s: _saw_an_early_version(history, s), _submit_after_all_commits
    yield "right_trino_rows", "a lost row", _is_trino, _drop_a_trino_row
    yield "never_lost", "an error at Trino's first link, and a 404", _is_trino, _lose_after_the_post


def _forged_runs(history: History) -> Iterator[tuple[str, str, History]]:
    calm = [story for story in history.stories if not story.most("tasks_rerun") and not story.most("takeovers")]
    refused = [story if n % 5 == 0 else Story(story.id, story.about) for n, story in enumerate(history.stories)]
    crash = {"event": "exit", "target": "engine0/worker0", "code": -11}
    sound_disks = [event for event in history.incidents if event.get("kind") != "spill files: damaged"]
    for checker, name, changes in (
        ("hard_enough", "no faults", {"incidents": []}),
        ("hard_enough", "no damaged spill file", {"incidents": sound_disks}),
        ("hard_enough", "faults that hit no query", {"stories": calm}),
        ("mostly_answered", "most queries refused", {"stories": refused}),
        ("recovers", "a node that never came back", {"recoveries": [{"coordinator": 0, "active": 1, "nodes": 2}]}),
        ("no_node_crashes", "a crash", {"incidents": [crash]}),
    ):
        yield checker, name, dataclasses.replace(history, **changes)


def examine(history: History, sound: list[Story], checkers: dict[str, Callable]) -> dict[str, str]:
    """What became of each forgery. `sound` are the stories to which no checker objected."""
    results = {}
    for checker, name, suits, spoil in _forgeries(history):
        story = copy.deepcopy(next(filter(suits, sound), None))
        if story:
            spoil(history, story)
        results[checker, name] = "not tried" if not story else "caught" if any(checkers[checker](story)) else "missed"
    for checker, name, forged in _forged_runs(history):
        results[checker, name] = "caught" if any(checkers[checker](forged)) else "missed"
    for checker in set(checkers) - {checker for (checker, _), result in results.items() if result == "caught"}:
        results[checker, "any forgery"] = "missed"
    return {f"{checker}: {name}": result for (checker, name), result in results.items()}
