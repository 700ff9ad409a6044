"""A user who means harm. Each attack is a fault of the schedule, and its queries are judged like anybody's."""

import contextlib
import itertools
import random
import resource
import socket
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from check import extremes, queries
from check.clients import api
from check.clients.client import Client, GaveUpError, Query
from check.cluster.machine import faults_file
from check.cluster.schedule import Fault, schedule
from check.journal import Journal, now, sleep_until
from check.plan import ATTACKER, Plan, token
from check.queries import Template
from check.record import Record

SENDERS = 4
FLOOD_PAUSE_SECONDS = 0.25
HUGE_SQL_PAUSE_SECONDS = 0.5
# More than a port takes of strangers, and more bytes of bodies than it takes of a user.
UNFINISHED_HEADS = 2500
UNFINISHED_BODIES = 40
UNREAD_RESULTS = 60
UNREAD_PAGES = 200


class Attacker:
    def __init__(self, plan: Plan, record: Record, deadline: Callable[[], float], revisit: Callable):
        self._plan = plan
        self._record = record
        self._deadline = deadline
        self._revisit = revisit
        self._journal = Journal(plan.out / faults_file("client"))
        self._numbers = itertools.count()
        self._attacks = {
            "flood": [self._flood] * SENDERS,
            "huge SQL": [self._send_huge_sql] * SENDERS,
            "unfinished requests": [self._leave_unfinished],
            "unread results": [self._leave_results_unread, self._leave_pages_unread],
        }
        self._attacks["all at once"] = list(itertools.chain(*self._attacks.values()))
        _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))

    def run(self) -> None:
        with ThreadPoolExecutor(4) as pool:
            playing = []
            for fault in schedule(self._plan):
                if fault.targets == ("client/attacker",):
                    sleep_until(fault.at)
                    playing.append(pool.submit(self._play, fault))
        for future in playing:
            future.result()

    def _play(self, fault: Fault) -> None:
        def attack(number: int, function: Callable) -> None:
            with contextlib.closing(Client(self._plan, self._record, f"{fault.id} {number}")) as client:
                function(client, fault.at + fault.seconds)

        began, functions = now(), self._attacks[fault.action]
        with ThreadPoolExecutor(len(functions)) as pool:
            list(pool.map(attack, itertools.count(), functions))
        self._journal.add(event="fault", id=fault.id, kind=fault.kind, target="client", t0=began, t1=now())

    def _flood(self, client: Client, until: float) -> None:
        while now() < until:
            self._revisit(self._submit_once(client, extremes.FLOOD), client.draw)
            time.sleep(FLOOD_PAUSE_SECONDS)

    def _send_huge_sql(self, client: Client, until: float) -> None:
        while now() < until:
            template = client.draw.choice(extremes.TOO_MUCH + extremes.JUST_ALLOWED)
            self._revisit(self._submit_once(client, template), client.draw)
            time.sleep(HUGE_SQL_PAUSE_SECONDS)

    def _leave_results_unread(self, client: Client, until: float) -> None:
        unread = [self._submit_once(client, extremes.NEVER_READ) for _ in range(UNREAD_RESULTS) if now() < until]
        sleep_until(until)
        for query in unread:
            with self._patience(query):
                api.cancel(client, query)
            self._revisit(query, client.draw)

    def _leave_pages_unread(self, client: Client, until: float) -> None:
        query = self._new_query(client, extremes.LARGE_PAGES)
        with self._patience(query), contextlib.ExitStack() as held:
            if api.submit(client, query) and api.page(client, query, 0)["code"] == 200:
                request = self._head("GET", f"/v1/queries/{query.id}/pages/0") + b"\r\n"
                self._hold(held, self._port(client.draw, "coordinator"), request, UNREAD_PAGES, until)
                sleep_until(until)
        self._revisit(query, client.draw)

    def _leave_unfinished(self, client: Client, until: float) -> None:
        draw, head = client.draw, b"GET /v1/health HTTP/1.1\r\nHost: a\r\nX-Padding: " + b"x" * 10_000
        body = self._head("PUT", "/v1/queries/unfinished") + b"Content-Length: 4000000\r\n\r\n" + b" " * 50_000
        with contextlib.ExitStack() as held:
            self._hold(held, self._port(draw, "coordinator"), body, UNFINISHED_BODIES, until)
            for role in ("coordinator", "worker"):
                self._hold(held, self._port(draw, role), head, UNFINISHED_HEADS, until)
            sleep_until(until)

    def _port(self, draw: random.Random, role: str) -> tuple[str, int]:
        return draw.choice(self._plan.engines), self._plan.port(role)

    def _head(self, method: str, path: str) -> bytes:
        return f"{method} {path} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {token(ATTACKER)}\r\n".encode()

    def _hold(self, held: contextlib.ExitStack, port: tuple[str, int], sent: bytes, times: int, until: float) -> None:
        """Opens connections, on which it sends this and reads nothing."""
        opened = 0
        while opened < times and now() < until:
            connection = socket.socket()
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            connection.settimeout(0.5)
            try:
                connection.connect(port)
                connection.sendall(sent)
            except OSError:
                connection.close()
                time.sleep(0.05)
            else:
                held.enter_context(connection)
                opened += 1
        self._journal.add(event="held", connections=opened)

    def _new_query(self, client: Client, template: Template) -> Query:
        values = {"a": client.draw.randrange(queries.VARIANTS), "table": ""}
        request = {"sql": template.sql.format(**values), "page_rows": template.rows, "limits": template.limits}
        request["class"] = client.draw.choice(["adhoc", "dashboard"])
        query = Query(f"h{next(self._numbers)}", ATTACKER, request, self._deadline())
        about = {"event": "query", "template": template.name, "values": values, "user": ATTACKER, "t0": now()}
        self._record.add(**about, query=query.id, habit="attack", page_rows=template.rows)
        return query

    def _submit_once(self, client: Client, template: Template) -> Query:
        query = self._new_query(client, template)
        client.move()
        api.submit_once(client, query)
        # The audit would send it again, and all those texts would fill this machine's memory until then.
        query.request = {}
        return query

    @contextlib.contextmanager
    def _patience(self, query: Query):
        try:
            yield
        except GaveUpError:
            self._record.add(event="gave up", query=query.id, t0=now())
