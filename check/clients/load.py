"""The client machine: it loads the tables, runs users and writers for the length of the run, and audits every query."""

import contextlib
import functools
import itertools
import queue
import random
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

from check import changes, extremes, queries, statements, texts
from check.bucket import Bucket, init_warehouse
from check.clients import api, balancer, trino
from check.clients.attacker import Attacker
from check.clients.authors import Authors
from check.clients.bookkeepers import Absentees, Bookkeepers, Crowd, Maintainers
from check.clients.client import STOCK_ANSWER_SECONDS, Client, GaveUpError, Query
from check.clients.exporters import Exporters
from check.clients.inspector import Inspector
from check.clients.writer import PAUSE_SECONDS, Writer, load_fixed_tables
from check.cluster.machine import faults_file
from check.cluster.schedule import CATALOG, OUTAGES, SIEGE, SPACE, Fault, schedule
from check.journal import now, sleep_until
from check.plan import ADMIN, GUEST, RETENTION_SECONDS, SETTLE_SECONDS, USERS, WORKERS_PER_MACHINE, Plan
from check.queries import Template
from check.record import Record

CLIENTS = 24
# Eight are busy most of the time, and in an outage all are. Those who fall behind would find the queries expired.
AUDITORS = 48
RECALLERS = 8
# A client starts a query at most this often, on average.
PACE_SECONDS = 4
# Besides that, a volley of queries starts in the moment before each fault, so that it finds them at every stage.
VOLLEY = 8
VOLLEY_SECONDS = 0.7
VOLLEY_CLIENTS = 48
# No fault of the churn lasts over 30 s, and no query needs over a few. One that takes this long hangs.
PATIENCE_SECONDS = 180
RECOVERY_SECONDS = 60
HABITS = {
    api.read: 50,
    api.race: 6,
    api.cancel_midway: 7,
    api.walk_away: 8,
    api.hang_up: 3,
    api.intrude: 3,
    api.spoil_pages: 1,
}
TRINO_SHARE = 0.2
# A harsh run has more clients, and more queries in each volley, for what pauses or comes close to a limit.
EXTREME_CLIENTS = 8
EXTREME_VOLLEY = 2
PAUSING_HABITS = HABITS | {api.dawdle: 150}
# A full run has clients that read text, and some that send a read by Trino's protocol just after an outage has begun.
TEXT_CLIENTS = 3
WAITING_CLIENTS = 8

# Further clients, each with the SQL that it chooses from. They send each query several times, as a dashboard does.
_OF_FIXED_TABLES = tuple(queries.BY_NAME[name] for name in ("totals", "lookup", "heaviest"))
REPORTERS = (changes.DASHBOARDS, changes.DASHBOARDS, _OF_FIXED_TABLES, changes.MASKED, (changes.OWN_HISTORY,)) * 2
REFRESHES = 3
# So many of the latest queries in the archive are sent again at the end.
RECALLED = 400


@dataclass(order=True)
class Visit:
    due: float
    query: Query = field(compare=False)


