"""The cold rig on real machines. None controls another: what they share goes through the store.

Every command wants the AWS_* variables, which should give each machine a gateway of its own.
"""

import contextlib
import functools
import json
import os
import pickle
import shutil
import signal
import socket
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow.parquet as pq

from harness import Client, Oracle, tpc
from harness.answers.compare import Expected
from harness.services.s3 import BUCKET, S3Part
from harness.system.process import Process
from harness.trino import server as trino_server

from ..engines import trino
from ..options import Commands, Options, absolute, add_command, names
from . import ceiling, measure, queries
from .one_machine import add_query_options, add_table_options, query_names, tables_of
from .s3_files import S3Files
from .store import Store
from .tables import Tables

SCRATCH = "scratch"
TRINO_PORT = 8090


def add_commands(commands: Commands) -> None:
    def command(name: str, run):
        parser = add_command(commands, name, run)
        parser.add_argument("--leader", required=True, help="the first of the store's machines")
        return parser

    command("cold-bucket", run_bucket).add_argument("buckets", nargs="+")

    parser = command("cold-prepare", run_prepare)
    add_table_options(parser, scale=100)
    add = parser.add_argument
    add("step", choices=STEPS, help="in this order, each on all workers' machines at once; answer on any two or more")
    add("--index", type=int, required=True, help="this machine's number")
    add("--count", type=int, required=True, help="of machines")
    add("--start-at", type=float, help="the Unix time at which all begin to measure the ceiling")

    add = add_command(commands, "cold-trino", run_trino).add_argument
    add("--address", type=socket.gethostbyname, required=True, help="at which others reach this machine")
    add("--coordinator", type=socket.gethostbyname, required=True, help="the machine that is Trino's coordinator")
    add("--heap-gb", type=int, default=13, help="of each node")
    add("--retries", action="store_true", help=f"retry tasks, with the exchange in the bucket {SCRATCH}")

    parser = command("cold-run", run_queries)
    add_query_options(parser, scale=100)
    add = parser.add_argument
    add("--join", type=names, help="URLs of Holdfast's coordinators")
    add("--trino", metavar="HOST", help="ask Trino's coordinator instead")
    add("--label", default="holdfast", help="names the engine in the report")
    add("--cores", type=int, required=True, help="of all workers together")
    add("--earlier", type=absolute, nargs="*", default=[], help="folders of other runs, to set beside this one")


def run_bucket(options: Options) -> bool:
    """Makes empty buckets that are spread over all of the store's machines."""
    for bucket in options.buckets:
        _store(options).renew_bucket(bucket, f"http://{options.leader}:{S3Part.MASTER_PORT}")
    return True


def run_prepare(options: Options) -> bool:
    """This machine's part in making the tables and DuckDB's answers, and in measuring the store's best rate."""
    with tempfile.TemporaryDirectory() as folder:
        STEPS[options.step](options, tables_of(options), _store(options), Path(folder))
    return True


def _deal(options: Options, tables: Tables, store: Store, folder: Path) -> None:
    def deal(piece: tuple[str, int]) -> None:
        table, part = piece
        dealt = folder / f"{table}-{part}"
        tables.deal(table, part, options.count, dealt)
        for n, file in enumerate(dealt.rglob("*.parquet")):
            store.put(f"{tables.name}/{table}/{file.parent.name}/{part}-{n}.parquet", file.read_bytes(), SCRATCH)
        shutil.rmtree(dealt)

    with ThreadPoolExecutor(3) as pool:
        list(pool.map(deal, tables.pieces()[options.index :: options.count]))


def _gather(options: Options, tables: Tables, store: Store, folder: Path) -> None:
    def download(key: str) -> None:
        (folder / "dealt" / Path(key).name).write_bytes(store.get(key, SCRATCH))

    def gather(table: str, number: int) -> None:
        tables.gather(table, number, f"{folder}/dealt/*", file := folder / f"{number:04}.parquet")
        store.put_table_file(file, f"{tables.name}/{table}/{file.name}")
        file.unlink()

    for table in tables.all:
        (folder / "dealt").mkdir()
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(download, store.sizes(f"{tables.name}/{table}/bucket={options.index}/", SCRATCH)))
        with ThreadPoolExecutor(2) as pool:
            list(pool.map(functools.partial(gather, table), range(options.index, tables.files(table), options.count)))
        shutil.rmtree(folder / "dealt")


