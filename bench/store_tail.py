"""What a store's slowest answers cost writes and exports."""

import random
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import quantiles

from harness import Cluster, paths
from harness.services.gateway import Answer, Gateway, Request
from harness.services.s3 import S3, s3_env

from .figures import publish, table
from .options import Commands, Options, absolute, add_command

USUAL_SECONDS, LATE_SECONDS = 0.025, 5
EXPORTED_ROWS = 20_000


def add_commands(commands: Commands) -> None:
    add = add_command(commands, "store-tail", run_store_tail).add_argument
    add("--binary", type=absolute, default=paths.BINARY, help="the build to measure")
    add("--statements", type=int, default=60, help="of each kind in each run, one a second")
    add("--late", type=float, default=0.02, help="the share of requests that take five seconds")


def run_store_tail(options: Options) -> bool:
    """The p95 of INSERTs and of exports, on a calm store and on one with a slow tail."""
    late_share, rows = 0.0, []

    def delay(request: Request) -> Answer:
        time.sleep(LATE_SECONDS if random.random() < late_share else USUAL_SECONDS)
        return request.forward()

    def insert() -> None:
        assert client.query("INSERT INTO w.default.t VALUES 1").rows == [(1,)]

    def export() -> None:
        assert len(client.query(f"SELECT value, random() FROM range({EXPORTED_ROWS})").rows) == EXPORTED_ROWS

    with (
        tempfile.TemporaryDirectory() as scratch,
        S3(Path(scratch) / "s3") as s3,
        Gateway(s3.endpoint) as gateway,
        Cluster(
            options.out,
            None,
            store=s3.new_url(),
            env=s3_env(gateway.url),
            coordinator={"catalog": f"w=warehouse:{s3.new_url()}"},
            binary=options.binary,
        ) as cluster,
        ThreadPoolExecutor(2) as pool,
    ):
        gateway.on("", delay, float("inf"))
        (client := cluster.start(1, 1).client()).query("CREATE TABLE w.default.t (n integer)")
        for late_share in 0.0, options.late:
            gateway.seen.clear()
            p95s = list(pool.map(lambda action: _p95_seconds(action, options.statements), (insert, export)))
            rows.append([late_share, *p95s, len(gateway.seen)])
        assert client.query("SELECT count(*) FROM w.default.t").rows == [(2 * options.statements,)]
    publish(options.out, [table(["late", "INSERT p95, s", "export p95, s", "requests"], rows)], rows)
    return True


def _p95_seconds(action: Callable[[], None], count: int) -> float:
    def play(number: int) -> float:
        time.sleep(number)
        started = time.monotonic()
        action()
        return time.monotonic() - started

    with ThreadPoolExecutor(count) as pool:
        return quantiles(pool.map(play, range(count)), n=20, method="inclusive")[-1]
