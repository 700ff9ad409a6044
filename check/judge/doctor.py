"""Shows that each checker can fail: it spoils a copy of the run's own record, and the checker must object."""

import copy
import dataclasses
import itertools
from collections.abc import Callable, Iterator

from check import changes, extremes, texts
from check.cluster.schedule import HUNG_COORDINATOR
from check.judge.errors import Losses
from check.judge.harsh import Sieges
from check.judge.history import History, Story, Table, is_done_without_rows
from check.judge.unknown import Causes
from check.plan import ATTACKER, GUEST, RETENTION_SECONDS, STABLE, USERS
from check.queries import NAMED_TWICE, Template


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


def _lose_while_held(history: History, story: Story) -> None:
    story.answered("trino start")[0]["body"] = {"nextUri": f"/v1/statement/{story.id}/start?reads=true"}
    _lose_after_the_post(history, story)


def _submit_after_all_commits(history: History, story: Story) -> None:
    for request in story.requests:
        request["t0"] += history.run["seconds"] * 2
        request["t1"] += history.run["seconds"] * 2


def _never_end(_: History, story: Story) -> None:
    for request in story.statuses:
        request["body"]["state"] = "running"


def _expire_after_a_long_run(_: History, story: Story) -> None:
    late = story.submitted_at + RETENTION_SECONDS
    _repeat(story, story.ending, t0=late, t1=late, body=story.ending["body"] | {"state": "running"})
    _repeat(story, story.ending, code=410)


def _as_floats(rows: list) -> list:
    return [[float(value) if isinstance(value, int) else value for value in row] for row in rows]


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


def _is_trino_read(story: Story) -> bool:
    return _is_trino(story) and not story.template.verb


def _has_an_integer(history: History, story: Story) -> bool:
    return _follows("bag")(story) and int in map(type, history.pages.get(story.pages[0]["digest"])[0])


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
        ("expires_on_time", "a 410 counted from the submission", _expire_after_a_long_run),
        ("expires_on_time", "a query that never expires", lambda _, s: _repeat(s, s.ending, op="status", t0=1e12)),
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
        ("errors_are_deserved", "other rows the second time", _fail_with("NOT_REPEATABLE", True)),
        ("errors_are_deserved", "giving up", _fail_with("NO_PROGRESS", True)),
        ("errors_are_deserved", "a limit", lambda _, s: _status_again(s, **_refusal("EXCEEDED_CPU_LIMIT", False))),
    ):
        yield checker, name, _is_paged, spoil
    for rule in ("bag", "ordered", "some", "tagged", "totals", "counted", "some_counted", "numbered", "snapshot"):
        yield "right_rows", f"{rule}: a lost row", _follows(rule), _edit_first_page(lambda rows: rows[1:])
        yield "right_rows", f"{rule}: a row twice", _follows(rule), _edit_first_page(lambda rows: rows[1:2] + rows[1:])
    yield "right_rows", "rows out of order", _follows("ordered"), _edit_first_page(lambda rows: rows[::-1])
    yield "right_rows", "floats for integers", lambda s: _has_an_integer(history, s), _edit_first_page(_as_floats)
    losses, lost = Losses(history), _fail_with("OUTPUT_LOST", True)
    yield "only_the_store_loses_outputs", "a loss", lambda s: _is_read(s) and not losses.could_strike(s), lost
    other_run = _edit_first_page(lambda rows: [(*row[:-1], row[-1] + 1) for row in rows])
    for rule in ("counted", "numbered", "totals"):
        yield "right_rows", f"{rule}: a page of another execution", _follows(rule), other_run
    for template in NAMED_TWICE:
        yield "right_rows", f"{template.name}: a lost row", _is_of(template.name), _edit_first_page(lambda r: r[1:])
    yield "right_rows", "a stale snapshot", lambda s: _saw_an_early_version(history, s), _submit_after_all_commits
    yield "right_trino_rows", "a lost row", _is_trino, _drop_a_trino_row
    yield "errors_are_explicit", "a link's 503", _is_trino, lambda _, s: s.answered("trino next")[0].update(code=503)
    yield "never_lost", "an error at Trino's first link, and a 404", _is_trino, _lose_after_the_post
    yield "never_lost", "a held read that is not found", _is_trino_read, _lose_while_held
    for checker, name, suits, spoil in (
        ("audited_once", "no line", _is_read, lambda _, s: s.audit_lines.clear()),
        ("audited_once", "a line twice", _is_read, lambda _, s: s.audit_lines.extend(list(s.audit_lines))),
        ("audited_once", "another user", _is_read, lambda _, s: [line.update(user="x") for line in s.audit_lines]),
        ("audited_once", "another state", _is_read, lambda _, s: [a.update(state="failed") for a in s.audit_lines]),
        ("rules_hold", "a denied query answered", _is_denied, _answer_anyway),
        ("rules_hold", "a denied write accepted, though none was in doubt", _is_plainly_denied, _accept("status", 0)),
        ("rules_hold", "a denied write that was in doubt, and ran", _is_plainly_denied, _accept("submit", 1)),
        ("right_trino_rows", "a change of name without its result", _is_trino_without_rows, _drop_the_update_type),
        ("cancels", "a write that runs on", _is_write, lambda _, s: _cancel(s, state="running", committing=False)),
        ("a_cancel_wins_or_says_so", "cancelled while committing", _is_write, _cancel_a_commit),
        ("a_cancel_wins_or_says_so", "a 204 for a write that was made", _is_write, _cancel_in_vain),
        ("errors_are_deserved", "an unknown commit", _must_be_known, _fail_with("COMMIT_UNKNOWN", False)),
        ("errors_are_deserved", "a conflict", _is_write, _fail_with("COMMIT_CONFLICT", True)),
    ):
        yield checker, name, suits, spoil
    yield from _forged_reports(history)
    if history.is_full:
        for template in texts.TEMPLATES:
            yield "right_rows", f"{template.name}: a lost row", _is_of(template.name), _edit_first_page(lambda r: r[1:])
        yield "reads_wait_through_outages", "a read that gave up", _is_trino_read, _give_up_on_etcd
    if history.run["harsh"]:
        yield from _harsh_forgeries(history)


