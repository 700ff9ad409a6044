"""Users who update, delete, merge, compact and expire one table at once, and read it before and after."""

import contextlib
import itertools
from collections.abc import Callable, Sequence

from check import changes, queries
from check.clients.authors import ATTENTIVE, HABITS, READING, Authors
from check.clients.client import Client
from check.journal import now, sleep_until
from check.plan import GUEST, USERS
from check.queries import Template

TABLE_SECONDS, LEAST_TABLE_SECONDS = 40, 10


class Bookkeepers(Authors):
    TEAM = "books_"
    VOLLEY_AT_COORDINATORS, VOLLEY_AT_A_SIEGE = 2, 6
    # A table takes one commit at a time, of a dozen round trips. More clients would only queue for it.
    VOLLEY_CLIENTS = 3

    def jobs(self) -> list[Callable]:
        return [self._create_tables, self._fire_volleys, self._write_on, self._read_on, self._tidy]

    def _create_tables(self) -> None:
        for number, layout in enumerate(itertools.cycle(changes.LAYOUTS)):
            name, due = f"{self._prefix}{number}", now() + 1
            table = {"table": name, "accounts": f"{self.catalog}.default.{name}", "layout": layout}
            self.tables.append(name)
            with contextlib.closing(self._client(name)) as client:
                if self._run(client, changes.OPEN, table, ATTENTIVE).ended == "complete":
                    self._current["accounts"], due = table, now() + TABLE_SECONDS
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
                self._run(client, _any(client, changes.CHANGES), table, ATTENTIVE)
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


def _any(client: Client, templates: Sequence[Template]) -> Template:
    return client.draw.choices(templates, [template.weight for template in templates])[0]
