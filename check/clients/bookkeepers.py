"""Users who update, delete, merge, compact and expire one table at once, and read it before and after."""

import contextlib
import functools
import itertools
import uuid
from collections import defaultdict
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from check import changes, queries
from check.bucket import Bucket
from check.clients.authors import ATTENTIVE, HABITS, READING, Authors
from check.clients.client import Client
from check.clients.iceberg import ROOT
from check.clients.inspector import Inspector
from check.journal import now, sleep_until
from check.plan import GUEST, USERS
from check.queries import Template

LEAST_TABLE_SECONDS = 10
CHANGERS = 2
CROWD, CROWD_PAUSE_SECONDS = 24, (10, 40)


class Bookkeepers(Authors):
    TEAM = "books_"
    VOLLEY_AT_COORDINATORS, VOLLEY_AT_A_SIEGE = 2, 6
    # With so few at once, most changes meet no conflict. `Crowd` has many.
    VOLLEY_CLIENTS = 3
    TABLE_SECONDS = 40
    CHANGES: Sequence[Template] = changes.CHANGES
    INSERTED_COLUMNS = ""
    LAYOUTS = changes.LAYOUTS

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._opened: list[str] = []

    def jobs(self) -> list[Callable]:
        return [self._create_tables, self._fire_volleys, self._write_on, self._read_on, self._tidy]

    def _create_tables(self) -> None:
        for number, layout in enumerate(itertools.cycle(self.LAYOUTS)):
            name, due = f"{self._prefix}{number}", now() + 1
            table = {"table": name, "accounts": f"{self.catalog}.default.{name}", "layout": layout}
            table["columns"] = self.INSERTED_COLUMNS
            self.tables.append(name)
            with contextlib.closing(self._client(name)) as client:
                if self._run(client, changes.OPEN, table, ATTENTIVE).ended == "complete":
                    self._current["accounts"], due = table, now() + self.TABLE_SECONDS
                    self._opened.append(name)
            if due > self._plan.end - LEAST_TABLE_SECONDS:
                return
            sleep_until(due)

    def _any_table(self, client: Client) -> dict | None:
        """With a variant, so that a change and the reads around it are of one branch."""
        table = self._current.get("accounts")
        return table and table | {"a": client.draw.randrange(queries.VARIANTS)}

    def _write(self, client: Client) -> None:
        if table := self._any_table(client):
            self._run(client, _any(client, changes.CHANGES * 3 + changes.UPKEEP), table, HABITS)

    def _write_on(self) -> None:
        """One user asks the same before and after a change, so a stale result would be there to reuse."""
        for client in self._paced("bookkeeper"):
            if table := self._any_table(client):
                read, user = _any(client, changes.READS), client.draw.choice(USERS)
                self._run(client, read, table, READING, user)
                self._run(client, _any(client, self.CHANGES), table, ATTENTIVE)
                self._run(client, read, table, READING, user)

    def _read_on(self) -> None:
        """The guest sends the same text between two others, and neither must get the other's rows."""
        for client in self._paced("reader"):
            if table := self._any_table(client):
                read, user = _any(client, changes.READS), client.draw.choice(USERS)
                for reader in (user, GUEST, user):
                    self._run(client, read, table, READING, reader)

    def _tidy(self) -> None:
        for client in self._paced("upkeep"):
            if table := self._any_table(client):
                self._run(client, _any(client, changes.UPKEEP), table, HABITS)


class Crowd(Bookkeepers):
    """Sends many changes of one table at the same moment, so that they queue for its commits."""

    TEAM = "crowded_books_"
    TABLE_SECONDS = 240

    def jobs(self) -> list[Callable]:
        return [self._create_tables, self._send_bursts]

    def _send_bursts(self) -> None:
        def change(name: str) -> None:
            with contextlib.closing(self._client(name)) as client:
                if table := self._any_table(client):
                    self._run(client, _any(client, self.CHANGES), table, ATTENTIVE)

        with ThreadPoolExecutor(CROWD) as pool:
            for burst, client in enumerate(self._paced("bursts")):
                if self._current:
                    list(pool.map(change, [f"burst {burst} {n}" for n in range(CROWD)]))
                    sleep_until(min(now() + client.draw.uniform(*CROWD_PAUSE_SECONDS), self._plan.end))