def _give_up_on_etcd(_: History, story: Story) -> None:
    story.answered("trino start")[0]["body"] |= _refusal("LEDGER_UNAVAILABLE", True)


def _forged_reports(history: History) -> Iterator[tuple[str, str, Callable, Callable]]:
    """Of reuse, masks, the archive and the history."""

    def is_of(*templates: Template) -> Callable[[Story], bool]:
        return lambda story: story.template in templates and bool(story.result(history.pages))

    def is_due(story: Story) -> bool:
        return _is_read(story) and story.id in history.due_in_history

    def is_recalled(story: Story) -> bool:
        return _is_read(story) and "archived" in story.answered("page")[-1]

    def is_outdated(story: Story) -> bool:
        table = story.about["values"]["table"]
        is_appended = is_of(changes.DASHBOARDS[0])(story) and table.startswith("appended")
        return is_appended and history.commits[table][-1]["t0"] > story.accepted_at

    def shows_a_query(story: Story) -> bool:
        return is_of(changes.OWN_HISTORY)(story) and any(
            row[0] in history.due_in_history and row[3] == "complete"
            for row in history.pages.get(story.pages[0]["digest"])
        )

    once, own = "in_the_history_once", "history_is_ones_own_and_grows"
    unmask = _edit_first_page(lambda rows: [(*row[:2], "held", row[3]) for row in rows])
    yield "right_rows", "a stale dashboard", is_outdated, lambda _, s: _send_at(s, 1e12)
    yield "right_rows", "a value without its mask", is_of(changes.MASKED[0]), unmask
    yield (
        "one_query_for_an_id",
        "an archived id run again",
        is_recalled,
        lambda _, s: s.answered("submit")[-1]["body"].update(accepted_at_us=1),
    )
    yield (
        "pages_never_change",
        "another page from the archive",
        is_recalled,
        lambda _, s: s.answered("page")[-1]["body"].update(digest=""),
    )
    yield once, "no row", is_due, lambda _, s: s.history_rows.clear()
    yield once, "a row twice", is_due, lambda _, s: s.history_rows.extend(list(s.history_rows))
    yield once, "another state", is_due, lambda _, s: [row.update(state="failed") for row in s.history_rows]
    for name, edit in (
        ("another user's row", lambda rows: [*rows, ("x", GUEST, GUEST, "complete", None)]),
        ("a row twice", lambda rows: rows * 2),
        ("another state", lambda rows: [(*row[:3], "failed", None) for row in rows if row[3] == "complete"]),
    ):
        yield own, name, shows_a_query, _edit_first_page(edit)
    yield own, "rows that have gone", shows_a_query, _read_nothing_later


