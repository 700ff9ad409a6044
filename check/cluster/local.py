"""A whole run on one machine. Sandboxed machines run the same command as real ones, and this plays the outside."""

import random
import shutil
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from check.cluster import sandbox
from check.cluster.machine import faults_file
from check.cluster.schedule import FROM_OUTSIDE, POOR_LINKS, Fault, schedule
from check.journal import Journal, now, sleep_until
from check.plan import Plan

START_UP_SECONDS = 25


def run(seed: int, seconds: int, harsh: bool, binary: Path, out: Path) -> int:
    sandbox.enter()
    out.mkdir(parents=True)
    # A build that finishes during the run must not change what is being checked.
    binary = Path(shutil.copy(binary, "/run/holdfast"))
    plan = Plan(
        store="10.0.0.2",
        ledgers=tuple(f"10.0.0.{n}" for n in range(10, 13)),
        engines=tuple(f"10.0.0.{n}" for n in range(20, 24)),
        seed=seed,
        start=now() + START_UP_SECONDS,
        seconds=seconds,
        harsh=harsh,
        # SeaweedFS names sockets in /tmp after its ports, so runs side by side need different ones.
        base_port=random.randrange(2000, 6000, 20),
        binary=binary,
        data=Path("/run"),
        out=out,
    )
    boxes = {name: sandbox.Box(name, address) for name, address in (plan.machines | {"client": "10.0.0.1"}).items()}
    for name, box in boxes.items():
        # These two never lose power, and the store needs more room than the others.
        if name not in ("store", "client"):
            box.add_disk()
        role = ["client"] if name == "client" else ["machine", f"--me={box.address}"]
        box.boot([sys.executable, "-m", "check", *role, *plan.arguments(), f"--data={box.disk}"])
    _play_outside(plan, boxes)
    return boxes["client"].program.wait()


def _play_outside(plan: Plan, boxes: dict[str, sandbox.Box]) -> None:
    journal = Journal(plan.out / faults_file("outside"))

    def strike(fault: Fault, box: sandbox.Box) -> None:
        began = now()
        if fault.action == "power":
            struck = box.lose_power(fault.seconds)
        elif fault.action in POOR_LINKS:
            port = plan.port("worker", int(fault.targets[0].partition("/worker")[2]))
            struck = box.impair(fault.id, port, fault.action, fault.seconds)
        else:
            others = [boxes[name].address for name in fault.others]
            struck = box.cut(fault.id, others, fault.action == "cut one way", fault.seconds)
        if struck:
            journal.add(event="fault", id=fault.id, kind=fault.kind, target=box.name, t0=began, t1=now())

    playing = []
    with ThreadPoolExecutor(32) as pool:
        for fault in schedule(plan):
            if fault.action in FROM_OUTSIDE and boxes["client"].program.poll() is None:
                sleep_until(fault.at)
                playing += [pool.submit(strike, fault, boxes[target.split("/")[0]]) for target in fault.targets]
    for future in playing:
        future.result()