def _answer(options: Options, tables: Tables, store: Store, folder: Path) -> None:
    oracle = _oracle(tables)
    oracle.db.execute(f"SET temp_directory = '{folder}'")
    # The machine may be one of the store's.
    oracle.db.execute(f"SET memory_limit = '{os.sysconf('SC_PHYS_PAGES') * os.sysconf('SC_PAGE_SIZE') * 6 // 10}B'")
    sqls = {name: queries.text(name, tables.scale, tables.suite) for name in tpc.QUERY_NAMES[tables.suite]}
    # Each part of the wide query reads nearly all of two tables, so only a quarter of the machines take one.
    wide = max(options.count // 4, 1) if tables.suite == "tpch" else 0
    if options.index < wide:
        first, stop = (queries.WIDE_ROWS * n // wide for n in (options.index, options.index + 1))
        own = {f"wide/{first:02}": queries.wide_rows(range(first, stop))}
    else:
        longest_first = sorted(sqls, key=lambda name: -sqls[name].count("lineitem"))
        own = {name: sqls[name] for name in longest_first[options.index - wide :: options.count - wide]}
    for name, sql in own.items():
        store.put(f"answers/{tables.suite}-sf{tables.scale:g}/{name}", pickle.dumps(oracle.expected(sql)))


def _ceiling(options: Options, tables: Tables, store: Store, _: Path) -> None:
    rates = ceiling.rates(store.signed_urls(f"{tables.name}/"), options.start_at)
    store.put(f"ceiling/{options.index}", json.dumps(rates).encode())


STEPS = {"deal": _deal, "gather": _gather, "answer": _answer, "ceiling": _ceiling}


def run_trino(options: Options) -> bool:
    """One node of Trino, until interrupted."""
    exchange, heap = f"s3://{SCRATCH}/exchange" if options.retries else None, options.heap_gb
    coordinator = f"{options.coordinator}:{TRINO_PORT}"
    files = trino.settings(options.address, TRINO_PORT, coordinator, os.environ, f"s3://{BUCKET}/metastore", exchange)
    files["config"] |= {
        "query.max-memory-per-node": f"{heap * 700}MB",
        "memory.heap-headroom-per-node": f"{heap * 250}MB",
        "exchange.compression-codec": "LZ4",
        "query.remote-task.max-error-duration": "60s",
    }
    if options.retries:
        files["config"]["fault-tolerant-execution-task-memory"] = "2GB"
        del files["config"]["fault-tolerant-execution-max-partition-count"]
    trino_server.configure(options.out, files)
    with contextlib.suppress(KeyboardInterrupt):
        Process(trino_server.command(f"-Xms{heap}G", f"-Xmx{heap}G", *trino.JVM), options.out / "log")
        signal.pause()
    return True


def run_queries(options: Options) -> bool:
    """Times the queries on a running cluster, checks every answer, and sets the times beside the floor."""
    tables, store = tables_of(options), _store(options)

    if options.trino:
        query = functools.partial(trino.query, socket.gethostbyname(options.trino), TRINO_PORT)
        trino.declare_tables(query, _oracle(tables), f"s3://{BUCKET}/{tables.name}")
    ask = measure.ask_peer(query) if options.trino else measure.ask_holdfast(Client(options.join, patience=3600))
    answers, passes = {name: stored_answer(options, name) for name in query_names(options)}, []
    for _ in range(options.runs):
        passes.append(measure.one_pass(options.label, ask, options.scale, answers, options.suite))
    read = functools.partial(pq.read_metadata, filesystem=S3Files().fs)
    with ThreadPoolExecutor(16) as pool:
        footers = list(pool.map(read, (f"{BUCKET}/{key}" for key in store.sizes(f"{tables.name}/"))))
    passes = measure.load_passes(options.earlier) + passes
    asked = {timing.query for one in passes for timing in one}
    needed = {name: queries.needed_bytes(name, footers, tables.suite) for name in asked}
    rate = ceiling.best([json.loads(store.get(key)) for key in store.sizes("ceiling/")])
    where = f"{tables.name}, on real machines with {options.cores} cores, {time.strftime('%F')}"
    return measure.report(options.out, passes, needed, rate, options.cores, where)


def stored_answer(options: Options, name: str) -> Expected:
    store = _store(options)
    parts = sorted(store.sizes(f"answers/{options.suite}-sf{options.scale:g}/{name}"))
    assert parts, f"there is no answer to {name}: run cold-prepare"
    return Expected([run for key in parts for run in pickle.loads(store.get(key)).runs])


def _store(options: Options) -> Store:
    return Store(os.environ, f"http://{options.leader}:{S3Part.FILER_PORT}")


def _oracle(tables: Tables) -> Oracle:
    oracle = Oracle(threads=2 * len(os.sched_getaffinity(0)))
    oracle.db.register_filesystem(S3Files())
    for table in tables.all:
        files = (f"s3://{BUCKET}/{tables.name}/{table}/{n:04}.parquet" for n in range(tables.files(table)))
        oracle.register(table, files)
    return oracle