def _read_nothing_later(history: History, story: Story) -> None:
    _edit_first_page(lambda _: [])(history, story)
    _send_at(story, 1e12)


def _harsh_forgeries(history: History) -> Iterator[tuple[str, str, Callable, Callable]]:
    sieges = Sieges(history)

    def is_besieged(story: Story) -> bool:
        return _is_read(story) and not story.template.limits and bool(sieges.met_by(story))

    def is_hung_write(story: Story) -> bool:
        siege = _is_write(story) and sieges.met_by(story)
        return bool(siege) and siege["kind"].endswith(HUNG_COORDINATOR)

    def is_too_much(story: Story) -> bool:
        return story.template in extremes.TOO_MUCH

    def is_of_rest(story: Story) -> bool:
        return _is_write(story) and story.id.startswith("wrest") and not story.turned_away

    deserved, holds_up = "errors_are_deserved", "a_siege_holds_up_nobody"
    yield "waits_for_its_reader", "no pause", _is_of("export, 0B"), _complete_at_once
    yield "right_rows", "a row lost in a pause", _is_of("export, 10kB"), _edit_first_page(lambda rows: rows[1:])
    yield "limits_come_no_sooner", "an early limit", _is_out_of_time, lambda _, s: _send_at(s, s.submitted_at)
    yield "right_rows", "a limit that was passed", _is_of("within its scan limit"), _lower_the_limit
    for limit in ("scan", "result"):
        wasted = _fail_with(f"EXCEEDED_{limit.upper()}_LIMIT", False)
        yield deserved, f"wasted work against the {limit} limit", _is_of(f"within its {limit} limit"), wasted
    yield deserved, "a refusal that no gateway made", is_of_rest, _fail_with("PERMISSION_DENIED", False)
    yield deserved, "an unknown rename that no fault hid", _is_plain_rename, _fail_with("COMMIT_UNKNOWN", False)
    yield deserved, "an unknown rename beside the faults of others", _is_undisturbed_rename, _blame_other_nodes
    yield "too_much_is_refused", "hostile SQL accepted", is_too_much, _answer_anyway
    yield "errors_are_explicit", "a sound user's page refused", _is_read, _refuse_a_page
    yield holds_up, "a long wait for a page", is_besieged, lambda _, s: _ask_later(s, op="page", code=202, body={})
    yield holds_up, "a long run", is_besieged, lambda _, s: _ask_later(s, body=s.ending["body"] | {"state": "running"})
    yield holds_up, "a write that is not handed over", is_hung_write, lambda _, s: _ask_later(s, 76, code=202, body={})
    yield "a_siege_fails_no_query", "a failure", is_besieged, _end_for_the_store
    yield "audited_in_time", "a late line", is_besieged, lambda _, story: setattr(story, "id", "not in the log")


def _is_out_of_time(story: Story) -> bool:
    return story.error == "EXCEEDED_TIME_LIMIT" and story.about["user"] != ATTACKER


def _complete_at_once(_: History, story: Story) -> None:
    _repeat(story, story.ending, t0=story.submitted_at, t1=story.submitted_at)


def _lower_the_limit(_: History, story: Story) -> None:
    story.about["template"] = "beyond its scan limit"


def _refuse_a_page(_: History, story: Story) -> None:
    _repeat(story, story.answered("page")[0], code=429, retry_after="1", body=_refusal("OVERLOADED", True))


def _ask_later(story: Story, seconds: int = 31, **changes) -> None:
    _repeat(story, story.ending, t0=story.submitted_at + seconds, **changes)


def _end_for_the_store(_: History, story: Story) -> None:
    story.ending["body"] |= {"state": "failed"} | _refusal("STORE_UNAVAILABLE", True)


def _is_write(story: Story) -> bool:
    return bool(story.template.verb) and story.outcome == "complete"


def _must_be_known(story: Story) -> bool:
    return _is_write(story) and not story.may_end_unknown


def _is_plain_rename(story: Story) -> bool:
    return _must_be_known(story) and story.template.verb == "rename" and story.id.startswith("wrest")


def _is_undisturbed_rename(story: Story) -> bool:
    return _is_plain_rename(story) and not story.most("takeovers")


