"""A query stopped in its first stage, while one worker holds all that it has made so far."""

import re
from pathlib import Path
from typing import Any

from ..answers.oracle import Oracle
from ..clients.history import History
from ..cluster import DISTRIBUTE, NO_OVERLAP, Cluster
from ..services.s3 import S3
from ..services.store_proxy import StoreProxy
from ..system.process import wait_until

Task = tuple[int, int]

# Shuffles every row of lineitem, with its strings.
WIDE_SHUFFLE = """
    SELECT place, count(*), sum(l_extendedprice), min(l_comment), max(l_shipinstruct)
    FROM (
        SELECT *, rank() OVER (PARTITION BY l_orderkey ORDER BY l_linenumber) AS place FROM lineitem
    ) GROUP BY place
"""


def tasks_in_bundle(bundle: bytes) -> list[Task]:
    """Reads the directory: a count, and then five numbers for each output, which begin with its stage and its task."""
    directory = bundle[-12 - int.from_bytes(bundle[-12:-8], "little") : -12]
    varints = re.findall(rb"[\x80-\xff]*[\x00-\x7f]", directory)
    numbers = [sum((byte & 0x7F) << 7 * at for at, byte in enumerate(varint)) for varint in varints]
    return list(zip(numbers[1::5], numbers[2::5], strict=True))


class StalledScan:
    """`cluster` has TPC-H on S3 behind the proxy, and no nodes yet.

    `holder` is started with the given settings, and has finished at least the tasks in `won`.
    """

    def __init__(
        self,
        cluster: Cluster,
        s3: S3,
        proxy: StoreProxy,
        history: History,
        durability: str,
        coordinator: dict[str, Any] | None = None,
        binary: Path | None = None,
        **holder: Any,
    ):
        cluster.binary = binary or cluster.binary
        self.cluster, self._s3, self._proxy = cluster, s3, proxy
        cluster.add_coordinator(**DISTRIBUTE | NO_OVERLAP | (coordinator or {}), durability=durability)
        # With slots to spare for the tasks that the store keeps waiting.
        self.holder = cluster.add_worker(**{"cores": 8, **holder})
        cluster.wait_ready()
        self.client = cluster.client(history=history)
        proxy.hold("/lineitem/11.parquet")
        self.query = self.client.submit(WIDE_SHUFFLE)["id"]
        self.won = wait_until(self._most_tasks_won, "most of the scan to finish")

    def add_workers(self, count: int = 2) -> None:
        for _ in range(count):
            self.cluster.add_worker()
        self.cluster.wait_ready()

    def saved(self) -> dict[Task, str]:
        """The path within the store of each of the query's outputs that is there. Those of a bundle share theirs."""
        return {task: path for path in self.saved_objects() for task in self._tasks_in(path)}

    def saved_objects(self) -> list[str]:
        return [path for path in self._s3.objects(self.cluster.store) if path.startswith(f"outputs/{self.query}/")]

    def _tasks_in(self, path: str) -> list[Task]:
        if not path.endswith(".bundle"):
            return [(int(stage), int(index)) for stage, index in re.findall(r"/s(\d+)-t(\d+)-", path)]
        bucket, key = f"{self.cluster.store}/{path}".removeprefix("s3://").split("/", 1)
        return tasks_in_bundle(self._s3.client.get_object(Bucket=bucket, Key=key)["Body"].read())

    def wait_until_saved(self) -> None:
        """Until the holder knows of at least as many saves as the store has, and `won` is among those."""

        def all_saved() -> bool:
            saved = self.saved()
            return self.won <= saved.keys() and self.holder.metric("saves_total") >= len(saved)

        wait_until(all_saved, "the outputs to be saved")

    def finish(self, oracle: Oracle) -> set[Task]:
        """Lets the query go on, checks its answer, and returns the tasks that ran again."""
        self._proxy.release()
        oracle.check(WIDE_SHUFFLE, self.client.result(self.query))
        self.client.wait_ended(self.query)
        return {attempt.task for attempt in self.client.profile(self.query).where(rerun=True)}

    def _most_tasks_won(self) -> set[Task]:
        profile = self.client.profile(self.query)
        won = {attempt.task for attempt in profile.where(end="won")}
        return won if won and len(won) > profile.stages[0]["tasks"] * 0.7 else set()
