"""Checkers of the tables whose rows change. DuckDB runs their statements in the order of their snapshots."""

from collections.abc import Iterator

from check import changes
from check.judge import rules
from check.judge.history import History, Story, Table
from check.judge.oracle import Oracle
from check.plan import GUEST


class Replay:
    def __init__(self, history: History):
        self._pages = history.pages
        self._oracle = Oracle(history.run["seed"])

    def changes_are_serial(self, table: Table) -> Iterator[str]:
        """Each count is DuckDB's, and so are the rows of each snapshot that has not expired."""
        for story, snapshot, count in self._replay(table):
            if count and (result := story.result(self._pages)) not in (None, count):
                yield f"{story.id} counts {result}, and not {count}"
            for version in (snapshot, *snapshot["fences"]):
                if version["rows"] is not None:
                    expected = self._oracle.run(changes.summary("accounts"))
                    if wrong := rules.bag(list(map(tuple, version["rows"])), expected, whole=True):
                        yield f"the snapshot of {version['query']} has {wrong}"

    def balances_are_current(self, table: Table) -> Iterator[str]:
        """A read is of a version that was current while it was submitted, and the guest's is filtered and masked."""
        unexplained = {
            story.id: (story, rows, table.versions_for(story))
            for story in table.reads
            if (rows := story.result(self._pages)) is not None
        }
        for number, _ in enumerate(self._replay(table)):
            for story, rows, versions in list(unexplained.values()):
                if number in versions:
                    seen = changes.GUESTS_ACCOUNTS if story.about["user"] == GUEST else "accounts"
                    if not rules.bag(rows, self._oracle.run(_sql(story, seen)), whole=True):
                        del unexplained[story.id]
        for story, rows, versions in unexplained.values():
            yield f"{story.id} read {sorted(rows)}, which is not the table after any commit in {versions}"

    def _replay(self, table: Table) -> Iterator[tuple[Story, dict, rules.Rows | None]]:
        """Gives each commit with its count, while the oracle's table is as that commit left it."""
        self._oracle.run("DROP TABLE IF EXISTS accounts")
        # `final_state_agrees` objects if these differ in length.
        for story, snapshot in zip(table.commits, table.snapshots, strict=False):
            yield story, snapshot, None if story.template.verb == "upkeep" else self._oracle.run(_sql(story))


def conflicts_have_a_cause(table: Table) -> Iterator[str]:
    """Only a commit to the statement's own partition, made while it ran, is one."""
    for story in table.writes:
        if story.error == "COMMIT_CONFLICT" and not any(
            _branches(rival) & _branches(story)
            and rival.submitted_at < story.ended_by
            and story.submitted_at < rival.complete_at
            for rival in table.commits
        ):
            yield f"{story.id} had a conflict, though nobody else wrote to its partition"


def _branches(story: Story) -> set[int]:
    if story.template.name in ("expire", "merge manifests"):
        return set()
    if story.template.name == "optimize":
        return set(range(changes.BRANCHES))
    return {story.about["values"]["a"] % changes.BRANCHES}


def _sql(story: Story, accounts: str = "accounts") -> str:
    return story.template.sql.format(**story.about["values"] | {"accounts": accounts, "layout": ""})
