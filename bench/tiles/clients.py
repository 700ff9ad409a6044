"""A tile, and the clients that run one by Trino's protocol or by the HTTP API."""

import asyncio
import json
import math
import random
import time
import uuid
from dataclasses import dataclass, field
from typing import Any

from .http import Balancer, Reply
from .viewers import ADMIN, token_of

CUSTOMER_WEIGHTS = [1 / rank for rank in range(1, 601)]
# The grouping key and the condition of each tile of a dashboard.
TILES = [
    ("status", "true"),
    ("depot", "true"),
    ("month(day)", "true"),
    ("day_of_week", "status = 'late'"),
    ("lane % 20", "cents > 5000"),
    ("CASE WHEN cents > 8000 THEN 'big' ELSE 'small' END", "true"),
    ("status", "day >= DATE '2026-12-01'"),
    ("depot", "status <> 'late'"),
    ("region", "true"),
    ("region", "status = 'late'"),
]
USER = "X-Trino-User: bi\r\n"
SESSION = f"{USER}X-Trino-Catalog: lake\r\nX-Trino-Schema: tables\r\nX-Trino-Session: query_class=dashboard\r\n"
REFUSED = "refused with Retry-After"
GAVE_UP = "gave up"


def source_of(key: str) -> str:
    return "events JOIN lanes ON lane = lane_id" if key == "region" else "events"


@dataclass(slots=True)
class Tile:
    """One query and what became of it. Times are of the monotonic clock, which all processes share."""

    protocol: str
    number: int
    customer: int
    due: float
    sent: float = 0
    accepted: float = 0
    ended: float = 0
    id: str | None = None
    rows: list[list[Any]] = field(default_factory=list)
    error: str | None = None
    repeats: int = 0
    # The last port that left one of its requests unanswered.
    silent_port: int = 0
    reuse: bool = True
    # Only Trino's protocol tells it without a further request.
    scanned_bytes: int = 0

    @property
    def own_rows(self) -> str:
        return f"customer = {self.customer}"

    @property
    def sql(self) -> str:
        key, condition = TILES[self.number]
        rows = f"{source_of(key)} WHERE {self.own_rows} AND {condition}"
        return f"SELECT {key}, count(*), sum(cents) FROM {rows} GROUP BY 1 ORDER BY 1"

    @property
    def seconds(self) -> float:
        """Counted from when it was due. A tile that failed is infinitely slow."""
        return math.inf if self.error else self.ended - self.due


@dataclass
class Client:
    """Gives a tile up after `patience` seconds. If it `insists`, it repeats a refused submission every second.

    With `as_viewers`, a customer's tile is sent by that customer's user, whose rule chooses the rows.
    """

    balancer: Balancer
    patience: float
    insists: bool
    as_viewers: bool = False

    async def run(self, tile: Tile) -> Tile:
        tile.sent = time.monotonic()
        tile.error = await (self._trino(tile) if tile.protocol == "trino" else self._native(tile))
        tile.ended = time.monotonic()
        return tile

    def _text(self, tile: Tile) -> str:
        return tile.sql.replace(tile.own_rows, "true") if self.as_viewers else tile.sql

    async def _trino(self, tile: Tile) -> str | None:
        request = submission = ("POST", "/v1/statement", self._text(tile))
        session = SESSION if tile.reuse else f"{SESSION}X-Trino-Session: reuse=false\r\n"
        while reply := await self._ask(tile, *request, session):
            if reply.status != 200:
                return _describe(reply)
            if error := reply.body.get("error"):
                if tile.id or error["errorType"] == "USER_ERROR" or not self.insists:
                    return error["errorName"]
                await _pause(tile)
                request = submission
                continue
            tile.rows += reply.body.get("data") or []
            if "nextUri" not in reply.body:
                tile.scanned_bytes = reply.body["stats"]["processedBytes"]
                return None
            request = ("GET", "/" + reply.body["nextUri"].split("/", 3)[3], "")
            if not tile.id and "/outcome/" not in request[1]:
                tile.id, tile.accepted = reply.body["id"], time.monotonic()
        return GAVE_UP

    async def _native(self, tile: Tile) -> str | None:
        path = f"/v1/queries/{uuid.uuid4().hex}"
        body = json.dumps({"sql": self._text(tile), "class": "dashboard", "catalog": "lake", "schema": "tables"})
        reply = await self._ask(tile, "PUT", path, body, USER)
        if not reply or reply.status not in (200, 201):
            return _describe(reply) if reply else GAVE_UP
        tile.id, tile.accepted = reply.body["id"], time.monotonic()
        return await self.read_pages(tile)

    async def read_pages(self, tile: Tile) -> str | None:
        """Adds the result of an accepted tile to its rows, or returns the error."""
        page = 0
        while reply := await self._ask(tile, "GET", f"/v1/queries/{tile.id}/pages/{page}", "", USER):
            if reply.status == 200:
                tile.rows += reply.body["rows"]
                page += 1
                if reply.body["last"]:
                    return None
            elif reply.status != 202:
                return _describe(reply)
        return GAVE_UP

    async def _ask(self, tile: Tile, method: str, path: str, body: str, headers: str) -> Reply | None:
        if self.as_viewers:
            user = str(tile.customer) if tile.own_rows in tile.sql else ADMIN
            headers += f"Authorization: Bearer {token_of(user)}\r\n"
        while time.monotonic() < tile.due + self.patience:
            reply = await self.balancer.request(method, path, body, headers)
            tile.silent_port = reply.port or tile.silent_port
            if reply.status not in (0, 429, 503) or not (self.insists or tile.id):
                return reply
            await _pause(tile)
        return None


async def _pause(tile: Tile) -> None:
    tile.repeats += 1
    await asyncio.sleep(random.uniform(0.5, 1.5))


def _describe(reply: Reply) -> str:
    if reply.retry_after:
        return REFUSED
    return reply.body["error"]["code"] if reply.body else f"HTTP {reply.status}"