class Load:
    def __init__(self, plan: Plan):
        self._plan = plan
        self._bucket = Bucket(plan)
        self._bucket.create()
        load_fixed_tables(plan, self._bucket)
        init_warehouse(plan)
        self._record = Record(plan.out)
        self._writers = [Writer(plan, self._record, kind) for kind in PAUSE_SECONDS]
        catalogs = (statements.CATALOG, statements.REST_CATALOG) if plan.harsh else (statements.CATALOG,)
        teams = [Authors, Bookkeepers]
        teams += [Crowd, Maintainers] if plan.harsh else []
        teams += [Absentees] if plan.is_full else []
        self._authors = [
            team(plan, self._record, self._deadline, self._revisit, catalog) for catalog in catalogs for team in teams
        ]
        self._text_writers = [Writer(plan, self._record, kind) for kind in texts.CHANGING if plan.is_full]
        self._exporters = Exporters(plan, self._record, self._deadline, self._revisit, statements.CATALOG)
        self._queries: list[Query] = []
        self._numbers = itertools.count()
        self._visits: queue.PriorityQueue[Visit] = queue.PriorityQueue()
        self._users_done = threading.Event()

    def run(self) -> None:
        plan = self._plan
        sleep_until(plan.start)
        self._record.add(event="run", seed=plan.seed, seconds=plan.seconds, harsh=plan.harsh, t0=now())
        jobs = [job for authors in self._authors for job in authors.jobs()] + (self._harsh_jobs() if plan.harsh else [])
        jobs += [functools.partial(self._report, f"reporter {n}", templates) for n, templates in enumerate(REPORTERS)]
        jobs += self._full_jobs() if plan.is_full else []
        with ThreadPoolExecutor(CLIENTS + AUDITORS + len(self._writers) + len(jobs) + 1) as pool:
            audits = [pool.submit(self._audit, f"auditor {n}") for n in range(AUDITORS)]
            work = [pool.submit(writer.run) for writer in self._writers]
            work += [pool.submit(self._use, f"user {n}") for n in range(CLIENTS)]
            work.append(pool.submit(self._fire_volleys))
            work += map(pool.submit, jobs)
            try:
                for future in work:
                    future.result()
            finally:
                self._users_done.set()
            for future in audits:
                future.result()
        self._await_recovery()
        self._inspect()
        for machine in plan.machines:
            (plan.out / faults_file(machine)).write_bytes(self._bucket.get(faults_file(machine)))

    def _full_jobs(self) -> list[Callable]:
        return [
            *(writer.run for writer in self._text_writers),
            *(functools.partial(self._use, f"text user {n}", texts.TEMPLATES) for n in range(TEXT_CLIENTS)),
            *self._exporters.jobs(),
            *(functools.partial(balancer.watch, self._plan, self._record, n) for n in range(len(self._plan.engines))),
            *(functools.partial(self._wait_through_outages, f"waiting user {n}") for n in range(WAITING_CLIENTS)),
        ]

    def _wait_through_outages(self, name: str) -> None:
        client = Client(self._plan, self._record, name)
        client.answer_seconds = STOCK_ANSWER_SECONDS
        for fault in schedule(self._plan):
            if fault.id.startswith(OUTAGES):
                sleep_until(fault.at + client.draw.uniform(0, 2))
                self._one_query(client, _OF_FIXED_TABLES, trino_share=1)

    def _harsh_jobs(self) -> list[Callable]:
        templates = extremes.PAUSING + extremes.NEAR_A_LIMIT
        return [
            *(functools.partial(self._use, f"extreme user {n}", templates) for n in range(EXTREME_CLIENTS)),
            functools.partial(self._fire_volleys, "extreme ", EXTREME_VOLLEY, templates),
            Attacker(self._plan, self._record, self._deadline, self._revisit).run,
            self._watch_audit_log,
        ]

    def _watch_audit_log(self) -> None:
        """Reads it towards the end of each siege, at a coordinator that is spared."""
        inspector = Inspector(self._plan, self._record)
        for fault in schedule(self._plan):
            if fault.id.startswith(SIEGE):
                sleep_until(fault.at + fault.seconds - 3)
                inspector.note_audited(1 if fault.targets[0].startswith("engine0") else 0)

    def _use(self, name: str, templates=queries.TEMPLATES) -> None:
        client = Client(self._plan, self._record, name)
        due = now() + client.draw.uniform(0, PACE_SECONDS)
        while due < self._plan.end:
            sleep_until(due)
            due += client.draw.uniform(0, 2 * PACE_SECONDS)
            self._one_query(client, templates)
            due = max(due, now())

    def _report(self, name: str, templates: Sequence[Template]) -> None:
        draw = random.Random(f"{self._plan.seed} {name}")
        for number in itertools.count():
            if (due := now() + draw.uniform(0, 2 if number % REFRESHES else 3 * PACE_SECONDS)) > self._plan.end:
                return
            sleep_until(due)
            # Clients of one name make the same choices.
            with contextlib.closing(Client(self._plan, self._record, f"{name} {number // REFRESHES}")) as client:
                self._one_query(client, templates)

    def _fire_volleys(self, prefix: str = "", size: int = VOLLEY, templates=queries.TEMPLATES) -> None:
        draw = random.Random(f"{self._plan.seed} {prefix}volleys")
        faults = [fault for fault in schedule(self._plan) if not fault.id.startswith((SPACE, CATALOG))]
        shots = [(f.at - draw.uniform(0, VOLLEY_SECONDS), f) for f in faults for _ in range(size)]
        with ThreadPoolExecutor(VOLLEY_CLIENTS) as pool:
            fired = []
            for number, (at, fault) in enumerate(sorted(shots, key=lambda shot: shot[0])):
                sleep_until(at)
                fired.append(pool.submit(self._shoot, f"{prefix}shot {number}", fault, templates))
        for future in fired:
            future.result()

    def _shoot(self, name: str, fault: Fault, templates: Sequence[Template]) -> None:
        # While the cluster is slow, shots wait for a free client, and those that have missed their fault are dropped.
        if now() < fault.at + fault.seconds:
            with contextlib.closing(Client(self._plan, self._record, name)) as client:
                machine = client.draw.choice(fault.targets).partition("/")[0]
                if machine.startswith("engine"):
                    client.at = int(machine.removeprefix("engine"))
                self._one_query(client, templates)

    def _one_query(self, client: Client, templates: Sequence[Template], trino_share: float = TRINO_SHARE) -> None:
        draw = client.draw
        (template,) = draw.choices(templates, [template.weight for template in templates])
        writers = self._text_writers if template in texts.TEMPLATES else self._writers
        values = {"a": draw.randrange(queries.VARIANTS), "table": draw.choice(writers).table}
        sql = template.sql.format(**values)
        user = GUEST if template in changes.MASKED else draw.choice(USERS)
        query = Query(f"q{next(self._numbers)}", user, {}, self._deadline())
        about = {"event": "query", "template": template.name, "values": values, "user": query.user, "t0": now()}
        with self._patience(query):
            if draw.random() < trino_share:
                self._record.add(**about, query=query.id, habit="trino")
                answer = trino.start(client, query, sql, template)
                if "id" not in answer["body"]:
                    return
                self._record.add(event="alias", query=query.id, id=answer["body"]["id"])
                query.id = answer["body"]["id"]
                trino.follow(client, query, answer)
            else:
                habits = PAUSING_HABITS if template in extremes.PAUSING else HABITS
                (habit,) = draw.choices(list(habits), list(habits.values()))
                page_rows = max(1, template.rows // draw.choice([1, 2, 3, 5, 8, 25]))
                query.request = {"sql": sql, "class": draw.choice(["adhoc", "dashboard"]), "page_rows": page_rows}
                query.request |= {name: given for name in ("time_zone", "limits") if (given := getattr(template, name))}
                self._record.add(**about, query=query.id, habit=habit.__name__, page_rows=page_rows)
                habit(client, query)
        self._revisit(query, draw)

    def _revisit(self, query: Query, draw: random.Random) -> None:
        self._queries.append(query)
        self._visits.put(Visit(now() + draw.uniform(10, 90), query))
        # Some are visited again on either side of their expiry.
        if draw.random() < 0.1 and (late := now() + RETENTION_SECONDS + draw.uniform(-60, 120)) < self._plan.end:
            self._visits.put(Visit(late, query))

    def _audit(self, name: str) -> None:
        client = Client(self._plan, self._record, name)
        while True:
            hurry = self._users_done.is_set()
            try:
                visit = self._visits.get(timeout=0.2)
            except queue.Empty:
                if hurry:
                    return
                continue
            if visit.due > now() and not hurry:
                self._visits.put(visit)
                time.sleep(0.2)
                continue
            self._record.add(event="visit", query=visit.query.id, late=now() - visit.due)
            visit.query.deadline = self._deadline()
            with self._patience(visit.query):
                api.audit(client, visit.query)

    def _await_recovery(self) -> None:
        """Once the faults are over, every coordinator must come to see every node as active."""
        client = Client(self._plan, self._record, "operator")
        nothing = Query("", ADMIN, {}, now() + RECOVERY_SECONDS)
        nodes = len(self._plan.engines) * (1 + WORKERS_PER_MACHINE)
        for client.at in range(len(self._plan.engines)):
            while True:
                listed = client.send(nothing, "cluster", "GET", "/v1/cluster")["body"].get("nodes", [])
                active = sum(node["state"] == "active" for node in listed)
                if active == nodes or now() > nothing.deadline:
                    break
                time.sleep(1)
            self._record.add(event="recovery", coordinator=client.at, active=active, nodes=nodes)

    def _inspect(self) -> None:
        client = Client(self._plan, self._record, "inspector")
        # A write whose client hung up may have been accepted since it was last asked after.
        for query in self._queries:
            if query.id.startswith("w") and not query.ended:
                query.deadline = self._deadline()
                with self._patience(query):
                    api.audit(client, query)
        inspector = Inspector(self._plan, self._record)
        archived = inspector.read_history(self._queries)
        with ThreadPoolExecutor(RECALLERS) as pool:
            recalls = pool.map(self._recall, [query for query in self._queries if query.id in archived][-RECALLED:])
            for authors in self._authors:
                inspector.read_tables(authors.catalog, authors.tables, isinstance(authors, Bookkeepers), self._queries)
            self._exporters.inspect()
            if self._plan.harsh:
                inspector.search_catalog()
            ended = {query.id for query in self._queries if query.ended}
            inspector.read_audit_log(ended)
            inspector.search_store(ended, {query.id for query in self._queries if query.expired_at < now()})
            list(recalls)

    def _recall(self, query: Query) -> None:
        query.deadline = now() + PATIENCE_SECONDS
        with (
            contextlib.closing(Client(self._plan, self._record, f"recall {query.id}")) as client,
            self._patience(query),
        ):
            api.recall(client, query)

    def _deadline(self) -> float:
        return min(now() + PATIENCE_SECONDS, self._plan.end + SETTLE_SECONDS)

    @contextlib.contextmanager
    def _patience(self, query: Query):
        try:
            yield
        except GaveUpError:
            self._record.add(event="gave up", query=query.id, t0=now())
