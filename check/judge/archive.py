"""Checkers of `system.runtime.history`, as an admin read it at the end and as users did while nodes failed."""

from collections import Counter
from collections.abc import Iterator

from check import changes
from check.judge.history import History, Story


class StatementHistory:
    def __init__(self, history: History):
        self._pages = history.pages
        self._due = history.due_in_history
        self._stories = {story.id: story for story in history.all_stories}
        self._reads = [
            (story, {row for row in rows if row[3] != "refused"})
            for story in history.reports
            if story.template is changes.OWN_HISTORY and (rows := story.result(self._pages))
        ]

    def in_the_history_once(self, story: Story) -> Iterator[str]:
        """It has the audit log's line, which `audited_once` judges. The last queries to end may not be there yet."""
        rows, lines = (
            [line for line in found if line["state"] != "refused"] for found in (story.history_rows, story.audit_lines)
        )
        if len(rows) > 1 or (story.ending and rows != lines and (rows or story.id in self._due)):
            yield f"it is {story.outcome}, and the history has {rows}"

    def history_is_ones_own_and_grows(self, story: Story) -> Iterator[str]:
        if story.template.rule != "history" or (rows := story.result(self._pages)) is None:
            return
        if strange := [row for row in rows if row[1] != story.about["user"]]:
            yield f"it shows the statements of others: {strange[:3]}"
        accepted = [row for row in rows if row[3] != "refused"]
        if twice := [query for query, times in Counter(row[0] for row in accepted).items() if times > 1]:
            yield f"it has {twice[:3]} twice"
        for query, _, _, state, _ in accepted:
            if (known := self._stories.get(query)) and known.outcome not in (None, state):
                yield f"it has {query} as {state}, which is {known.outcome}"
        for earlier, had in self._reads:
            is_same = _question(earlier) == _question(story)
            if is_same and earlier.complete_at < story.submitted_at and (lost := had.difference(rows)):
                yield f"it lacks {list(lost)[:3]}, which {earlier.id} had"


def _question(story: Story) -> tuple[str, int]:
    return story.about["user"], story.about["values"]["a"]
