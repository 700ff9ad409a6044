"""A run's record, sorted into the story of each query."""

from collections import defaultdict
from dataclasses import dataclass, field, replace
from pathlib import Path
from urllib.parse import urlsplit

from check import changes, extremes, journal, queries, statements, texts
from check.clients.client import NO_ANSWER
from check.cluster.schedule import ETCD_OUTAGE, SIEGE
from check.judge.unknown import Causes
from check.plan import ADMIN, is_full
from check.record import EVENTS_FILE, Pages

FINAL = ("complete", "failed", "cancelled")
NEVER = float("inf")
# A submission by Trino's protocol that meets overload is tried for so long, and then refused.
OVERLOAD_SECONDS = 20
TEMPLATES = queries.BY_NAME | statements.BY_NAME | extremes.BY_NAME | changes.OF_ACCOUNTS | changes.OF_REPORTS
TEMPLATES |= texts.BY_NAME


@dataclass
class Story:
    id: str
    about: dict
    # By its own user or an admin, and by anyone else.
    requests: list[dict] = field(default_factory=list)
    intrusions: list[dict] = field(default_factory=list)
    gave_up: bool = False
    # The catalog's gateway has turned away a commit of its.
    turned_away: bool = False
    # What unknown.py has found: that its commit may end with COMMIT_UNKNOWN, and that its cancel may.
    may_end_unknown: bool = False
    may_be_orphaned: bool = False
    # Of a `remove_orphan_files`: when the oldest orphan that it left had been put there.
    left_an_orphan_of: float = NEVER
    # When each long outage of etcd began and ended. The ledger's clock stands still in those.
    outages: list[tuple[float, float]] = field(default_factory=list)
    audit_lines: list[dict] = field(default_factory=list)
    history_rows: list[dict] = field(default_factory=list)

    @property
    def template(self) -> queries.Template:
        return TEMPLATES[self.about["template"]]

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
        started += [request for request in self.answered("trino next") if "columns" in request["body"]]
        if self.is_held_read:
            moved_on = (request for request in self.answered("trino next") if "nextUri" in request["body"])
            started += [request for request in moved_on if not _is_held(request["body"])]
        return min((request["t1"] for request in self.statuses + self.answered("page") + started), default=NEVER)

    @property
    def is_held_read(self) -> bool:
        """It was sent by Trino's protocol, and was told to wait at a link for its start."""
        return not self.template.verb and any(_is_held(request["body"]) for request in self.answered("trino start"))

    @property
    def was_refused_in_doubt(self) -> bool:
        """A submission got a 400, after one that had got a 503 or no answer."""
        codes = [request["code"] for request in self.sent("submit")]
        return 400 in codes and any(code in (NO_ANSWER, 503) for code in codes[: codes.index(400)])

    def _refused(self, start: dict) -> bool:
        """Trino's protocol gives an id even to a statement that cannot be planned, and to one that has not started."""
        if "columns" in start:
            return False
        if self.template.verb or self.template.errors or _is_held(start):
            return True
        first = [request["body"] for request in self.answered("trino next") if request["step"] == 1]
        errors = {body.get("error", {}).get("errorName") for body in first}
        if errors == {"QUERY_QUEUE_FULL"} and self._was_tried_for(OVERLOAD_SECONDS):
            return True
        return "error" in start or (self.template.name == "bad_sql" and errors == {"COLUMN_NOT_FOUND"})

    def _was_tried_for(self, seconds: float) -> bool:
        return all(request["t1"] - request["t0"] >= seconds for request in self.answered("trino start"))

    @property
    def ending(self) -> dict | None:
        """The first status in a final state."""
        return next((request for request in self.statuses if request["body"]["state"] in FINAL), None)

    @property
    def outcome(self) -> str | None:
        return self.ending and self.ending["body"]["state"]

    @property
    def complete_at(self) -> float:
        """When a client first knew that it was complete."""
        known = [request for request in self.statuses if request["body"]["state"] == "complete"]
        known += [request for request in self.answered("page") if request["body"]["last"]]
        known += [r for r in self.answered("trino next") if not {"nextUri", "error"} & r["body"].keys()]
        return min((request["t1"] for request in known), default=NEVER)

    @property
    def error(self) -> str | None:
        """The code with which it ended, or else with which it was last refused."""
        answers = [self.ending] if self.ending else self.sent("submit", "trino start", "trino next")
        errors = [error for answer in answers if (error := answer["body"].get("error"))]
        return error_code(errors[-1]) if errors else None

    @property
    def ended_by(self) -> float:
        return self.ending["t1"] if self.ending else NEVER

    @property
    def is_unknown(self) -> bool:
        """Whether it may take effect at any time, or never."""
        return self.may_end_unknown and self.error == "COMMIT_UNKNOWN"

    @property
    def pages(self) -> dict[int, dict]:
        return {request["page"]: request["body"] for request in self.answered("page")}

    def result(self, stored: Pages) -> list[tuple] | None:
        """Its rows, if all were read. `right_rows` says if they could not be, and `right_trino_rows` if others were."""
        pages = self.pages
        if not any(page["last"] and len(pages) == number + 1 for number, page in pages.items()):
            return None
        return [row for _, page in sorted(pages.items()) for row in stored.get(page["digest"])]

    def find_causes(self, causes: Causes) -> None:
        if verb := self.template.verb:
            lifetime = self.submitted_at, self.ended_by
            self.may_end_unknown = causes.hide_outcome(
                verb, self.about["values"], *lifetime, self.most("takeovers") > 0
            )
            self.may_be_orphaned = causes.restart_every_coordinator(*lifetime)

    def most(self, statistic: str) -> int:
        return max((request["body"]["stats"][statistic] for request in self.statuses), default=0)


