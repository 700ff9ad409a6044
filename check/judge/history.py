"""A run's record, sorted into the story of each query."""

from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path

from check import journal, queries
from check.plan import ADMIN
from check.record import EVENTS_FILE, Pages

FINAL = ("complete", "failed", "cancelled")
NEVER = float("inf")


@dataclass
class Story:
    id: str
    about: dict
    # By its own user or an admin, and by anyone else.
    requests: list[dict] = field(default_factory=list)
    intrusions: list[dict] = field(default_factory=list)
    gave_up: bool = False

    @property
    def template(self) -> queries.Template:
        return queries.BY_NAME[self.about["template"]]

    def sent(self, *ops: str) -> list[dict]:
        return [request for request in self.requests if request["op"] in ops]

    def answered(self, *ops: str) -> list[dict]:
        return [request for request in self.sent(*ops) if request["code"] in (200, 201)]

    @property
    def statuses(self) -> list[dict]:
        return self.answered("submit", "status", "cancel")

    @property
    def submitted_at(self) -> float:
        """The query cannot have been admitted before this."""
        return min((request["t0"] for request in self.sent("submit") + self.answered("trino start")), default=NEVER)

    @property
    def accepted_at(self) -> float:
        """The query had been admitted by this."""
        started = [request for request in self.answered("trino start") if not self._refused(request["body"])]
        return min((request["t1"] for request in self.statuses + self.answered("page") + started), default=NEVER)

    def _refused(self, start: dict) -> bool:
        """Trino's protocol gives an id even to SQL that cannot be planned, and its error only at the first link."""
        first = [request["body"] for request in self.answered("trino next") if request["step"] == 1]
        errors = {body.get("error", {}).get("errorName") for body in first}
        return "error" in start or (self.template.name == "bad_sql" and errors == {"COLUMN_NOT_FOUND"})

    @property
    def ending(self) -> dict | None:
        """The first status in a final state."""
        return next((request for request in self.statuses if request["body"]["state"] in FINAL), None)

    @property
    def outcome(self) -> str | None:
        return self.ending and self.ending["body"]["state"]

    @property
    def pages(self) -> dict[int, dict]:
        return {request["page"]: request["body"] for request in self.answered("page")}

    def most(self, statistic: str) -> int:
        return max((request["body"]["stats"][statistic] for request in self.statuses), default=0)


@dataclass
class History:
    run: dict
    stories: list[Story]
    commits: dict[str, list[dict]]
    recoveries: list[dict]
    # What the machines say that they did and saw.
    incidents: list[dict]
    pages: Pages

    @property
    def faults(self) -> list[dict]:
        """Those that struck, once each however many machines played a part."""
        return list({event["id"]: event for event in self.incidents if event["event"] == "fault"}.values())


def load(out: Path) -> History:
    events = defaultdict(list)
    for event in journal.read(out / EVENTS_FILE):
        events[event["event"]].append(event)
    stories = {event["query"]: Story(event["query"], event) for event in events["query"]}
    by_any_id = dict(stories)
    for alias in events["alias"]:
        by_any_id[alias["id"]] = stories[alias["query"]]
        by_any_id[alias["id"]].id = alias["id"]
    for request in sorted(events["request"], key=lambda request: request["t1"]):
        if story := by_any_id.get(request["query"]):
            (story.requests if request["user"] in (story.about["user"], ADMIN) else story.intrusions).append(request)
    for event in events["gave up"]:
        by_any_id[event["query"]].gave_up = True
    commits = defaultdict(list)
    for commit in events["commit"]:
        commits[commit["table"]].append(commit)
    incidents = [event for path in sorted(out.glob("faults-*.jsonl")) for event in journal.read(path)]
    return History(events["run"][0], list(stories.values()), commits, events["recovery"], incidents, Pages(out))


def floor(known: list[tuple[float, int]], request: dict, default: int) -> int:
    """The highest of the values that had been answered, at the given times, before this request was sent."""
    return max((value for time, value in known if time < request["t0"]), default=default)
