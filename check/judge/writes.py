"""Checkers of written tables. A table's snapshots, as another engine read them, give the order of its writes."""

import itertools
from collections import Counter
from collections.abc import Iterator

from check import statements
from check.judge import rules
from check.judge.history import NEVER, History, Story, Table, is_done_without_rows
from check.judge.oracle import Oracle


def final_state_agrees(table: Table) -> Iterator[str]:
    """Each complete write is one snapshot, and nothing else is any."""
    if not table.found:
        return
    made = Counter(snapshot["query"] for snapshot in table.snapshots)
    for story in table.writes:
        times, wanted = made.pop(story.id, 0), int(story.outcome == "complete")
        # One that was accepted after its client had left, and expired unseen, may have ended either way.
        unseen = not story.outcome and any(request["code"] == 410 for request in story.requests)
        # procedures.py judges one that has added no snapshot.
        needs_none = story.template.verb == "upkeep" and times == 0
        if times != wanted and not (unseen and times == 1) and not needs_none:
            yield f"{story.id} is {story.outcome or 'not accepted'}, and has {times} snapshots"
    for query in made:
        yield f"a snapshot was made by {query}, which no client started on this table"
    if table.snapshots and table.found["current"] != [table.snapshots[-1], *table.snapshots[-1]["fences"]][-1]["id"]:
        yield "its latest snapshot is not the current one"


def writes_keep_their_order(table: Table) -> Iterator[str]:
    commits = table.commits
    for n, story in enumerate(commits):
        if (story.template.verb == "create") != (n == 0):
            yield f"its commit {n} is {story.id}, a {story.template.verb}"
        if late := [other.id for other in commits[n + 1 :] if other.complete_at < story.submitted_at]:
            yield f"{late} committed after {story.id}, but were complete before it was sent"
    for story in table.writes if table.found else ():
        if story.error == "ALREADY_EXISTS" and not commits:
            yield f"{story.id} was told that the table exists, which it never did"


def files_are_kept_and_removed(table: Table) -> Iterator[str]:
    if table.found and table.found["missing"]:
        yield f"a snapshot names {table.found['missing']}, which is not in the store"
    elif table.found and table.found["strays"]:
        yield f"no snapshot names {table.found['strays'][:3]}, which are still in the store"


