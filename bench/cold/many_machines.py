"""The cold rig on real machines. None controls another: what they share goes through the store.

Every command wants the AWS_* variables, which should give each machine a gateway of its own.
"""

import argparse
import contextlib
import csv
import functools
import json
import os
import pickle
import signal
import socket
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from pathlib import Path

import pyarrow.parquet as pq

from harness import Client, Oracle, tpc
from harness.answers.compare import Expected, Run
from harness.services.s3 import BUCKET, S3Part
from harness.system.process import Process
from harness.trino import server as trino_server

from ..engines import trino
from ..options import Commands, Options, absolute, add_command, names
from . import ceiling, largest, measure, queries, tpch_answers
from .exchange import Exchange
from .one_machine import add_query_options, add_table_options, query_names, tables_of
from .s3_files import S3Files
from .store import Store
from .tables import Tables

SCRATCH = "scratch"
TRINO_PORT = 8090


def add_commands(commands: Commands) -> None:
    def command(name: str, run):
        parser = add_command(commands, name, run)
        add_store_options(parser)
        return parser

    command("cold-bucket", run_bucket).add_argument("buckets", nargs="+")

    parser = command("cold-prepare", run_prepare)
    add_table_options(parser, scale=100)
    add = parser.add_argument
    add("step", choices=STEPS, help="in this order, each on all workers' machines at once")
    add("--index", type=int, required=True, help="this machine's place in --hosts")
    add("--hosts", type=names, required=True, help="all machines that run this step, each as NAME or NAME:PORT")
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


def add_store_options(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--leader", required=True, help="the first of the store's machines")
    add("--filer", help="the store's machine through which to write tables, if not the first")
    add("--answers", type=absolute, help="a folder that holds DuckDB's answers, in place of the store")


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


def _tables(options: Options, tables: Tables, store: Store, folder: Path) -> None:
    index, count, pieces = options.index, len(options.hosts), tables.pieces()

    def deal(piece: tuple[str, int]) -> None:
        table, part = piece
        tables.deal(table, part, count, exchange.outgoing("dealt") / f"{table}-{part}")

    def gather(piece: tuple[str, int]) -> None:
        table, number = piece
        (file := folder / table / f"{number:04}.parquet").parent.mkdir(exist_ok=True)
        tables.gather(table, number, f"{dealt}/*/{table}-*/*/*", file)
        store.put_table_file(file, f"{tables.name}/{table}/{file.name}")
        file.unlink()

    with ThreadPoolExecutor(3) as pool, Exchange(options.hosts, index, folder) as exchange:
        list(pool.map(deal, pieces[index::count]))
        exchange.publish("dealt")
        dealt = exchange.collect("dealt")
        list(pool.map(gather, [piece for piece in pieces if piece[1] % count == index]))


def _answer(options: Options, tables: Tables, store: Store, folder: Path) -> None:
    oracle = Oracle(threads=len(os.sched_getaffinity(0))) if tables.suite == "tpch" else _oracle(tables)
    oracle.db.execute(f"SET temp_directory = '{folder}/spill'; SET preserve_insertion_order = false")
    # The machine may be one of the store's.
    oracle.db.execute(f"SET memory_limit = '{os.sysconf('SC_PHYS_PAGES') * os.sysconf('SC_PAGE_SIZE') * 6 // 10}B'")
    if tables.suite == "tpch":
        with Exchange(options.hosts, options.index, folder) as exchange:
            own = tpch_answers.answers(exchange, oracle, tables.scale)
    else:
        mine = tpc.QUERY_NAMES[tables.suite][options.index :: len(options.hosts)]
        own = {name: oracle.expected(queries.text(name, tables.scale, tables.suite)) for name in mine}
    for name, expected in own.items():
        if options.answers:
            (file := options.answers / _answer_key(options, name)).parent.mkdir(parents=True, exist_ok=True)
            file.write_bytes(pickle.dumps(expected))
        else:
            store.put(_answer_key(options, name), pickle.dumps(expected))


def _ceiling(options: Options, tables: Tables, store: Store, _: Path) -> None:
    urls = store.signed_urls(f"{tables.name}/")
    if time.time() > options.start_at:
        raise SystemExit("--start-at has passed, so the rates would be too low: give a later time")
    rates = ceiling.rates(urls, options.start_at)
    store.put(f"ceiling/{options.index}", json.dumps(rates).encode())


STEPS = {"tables": _tables, "answer": _answer, "ceiling": _ceiling}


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
    if largest.rounds(name):
        return queries.largest_answer(name, stored_answer(options, "wide"))
    if (name, options.scale) == ("wide", 1000):
        # As `cold-prepare answer` gave it. To make it again takes 30 core-hours.
        _, *rows = csv.reader(Path(__file__).with_name("wide-sf1000.csv").read_text().splitlines())
        return Expected([Run([tuple(map(Decimal, row))], 1) for row in rows])
    key = _answer_key(options, name)
    return pickle.loads((options.answers / key).read_bytes() if options.answers else _store(options).get(key))


def _answer_key(options: Options, name: str) -> str:
    return f"answers/{options.suite}-sf{options.scale:g}/{name}"


def _store(options: Options) -> Store:
    return Store(os.environ, f"http://{options.filer or options.leader}:{S3Part.FILER_PORT}")


def _oracle(tables: Tables) -> Oracle:
    oracle = Oracle(threads=2 * len(os.sched_getaffinity(0)))
    oracle.db.register_filesystem(S3Files())
    for table in tables.all:
        files = (f"s3://{BUCKET}/{tables.name}/{table}/{n:04}.parquet" for n in range(tables.files(table)))
        oracle.register(table, files)
    return oracle
