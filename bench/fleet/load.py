"""An open-loop load on the stable coordinator. A query's clock runs from its planned submission to its last page."""

import asyncio
import json
import random
import socket
import time
from dataclasses import asdict, dataclass
from typing import Any

from ..tiles.http import Balancer
from .layout import Layout
from .queries import AD_HOC, FEW, MID, TILES, Query

BURST_SECONDS = 10
PATIENCE_SECONDS = 300

Record = dict[str, Any]


@dataclass(frozen=True)
class Mix:
    seconds: float
    # Each second.
    tiles: float = 0
    ad_hoc: float = 0
    ad_hoc_copies: int = 4
    # So many more tiles, within ten seconds from the second `burst_at`.
    burst: int = 0
    burst_at: float = 0
    # Templates that run one after another on `large_copies`: each once, and again while the phase lasts.
    large: tuple[str, ...] = ()
    large_copies: int = 500


class Load:
    def __init__(self, layout: Layout, phase: str) -> None:
        self._phase, self._layout, self._records = phase, layout, list[Record]()
        self._balancer = Balancer(lambda: [layout.stable_port], socket.gethostbyname(layout.coordinators[0]))

    async def play(self, mix: Mix, start_at: float) -> list[Record]:
        """Also adds the records to the phase's file. The arrivals are the same in every phase."""
        draw = random.Random(1)
        plan = [(mix.burst_at + draw.uniform(0, BURST_SECONDS), "burst") for _ in range(mix.burst)]
        for kind, rate in (("tile", mix.tiles), ("ad hoc", mix.ad_hoc)):
            plan += [(draw.uniform(0, mix.seconds), kind) for _ in range(int(rate * mix.seconds))]
        tasks = [asyncio.create_task(self._play_large(mix, start_at))]
        for at, kind in sorted(plan):
            await asyncio.sleep(start_at + at - time.time())
            if kind == "ad hoc":
                first = random.randint(1, MID + 1 - mix.ad_hoc_copies)
                query = Query(draw.choice(AD_HOC), draw.randrange(6), "mid", first, mix.ad_hoc_copies, _tag())
            else:
                query = Query(draw.choice(TILES), draw.randrange(40), "few", draw.randint(1, FEW), 1, _tag())
            tasks.append(asyncio.create_task(self._run(kind, start_at + at, query)))
        await asyncio.gather(*tasks)
        self._balancer.close()
        with open(self._layout.results / f"load-{self._phase}.jsonl", "a") as out:
            out.writelines(json.dumps(record, separators=(",", ":")) + "\n" for record in self._records)
        return self._records

    async def _play_large(self, mix: Mix, start_at: float) -> None:
        await asyncio.sleep(start_at - time.time())
        while mix.large:
            for template in mix.large:
                # With a variant of its own, a query finds no partial results of an earlier one.
                query = Query(template, random.randrange(100), "big", 1, mix.large_copies, _tag())
                await self._run(template, time.time(), query, with_profile=True)
            if time.time() > start_at + mix.seconds:
                return

    async def _run(self, kind: str, at: float, query: Query, with_profile: bool = False) -> None:
        path = f"/v1/queries/{int(at * 1000)}-{query.tag}"
        record: Record = {"phase": self._phase, "kind": kind, "at": at, "query": asdict(query), "errors": []}
        record["client_lag"] = time.time() - at
        body = json.dumps({"sql": query.sql, "class": "dashboard" if kind in ("tile", "burst") else "adhoc"})
        if await self._insist(record, "PUT", path, body):
            record["accepted"], rows, page = time.time() - at, list[Any](), 0
            while answer := await self._insist(record, "GET", f"{path}/pages/{page}"):
                rows, page = rows + answer["rows"], page + 1
                if answer["last"]:
                    record |= {"seconds": time.time() - at, "rows": rows}
                    break
        if "rows" not in record:
            await self._balancer.request("DELETE", path)
        if with_profile:
            record["profile"] = (await self._balancer.request("GET", f"{path}/profile")).body
        self._records.append(record)

    async def _insist(self, record: Record, method: str, path: str, body: str = "") -> Any:
        """The answer's body, or None if the query has failed or the client's patience has ended."""
        while time.time() < record["at"] + PATIENCE_SECONDS:
            reply = await self._balancer.request(method, path, body)
            if reply.status in (200, 201):
                return reply.body
            if reply.status != 202:
                record["errors"].append(f"{reply.status} {reply.body}"[:250])
                if reply.status not in (0, 429, 503):
                    break
                await asyncio.sleep(reply.retry_after or 0.05)
        return None


def _tag() -> int:
    return random.randrange(10**9)