class Absentees(Bookkeepers):
    """Change and read rows, and leave compaction and expiry to the cluster's automatic upkeep."""

    TEAM = "kept_books_"
    TABLE_SECONDS = 240
    LAYOUTS = changes.KEPT_LAYOUTS

    def jobs(self) -> list[Callable]:
        changers = [functools.partial(self._change_on, f"changer {n}") for n in range(CHANGERS)]
        return [self._create_tables, self._write_on, self._read_on, self._end_upkeep, *changers]

    def _change_on(self, name: str) -> None:
        for client in self._paced(name):
            if table := self._any_table(client):
                self._run(client, _any(client, self.CHANGES), table, ATTENTIVE)

    def _end_upkeep(self) -> None:
        """So that no job changes a table while it is inspected."""

        def end(name: str) -> None:
            with contextlib.closing(self._client(f"end of {name}")) as client:
                table = {"table": name, "accounts": f"{self.catalog}.default.{name}"}
                self._run(client, changes.END_UPKEEP, table, READING)

        sleep_until(self._plan.end)
        with ThreadPoolExecutor(CROWD) as pool:
            list(pool.map(end, self._opened))


class Maintainers(Bookkeepers):
    """Beside changes of rows, one client truncates the table, rolls it back, alters its columns and tidies it.

    It waits for each statement, so the snapshot or column that it names is sure to exist.
    """

    TEAM = "altered_books_"
    TABLE_SECONDS = 240
    CHANGES = changes.CHANGES_BESIDE_ALTERATIONS
    INSERTED_COLUMNS = f"({changes.COLUMNS}) "

    def jobs(self) -> list[Callable]:
        return [self._create_tables, self._write_on, self._read_on, self._maintain]

    def _maintain(self) -> None:
        # By table: the column that was added, while it has one.
        self._added: dict[str, str] = {}
        # By table: each file that this client has put into its folder, and when.
        self._orphans: dict[str, dict[str, float]] = defaultdict(dict)
        steps = itertools.cycle(
            (
                self._alter,
                self._truncate,
                self._roll_back,
                self._remove_orphans,
                self._alter,
                self._tidy_once,
                self._tidy_once,
            )
        )
        for client in self._paced("maintainer"):
            if table := self._any_table(client):
                next(steps)(client, table)
        bucket = Bucket(self._plan)
        for key in itertools.chain(*self._orphans.values()):
            bucket.delete(key)

    def _tidy_once(self, client: Client, table: dict) -> None:
        self._run(client, _any(client, changes.UPKEEP), table, ATTENTIVE)

    def _truncate(self, client: Client, table: dict) -> None:
        self._run(client, changes.TRUNCATE, table, ATTENTIVE)

    def _alter(self, client: Client, table: dict) -> None:
        old, new = self._added.get(table["table"]), f"extra{next(self._markers)}"
        template = client.draw.choice([changes.RENAME_COLUMN, changes.DROP_COLUMN]) if old else changes.ADD_COLUMN
        if self._run(client, template, table | {"old": old, "new": new}, ATTENTIVE).ended == "complete":
            self._added[table["table"]] = "" if template is changes.DROP_COLUMN else new

    def _roll_back(self, client: Client, table: dict) -> None:
        sql = "SELECT snapshot_id FROM {snapshots} EXCEPT SELECT snapshot_id FROM {refs} ORDER BY 1"
        if earlier := self._look_up(table, sql):
            self._run(client, changes.ROLLBACK, table | {"snapshot": int(client.draw.choice(earlier)[0])}, ATTENTIVE)

    def _remove_orphans(self, client: Client, table: dict) -> None:
        """Notes the oldest of this client's orphans that is left, and adds one for a later time."""
        bucket, orphans = Bucket(self._plan), self._orphans[table["table"]]
        query = self._run(client, changes.REMOVE_ORPHANS, table, ATTENTIVE)
        if left := [put_at for key, put_at in orphans.items() if bucket.keys(key)]:
            self._record.add(event="orphan", query=query.id, put_at=min(left))
        for (file,) in self._look_up(table, "SELECT file FROM {metadata_log_entries} LIMIT 1"):
            key = f"{file.removeprefix(ROOT).rpartition('/metadata/')[0]}/data/{uuid.uuid4().hex}/orphan.parquet"
            bucket.put(key, b"orphan")
            orphans[key] = now()

    def _look_up(self, table: dict, sql: str) -> list[tuple]:
        kinds = ("snapshots", "refs", "metadata_log_entries")
        names = {kind: f'{self.catalog}.default."{table["table"]}${kind}"' for kind in kinds}
        return Inspector(self._plan, self._record).ask(f"look-{self._prefix}{next(self._markers)}", sql.format(**names))


def _any(client: Client, templates: Sequence[Template]) -> Template:
    return client.draw.choices(templates, [template.weight for template in templates])[0]
