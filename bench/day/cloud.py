"""Plays a cloud and its autoscaler for workers on this machine, as the simulator's `autoscaler.rs` does for its own."""

import contextlib
import math
import random
import threading
import time
from collections import deque
from dataclasses import dataclass, field

from harness import Cluster, Node
from harness.system.wire import Connections, NoAnswer

# The cores of each size of machine, and that pool's share of the wanted cores.
POOLS = {1: 0.2, 2: 0.4, 4: 0.4}
MEAN_CORES = 2
# The HPA leaves a pool alone while it is within this part of its target.
TOLERANCE = 0.1
STEP_SECONDS = 0.1


@dataclass(frozen=True)
class Policy:
    """Times are in seconds. The chart's and `brief`'s other times are shortened as `start` is from 90 s."""

    least: int
    most: int
    start: float
    no_spot: tuple[float, float]
    hold: float
    # The share of a pool that may go in a shortened minute.
    shrink: float = 1.0

    def shortened(self, seconds: float) -> float:
        return seconds * self.start / 90


@dataclass(eq=False)
class Machine:
    ready: float
    on_demand: bool
    node: Node | None = None
    is_booting: bool = False
    is_leaving: bool = False

    @property
    def is_up(self) -> bool:
        return self.node is None or self.node.alive


@dataclass
class Pool:
    cores: int
    share: float
    replicas: int = 0
    shrank: float = -math.inf
    recommended: deque[tuple[float, int]] = field(default_factory=deque)
    machines: list[Machine] = field(default_factory=list)

    def follow(self, now: float, wanted_cores: float, policy: Policy) -> None:
        least, wanted, most = (cores * self.share / self.cores for cores in (policy.least, wanted_cores, policy.most))
        is_near = self.replicas > 0 and abs(wanted / self.replicas - 1) <= TOLERANCE
        while self.recommended and now - self.recommended[0][0] >= policy.hold:
            self.recommended.popleft()
        self.recommended.append((now, latest := self.replicas if is_near else math.ceil(wanted)))
        replicas = max(latest, min(self.replicas, max(count for _, count in self.recommended)))
        if replicas < self.replicas and policy.shrink < 1:
            is_due = now - self.shrank >= policy.shortened(60)
            replicas = max(replicas, int(self.replicas * (1 - policy.shrink))) if is_due else self.replicas
            self.shrank = now if is_due else self.shrank
        self.replicas = min(max(replicas, round(least)), round(most))


class Cloud:
    """Runs from `__enter__` to `__exit__`. From `begin` on, it reclaims machines and counts what they cost."""

    def __init__(self, cluster: Cluster, policy: Policy, seed: int):
        self._cluster, self._policy, self._draw = cluster, policy, random.Random(f"{seed} cloud")
        self._pools = [Pool(cores, share) for cores, share in POOLS.items()]
        self._stopped, self._thread = threading.Event(), threading.Thread(target=self._run)
        self.begin = math.inf
        self.paid_seconds = {"spot": 0.0, "on_demand": 0.0}
        # The seconds since `begin`, the wanted cores, and those that are paid for.
        self.timeline: list[tuple[float, float, int]] = []

    def __enter__(self) -> "Cloud":
        self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._stopped.set()
        self._thread.join()

    def _run(self) -> None:
        policy, before, next_sync, last_reading = self._policy, time.time(), time.time(), 0.0
        while not self._stopped.wait(STEP_SECONDS):
            now = time.time()
            if is_due := now >= next_sync:
                next_sync, reading = next_sync + policy.shortened(15), self._wanted_cores()
                for pool in self._pools:
                    pool.follow(now, max(reading, last_reading), policy)
                last_reading = reading
                paid = sum(pool.cores * it.is_up for pool in self._pools for it in pool.machines)
                self.timeline += [(now - self.begin, reading, paid)] * (now >= self.begin)
            has_spot = not policy.no_spot[0] <= now - self.begin < policy.no_spot[1]
            for pool in self._pools:
                for machine in pool.machines:
                    self._tend(pool, machine, now - before, has_spot)
                pool.machines = [it for it in pool.machines if it.is_up or not (is_due or it.is_leaving)]
                self._reconcile(pool, now, has_spot)
            before = now

    def _wanted_cores(self) -> float:
        """A build without that metric is taken at its word for workers."""
        readings = [0.0]
        for url in self._cluster.urls():
            with contextlib.suppress(NoAnswer):
                lines = Connections().request("GET", url, "/metrics").body.decode().splitlines()
                wanted = dict(line.split() for line in lines if line.startswith("holdfast_wanted_"))
                in_workers = float(wanted["holdfast_wanted_workers"]) * MEAN_CORES
                readings.append(float(wanted.get("holdfast_wanted_cores", in_workers)))
        return max(readings)

    def _tend(self, pool: Pool, machine: Machine, passed: float, has_spot: bool) -> None:
        now, period = time.time(), self._policy.shortened(600)
        if not machine.is_booting and machine.ready <= now:
            machine.is_booting = True
            threading.Thread(target=self._boot, args=(pool, machine), daemon=True).start()
        if now < self.begin or not machine.is_up:
            return
        self.paid_seconds["on_demand" if machine.on_demand else "spot"] += pool.cores * passed
        life = period * 10 if has_spot else period / 5
        if machine.node and not machine.on_demand and not machine.is_leaving and self._draw.random() < passed / life:
            if self._draw.random() < 0.8:
                self._give_notice(machine, self._draw.uniform(period / 20, period / 5))
            else:
                machine.node.vanish()

    def _boot(self, pool: Pool, machine: Machine) -> None:
        kind = "on-demand" if machine.on_demand else "spot"
        machine.node = self._cluster.add_worker(cores=pool.cores, pool=f"{kind}-{pool.cores}")

    def _give_notice(self, machine: Machine, seconds: float) -> None:
        assert machine.node
        machine.is_leaving = True
        try:
            machine.node.reclaim(math.ceil(seconds))
        except (NoAnswer, OSError):
            machine.node.kill()

    def _reconcile(self, pool: Pool, now: float, has_spot: bool) -> None:
        """Those that are not ready go first, then those with least to lose. One on demand goes once it is replaced."""
        staying = [it for it in pool.machines if not it.is_leaving]
        interim = [it for it in staying if has_spot and it.on_demand]
        lasting = [it for it in staying if it not in interim]
        orders = pool.replicas - len(lasting)
        pool.machines += [Machine(now + self._policy.start, on_demand=not has_spot) for _ in range(orders)]
        missing = max(pool.replicas - sum(it.node is not None for it in lasting), 0)
        going = interim[: max(len(interim) - missing, 0)]
        if orders < 0:
            views = self._cluster.client().nodes()

            def cost(machine: Machine) -> tuple[bool, int, int, float]:
                view = views.get(machine.node.id, {}) if machine.node else {}
                return machine.is_booting, view.get("unsaved_bytes", 0), view.get("attempts", 0), -machine.ready

            going += sorted(lasting, key=cost)[:-orders]
        for machine in going:
            if machine.node and machine.is_up:
                self._give_notice(machine, self._policy.shortened(30))
            elif not machine.is_booting:
                pool.machines.remove(machine)