def _blame_other_nodes(history: History, story: Story) -> None:
    values, span = story.about["values"], {"t0": story.submitted_at, "t1": story.ended_by}
    incidents = [
        {"event": "rename begun", "source": f"{values['table']}_{values['name']}", "machine": "engine0"},
        {"event": "fault", "kind": "coordinator: kill", "target": "engine1/coordinator"},
        {"event": "fault", "kind": "etcd member: kill", "target": "ledger0/etcd"},
    ]
    story.find_causes(Causes([event | span for event in incidents], ["engine0", "engine1"]))
    _fail_with("COMMIT_UNKNOWN", False)(history, story)


def _is_trino_without_rows(story: Story) -> bool:
    return story.outcome == "complete" and any(is_done_without_rows(a["body"]) for a in story.answered("trino next"))


def _drop_the_update_type(_: History, story: Story) -> None:
    for answer in story.answered("trino next"):
        answer["body"].pop("updateType", None)


def _is_denied(story: Story) -> bool:
    return story.error == "PERMISSION_DENIED" and not story.turned_away


def _is_plainly_denied(story: Story) -> bool:
    return story.template.name == "denied write" and {request["code"] for request in story.sent("submit")} == {403}


def _accept(unanswered: str, tasks: int) -> Callable[[History, Story], None]:
    def spoil(_: History, story: Story) -> None:
        submission = story.sent("submit")[0]
        _repeat(story, submission, op=unanswered, code=503)
        _repeat(story, submission, code=201, body=submission["body"] | {"state": "failed", "stats": {"tasks": tasks}})

    return spoil


def _answer_anyway(_: History, story: Story) -> None:
    _repeat(story, story.requests[0], op="page", code=200)


def _fail_with(code: str, retryable: bool) -> Callable[[History, Story], None]:
    return lambda _, story: _status_again(story, **_refusal(code, retryable))


def _cancel(story: Story, **changes) -> None:
    _repeat(story, story.ending, op="cancel", body=story.ending["body"] | changes)


def _cancel_a_commit(history: History, story: Story) -> None:
    _status_again(story, state="running", committing=True)
    _cancel_unasked(history, story)


def _cancel_in_vain(_: History, story: Story) -> None:
    _repeat(story, story.ending, op="trino cancel", code=204, step=1)


def _reads(table: Table) -> list[Story]:
    return [story for story in table.reads if story.outcome == "complete"]


def _was_written_and_read(table: Table) -> bool:
    """Some reader came after two commits and before a third, and the last commit was sent after the second ended."""
    commits = table.commits
    if len(commits) < 3 or table.has_changes:
        return False
    return bool(_read_midway(table)) and commits[1].complete_at < commits[-1].submitted_at


def _read_midway(table: Table) -> Story | None:
    second, last = table.commits[1], table.commits[-1]
    midway = (s for s in _reads(table) if second.complete_at < s.submitted_at and s.accepted_at < last.submitted_at)
    return next(midway, None)


def _send_at(story: Story, moment: float) -> None:
    for request in story.requests:
        request.update(t0=moment, t1=moment)


def _edit_last_snapshot(column: int, edit: Callable[[int], int]) -> Callable[[Table], None]:
    def spoil(table: Table) -> None:
        row = table.snapshots[-1]["rows"][0]
        row[column] = edit(row[column])

    return spoil


def _names_were_read(table: Table) -> bool:
    return table.name.endswith("moved") and bool(_plain_read(table))


def _plain_read(table: Table) -> Story | None:
    return next((read for read in _reads(table) if read.sent("submit") and not read.was_refused_in_doubt), None)


def _read_before_it_is_made(table: Table) -> None:
    table.stories.insert(0, _plain_read(table))


def _read_late_but_before_it_is_made(table: Table) -> None:
    read = _plain_read(table)
    read.requests[:0] = [read.sent("submit")[0] | {"code": code} for code in (503, 400)]
    _send_at(read, 0)
    table.stories.insert(0, read)


