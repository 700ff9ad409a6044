"""How long a new coordinator takes to accept its first query on a plain Parquet table of thousands of files."""

import functools
import io
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from harness import Cluster
from harness.services.s3 import BUCKET, S3, s3_client
from harness.services.store_proxy import CLOUD, StoreProxy
from harness.system.wire import Connections

from .figures import publish, spread, table
from .options import Commands, Options, add_command, add_node_options

ROW_GROUPS, ROWS_PER_GROUP = 6, 400
BARE_PROCESSES, BARE_THREADS = 8, 32
FOOTER_GUESS_BYTES = 32 << 10
THROTTLED = 503


def add_commands(commands: Commands) -> None:
    parser = add_command(commands, "first-query", run)
    parser.add_argument("--files", type=int, default=3000, help="each has 16 columns and 6 row groups")
    parser.add_argument("--runs", type=int, default=3, help="each on a fresh cluster")
    add_node_options(parser, workers=1)


def run(options: Options) -> bool:
    """The first query of a coordinator on a folder of thousands of files, in a store with a cloud's latency."""
    figures, faults = defaultdict(list), []
    with tempfile.TemporaryDirectory() as scratch, S3(Path(scratch, "s3")) as s3:
        tables = s3.new_url()
        prefix = f"{urlsplit(tables).path.strip('/')}/events/"
        with ProcessPoolExecutor(8) as pool:
            list(pool.map(functools.partial(_write, s3.env, prefix), range(options.files), chunksize=50))
        with StoreProxy(Path(scratch), s3.endpoint) as proxy:
            proxy.set(**CLOUD)
            for number in range(options.runs):
                figures["a bare client lists the files and reads their footers, s"].append(_bare(proxy.env, prefix))
                store = s3.new_url()
                folder = Path(scratch, f"cluster-{number}")
                with Cluster(folder, tables, store=store, env=proxy.env, binary=options.binary) as cluster:
                    cluster.start(workers=options.workers)
                    for case in ("no coordinator has queried it", "one that is gone has"):
                        (coordinator,) = cluster.coordinators
                        client, started, cpu = cluster.client(), time.perf_counter(), coordinator.cpu_seconds()
                        query = client.submit("SELECT count(*) FROM events WHERE c0 = 7")["id"]
                        figures[f"{case}: accepted, s"].append(time.perf_counter() - started)
                        figures[f"{case}: coordinator CPU, s"].append(coordinator.cpu_seconds() - cpu)
                        if (rows := client.result(query).rows) != [(1,)]:
                            faults.append(f"{case}: {rows}")
                        time.sleep(2)
                        cluster.add_coordinator()
                        cluster.wait_ready()
                        coordinator.kill()
    summary = table(["figure", f"median (range) of {options.runs} runs"], ([k, spread(v)] for k, v in figures.items()))
    heading = f"{options.files:,} files; one machine, a cloud's latency"
    publish(options.out, [heading, summary, *(faults or ["every answer was right"])], figures)
    return not faults


def _write(env: dict, prefix: str, number: int) -> None:
    rng, rows = np.random.default_rng(number), ROW_GROUPS * ROWS_PER_GROUP
    columns = [np.arange(rows) + number * rows, *(rng.random(rows) for _ in range(10))]
    columns += [rng.integers(0, 1 << 40, rows).astype(str) for _ in range(5)]
    buffer = io.BytesIO()
    pq.write_table(pa.table(columns, [f"c{n}" for n in range(len(columns))]), buffer, row_group_size=ROWS_PER_GROUP)
    _client(tuple(env.items())).put_object(Bucket=BUCKET, Key=f"{prefix}{number:05}.parquet", Body=buffer.getvalue())


@functools.cache
def _client(env: tuple):
    return s3_client(dict(env))


def _bare(env: dict, prefix: str) -> float:
    """Requests are signed beforehand, so that Python's own work does not flatter the engine."""
    client, started = s3_client(env), time.perf_counter()
    pages = client.get_paginator("list_objects_v2").paginate(Bucket=BUCKET, Prefix=prefix)
    keys = [item["Key"] for page in pages for item in page["Contents"]]
    listing = time.perf_counter() - started
    urls = [client.generate_presigned_url("get_object", {"Bucket": BUCKET, "Key": key}) for key in keys]
    with ProcessPoolExecutor(BARE_PROCESSES) as pool:
        return listing + max(pool.map(_read_tails, (urls[n::BARE_PROCESSES] for n in range(BARE_PROCESSES))))


def _read_tails(urls: list[str]) -> float:
    connections, started = Connections(), time.perf_counter()

    def read(url: str) -> None:
        origin, path = url[: url.index("/", 8)], url[url.index("/", 8) :]
        headers = {"Range": f"bytes=-{FOOTER_GUESS_BYTES}"}
        while (response := connections.request("GET", origin, path, headers=headers)).status == THROTTLED:
            pass
        assert response.status == 206, response

    with ThreadPoolExecutor(BARE_THREADS) as pool:
        list(pool.map(read, urls))
    return time.perf_counter() - started
