"""Users who write to a catalog through the engine, and read what they and the others wrote."""

import contextlib
import functools
import itertools
import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from check import queries, statements
from check.clients import api, trino
from check.clients.client import Client, GaveUpError, Query
from check.cluster.schedule import CATALOG, SIEGE, Fault, schedule
from check.journal import now, sleep_until
from check.plan import GUEST, USERS, Plan
from check.queries import Template
from check.record import Record

# A pair of tables is then left for a new one, so that reads cost the same all through a run.
TABLE_SECONDS = 25
PACE_SECONDS = 3
# Writes start in the moments before each fault.
VOLLEY = 1
VOLLEY_SECONDS, SIEGE_VOLLEY_SECONDS = 1.5, 0.8
# In a harsh run: further clients that move names, and that have three of these race each other for the table x.
MOVERS, RACERS = 2, 2
RIVALS = (
    (statements.DROP, "x", None),
    (statements.RENAME, "x", "y"),
    (statements.RENAME, "x", "z"),
    (statements.ADD, "x", None),
    (statements.MAKE_TABLE, "y", None),
)
TRINO_SHARE = 0.25
TRINO_CANCELS = 0.12


def cancel_late(client: Client, query: Query) -> None:
    """Aims at the point of no return: it cancels when the tasks are about to finish, or the commit has begun."""
    if api.submit(client, query):
        while (status := api.status(client, query)["body"]).get("state") in ("queued", "running"):
            stats = status["stats"]
            if status.get("committing") or 0 < stats["tasks"] <= stats["tasks_finished"] + client.draw.randrange(2):
                break
            if now() > query.deadline:
                raise GaveUpError
            time.sleep(0.05)
        api.cancel(client, query)
        api.read_pages(client, query)


def resubmit(client: Client, query: Query) -> None:
    """Sends it again, elsewhere, while it runs and once it has ended."""
    if api.submit(client, query):
        time.sleep(client.draw.uniform(0, 1))
        client.move()
        api.submit(client, query)
        api.read_pages(client, query)
        client.move()
        api.submit(client, query)


# After any of these, the client knows how its statement ended.
ATTENTIVE = {api.read: 6, resubmit: 3, api.race: 3, api.cancel_midway: 1, cancel_late: 3}
HABITS = ATTENTIVE | {api.walk_away: 2, api.hang_up: 1, api.intrude: 1}
READING = {api.read: 1}