def _forged_tables() -> Iterator[tuple[str, str, Callable, Callable]]:
    agrees, files, readers = "final_state_agrees", "files_are_kept_and_removed", "readers_see_a_current_version"
    for checker, name, spoil in (
        (agrees, "a write made twice", lambda t: t.snapshots.append(t.snapshots[-1])),
        (agrees, "a complete write that was not made", lambda t: t.snapshots.pop(1)),
        (agrees, "a cancelled write that was made", lambda t: t.commits[1].ending["body"].update(state="cancelled")),
        (agrees, "a write by nobody", lambda t: t.stories.remove(t.commits[1])),
        ("writes_keep_their_order", "a late commit", lambda t: t.snapshots.append(t.snapshots.pop(1))),
        ("writes_keep_their_order", "created twice", lambda t: t.commits[1].about.update(template="create copied")),
        ("once_and_whole", "rows twice", _edit_last_snapshot(1, lambda rows: rows * 2)),
        ("once_and_whole", "other rows", _edit_last_snapshot(2, lambda total: total + 1)),
        ("once_and_whole", "rows of two executions", _edit_last_snapshot(3, lambda mixed: 1)),
        ("once_and_whole", "a write's rows lost", lambda t: t.snapshots[-1]["rows"].pop()),
        (files, "a missing file", lambda t: t.found["missing"].append("a.parquet")),
        (files, "a file left behind", lambda t: t.found["strays"].append("a.parquet")),
        (readers, "a stale read", lambda t: _send_at(_read_midway(t), 1e12)),
        (readers, "a read of the future", lambda t: _send_at(_read_midway(t), t.commits[1].submitted_at - 1e-6)),
    ):
        yield checker, name, _was_written_and_read, spoil
    yield "names_change_once", "a table that should not be there", _names_were_read, _read_before_it_is_made
    yield "names_change_once", "a late read of a later table", _names_were_read, _read_late_but_before_it_is_made


def _forged_accounts() -> Iterator[tuple[str, str, Callable, Callable]]:
    def places(table: Table, *names: str) -> list[int]:
        # In a table that was truncated, a change may meet no row.
        return [] if table.is_altered else [n for n, story in enumerate(table.commits) if story.template.name in names]

    def of_one_branch(table: Table) -> tuple[int, int] | None:
        variants = [story.about["values"]["a"] for story in table.commits]
        pairs = itertools.product(places(table, "update"), places(table, "merge"))
        return next(((m, n) for m, n in pairs if variants[m] == variants[n]), None)

    def swap(table: Table) -> None:
        first, second = (table.snapshots[n] for n in of_one_branch(table))
        first["query"], second["query"] = second["query"], first["query"]

    def read_by(*users: str) -> Callable[[Table], Story | None]:
        """Finds a read of all branches that came before an update."""
        return lambda table: next(
            (
                read
                for n in places(table, "update", "merge")[-1:]
                for read in _reads(table)
                if read.about["user"] in users
                and read.template.name in ("all balances", "balances in a window")
                and read.accepted_at < table.commits[n].submitted_at
            ),
            None,
        )

    def conflict_alone(table: Table) -> None:
        story = copy.deepcopy(table.commits[-1])
        story.id = "alone"
        story.ending["body"] |= {"state": "failed"} | _refusal("COMMIT_CONFLICT", True)
        _send_at(story, 1e12)
        table.stories.append(story)

    def leave_deletes(table: Table) -> None:
        commit = places(table, "update", "delete", "merge")[0]
        table.snapshots[commit]["added-delete-files"] = 1
        _do_nothing_after(table, commit, "optimize")

    serial, current = "changes_are_serial", "balances_are_current"
    for name in ("update", "delete", "merge"):

        def last(table: Table, name: str = name) -> int | None:
            return max(places(table, name), default=None)

        def repeat(table: Table, last: Callable = last) -> None:
            table.snapshots.insert(last(table), table.snapshots[last(table)] | {"rows": None, "fences": []})

        yield serial, f"{name}: made twice", last, repeat
    yield serial, "two changes in the other order", of_one_branch, swap
    yield (
        serial,
        "a deleted row that is back",
        lambda t: t.has_changes and t.snapshots and t.snapshots[-1]["rows"],
        _edit_last_snapshot(1, lambda n: n + 1),
    )
    by_user, by_guest = read_by(*USERS), read_by(GUEST)
    yield current, "a stale result reused", by_user, lambda t: _send_at(by_user(t), 1e12)
    yield current, "a result without its filter and mask", by_user, lambda t: by_user(t).about.update(user=GUEST)
    yield current, "the guest's result reused", by_guest, lambda t: by_guest(t).about.update(user=USERS[0])
    yield "conflicts_have_a_cause", "a conflict with nobody", lambda t: t.has_changes and t.commits, conflict_alone
    yield (
        "compactions_do_their_work",
        "a compaction that left deletes",
        lambda t: places(t, "update", "delete", "merge"),
        leave_deletes,
    )
    yield (
        "compactions_do_their_work",
        "a compaction that did nothing after a deposit",
        lambda t: places(t, "deposit"),
        lambda t: _do_nothing_after(t, places(t, "deposit")[0], "optimize a branch"),
    )


