"""The cold rig on one machine. Each worker has a network namespace with a capped link, so the links are the limit."""

import contextlib
import hashlib
import json
import pickle
import subprocess
import sys
import time
from pathlib import Path

import pyarrow.parquet as pq

from harness import Oracle, tpc
from harness.answers.compare import Expected
from harness.paths import DATA, build_once

from .. import engines
from ..engines.holdfast import Holdfast
from ..options import Commands, Options, absolute, add_calm_fleet_options, add_command, changed, names
from ..site import Site, open_site
from . import ceiling, measure, queries
from .store import Store
from .tables import LAYOUTS, SUITES, Tables


def add_commands(commands: Commands) -> None:
    parser = add_command(commands, "cold", run_cold)
    add_query_options(parser, scale=10)
    add = parser.add_argument
    add("--peers", type=names, default="", help="any of trino,trino-fte")
    add("--baseline", type=absolute, action="append", default=[], help="another build of Holdfast to compare with")
    add("--warm", action="store_true", help="leave the caches on, and time a second pass")
    add("--store-rate", type=float, metavar="MB/S", help="the ceiling, if it is known; otherwise it is measured")
    add_calm_fleet_options(parser, ledger="folder", store="cloud", workers=4)
    add("--mbit", type=int, default=1000, help="each worker's link, each way")
    add("--slow", type=int, default=0, help="this many of the workers have half of that")


def add_table_options(parser, *, scale: float) -> None:
    parser.add_argument("--suite", choices=SUITES, default="tpch")
    parser.add_argument("--scale", type=float, default=scale, help="the scale factor")
    parser.add_argument("--layout", choices=LAYOUTS, default="random", help="lake has its facts by date")


def add_query_options(parser, *, scale: float) -> None:
    add_table_options(parser, scale=scale)
    parser.add_argument("--queries", type=names, help="only these, such as q01,q09,wide")
    parser.add_argument("--runs", type=int, default=3, help="passes over the queries, for each engine")


def tables_of(options: Options) -> Tables:
    return Tables(options.scale, options.layout, options.suite)


def query_names(options: Options) -> list[str]:
    """Unless they are named, those whose answers DuckDB can judge."""
    every, unjudged = tpc.QUERY_NAMES[options.suite], queries.UNJUDGED[options.suite]
    return options.queries or [name for name in every if name not in unjudged]


def run_cold(options: Options) -> bool:
    """A suite or the wide query with the caches off, from a store behind capped links, beside the floor. Needs root."""
    tables = tables_of(options)
    folder = tables.on_this_machine()
    answers = {name: _answer(tables, name) for name in query_names(options)}
    footers = [pq.read_metadata(file) for file in folder.rglob("*.parquet")]
    needed = {name: queries.needed_bytes(name, footers, options.suite) for name in answers}
    engines.install(options.peers)
    options = changed(options, worker_set=[*({} if options.warm else measure.NO_CACHES).items(), *options.worker_set])
    contestants = {"holdfast": ("holdfast", options)} | {peer: (peer, options) for peer in options.peers}
    contestants |= {str(binary): ("holdfast", changed(options, binary=binary)) for binary in options.baseline}
    passes = []
    with open_site(options, folder, hosts=True, upload=_upload) as site:
        rate = options.store_rate * 1e6 if options.store_rate else _ceiling(options, site)
        for _ in range(options.runs):
            for label, (kind, its_options) in contestants.items():
                with engines.start(kind, its_options, site) as engine:
                    passes.append(_timed_pass(label, engine, options, answers))
    where = f"{tables.name}, {options.workers} workers on one machine, {options.mbit} Mbit/s each"
    return measure.report(options.out, passes, needed, rate, options.workers * options.worker_cores, where)


def _timed_pass(label: str, engine: engines.Engine, options: Options, answers: dict[str, Expected]) -> list:
    is_ours = isinstance(engine, Holdfast)
    ask = measure.ask_holdfast(engine.client) if is_ours else measure.ask_peer(engine.query)
    for node in [node for node in (engine.cluster if is_ours else engine).nodes if node.role == "worker"][
        : options.slow
    ]:
        node.host.cap_bandwidth(options.mbit // 2)
    if options.warm or not is_ours:
        measure.one_pass(f"{label}, warming up", ask, options.scale, answers, options.suite)
    return measure.one_pass(label, ask, options.scale, answers, options.suite)


def _upload(site: Site) -> str:
    return Store(site.s3.env, site.s3.filer_url).put_tables(site.folder)


def _answer(tables: Tables, name: str) -> Expected:
    """Kept for later runs: it is the same for both layouts."""
    sql, folder = queries.text(name, tables.scale, tables.suite), tables.on_this_machine()

    def build(kept: Path) -> None:
        (kept / "answer").write_bytes(pickle.dumps(Oracle(folder, threads=8).expected(sql)))

    kept = build_once(
        DATA / f"{tables.suite}-sf{tables.scale:g}-answers" / hashlib.sha1(sql.encode()).hexdigest()[:12], build
    )
    return pickle.loads((kept / "answer").read_bytes())


def _ceiling(options: Options, site: Site) -> float:
    urls = json.dumps(Store(site.env, site.s3.filer_url).signed_urls(site.folder.name))
    hosts = [site.network.add_host() for _ in range(options.workers)]
    command = [sys.executable, "-P", ceiling.__file__, str(time.time() + 2)]
    with contextlib.ExitStack() as stack:
        readers = []
        for number, host in enumerate(hosts):
            host.cap_bandwidth(options.mbit // (2 if number < options.slow else 1))
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
            readers.append(stack.enter_context(subprocess.Popen([*host.enter, *command], **pipes)))
            readers[-1].stdin.write(urls)
            readers[-1].stdin.close()
        return ceiling.best([json.load(reader.stdout) for reader in readers])
