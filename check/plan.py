"""What every machine of a run is told, and all that follows from it."""

from dataclasses import dataclass
from pathlib import Path

BUCKET = "check"
ADMIN = "root"
USERS = ("ada", "bob")
# The access rules leave this one little.
GUEST = "eve"
ATTACKER = "mal"
# The number of the coordinator that is `--stable`.
STABLE = 3
WORKERS_PER_MACHINE = 2
WORKER_MEMORY_BYTES = 1 << 30
VOLUME_SERVERS = 3
# Short enough for a long run to see queries expire.
RETENTION_SECONDS = 600
EXPIRY_SLACK_SECONDS = 90
# A statement is in `system.runtime.history` two sweeps after its end.
HISTORY_SECONDS = 20
# How long the clients have after the last fault, to finish and look at everything again.
SETTLE_SECONDS = 240
LEAST_INSPECTION_SECONDS = 240
# A harsh run goes on with sieges: one long fault at a time, each after a rest.
SIEGES, SIEGE_SECONDS, REST_SECONDS = 8, 45, 10
# Those in which a coordinator's requests hang last longer, since it gives a commit a minute before it hands that over.
LONG_SIEGES, LONG_SIEGE_SECONDS = 2, 90
# A run that is shorter, and not harsh, is the short form. It has fewer kinds of statement and fault.
FULL_SECONDS = 180
# How wrong the coordinators' clocks are, in turn: by more than the retention, and by less than S3 refuses.
SKEW_SECONDS = (0, 660, -660, 0)

# Offsets from the base port. SeaweedFS also listens 10,000 above each of its own.
PORTS = {"coordinator": 0, "worker": 1, "route": 5, "proxy": 9, "etcd": 10, "peer": 11}
PORTS |= {"master": 12, "filer": 13, "s3": 14, "volume": 15, "catalog": 18}


def token(user: str) -> str:
    return f"token-of-{user}"


def is_full(seconds: int, harsh: bool) -> bool:
    return harsh or seconds >= FULL_SECONDS


def spills(engine: str) -> bool:
    """Whether this machine's workers have so little memory for a task that most joins and groupings spill."""
    return int(engine.removeprefix("engine")) % 2 == 1


@dataclass(frozen=True)
class Plan:
    store: str
    ledgers: tuple[str, ...]
    engines: tuple[str, ...]
    seed: int
    start: float
    seconds: int
    harsh: bool
    base_port: int
    binary: Path
    data: Path
    out: Path

    @property
    def is_full(self) -> bool:
        return is_full(self.seconds, self.harsh)

    @property
    def churn_end(self) -> float:
        return self.start + self.seconds

    @property
    def end(self) -> float:
        sieges = (SIEGES - LONG_SIEGES) * SIEGE_SECONDS + LONG_SIEGES * LONG_SIEGE_SECONDS
        return self.churn_end + (sieges + SIEGES * REST_SECONDS if self.harsh else 0)

    @property
    def shutdown(self) -> float:
        """When the machines stop. A longer run leaves more to inspect."""
        return self.end + SETTLE_SECONDS + LEAST_INSPECTION_SECONDS + (self.end - self.start) / 4

    @property
    def machines(self) -> dict[str, str]:
        """The address of each machine but the client's, by name."""
        ledgers = {f"ledger{n}": address for n, address in enumerate(self.ledgers)}
        engines = {f"engine{n}": address for n, address in enumerate(self.engines)}
        return {"store": self.store} | ledgers | engines

    def port(self, service: str, index: int = 0) -> int:
        return self.base_port + PORTS[service] + index

    def url(self, address: str, service: str, index: int = 0) -> str:
        return f"http://{address}:{self.port(service, index)}"

    def arguments(self) -> list[str]:
        """The command line that gives another process this plan, but for its data folder."""
        return [
            f"--store={self.store}",
            f"--ledgers={','.join(self.ledgers)}",
            f"--engines={','.join(self.engines)}",
            f"--seed={self.seed}",
            f"--start={self.start}",
            f"--seconds={self.seconds}",
            *(["--harsh"] if self.harsh else []),
            f"--base-port={self.base_port}",
            f"--binary={self.binary}",
            f"--out={self.out}",
        ]