def _do_nothing_after(table: Table, commit: int, template: str) -> None:
    """Ends the table's history with that commit, and adds a complete procedure long after it."""
    story = copy.deepcopy(table.commits[commit])
    story.id, story.about["template"], story.requests = "idle", template, [story.ending | {"op": "submit"}]
    story.about["t0"] = 1e12
    _send_at(story, 1e12)
    del table.snapshots[commit + 1 :]
    table.stories.append(story)


def _forged_alterations() -> Iterator[tuple[str, str, Callable, Callable]]:
    def first(template: Template) -> Callable[[Table], Story | None]:
        return lambda table: next((s for s in table.writes if s.template is template and _is_write(s)), None)

    def has_rows(table: Table) -> bool:
        return table.has_changes and len(table.commits) > 3 and bool(table.snapshots[-1]["rows"])

    def was_changed(table: Table) -> bool:
        return has_rows(table) and not table.is_altered and any(s.template.verb == "insert" for s in table.commits)

    def keep_rows(table: Table, template: Template) -> None:
        _do_nothing_after(table, len(table.commits) - 1, template.name)
        table.stories[-1].about["values"] |= {"snapshot": table.snapshots[0]["id"], "new": "forged"}
        table.snapshots.append(table.snapshots[-1] | {"query": "idle"})

    def leave(table: Table, template: str) -> None:
        _do_nothing_after(table, len(table.commits) - 1, template)
        table.snapshots[0]["rows"] = [] if template == "expire" else None
        table.snapshots[-1]["manifests"] = 2

    def unmake(table: Table, story: Story) -> None:
        table.snapshots[:] = [snapshot for snapshot in table.snapshots if snapshot["query"] != story.id]

    for it in (changes.TRUNCATE, changes.ROLLBACK, changes.ADD_COLUMN):
        yield "changes_are_serial", f"{it.name}: no effect", was_changed, lambda t, it=it: keep_rows(t, it)
        yield "final_state_agrees", f"{it.name}: not made", first(it), lambda t, it=it: unmake(t, first(it)(t))
    work, removal = "procedures_do_their_work", first(changes.REMOVE_ORPHANS)
    yield work, "an expiry that did nothing", has_rows, lambda t: leave(t, "expire")
    yield work, "manifests that were not merged", has_rows, lambda t: leave(t, "merge manifests")
    yield work, "an orphan that stays", removal, lambda t: setattr(removal(t), "left_an_orphan_of", 0)


def _rename_that_was_seen(table: Table) -> Story | None:
    """One of a mover through REST, after which the new name was read."""
    for story, read in (
        zip(table.stories, table.stories[2:], strict=False)
        if table.through_rest and table.name.endswith("moved")
        else ()
    ):
        if (
            story.template.verb == "rename"
            and story.outcome == read.outcome == "complete"
            and not read.was_refused_in_doubt
        ):
            return story
    return None


def _loser(table: Table) -> Story | None:
    """Of a race in which a drop lost to a rename, and the table was then read."""
    losers = [story for story in table.writes if story.template.verb == "drop" and story.outcome == "failed"]
    renamed = any(story.template.verb == "rename" and story.outcome == "complete" for story in table.writes)
    return losers[0] if table.is_race and losers and renamed and _reads(table) else None


def _lose_all_reads(table: Table) -> None:
    for story in _reads(table):
        story.requests = [story.requests[0] | {"op": "submit", "code": 400, "body": _refusal("TABLE_NOT_FOUND", False)}]


def _only_rename(table: Table) -> Story | None:
    """Of a race in which nothing else took effect, or may have."""
    made = [story for story in table.writes[1:] if story.outcome == "complete" or story.is_unknown]
    is_read = len(table.reads) == 3 and all(
        read in _reads(table) or read.error == "TABLE_NOT_FOUND" for read in table.reads
    )
    return made[0] if table.is_race and is_read and [story.template.verb for story in made] == ["rename"] else None


