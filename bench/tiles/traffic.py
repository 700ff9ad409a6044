"""Sends tiles from several processes, because one Python process cannot send enough of them."""

import asyncio
import dataclasses
import gc
import itertools
import multiprocessing
import random
import time
from collections.abc import Awaitable, Callable, Iterable, Sequence
from concurrent.futures import ProcessPoolExecutor
from typing import Any, Self

from .clients import CUSTOMER_WEIGHTS, TILES, Client, Tile
from .http import Balancer

MOST_PORTS = 64
READ_AGAIN = 500
_CUMULATED = list(itertools.accumulate(CUSTOMER_WEIGHTS))

# In each sending process: the memory that it shares with `Traffic`.
_ports: Any = None
_stop_at: Any = None


class Traffic:
    """Each of `paced`, `scheduled`, `closed_loop` and `read_again` returns once all its tiles have ended."""

    def __init__(self, processes: int, patience: float, as_viewers: bool = False):
        context = multiprocessing.get_context("spawn")
        self._ports, self._stop_at = context.RawArray("i", MOST_PORTS), context.RawValue("d", float("inf"))
        self._pool = ProcessPoolExecutor(processes, context, _share, (self._ports, self._stop_at))
        self._processes, self._patience, self._seeds = processes, patience, itertools.count()
        self._as_viewers = as_viewers

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.stop_after(0)
        self._pool.shutdown(cancel_futures=True)

    def send_to(self, urls: Iterable[str]) -> None:
        ports = [int(url.rpartition(":")[2]) for url in urls]
        self._ports[:] = ports + [0] * (MOST_PORTS - len(ports))

    def stop_after(self, seconds: float) -> None:
        self._stop_at.value = time.monotonic() + seconds

    def paced(self, rate: float, seconds: float, protocols: Sequence[str], *, insists: bool = True) -> list[Tile]:
        """Refreshes whole dashboards at random moments, however slow the answers are."""
        refreshes = range(round(rate * seconds / len(TILES)))
        shares = [len(refreshes[n :: self._processes]) for n in range(self._processes)]
        return self._gather(_paced, insists, [(share, seconds, protocols, next(self._seeds)) for share in shares])

    def scheduled(self, tiles: Sequence[Tile]) -> list[Tile]:
        """Sends these very tiles, each `due` seconds from now."""
        return self._gather(_scheduled, False, [(tiles[n :: self._processes],) for n in range(self._processes)])

    def closed_loop(self, clients: int, seconds: float, protocols: Sequence[str]) -> list[Tile]:
        """Each client waits for its answer before it sends another tile."""
        shares = [len(range(n, clients, self._processes)) for n in range(self._processes)]
        return self._gather(_closed_loop, True, [(share, seconds, protocols, next(self._seeds)) for share in shares])

    def read_again(self, tiles: list[Tile]) -> list[str]:
        """Describes each broken promise: an abandoned tile must not be lost or fail, and a result must not change."""
        done = [tile for tile in tiles if not tile.error]
        chosen = [tile for tile in tiles if tile.error and tile.id] + random.sample(done, min(READ_AGAIN, len(done)))
        return [
            f"{first} was read again as {again.error or again.rows}"
            for first, again in zip(chosen, self._gather(_read_again, True, [(chosen,)]), strict=True)
            if again.error not in (None, first.error) or not (first.error or again.rows == first.rows)
        ]

    def _gather(self, load: Callable[..., Awaitable[list[Tile]]], insists: bool, shares: list[Any]) -> list[Tile]:
        parts = [self._pool.submit(_run, load, self._patience, insists, self._as_viewers, share) for share in shares]
        return [tile for part in parts for tile in part.result()]


def _share(ports: Any, stop_at: Any) -> None:
    global _ports, _stop_at
    _ports, _stop_at = ports, stop_at
    # A collection would pause the clients, and count as the engine's latency.
    gc.disable()


def _run(
    load: Callable[..., Awaitable[list[Tile]]], patience: float, insists: bool, as_viewers: bool, share: Any
) -> list[Tile]:
    async def run() -> list[Tile]:
        balancer = Balancer(lambda: list(itertools.takewhile(bool, _ports)))
        try:
            return await load(Client(balancer, patience, insists, as_viewers), *share)
        finally:
            balancer.close()

    return asyncio.run(run())


def _customer(rng: random.Random) -> int:
    return rng.choices(range(len(_CUMULATED)), cum_weights=_CUMULATED)[0]


async def _paced(client: Client, refreshes: int, seconds: float, protocols: Sequence[str], seed: int) -> list[Tile]:
    rng, started = random.Random(seed), time.monotonic()
    tasks: list[asyncio.Task[Tile]] = []
    for due in sorted(started + rng.uniform(0, seconds) for _ in range(refreshes)):
        await asyncio.sleep(max(0, due - time.monotonic()))
        if due > _stop_at.value:
            break
        protocol, customer = rng.choice(protocols), _customer(rng)
        tasks += (asyncio.create_task(client.run(Tile(protocol, n, customer, due))) for n in range(len(TILES)))
    return [await task for task in tasks]


async def _scheduled(client: Client, tiles: Sequence[Tile]) -> list[Tile]:
    started, tasks = time.monotonic(), []
    for tile in sorted(tiles, key=lambda tile: tile.due):
        tile.due += started
        await asyncio.sleep(max(0, tile.due - time.monotonic()))
        tasks.append(asyncio.create_task(client.run(tile)))
    return [await task for task in tasks]


async def _closed_loop(client: Client, clients: int, seconds: float, protocols: Sequence[str], seed: int) -> list[Tile]:
    rng, until, tiles = random.Random(seed), time.monotonic() + seconds, []

    async def repeat() -> None:
        while (now := time.monotonic()) < until:
            tiles.append(await client.run(Tile(rng.choice(protocols), rng.randrange(len(TILES)), _customer(rng), now)))

    await asyncio.gather(*(repeat() for _ in range(clients)))
    return tiles


async def _read_again(client: Client, tiles: list[Tile]) -> list[Tile]:
    copies = [dataclasses.replace(tile, rows=[]) for tile in tiles]
    unread = iter(copies)

    async def read() -> None:
        for tile in unread:
            tile.due = time.monotonic()
            tile.error = await client.read_pages(tile)

    await asyncio.gather(*(read() for _ in range(32)))
    return copies
