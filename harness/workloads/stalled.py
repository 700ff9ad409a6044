"""A query stopped in its first stage, while one worker holds all that it has made so far."""

import re
from typing import Any

from ..answers.oracle import Oracle
from ..clients.history import History
from ..cluster import DISTRIBUTE, Cluster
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
        **holder: Any,
    ):
        self.cluster, self._s3, self._proxy = cluster, s3, proxy
        cluster.add_coordinator(**DISTRIBUTE, **coordinator or {}, durability=durability)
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
        """The path within the store of each of the query's outputs that is there."""
        paths = [path for path in self._s3.objects(self.cluster.store) if path.startswith(f"outputs/{self.query}/")]
        return {tuple(map(int, re.findall(r"/s(\d+)-t(\d+)-", path)[0])): path for path in paths}

    def wait_until_saved(self) -> None:
        """Until the holder knows of at least as many saves as there are objects, and `won` is among those."""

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