def _lose_in_an_unknown_rename(table: Table) -> None:
    rename = _only_rename(table)
    rename.may_end_unknown = True
    rename.ending["body"] |= {"state": "failed"} | _refusal("COMMIT_UNKNOWN", False)
    table.stories = [table.writes[0], rename, *table.reads]
    _lose_all_reads(table)


def _forged_harsh_tables() -> Iterator[tuple[str, str, Callable, Callable]]:
    def fence_with_rows(table: Table) -> None:
        table.snapshots[0]["fences"].append(table.snapshots[1])

    fence = ("once_and_whole", "a failed write that left rows", _was_written_and_read, fence_with_rows)
    for checker, name, suits, spoil in (*_forged_tables(), fence):
        yield checker, f"{name}, through REST", lambda table, suits=suits: table.through_rest and suits(table), spoil
    yield from _forged_alterations()
    yield (
        "names_change_once",
        "a rename that failed for certain, and struck later",
        _rename_that_was_seen,
        lambda t: (
            _rename_that_was_seen(t).ending["body"].update(state="failed", **_refusal("CATALOG_UNAVAILABLE", True))
        ),
    )
    yield "races_have_an_order", "two winners", _loser, lambda t: _loser(t).ending["body"].update(state="complete")
    yield "races_have_an_order", "a table that is nowhere", _loser, _lose_all_reads
    yield "races_have_an_order", "a table lost by a rename that ended unknown", _only_rename, _lose_in_an_unknown_rename


def _forged_full_tables() -> Iterator[tuple[str, str, Callable, Callable]]:
    def winner(place: Table) -> Story | None:
        return next(filter(_is_write, place.writes), None) if place.looks else None

    def job(table: Table) -> dict | None:
        fences = (fence for snapshot in table.snapshots for fence in snapshot["fences"])
        return next((fence for fence in fences if fence["query"].startswith(changes.JOB)), None)

    for name, spoil in (
        ("rows twice", lambda place: place.looks[-1]["rows"].append(place.looks[-1]["rows"][0])),
        ("files that were not there yet", lambda place: place.looks[0].update(rows=[], success=False)),
        ("no _SUCCESS", lambda place: place.looks[-1].update(success=False)),
        ("files of a cancelled export", lambda place: winner(place).ending["body"].update(state="cancelled")),
        ("two winners", lambda place: place.stories.append(winner(place))),
        ("a worker's file that stays", lambda place: place.looks[-1]["strays"].append("_holdfast-0/a")),
    ):
        yield "exports_are_whole", name, winner, spoil
    yield "changes_are_serial", "a job that lost rows", job, lambda table: job(table).update(rows=[])


def _forged_full_runs(history: History) -> Iterator[tuple[str, str, dict]]:
    def answering(coordinator: int, *codes: int) -> dict:
        bodies = {200: {"id": "c"}, 503: _refusal("LEDGER_UNAVAILABLE", True)}
        return {"probes": {coordinator: [{"code": code, "body": bodies[code], "t0": 0, "t1": 0} for code in codes]}}

    yield "readiness_is_true", "a coordinator that stays out", answering(0, 200, 503)
    yield "readiness_is_true", "the last of its kind taken out", answering(STABLE, 200, 503, 200)
    if history.run["harsh"]:
        ready = history.probes[0][-1]
        blind = {n: [it | {"code": 200, "body": ready["body"]} for it in its] for n, its in history.probes.items()}
        yield "readiness_is_true", "ready without its store", {"probes": blind}
    for name in ("text_stories", "places", "kept"):
        yield "hard_enough", f"no {name.replace('_', ' ')}", {name: []}


