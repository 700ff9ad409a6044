"""Runs every checker over a record, and writes verdict.json, and the story of each query that broke a promise."""

import dataclasses
import gc
import json
import multiprocessing
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from check.judge import (
    accounts,
    archive,
    doctor,
    errors,
    harsh,
    history,
    lifecycle,
    outages,
    paging,
    procedures,
    security,
    whole_run,
    writes,
)
from check.judge.answers import Answers
from check.record import Pages

OF_EACH_QUERY = (
    lifecycle.never_lost,
    lifecycle.ends,
    lifecycle.ends_once,
    lifecycle.one_query_for_an_id,
    lifecycle.refusals_are_true,
    lifecycle.cancels,
    lifecycle.expires_on_time,
    lifecycle.private,
    paging.pages_never_change,
    paging.pages_are_numbered,
    paging.pages_stay_published,
    paging.acknowledgements_hold,
    errors.errors_are_explicit,
    errors.errors_are_deserved,
    writes.a_cancel_wins_or_says_so,
    security.rules_hold,
    security.audited_once,
)
OF_ANY_TABLE = (writes.final_state_agrees, writes.writes_keep_their_order, writes.files_are_kept_and_removed)
OF_THE_RUN = (
    whole_run.hard_enough,
    whole_run.mostly_answered,
    whole_run.visits_keep_up,
    whole_run.recovers,
    whole_run.no_node_crashes,
    whole_run.collected,
)
OF_A_HARSH_RUN = (harsh.workers_keep_within_memory, harsh.catalog_is_left_clean, harsh.archive_answers_in_time)
MOST_SHOWN = 40
JUDGES = 6

_inherited: list[history.History] = []


def judge(out: Path) -> bool:
    # The record is millions of objects without a cycle, which the collector would only walk again and again.
    gc.disable()
    run = history.load(out)
    of_the_run = OF_THE_RUN + (OF_A_HARSH_RUN if run.run["harsh"] else ())
    of_the_run += (outages.readiness_is_true,) if run.is_full else ()
    violations = [f"{checker.__name__}: {wrong}" for checker in of_the_run for wrong in checker(run)]
    found = _object_in_parallel(run, out)
    stories = run.all_stories
    broken = [story for story in stories if found[story.id]]
    violations += [f"{wrong} ({story.id}, {story.template.name})" for story in broken for wrong in found[story.id]]
    sound = [story for story in stories if not found[story.id]]
    of_each_table, of_accounts, sound_tables = _of_each_table(run), _of_accounts(run), []
    of_places = (writes.Contents(run).exports_are_whole,) if run.is_full else ()
    for table in run.tables + run.accounts + run.kept + run.places:
        its_checkers = of_places if table.looks else of_accounts if table.has_changes else of_each_table
        wrongs = [f"{checker.__name__}: {wrong} ({table.name})" for checker in its_checkers for wrong in checker(table)]
        violations += wrongs
        broken += table.stories if wrongs else []
        sound_tables += [] if wrongs else [table]
    every = _of_each_query(run) + of_each_table + of_accounts + of_places + of_the_run
    checkers = {checker.__name__: checker for checker in every}
    forgeries = doctor.examine(run, sound, sound_tables, checkers)
    violations += [f"a forgery was missed: {name}" for name, result in forgeries.items() if result == "missed"]
    verdict = {
        "passed": not violations,
        "run": run.run,
        "counts": whole_run.counts(run),
        "failures": whole_run.failures(run),
        "faults": dict(sorted(Counter(fault["kind"] for fault in run.faults).items())),
        "forgeries": forgeries,
        "violations": violations,
    }
    (out / "verdict.json").write_text(json.dumps(verdict, indent=1))
    (out / "broken.jsonl").write_text("".join(json.dumps(dataclasses.asdict(story)) + "\n" for story in broken))
    _report(verdict, out)
    return not violations


def _of_each_query(run: history.History) -> tuple:
    answers, statements = Answers(run), archive.StatementHistory(run)
    return (
        *OF_EACH_QUERY,
        answers.right_rows,
        answers.right_trino_rows,
        statements.in_the_history_once,
        statements.history_is_ones_own_and_grows,
        errors.Losses(run).only_the_store_loses_outputs,
        *([outages.reads_wait_through_outages] if run.is_full else []),
        *(_of_each_harsh_query(run) if run.run["harsh"] else ()),
    )


def _of_each_harsh_query(run: history.History) -> tuple:
    sieges = harsh.Sieges(run)
    return (
        harsh.waits_for_its_reader,
        harsh.limits_come_no_sooner,
        harsh.too_much_is_refused,
        sieges.a_siege_holds_up_nobody,
        sieges.a_siege_fails_no_query,
        sieges.audited_in_time,
    )


def _of_each_table(run: history.History) -> tuple:
    contents = writes.Contents(run)
    return (
        *OF_ANY_TABLE,
        contents.once_and_whole,
        contents.readers_see_a_current_version,
        contents.names_change_once,
        *([contents.races_have_an_order] if run.run["harsh"] else []),
    )


def _of_accounts(run: history.History) -> tuple:
    replay = accounts.Replay(run)
    return (
        *OF_ANY_TABLE,
        replay.changes_are_serial,
        replay.balances_are_current,
        accounts.conflicts_have_a_cause,
        procedures.Compactions(run, replay).compactions_do_their_work,
        *([procedures.procedures_do_their_work] if run.run["harsh"] else []),
    )


def _object_in_parallel(run: history.History, out: Path) -> dict[str, list[str]]:
    """The objections to each story. The processes are forked, so the record is not copied to them."""
    with ProcessPoolExecutor(JUDGES, multiprocessing.get_context("fork"), _inherited.append, (run,)) as pool:
        shares = pool.map(_object_to_share, range(JUDGES), [out] * JUDGES)
        return {query: objections for share in shares for query, objections in share.items()}


def _object_to_share(share: int, out: Path) -> dict[str, list[str]]:
    run = dataclasses.replace(_inherited[0], pages=Pages(out))
    checkers = _of_each_query(run)
    return {
        story.id: [f"{checker.__name__}: {wrong}" for checker in checkers if (wrong := _objection(checker, story))]
        for story in run.all_stories
        # Shared out by variant, so that no two oracles answer the same SQL.
        if story.about["values"]["a"] % JUDGES == share
    }


def _objection(checker, story: history.Story) -> str | None:
    try:
        return next(checker(story), None)
    except (KeyError, IndexError, TypeError, ValueError) as error:
        return f"an answer does not have the documented shape: {error!r}"


def _report(verdict: dict, out: Path) -> None:
    for name, count in verdict["counts"].items():
        print(f"{count:>9,} {name}")
    print(f"failures: {dict(verdict['failures'])}")
    print(f"forgeries: {dict(Counter(verdict['forgeries'].values()))}")
    for violation in verdict["violations"][:MOST_SHOWN]:
        print(f"VIOLATION {violation}")
    print("PASSED" if verdict["passed"] else f"FAILED, with {len(verdict['violations'])} violations: see {out}")
