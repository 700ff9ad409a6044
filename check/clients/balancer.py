"""A load balancer's checks: it asks a coordinator whether it is ready, all through the run."""

import contextlib
import time

from check.clients.client import Client, Query
from check.journal import now
from check.plan import ADMIN, Plan
from check.record import Record

PAUSE_SECONDS = 0.5
# So long after the last fault, it asks for the last time.
AFTERWARDS_SECONDS = 20


def watch(plan: Plan, record: Record, coordinator: int) -> None:
    nothing = Query("", ADMIN, {}, plan.end + AFTERWARDS_SECONDS)
    with contextlib.closing(Client(plan, record, "balancer")) as client:
        client.at = coordinator
        while now() < nothing.deadline:
            client.send(nothing, "ready", "GET", "/v1/ready", headers={"Authorization": ""})
            time.sleep(PAUSE_SECONDS)