def _forged_harsh_runs(history: History) -> tuple[tuple[str, str, dict], ...]:
    swollen = {"event": "memory", "target": "engine0/worker0", "bytes": 1100 << 20}
    unbesieged = [event for event in history.incidents if event.get("kind") != "attacker: all at once"]
    refused = [Story(story.id, story.about) for story in history.extreme_stories]

    def recalled_in(*seconds: float) -> dict:
        requests = [{"op": "page", "archived": True, "t0": 0, "t1": took} for took in seconds]
        return {
            "stories": [Story("", {}, requests)],
            "tables": [],
            "accounts": [],
            "reports": [],
            "extreme_stories": [],
            "text_stories": [],
            "places": [],
            "kept": [],
        }

    return (
        ("archive_answers_in_time", "a slow archive", recalled_in(0.6, 0.6, 0.6)),
        ("archive_answers_in_time", "one very slow read", recalled_in(0.1, 0.1, 6)),
        ("hard_enough", "no crowded table", {"accounts": [t for t in history.accounts if "crowded" not in t.name]}),
        ("hard_enough", "no alterations", {"accounts": [t for t in history.accounts if not t.is_altered]}),
        ("workers_keep_within_memory", "a swollen worker", {"incidents": [swollen]}),
        ("catalog_is_left_clean", "a private name that stays", {"traces": ["t_holdfast_private_1"]}),
        ("hard_enough", "no pauses, limits or attacks", {"extreme_stories": []}),
        ("hard_enough", "no writes through REST", {"tables": [t for t in history.tables if not t.through_rest]}),
        ("hard_enough", "a siege that did not strike", {"incidents": unbesieged}),
        ("mostly_answered", "results that pause refused", {"extreme_stories": refused}),
    )


def _forged_runs(history: History) -> Iterator[tuple[str, str, History]]:
    calm = [story for story in history.stories if not story.most("tasks_rerun") and not story.most("takeovers")]
    refused = [story if n % 5 == 0 else Story(story.id, story.about) for n, story in enumerate(history.stories)]
    stolen = [story for story in history.stories if not story.most("recovery_attempts")]
    crash = {"event": "exit", "target": "engine0/worker0", "code": -11}
    sound_disks = [event for event in history.incidents if event.get("kind") != "spill files: damaged"]
    for checker, name, forged in (
        ("hard_enough", "no faults", {"incidents": []}),
        ("hard_enough", "no damaged spill file", {"incidents": sound_disks}),
        ("hard_enough", "faults that hit no query", {"stories": calm}),
        ("hard_enough", "tasks that were only stolen", {"stories": stolen}),
        ("hard_enough", "no writes", {"tables": []}),
        ("hard_enough", "no changes of rows", {"accounts": []}),
        ("hard_enough", "a history that was not read", {"due_in_history": set()}),
        ("mostly_answered", "most queries refused", {"stories": refused}),
        ("visits_keep_up", "visits that came after the expiry", {"latest_visit": 600}),
        ("recovers", "a node that never came back", {"recoveries": [{"coordinator": 0, "active": 1, "nodes": 2}]}),
        ("no_node_crashes", "a crash", {"incidents": [crash]}),
        ("no_node_crashes", "an exit that nobody asked for", {"incidents": [crash | {"code": 1}]}),
        ("collected", "an output that stays", {"leftovers": ["store/outputs/q1/0"]}),
        *(_forged_full_runs(history) if history.is_full else ()),
        *(_forged_harsh_runs(history) if history.run["harsh"] else ()),
    ):
        yield checker, name, dataclasses.replace(history, **forged)


def examine(history: History, sound: list[Story], tables: list[Table], checkers: dict[str, Callable]) -> dict[str, str]:
    """What became of each forgery. `sound` and `tables` are the stories and tables to which no checker objected."""
    results = {}
    for checker, name, suits, spoil in _forgeries(history):
        story = copy.deepcopy(next(filter(suits, sound), None))
        if story:
            spoil(history, story)
        results[checker, name] = "not tried" if not story else "caught" if any(checkers[checker](story)) else "missed"
    of_harsh_tables = _forged_harsh_tables() if history.run["harsh"] else ()
    of_full_tables = _forged_full_tables() if history.is_full else ()
    for checker, name, suits, spoil in (*_forged_tables(), *_forged_accounts(), *of_harsh_tables, *of_full_tables):
        table = copy.deepcopy(next(filter(suits, tables), None))
        if table:
            spoil(table)
        results[checker, name] = "not tried" if not table else "caught" if any(checkers[checker](table)) else "missed"
    for checker, name, forged in _forged_runs(history):
        results[checker, name] = "caught" if any(checkers[checker](forged)) else "missed"
    for checker in set(checkers) - {checker for (checker, _), result in results.items() if result == "caught"}:
        results[checker, "any forgery"] = "missed"
    return {f"{checker}: {name}": result for (checker, name), result in results.items()}
