"""A proxy between one machine's nodes and the store, which can make the store seem slow, failing, full or silent."""

import asyncio
import contextlib
import functools
import random
import re
import threading
import time

from check.cluster.schedule import Fault
from check.journal import now
from check.plan import BUCKET, WORKERS_PER_MACHINE, Plan

REQUEST_LINE = re.compile(rb"(GET|PUT|POST|HEAD|DELETE) /\S* HTTP/1\.1\r\n")
REFUSAL = b"HTTP/1.1 503 Slow Down\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"
DENIAL = b"HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"
NO_ROOM = b"HTTP/1.1 507 Insufficient Storage\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"
ANSWERS = {"errors": REFUSAL, "refused": DENIAL, "full": NO_ROOM, "tables refused": DENIAL, "writes refused": DENIAL}
ANSWERS |= {"down": REFUSAL}
CHUNK_BYTES = 1 << 18
# Of every request, as in a cloud. It also widens the moments in which a fault can strike a write.
LATENCY_SECONDS = (0.005, 0.04)
# The share of requests that a fault strikes.
SHARES = {
    "slow": 0.5,
    "errors": 0.4,
    "lost answers": 0.4,
    "torn answers": 0.4,
    "down": 1.0,
    "stall": 1.0,
    "refused": 1.0,
    "full": 1.0,
    "tables refused": 1.0,
    "tables stall": 1.0,
    "writes refused": 1.0,
}
_OF_TABLES = re.compile(rf"(GET|HEAD) /{BUCKET}/(?!store/)".encode())
# The faults that strike only some requests.
SCOPES = {
    "full": re.compile(rb"PUT "),
    "tables refused": _OF_TABLES,
    "tables stall": _OF_TABLES,
    "writes refused": re.compile(rb"(PUT|POST|DELETE) "),
}


class Route:
    """A way to the store that can suffer a fault: one node's, or the whole machine's."""

    def __init__(self):
        self._faults: list[Fault] = []
        self._struck: set[Fault] = set()

    def suffer(self, fault: Fault) -> bool:
        self._faults.append(fault)
        time.sleep(fault.seconds)
        self._faults.remove(fault)
        return fault in self._struck

    def strike(self, request_line: bytes) -> Fault | None:
        """The fault that a request meets, if any."""
        for fault in tuple(self._faults):
            if SCOPES.get(fault.action, REQUEST_LINE).match(request_line) and random.random() < SHARES[fault.action]:
                self._struck.add(fault)
                return fault
        return None


class Proxy:
    def __init__(self, plan: Plan):
        self._plan = plan
        names = ("proxy", "space", "own route", *(f"route{n}" for n in range(WORKERS_PER_MACHINE)))
        self.routes = {name: Route() for name in names}
        # The event loop holds its tasks only weakly.
        self._relays: set[asyncio.Task] = set()
        threading.Thread(target=lambda: asyncio.run(self._serve()), daemon=True).start()

    async def _serve(self) -> None:
        shared = (self.routes["proxy"], self.routes["space"])
        ports = {self._plan.port("route", n): (self.routes[f"route{n}"], *shared) for n in range(WORKERS_PER_MACHINE)}
        ports[self._plan.port("proxy")] = (self.routes["own route"], *shared)
        servers = [
            await asyncio.start_server(functools.partial(self._relay, routes), "127.0.0.1", port, backlog=1024)
            for port, routes in ports.items()
        ]
        await asyncio.gather(*(server.serve_forever() for server in servers))

    async def _relay(self, routes: tuple[Route, ...], from_node, to_node) -> None:
        self._relays.add(asyncio.current_task())
        asyncio.current_task().add_done_callback(self._relays.discard)
        with contextlib.closing(to_node), contextlib.suppress(OSError):
            from_store, to_store = await asyncio.open_connection(self._plan.store, self._plan.port("s3"))
            spoil = []
            asking = asyncio.create_task(self._pass_requests(routes, from_node, to_store, to_node, spoil))
            with contextlib.closing(to_store):
                await _pass_answers(from_store, to_node, spoil)
            asking.cancel()

    async def _pass_requests(self, routes: tuple[Route, ...], from_node, to_store, to_node, spoil: list[str]) -> None:
        with contextlib.closing(to_store), contextlib.suppress(OSError):
            while chunk := await from_node.read(CHUNK_BYTES):
                if begins := REQUEST_LINE.match(chunk):
                    await asyncio.sleep(random.uniform(*LATENCY_SECONDS))
                if begins and (fault := next(filter(None, (route.strike(begins[0]) for route in routes)), None)):
                    if fault.action in ANSWERS:
                        to_node.write(ANSWERS[fault.action])
                        return
                    if fault.action == "slow":
                        await asyncio.sleep(random.uniform(0.05, 1))
                    elif fault.action.endswith("stall"):
                        # A write then lands late, perhaps after its sender has given up or died.
                        await asyncio.sleep(fault.at + fault.seconds - now())
                    else:
                        spoil.append(fault.action)
                to_store.write(chunk)
                await to_store.drain()


async def _pass_answers(from_store, to_node, spoil: list[str]) -> None:
    while chunk := await from_store.read(CHUNK_BYTES):
        if spoil:
            if spoil[0] == "torn answers":
                to_node.write(chunk[:-20])
            return
        to_node.write(chunk)
        await to_node.drain()
