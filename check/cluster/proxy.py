"""A proxy between one machine's nodes and the store, which can make the store seem slow, failing or silent."""

import asyncio
import contextlib
import random
import re
import threading
import time

from check.cluster.schedule import Fault
from check.journal import now
from check.plan import Plan

REQUEST_LINE = re.compile(rb"(GET|PUT|POST|HEAD|DELETE) /\S* HTTP/1\.1\r\n")
REFUSAL = b"HTTP/1.1 503 Slow Down\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"
CHUNK_BYTES = 1 << 18
# Of every request, as in a cloud. It also widens the moments in which a fault can strike a write.
LATENCY_SECONDS = (0.005, 0.04)
# The share of requests that a fault strikes.
SHARES = {"slow": 0.5, "errors": 0.4, "lost answers": 0.4, "torn answers": 0.4, "stall": 1.0}


class Proxy:
    def __init__(self, plan: Plan):
        self._plan = plan
        self._fault: Fault | None = None
        self._struck = 0
        # The event loop holds its tasks only weakly.
        self._relays: set[asyncio.Task] = set()
        threading.Thread(target=lambda: asyncio.run(self._serve()), daemon=True).start()

    def suffer(self, fault: Fault) -> bool:
        self._fault, self._struck = fault, 0
        time.sleep(fault.seconds)
        self._fault = None
        return self._struck > 0

    async def _serve(self) -> None:
        server = await asyncio.start_server(self._relay, "127.0.0.1", self._plan.port("proxy"), backlog=1024)
        await server.serve_forever()

    async def _relay(self, from_node, to_node) -> None:
        self._relays.add(asyncio.current_task())
        asyncio.current_task().add_done_callback(self._relays.discard)
        with contextlib.closing(to_node), contextlib.suppress(OSError):
            from_store, to_store = await asyncio.open_connection(self._plan.store, self._plan.port("s3"))
            spoil = []
            asking = asyncio.create_task(self._pass_requests(from_node, to_store, to_node, spoil))
            with contextlib.closing(to_store):
                await _pass_answers(from_store, to_node, spoil)
            asking.cancel()

    async def _pass_requests(self, from_node, to_store, to_node, spoil: list[str]) -> None:
        with contextlib.closing(to_store), contextlib.suppress(OSError):
            while chunk := await from_node.read(CHUNK_BYTES):
                if begins := REQUEST_LINE.match(chunk):
                    await asyncio.sleep(random.uniform(*LATENCY_SECONDS))
                fault = self._fault
                if begins and fault and random.random() < SHARES[fault.action]:
                    self._struck += 1
                    if fault.action == "errors":
                        to_node.write(REFUSAL)
                        return
                    if fault.action == "slow":
                        await asyncio.sleep(random.uniform(0.05, 1))
                    elif fault.action == "stall":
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
