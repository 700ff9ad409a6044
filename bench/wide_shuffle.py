"""The customer's widest shuffle in its real shape, with the bytes scaled down."""

import math
import tempfile
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from harness import Cluster
from harness.system.process import memory_bytes

from .figures import publish, table
from .options import Commands, Options, add_command, add_node_options

FILES = 20
# Of a row as the shuffle measures it: a key, a partial sum, and their bitmaps.
ROW_BYTES = 26
# Beyond this many, the planner adds readers only as the square root of the data.
WIDE = 4096
SQL = "SELECT count(*), sum(total), sum(k % 1000) FROM (SELECT k, sum(v) AS total FROM t GROUP BY k)"


def add_commands(commands: Commands) -> None:
    parser = add_command(commands, "wide-shuffle", run)
    parser.add_argument("--producers", type=int, default=20_000)
    parser.add_argument("--readers", type=int, default=16_000, help="about")
    parser.add_argument("--rows", type=int, default=500, help="of each producer")
    add_node_options(parser, workers=4)


def run(options: Options) -> bool:
    """A grouping that reduces nothing, from one task for each row group, on real processes."""
    rows = options.producers * options.rows
    keys, values = np.random.default_rng(1).permutation(rows) * 1_000_003, np.arange(rows) % 7
    partition_bytes = math.ceil(rows * ROW_BYTES / max(options.readers, options.readers**2 / WIDE))
    planner = {"split_bytes": 1, "partition_bytes": partition_bytes, "single_task_bytes": 0, "durability": "lineage"}
    with tempfile.TemporaryDirectory() as scratch:
        (folder := Path(scratch, "tables/t")).mkdir(parents=True)
        batches = pa.table({"k": keys, "v": values}).to_batches(math.ceil(options.producers / FILES) * options.rows)
        for number, batch in enumerate(batches):
            pq.write_table(pa.table(batch), folder / f"{number}.parquet", row_group_size=options.rows)
        settings = {"coordinator": planner, "worker": {"cores": options.worker_cores, "memory": options.worker_memory}}
        with Cluster(Path(scratch), folder.parent, **settings, binary=options.binary) as cluster:
            client, started = cluster.start(workers=options.workers).client(), time.perf_counter()
            query = client.submit(SQL)["id"]
            while client.status(query)["state"] in ("queued", "running"):
                time.sleep(0.5)
            seconds, answer = time.perf_counter() - started, client.result(query).rows
            producers, readers = (stage["tasks"] for stage in client.profile(query).stages[:2])
            cpu = sum(worker.cpu_seconds() for worker in cluster.workers)
            figures = {
                "producers": producers,
                "readers": readers,
                "seconds": round(seconds, 1),
                "workers' CPU seconds": round(cpu),
                "microseconds of that for each pair": round(cpu * 1e6 / producers / readers, 2),
                "largest worker, MiB": max(memory_bytes(node.pid, "VmHWM") for node in cluster.workers) >> 20,
                "coordinator, MiB": memory_bytes(cluster.coordinators[0].pid, "VmHWM") >> 20,
            }
    is_right = answer == [(rows, int(values.sum()), int((keys % 1000).sum()))]
    summary = table(["figure", "value"], ([name, f"{value:,}"] for name, value in figures.items()))
    verdict = "the answer was right" if is_right else f"WRONG: {answer}"
    publish(options.out, [f"{options.workers} workers on one machine", summary, verdict], figures)
    return is_right
