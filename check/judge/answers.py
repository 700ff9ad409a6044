"""Checkers of rows: a result is what one machine would give over the query's snapshot."""

from collections.abc import Iterator

from check.judge import rules
from check.judge.history import NEVER, History, Story, is_done_without_rows
from check.judge.oracle import Oracle
from check.statements import NO_ROWS_WRITTEN


class Answers:
    def __init__(self, history: History):
        self._history = history
        self._oracle = Oracle(history.run["seed"])

    def right_rows(self, story: Story) -> Iterator[str]:
        pages = story.pages
        read = next(number for number in range(len(pages) + 1) if number not in pages)
        whole = read > 0 and pages[read - 1]["last"]
        if story.outcome == "complete" and not whole and not story.gave_up:
            yield f"it is complete, but page {read} could not be read"
        rows = self._rows([pages[number] for number in range(read)])
        if (rows or whole) and (wrong := self._wrong(story, rows, whole)):
            yield wrong

    def right_trino_rows(self, story: Story) -> Iterator[str]:
        answers = story.answered("trino start", "trino next")
        by_link = {}
        for answer in answers:
            digest = answer["body"].get("digest")
            if digest and by_link.setdefault(answer.get("step"), digest) != digest:
                yield f"link {answer['step']} gave other rows the second time"
        followed = [answer["body"] for answer in answers if not answer.get("discarded")]
        if not followed:
            return
        whole = "nextUri" not in followed[-1] and "error" not in followed[-1]
        rows = self._rows(followed)
        if any(map(is_done_without_rows, followed)) and story.template.oracle == NO_ROWS_WRITTEN:
            # As in Trino, such a statement has no columns, where the API has a count of 0.
            rows.append((0,))
        if (rows or whole) and (wrong := self._wrong(story, rows, whole)):
            yield wrong
        if "nextUri" not in followed[-1] and story.outcome and whole != (story.outcome == "complete"):
            yield f"Trino's client saw it {'finish' if whole else 'fail'}, but it is {story.outcome}"
        if whole and rows != self._rows([page for _, page in sorted(story.pages.items())]):
            yield "Trino's client got other rows than the pages hold"

    def _rows(self, bodies: list[dict]) -> rules.Rows:
        return [row for body in bodies if "digest" in body for row in self._history.pages.get(body["digest"])]

    def _wrong(self, story: Story, rows: rules.Rows, whole: bool) -> str | None:
        template = story.template
        if template.rule == "must_fail":
            return "it has no answer, and yet it completed" if whole else None
        if template.rule in ("written", "history"):
            # writes.py, accounts.py and archive.py hold these against the statements before them.
            return None
        sql = (template.oracle or template.sql).format(**story.about["values"] | {"table": "all_batches"})
        expected = self._oracle.answer(sql)
        if template.rule in rules.OF_THE_ORACLES_COLUMNS and (wrong := rules.typed(rows, expected)):
            return wrong
        if template.rule != "snapshot":
            return getattr(rules, template.rule)(rows, expected, whole)
        versions = self._versions(story)
        faults = [rules.bag(rows, [row for row in expected if row[0] in batches], whole) for batches in versions]
        if all(faults):
            return f"batches {sorted({row[0] for row in rows}, key=str)} match none of {versions}: {faults[:1]}"
        return None

    def _versions(self, story: Story) -> list[list[int]]:
        """The versions of its table that were current at some moment between its submission and its acceptance."""
        commits = self._history.commits[story.about["values"]["table"]]
        replaced = [commit["t1"] for commit in commits[1:]] + [NEVER]
        return [
            sorted(commit["batches"])
            for commit, until in zip(commits, replaced, strict=True)
            if commit["t0"] < story.accepted_at and until > story.submitted_at
        ]
