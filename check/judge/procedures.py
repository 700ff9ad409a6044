"""Checkers of procedures: one that is `complete` has done the work that it is sure to have had."""

from collections.abc import Iterator

from check import changes
from check.judge.accounts import Replay, branches
from check.judge.history import History, Story, Table

# A write that has ended may hold snapshots and files back for a few sweeps.
RELEASE_SECONDS = 60
# A file stays unless it is a minute older than every live write to its table. S3 gives its age in whole seconds.
ORPHAN_SLACK_SECONDS = 62


class Compactions:
    def __init__(self, history: History, replay: Replay):
        self._pages = history.pages
        self._replay = replay

    def compactions_do_their_work(self, table: Table) -> Iterator[str]:
        idle = _without_a_snapshot(table, "optimize", "optimize a branch")
        fragmented = self._replay.fragmented_branches(table) if idle else []
        for story in idle:
            if (count := story.result(self._pages)) not in (None, [(0,)]):
                yield f"{story.id} counts {count}, and has no snapshot"
            elif (versions := table.versions_for(story)) and all(fragmented[n] & branches(story) for n in versions):
                yield f"{story.id} had files to merge, and has no snapshot"


def procedures_do_their_work(table: Table) -> Iterator[str]:
    for story in _without_a_snapshot(table, "merge manifests"):
        # The manifests of a snapshot that has expired cannot be counted.
        if min((table.snapshots[n].get("manifests", 0) for n in table.versions_for(story)), default=0) > 1:
            yield f"{story.id} had manifests to merge, and has no snapshot"
    for story in _complete(table, changes.REMOVE_ORPHANS.name):
        live = (it for it in table.writes if it.statuses and story.submitted_at < it.ended_by + RELEASE_SECONDS)
        if story.left_an_orphan_of + ORPHAN_SLACK_SECONDS < min(write.submitted_at for write in live):
            yield f"{story.id} has left an orphan"
    if expiry := max(_complete(table, "expire"), key=lambda story: story.submitted_at, default=None):
        # Not the very next commit: a coordinator with a slow clock counts ages only up to the table's last one.
        for snapshot, later in zip(table.snapshots, table.commits[2:], strict=False):
            if (
                snapshot["rows"] is not None
                and _all_ended(table, later.complete_at) + RELEASE_SECONDS < expiry.submitted_at
            ):
                yield f"{expiry.id} has left the snapshot of {snapshot['query']}, which nobody needed"
                return


def _complete(table: Table, *names: str) -> list[Story]:
    return [story for story in table.writes if story.template.name in names and story.outcome == "complete"]


def _without_a_snapshot(table: Table, *names: str) -> list[Story]:
    made = {snapshot["query"] for snapshot in table.snapshots}
    return [story for story in _complete(table, *names) if story.id not in made]


def _all_ended(table: Table, sent_before: float) -> float:
    """By when all statements on the table that were sent before that moment, and accepted, had ended."""
    ends = (story.ended_by for story in table.stories if story.about["t0"] < sent_before and story.statuses)
    return max((sent_before, *ends))
