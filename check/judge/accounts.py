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
        if table.found and table.commits:
            columns = [name for name, *_ in self._oracle.run("DESCRIBE accounts")]
            if table.found["columns"] != columns:
                yield f"it has the columns {table.found['columns']}, and not {columns}"

    def fragmented_branches(self, table: Table) -> list[set[int]]:
        """After each commit: the branches that are sure to have several files, or deletes."""
        versions: list[set[int]] = [set()]
        for story, snapshot, _ in self._replay(table):
            touched = branches(story)
            versions.append(versions[-1] - touched)
            if len(touched) == 1 and story.template.verb != "upkeep":
                ((rows,),) = self._oracle.run(f"SELECT count(*) FROM accounts WHERE branch = {min(touched)}")
                if snapshot["added-delete-files"] or 0 < snapshot["added-records"] < rows:
                    versions[-1] |= touched
        return versions[1:]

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
        restored = {story.about["values"].get("snapshot") for story in table.commits}
        # A change that read a truncated table takes its place in the order there, even if a rollback commits before it.
        idle = [
            it
            for it in table.commits
            if table.is_altered and it.template.verb == "change" and it.result(self._pages) == [(0,)]
        ]
        met_no_row: set[str] = set()
        # `final_state_agrees` objects if these differ in length.
        for number, (story, snapshot) in enumerate(zip(table.commits, table.snapshots, strict=False)):
            count = None if story.id in met_no_row else self._apply(story)
            met_no_row |= {it.id for it in idle if number in table.versions_for(it) and self._meets_no_row(it)}
            for copy in restored & {version["id"] for version in (snapshot, *snapshot["fences"])}:
                self._oracle.run(f"CREATE OR REPLACE TABLE snapshot_{copy} AS SELECT {changes.COLUMNS} FROM accounts")
            yield story, snapshot, count

    def _meets_no_row(self, story: Story) -> bool:
        self._oracle.run("CREATE OR REPLACE TABLE trial AS FROM accounts")
        return self._oracle.run(_sql(story, "trial")) == [(0,)]

    def _apply(self, story: Story) -> rules.Rows | None:
        if story.template is changes.ROLLBACK:
            self._oracle.run("TRUNCATE accounts")
            self._oracle.run(f"INSERT INTO accounts BY NAME FROM snapshot_{story.about['values']['snapshot']}")
        elif story.template.verb == "alter":
            self._oracle.run(_sql(story))
        elif story.template.verb != "upkeep":
            return self._oracle.run(_sql(story))
        return None


def conflicts_have_a_cause(table: Table) -> Iterator[str]:
    """Only a commit to the statement's own partition, or the loss of a column, made while it ran, is one."""
    for story in table.writes:
        if story.error == "COMMIT_CONFLICT" and not any(
            _may_conflict(story, rival)
            and rival.submitted_at < story.ended_by
            and story.submitted_at < rival.complete_at
            for rival in table.commits
        ):
            yield f"{story.id} had a conflict, though nobody else wrote to its partition"


def _may_conflict(story: Story, rival: Story) -> bool:
    if rival.template in (changes.RENAME_COLUMN, changes.DROP_COLUMN):
        return True
    return story.template.verb != "insert" and bool(branches(rival) & branches(story))


def branches(story: Story) -> set[int]:
    """Those whose files it may change."""
    if story.template.name == "optimize" or story.template in (changes.TRUNCATE, changes.ROLLBACK):
        return set(range(changes.BRANCHES))
    without_files = (changes.OPEN, changes.END_UPKEEP, *changes.ALTERATIONS)
    if story.template.name in ("expire", "merge manifests") or story.template in without_files:
        return set()
    return {story.about["values"]["a"] % changes.BRANCHES}


def _sql(story: Story, accounts: str = "accounts") -> str:
    return story.template.sql.format(**story.about["values"] | {"accounts": accounts, "layout": ""})
