"""The cascade profile: holders of a deep stage's output vanish, and then, three times over, the workers rebuilding it.

Every machine watches the same long query and ranks its workers the same way, so they agree on the victims.
"""

import contextlib
import hashlib
import math
import random
import time
from collections.abc import Callable

from harness import Client, QueryFailed
from harness.clients.history import ENDED
from harness.clients.profile import Profile

from .churn import Fault, Span
from .reclaimer import Reclaimer

WAVES = 4
SHARE_PER_WAVE = 0.1
# Every machine of a large fleet asks, and the answers are large.
POLL_SECONDS = 0.5


def play_cascade(reclaimer: Reclaimer, client: Client, span: Span, seed: int) -> None:
    """Hits one long query after another: always the oldest that still runs."""
    hit: set[str] = set()
    while time.time() < reclaimer.start + span.duration:
        reclaimer.pause(POLL_SECONDS)
        with contextlib.suppress(OSError, QueryFailed):
            listed = client.request("GET", "/v1/queries?limit=1000").json()["queries"]
            running = [q["id"] for q in reversed(listed) if q["id"].startswith("long-") and q["state"] == "running"]
            if running and running[0] not in hit:
                hit.add(running[0])
                _hit(reclaimer, client, running[0], math.ceil(SHARE_PER_WAVE * span.workers), seed)


def _hit(reclaimer: Reclaimer, client: Client, query: str, count: int, seed: int) -> None:
    gone: set[str] = set()
    targets: Callable[[Profile], set[str]] = _holders_of_a_deep_stage
    for _ in range(WAVES):
        while not (candidates := targets(client.profile(query)) - gone):
            if client.status(query)["state"] in ENDED:
                return
            reclaimer.pause(POLL_SECONDS)
        victims = sorted(candidates, key=lambda id: hashlib.sha1(f"{seed} {id}".encode()).digest())[:count]
        gone.update(victims)
        ours = [slot for (_, slot), node in reclaimer.nodes.items() if node.id in victims]
        reclaimer.play(Fault("vanish", refill=random.Random(seed + slot).uniform(2, 6), slot=slot) for slot in ours)
        targets = _rebuilders


def _holders_of_a_deep_stage(profile: Profile) -> set[str]:
    """Of a finished stage that was itself made from a shuffle, and that is being read."""
    finished = {stage["id"] for stage in profile.stages if stage["tasks_finished"] == stage["tasks"]}
    being_read = {id for stage in profile.stages if stage["id"] not in finished for id in stage["inputs"]}
    deep = {stage["id"] for stage in profile.stages if stage["inputs"]} & finished & being_read
    return {attempt.worker for attempt in profile.where(end="won") if attempt.stage in deep}


def _rebuilders(profile: Profile) -> set[str]:
    return {attempt.worker for attempt in profile.where(rerun=True, end="running")}