@dataclass
class Table:
    """A written table: the statements that named it, and what another engine found in it at the end."""

    name: str
    stories: list[Story]
    found: dict | None
    # If it is the place of an `UNLOAD`: what was there just after each that completed, and at the end.
    looks: list[dict] = field(default_factory=list)

    @property
    def through_rest(self) -> bool:
        return self.name.startswith(statements.REST_CATALOG)

    @property
    def has_changes(self) -> bool:
        return any(story.about["template"] in changes.OF_ACCOUNTS for story in self.stories)

    @property
    def is_kept(self) -> bool:
        """By the cluster's automatic upkeep."""
        return any(story.about["values"].get("layout") in changes.KEPT_LAYOUTS for story in self.stories)

    @property
    def is_altered(self) -> bool:
        return any(story.template in changes.ALTERATIONS for story in self.stories)

    @property
    def is_race(self) -> bool:
        return any("race" in story.about["values"] for story in self.stories)

    @property
    def writes(self) -> list[Story]:
        return [story for story in self.stories if story.template.verb]

    @property
    def reads(self) -> list[Story]:
        return [story for story in self.stories if story.template.rule == "written" and not story.template.verb]

    @property
    def snapshots(self) -> list[dict]:
        return self.found["snapshots"] if self.found else []

    @property
    def commits(self) -> list[Story]:
        writes = {story.id: story for story in self.writes}
        return [writes[snapshot["query"]] for snapshot in self.snapshots if snapshot["query"] in writes]

    def versions_for(self, read: Story) -> range:
        """The numbers of the commits that were the latest at some moment between its submission and its acceptance."""
        commits = self.commits
        oldest = max((n for n, write in enumerate(commits) if write.complete_at < read.submitted_at), default=0)
        later = (n for n, write in enumerate(commits) if write.submitted_at > read.accepted_at)
        return range(oldest, next(later, len(commits)))