class Authors:
    TEAM = ""
    # A volley is larger if the fault strikes a coordinator, which commits. It is larger still for a siege: a calm
    # cluster is quick, and the siege must find some writes as they commit.
    VOLLEY_AT_COORDINATORS, VOLLEY_AT_A_SIEGE = 5, 16
    VOLLEY_CLIENTS = 24

    def __init__(self, plan: Plan, record: Record, deadline: Callable[[], float], revisit: Callable, catalog: str):
        self._plan = plan
        self.catalog = catalog
        self._through_rest = catalog == statements.REST_CATALOG
        # It keeps their names, ids and choices apart from those of other authors.
        self._prefix = (f"{catalog}_" if self._through_rest else "") + self.TEAM
        self._record = record
        self._deadline = deadline
        self._revisit = revisit
        self._markers = itertools.count()
        # Those that exist and are being written now, by kind: one only grows, and the other is also replaced.
        self._current: dict[str, dict] = {}
        # Every table that they tried to create and share.
        self.tables: list[str] = []

    def jobs(self) -> list[Callable]:
        more = [functools.partial(self._move_names, f"also{n}_") for n in range(MOVERS if self._through_rest else 0)]
        more += [functools.partial(self._move_names, statements.REUSER)] if self._through_rest else []
        more += [functools.partial(self._race, f"race{n}") for n in range(RACERS if self._plan.harsh else 0)]
        return [
            self._create_tables,
            self._fire_volleys,
            self._write_on,
            self._read_on,
            self._move_names,
            self._trespass,
            *more,
        ]

    def _create_tables(self) -> None:
        """Two clients race to create each table."""
        with ThreadPoolExecutor(2) as pool:
            for generation in itertools.count():
                sleep_until(self._plan.start + generation * TABLE_SECONDS)
                for n, kind in enumerate(("grown", "replaced")):
                    table = {
                        "table": f"{self._prefix}{kind}_{generation}",
                        "layout": statements.LAYOUTS[(generation + n) % 2],
                    }
                    self.tables.append(table["table"])
                    clients = [self._client(f"{table['table']} {rival}") for rival in range(2)]
                    while now() < self._plan.end:
                        if any(list(pool.map(self._create, clients, [table] * 2))):
                            self._current[kind] = table
                            break
                    for client in clients:
                        client.close()
                if self._plan.start + (generation + 1) * TABLE_SECONDS >= self._plan.end:
                    return

    def _create(self, client: Client, table: dict) -> bool:
        template = client.draw.choice(list(statements.CREATE.values()))
        return self._run(client, template, table, ATTENTIVE).ended == "complete"

    def _fire_volleys(self) -> None:
        draw = random.Random(f"{self._plan.seed} {self._prefix}volleys of writes")
        shots = []
        for fault in schedule(self._plan):
            many = self.VOLLEY_AT_COORDINATORS if "coordinator" in fault.kind or fault.action == "power" else VOLLEY
            within = VOLLEY_SECONDS
            if fault.id.startswith(CATALOG):
                many = self.VOLLEY_AT_COORDINATORS if self._through_rest else 0
            elif fault.id.startswith(SIEGE):
                many, within = self.VOLLEY_AT_A_SIEGE, SIEGE_VOLLEY_SECONDS
            shots += [(fault.at - draw.uniform(0, within), fault) for _ in range(many)]
        with ThreadPoolExecutor(self.VOLLEY_CLIENTS) as pool:
            fired = []
            for number, (at, fault) in enumerate(sorted(shots, key=lambda shot: shot[0])):
                sleep_until(at)
                fired.append(pool.submit(self._shoot, f"write {number}", fault))
        for future in fired:
            future.result()

    def _shoot(self, name: str, fault: Fault) -> None:
        if now() < fault.at + fault.seconds:
            with contextlib.closing(self._client(name)) as client:
                machine = client.draw.choice(fault.targets).partition("/")[0]
                if machine.startswith("engine"):
                    client.at = int(machine.removeprefix("engine"))
                self._write(client)

    def _write_on(self) -> None:
        for client in self._paced("author"):
            self._write(client)

    def _read_on(self) -> None:
        for client in self._paced("reader"):
            if table := self._any_table(client):
                self._run(client, statements.READ, table, READING)

    def _trespass(self) -> None:
        templates = itertools.cycle(statements.OF_THE_GUEST)
        for client in self._paced("guest"):
            if table := self._any_table(client):
                self._run(client, next(templates), table, READING, user=GUEST)

    def _write(self, client: Client) -> None:
        if table := self._any_table(client):
            replace = "replaced" in table["table"] and client.draw.random() < 0.5
            template = client.draw.choice(list((statements.REPLACE if replace else statements.INSERT).values()))
            # At once and elsewhere, where a stale view of the catalog would show.
            if self._run(client, template, table, HABITS).ended and client.draw.random() < 0.6:
                client.move()
                self._run(client, statements.READ, table, READING)

    def _move_names(self, mover: str = "") -> None:
        """Reuses two names all the time, so that a statement that took effect twice would strike a later table."""
        kinds: dict[str, str] = {}
        table, names, fresh = f"{self._prefix}{mover}moved", ["x", "y"], (f"z{n}" for n in itertools.count())
        for client in self._paced(f"{mover}mover"):
            name, other = client.draw.sample(names, 2)
            values = {"table": table, "name": name, "other": other, "kind": kinds.get(name)}
            if name not in kinds:
                template = client.draw.choice([statements.MAKE_TABLE, statements.MAKE_VIEW])
            else:
                template = statements.RENAME if other not in kinds and client.draw.random() < 0.7 else statements.DROP
            query = self._run(client, template, values, ATTENTIVE)
            if query.ended == "complete":
                if template is statements.RENAME:
                    kinds[other] = kinds.pop(name)
                    # Nothing can keep a gateway's late replay of it from moving the next table of its name.
                    if self._through_rest and mover != statements.REUSER:
                        names = [other, next(fresh)]
                elif not kinds.pop(name, None):
                    kinds[name] = "VIEW" if template is statements.MAKE_VIEW else "TABLE"
            elif template is statements.RENAME and query.error == "COMMIT_UNKNOWN":
                # It may take effect at any time.
                names = [next(fresh), next(fresh)]
            for looked_at in (name, other):
                client.move()
                self._run(client, statements.READ_NAME, {"table": table, "name": looked_at}, READING)

    def _race(self, racer: str) -> None:
        """Makes a table, has three statements race for it, and then looks under each name that it could have."""

        def rival(table: dict, number: int, statement: tuple) -> None:
            template, name, other = statement
            with contextlib.closing(self._client(f"{table['table']} {number}")) as client:
                # Those with rows to write have a head start.
                time.sleep(client.draw.uniform(0, 0.5) if template in (statements.DROP, statements.RENAME) else 0)
                self._run(client, template, table | {"name": name, "other": other}, ATTENTIVE)

        for number, client in enumerate(self._paced(racer)):
            table = {"table": f"{self._prefix}{racer}_{number}", "kind": "TABLE", "race": True}
            if self._run(client, statements.MAKE_TABLE, table | {"name": "x"}, READING).ended == "complete":
                with ThreadPoolExecutor(3) as pool:
                    list(pool.map(functools.partial(rival, table), range(3), client.draw.choices(RIVALS, k=3)))
                for name in "xyz":
                    self._run(client, statements.READ_NAME, table | {"name": name}, READING)

    def _client(self, name: str) -> Client:
        return Client(self._plan, self._record, self._prefix + name)

    def _paced(self, name: str):
        with contextlib.closing(self._client(name)) as client:
            while (due := now() + client.draw.uniform(0, PACE_SECONDS)) < self._plan.end:
                sleep_until(due)
                yield client

    def _any_table(self, client: Client) -> dict | None:
        return self._current.get(client.draw.choice(["grown", "replaced"]))

    def _run(self, client: Client, template: Template, values: dict, habits: dict, user: str | None = None) -> Query:
        draw, marker = client.draw, next(self._markers)
        values = {"a": draw.randrange(queries.VARIANTS)} | values | {"marker": marker, "catalog": self.catalog}
        sql = template.sql.format(**values)
        query = Query(f"w{self._prefix}{marker}", user or draw.choice(USERS), {}, self._deadline())
        about = {"event": "query", "template": template.name, "values": values, "user": query.user, "t0": now()}
        try:
            if draw.random() < TRINO_SHARE:
                self._record.add(**about, query=query.id, habit="trino")
                answer = trino.start(client, query, sql, template)
                if "id" not in answer["body"]:
                    return query
                self._record.add(event="alias", query=query.id, id=answer["body"]["id"])
                query.id = answer["body"]["id"]
                trino.follow(client, query, answer, TRINO_CANCELS if template.verb else 0)
            else:
                (habit,) = draw.choices(list(habits), list(habits.values()))
                query.request = {"sql": sql, "class": draw.choice(["adhoc", "dashboard"]), "page_rows": template.rows}
                self._record.add(**about, query=query.id, habit=habit.__name__, page_rows=template.rows)
                habit(client, query)
        except GaveUpError:
            self._record.add(event="gave up", query=query.id, t0=now())
        self._revisit(query, draw)
        return query