class Contents:
    def __init__(self, history: History):
        self._pages = history.pages
        self._oracle = Oracle(history.run["seed"])

    def once_and_whole(self, table: Table) -> Iterator[str]:
        """A snapshot has the rows of one run of its query and, unless it replaces them, those of the one before."""
        if len(table.commits) == len(table.snapshots):
            for snapshot, expected in zip(table.snapshots, self._versions(table), strict=True):
                if wrong := rules.bag(list(map(tuple, snapshot["rows"])), expected, whole=True):
                    yield f"the snapshot of {snapshot['query']} has {wrong}"
                for fence in snapshot["fences"]:
                    if wrong := rules.bag(list(map(tuple, fence["rows"])), expected, whole=True):
                        yield f"a write that failed after {snapshot['query']} left {wrong}"

    def readers_see_a_current_version(self, table: Table) -> Iterator[str]:
        commits, versions = table.commits, self._versions(table)
        for story in table.reads if table.found else ():
            if (rows := story.result(self._pages)) is None:
                continue
            current = table.versions_for(story)
            if all(rules.bag(rows, versions[n], whole=True) for n in current):
                allowed = [commits[n].id for n in current]
                yield f"{story.id} read {sorted(rows)}, which is not the table after any of {allowed}"

    def exports_are_whole(self, place: Table) -> Iterator[str]:
        """A place has the rows of one run of the one `UNLOAD` that is complete, and otherwise no public file."""
        winners = [story for story in place.writes if story.outcome == "complete"]
        if len(winners) > 1:
            yield f"{[story.id for story in winners]} are all complete"
        # One that was accepted after its client had left, and expired unseen, may have ended either way.
        unseen = [s for s in place.writes if not s.outcome and any(request["code"] == 410 for request in s.requests)]
        allowed = [[self._written(story, story.template.name.split()[1])] for story in winners or unseen]
        for look in place.looks:
            rows = list(map(tuple, look["rows"]))
            if (rows or winners) and rows not in allowed:
                yield f"it has {rows}, and not {allowed}"
            elif look["success"] != bool(rows):
                yield f"it has {'no rows, but' if look['success'] else 'rows, but no'} _SUCCESS"
            elif look["last"] and look["strays"]:
                yield f"{look['strays'][:3]} are still there"
        if len(place.writes) == 1 and place.writes[0].error == "ALREADY_EXISTS":
            yield f"{place.writes[0].id} was told that it is taken, though nobody else wrote to it"

    def names_change_once(self, table: Table) -> Iterator[str]:
        """One client ran these in turn, so each statement's effect and each answer follow from those before it.

        It does not wait for a read that was refused. An earlier request for that may yet be accepted, and then reads
        what its name has by then.
        """
        names: dict[str, tuple] = {}
        # Each read, its rows, and all that its name may have had when it was accepted.
        reads: list[tuple[Story, rules.Rows, list]] = []
        # The two names of each rename that ended unknown, with its row. The client changes them no more.
        unknown: dict[str, tuple | None] = {}
        # For each such rename, the old name by the new one; and which of those names were not found.
        old_names: dict[str, str] = {}
        missing: set[str] = set()
        for story in table.stories:
            values, verb = story.about["values"], story.template.verb
            if "name" not in values or "race" in values:
                break
            name = values["name"]
            if story.is_unknown:
                unknown |= dict.fromkeys((name, values["other"]), names.get(name))
                old_names[values["other"]] = name
            if name in unknown:
                # The rename may land at any time, but it neither loses its table or view nor changes its rows.
                if story.error == "TABLE_NOT_FOUND":
                    missing.add(name)
                    if old_names.get(name) in missing:
                        yield f"{story.id} did not find {name}, after {old_names[name]} had gone too"
                elif not verb and (rows := story.result(self._pages)) is not None:
                    reads.append((story, rows, [unknown[name]]))
                continue
            if story.error == ("TABLE_NOT_FOUND" if name in names else "ALREADY_EXISTS") or (
                verb and story.error in story.template.errors
            ):
                yield f"{story.id} got {story.error} for {name}, when the names were {sorted(names)}"
            elif story.outcome != "complete":
                continue
            elif not verb:
                if (rows := story.result(self._pages)) is not None:
                    reads.append((story, rows, [names.get(name)]))
            else:
                if verb.startswith("make"):
                    names[name] = self._written(story, "copied")
                elif (moved := names.pop(name, None)) and verb == "rename":
                    names[values["other"]] = moved
                for read, _, allowed in reads:
                    if read.was_refused_in_doubt and story.submitted_at < read.accepted_at:
                        allowed.append(names.get(read.about["values"]["name"]))
        for read, rows, allowed in reads:
            if rows not in [[row] for row in allowed]:
                yield f"{read.id} read {rows} from {read.about['values']['name']}, and not one of {allowed}"

    def races_have_an_order(self, table: Table) -> Iterator[str]:
        """Run one by one in some order, the statements would end as they did, and leave what was then read."""
        if not table.is_race or table.writes[0].outcome != "complete":
            return
        seen = {read.about["values"]["name"]: None for read in table.reads if read.error == "TABLE_NOT_FOUND"}
        for read in table.reads:
            if (rows := read.result(self._pages)) is not None:
                seen[read.about["values"]["name"]] = sorted(rows)
        first, *rivals = table.writes
        known, unknown = [s for s in rivals if not s.is_unknown], [s for s in rivals if s.is_unknown]
        was_moved = any(s.template.verb in ("drop", "rename") and s.outcome == "complete" for s in rivals)
        if not was_moved and (inserts := [s.id for s in unknown if s.template.verb == "add"]):
            yield f"{inserts} ended unknown, though the table was neither dropped nor renamed"
        landings = (landed for n in range(len(unknown) + 1) for landed in itertools.combinations(unknown, n))
        for order in (order for landed in landings for order in itertools.permutations([*known, *landed])):
            if not (last := self._last_states((first, *order))):
                continue
            # The names were read in turn, and a statement that ended unknown may land between two of the reads.
            for states in itertools.combinations_with_replacement(last, len(seen)):
                if all(state.get(name) == seen[name] for state, name in zip(states, sorted(seen), strict=True)):
                    return
        ends = [(story.id, story.template.verb, story.outcome, story.error) for story in rivals]
        yield f"in no order would {ends} have left {seen}"

    def _last_states(self, order: tuple[Story, ...]) -> list[dict[str, rules.Rows]]:
        """The names after the last statement whose end is known, and after each later one. Empty if it cannot be."""
        names: dict[str, rules.Rows] = {}
        states = []
        for story in order:
            if not self._replay(story, names):
                return []
            states = [*(states if story.is_unknown else ()), dict(names)]
        return states

    def _replay(self, story: Story, names: dict[str, rules.Rows]) -> bool:
        """Makes the statement's change unless it failed for certain. Returns whether it could have ended so, here."""
        values, verb = story.about["values"], story.template.verb
        source, target = {"make": (None, values["name"]), "rename": (values["name"], values.get("other"))}.get(
            verb, (values["name"], None)
        )
        is_missing, is_taken = bool(source) and source not in names, target in names
        if story.outcome != "complete" and not story.is_unknown:
            causes = {"TABLE_NOT_FOUND": is_missing, "COMMIT_CONFLICT": is_missing, "ALREADY_EXISTS": is_taken}
            return causes.get(story.error, True)
        if is_missing or is_taken:
            return False
        rows = names.pop(source, []) + ([self._written(story, "copied")] if verb in ("make", "add") else [])
        if verb != "drop":
            names[target or source] = sorted(rows)
        return True

    def _versions(self, table: Table) -> list[rules.Rows]:
        versions: list[rules.Rows] = [[]]
        for story in table.commits:
            verb, source = story.template.name.split()
            versions.append([*(versions[-1] if verb == "insert" else []), self._written(story, source)])
        return versions[1:]

    def _written(self, story: Story, source: str) -> tuple:
        values = story.about["values"]
        sql = statements.summary(f"({statements.SOURCES[source].format(marker=0, a=values['a'])})")
        return (values["marker"], *self._oracle.answer(sql)[0][1:])


def a_cancel_wins_or_says_so(story: Story) -> Iterator[str]:
    if not story.template.verb:
        return
    if story.outcome == "cancelled" and any(request["body"].get("committing") for request in story.statuses):
        yield "it was cancelled past its point of no return"
    answers = story.answered("trino next")
    results = [
        answer["step"] for answer in answers if "digest" in answer["body"] or is_done_without_rows(answer["body"])
    ]
    for request in story.sent("trino cancel"):
        if request["code"] == 204 and request["step"] <= min(results, default=NEVER) and story.outcome == "complete":
            yield "Trino's cancel got 204, and the write took effect"
        if request["code"] == 409 and story.outcome == "cancelled":
            yield "Trino's cancel was too late, and the write is cancelled"