@dataclass
class History:
    run: dict
    # Those of queries.py. The tables have those of statements.py.
    stories: list[Story]
    tables: list[Table]
    # Those of changes.py: the tables whose rows change, and the other queries.
    accounts: list[Table]
    reports: list[Story]
    # The queries that had ended two sweeps before `system.runtime.history` was read.
    due_in_history: set[str]
    commits: dict[str, list[dict]]
    recoveries: list[dict]
    # The most seconds by which a query was looked at again later than was due.
    latest_visit: float
    # What the machines say that they did and saw.
    incidents: list[dict]
    pages: Pages
    # What should have gone from the store by the end.
    leftovers: list[str] | None
    # The rest is of a harsh run: those of extremes.py, what should have gone from the catalog, and the audit log's ids.
    extreme_stories: list[Story]
    traces: list[str] | None
    audits: list[dict]
    # Of a full run: those of texts.py, the places of exports, the tables with automatic upkeep, and each coordinator's
    # answers to `/v1/ready`.
    text_stories: list[Story]
    places: list[Table]
    kept: list[Table]
    probes: dict[int, list[dict]]

    @property
    def is_full(self) -> bool:
        return is_full(self.run["seconds"], self.run["harsh"])

    @property
    def warehouse_stories(self) -> list[Story]:
        return [story for table in self.tables if not table.through_rest for story in table.stories]

    @property
    def rest_stories(self) -> list[Story]:
        return [story for table in self.tables if table.through_rest for story in table.stories]

    @property
    def account_stories(self) -> list[Story]:
        return [story for table in self.accounts for story in table.stories]

    @property
    def all_stories(self) -> list[Story]:
        of_tables = self.warehouse_stories + self.rest_stories
        of_a_full_run = self.text_stories + stories_of(self.places + self.kept)
        return self.stories + of_tables + self.extreme_stories + self.account_stories + self.reports + of_a_full_run

    @property
    def sieges(self) -> list[dict]:
        return [fault for fault in self.faults if fault["id"].startswith(SIEGE)]

    def before_the_sieges(self) -> "History":
        def early(stories: list[Story]) -> list[Story]:
            return [story for story in stories if story.about["t0"] < self.run["t0"] + self.run["seconds"]]

        def early_tables(tables: list[Table]) -> list[Table]:
            return [replace(table, stories=begun) for table in tables if (begun := early(table.stories))]

        if not self.run["harsh"]:
            return self
        return replace(
            self,
            stories=early(self.stories),
            extreme_stories=early(self.extreme_stories),
            reports=early(self.reports),
            tables=early_tables(self.tables),
            accounts=early_tables(self.accounts),
            text_stories=early(self.text_stories),
            places=early_tables(self.places),
            kept=early_tables(self.kept),
        )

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
    for line in (line for log in events["audit log"] for line in log["lines"]):
        if story := by_any_id.get(line["id"]):
            story.audit_lines.append(line)
    for line in (line for read in events["history"] for line in read["lines"]):
        if story := by_any_id.get(line["id"]):
            story.history_rows.append(line)
    for event in incidents:
        if event["event"] == "refusal" and (story := by_any_id.get(event["query"])):
            story.turned_away = True
    causes = Causes(incidents, [path.stem.removeprefix("faults-") for path in out.glob("faults-engine*.jsonl")])
    outages = list({e["id"]: (e["t0"], e["t1"]) for e in incidents if e.get("kind") == ETCD_OUTAGE}.values())
    for story in stories.values():
        story.find_causes(causes)
        story.outages = outages
    for event in events["orphan"]:
        by_any_id[event["query"]].left_an_orphan_of = event["put_at"]
    plain, extreme, tables = [], [], {found["table"]: Table(found["table"], [], found) for found in events["table"]}
    reports, of_text, probes = [], [], defaultdict(list)
    for request in events["request"]:
        if request["op"] == "ready":
            probes[request["to"]].append(request)
    for look in events["place"]:
        tables.setdefault(look["table"], Table(look["table"], [], None)).looks.append(look)
    for story in stories.values():
        name = story.about["values"]["table"]
        if story.about["template"] in queries.BY_NAME:
            plain.append(story)
        elif story.about["template"] in extremes.BY_NAME:
            extreme.append(story)
        elif story.about["template"] in changes.OF_REPORTS:
            reports.append(story)
        elif story.about["template"] in texts.BY_NAME:
            of_text.append(story)
        else:
            tables.setdefault(name, Table(name, [], None)).stories.append(story)
    for table in tables.values():
        _attribute_rollbacks(table)
    leftovers = next((search["keys"] for search in events["leftovers"]), None)
    return History(
        run=events["run"][0],
        stories=plain,
        tables=[table for table in tables.values() if not table.has_changes and not table.looks],
        accounts=[table for table in tables.values() if table.has_changes and not table.is_kept],
        reports=reports,
        due_in_history={query for read in events["history"] for query in read["due"]},
        commits=commits,
        recoveries=events["recovery"],
        latest_visit=max((visit["late"] for visit in events["visit"]), default=0),
        incidents=incidents,
        pages=Pages(out),
        leftovers=leftovers,
        extreme_stories=extreme,
        traces=next((search["names"] for search in events["traces"]), None),
        audits=events["audit so far"],
        text_stories=of_text,
        places=[table for table in tables.values() if table.looks],
        kept=[table for table in tables.values() if table.is_kept],
        probes=probes,
    )


def stories_of(tables: list[Table]) -> list[Story]:
    return [story for table in tables for story in table.stories]


def _attribute_rollbacks(table: Table) -> None:
    """A warehouse does not say who rolled a table back. One client sent them in turn, so the order does."""
    rollbacks = [story for story in table.writes if story.template is changes.ROLLBACK and story.outcome == "complete"]
    for snapshot in table.snapshots:
        if snapshot["query"] is None:
            is_next = rollbacks and rollbacks[0].about["values"]["snapshot"] == snapshot["id"]
            snapshot["query"] = rollbacks.pop(0).id if is_next else f"a rollback to {snapshot['id']}"


def is_done_without_rows(body: dict) -> bool:
    """Whether this is the result, in Trino's protocol, of a statement such as `DROP`."""
    return body.get("columns") == [] and "updateType" in body


def _is_held(body: dict) -> bool:
    return urlsplit(body.get("nextUri", "")).path.endswith("/start")


def error_code(error: dict) -> str:
    """On either protocol."""
    return error.get("code") or error["failureInfo"]["type"]


def floor(known: list[tuple[float, int]], request: dict, default: int) -> int:
    """The highest of the values that had been answered, at the given times, before this request was sent."""
    return max((value for time, value in known if time < request["t0"]), default=default)
