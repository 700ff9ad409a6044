"""What the present owner of a query says about its stages and attempts."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Attempt:
    stage: int
    index: int
    worker: str
    rerun: bool
    end: str  # "running", "won", "discarded", "returned", "failed" or "lost"
    started_ms: int
    ended_ms: int
    piece: int | None  # None for the whole task

    @property
    def task(self) -> tuple[int, int]:
        return self.stage, self.index


class Profile:
    def __init__(self, body: dict):
        self.body = body
        self.stats: dict = body["stats"]
        self.stages: list[dict] = body["stages"]
        self.marks: list[dict] = body["marks"]
        self.attempts = [
            Attempt(
                piece=span.get("piece"),
                **span["id"]["task"],
                **{name: span[name] for name in ("worker", "rerun", "end", "started_ms", "ended_ms")},
            )
            for span in body["attempts"]
        ]

    def where(self, **fields: object) -> list[Attempt]:
        """The attempts that have these values, such as `worker=...` and `end="won"`."""
        return [a for a in self.attempts if all(getattr(a, name) == value for name, value in fields.items())]

    def marked(self, kind: str) -> list[str | None]:
        """The node of each mark of this kind."""
        return [mark["node"] for mark in self.marks if mark["kind"] == kind]
