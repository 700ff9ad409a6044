"""What a MERGE into TPC-H's lineitem and its compaction cost beside Trino's, and what the MERGE costs later reads.

Both engines change one Iceberg table, through Apache's REST catalog. It is rolled back after each run, so that all
begin with the same files.
"""

import contextlib
import statistics
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path

import duckdb

from harness import Client, tpc
from harness.services.iceberg_rest import IcebergRest

from . import engines
from .cores import Cores
from .directory import Directory
from .engines.trino import open_trino
from .figures import publish, spread, table
from .options import Commands, Options, add_command, add_node_options, add_service_options, names, with_settings
from .reclaimer import Reclaimer
from .site import Site, open_site
from .write import faults_within

TABLE, CHANGES = "lake.bench.lineitem", "lake.bench.changes"
# Of ten changed rows, eight are updated, one is deleted and one is new.
MERGE = """
    MERGE INTO {table} t USING {changes} s ON t.l_orderkey = s.l_orderkey AND t.l_linenumber = s.l_linenumber
    WHEN MATCHED AND s.l_partkey % 10 = 0 THEN DELETE
    WHEN MATCHED THEN UPDATE SET l_quantity = t.l_quantity + s.l_quantity, l_comment = s.l_shipmode
    WHEN NOT MATCHED THEN INSERT VALUES ({values})
"""
SOURCE = "SELECT * REPLACE (IF(l_partkey % 10 = 1, -l_orderkey, l_orderkey) AS l_orderkey) FROM lineitem WHERE {chosen}"
MERGED = """(
    SELECT * FROM lineitem WHERE NOT ({chosen}) OR l_partkey % 10 = 1
    UNION ALL SELECT * REPLACE (-l_orderkey AS l_orderkey) FROM lineitem WHERE {chosen} AND l_partkey % 10 = 1
    UNION ALL SELECT * REPLACE (2 * l_quantity AS l_quantity, l_shipmode AS l_comment) FROM lineitem
    WHERE {chosen} AND l_partkey % 10 > 1
)"""
DIGEST = "SELECT count(*), sum(l_orderkey % 1009 * l_quantity), sum(l_suppkey * length(l_comment)) FROM {}"
READ = f"SELECT l_returnflag, sum(l_quantity), sum(l_extendedprice * (1 - l_discount)) FROM {TABLE} GROUP BY 1"
OPTIMIZE = f"ALTER TABLE {TABLE} EXECUTE optimize"
# Each figure's heading and digits.
FIGURES = {
    "seconds": ("seconds", 2),
    "cpu_seconds": ("CPU s", 1),
    "mb": ("MB written", 1),
    "first_read_cpu_seconds": ("first read, CPU s", 2),
    "read_cpu_seconds": ("next read", 2),
    "faults": ("faults", 0),
    "optimize_seconds": ("optimize, seconds", 2),
    "optimize_cpu_seconds": ("CPU s", 1),
    "files": ("files left", 0),
}


def add_commands(commands: Commands) -> None:
    parser = add_command(commands, "merge", run_merge)
    add = parser.add_argument
    add("--scale", type=float, default=10, help="of TPC-H")
    add("--percent", type=float, default=1, help="of the orders whose rows change")
    add("--recent", action="store_true", help="change the latest orders, and not some in every file")
    add("--format-version", type=int, default=2, choices=[2, 3], help="Trino takes only 2")
    add("--cases", type=names, default="trino", help="any of trino, harsh, vanish; or calm, for none of them")
    add("--runs", type=int, default=3, help="of each case, after one that is not counted")
    add_node_options(parser, coordinators=2)
    add_service_options(parser)


def run_merge(options: Options) -> bool:
    """A MERGE of 1% of TPC-H's lineitem, and then its compaction: calm, by Trino, and under churn."""
    folder, oracle = tpc.tables("tpch", options.scale), duckdb.connect()
    trials: dict[str, list[dict]] = defaultdict(list)
    oracle.execute(f"CREATE VIEW lineitem AS FROM '{folder}/lineitem/*.parquet'")
    chosen = f"l_orderkey * 48271 % 1000003 < {round(options.percent * 10_000.03)}"
    if options.recent:
        chosen = f"l_orderkey > {round(options.scale * 60_000 * (100 - options.percent))}"
    expected = oracle.execute(DIGEST.format(MERGED.format(chosen=chosen))).fetchall()
    values = ", ".join(f"s.{name}" for name, *_ in oracle.execute("DESCRIBE lineitem").fetchall())
    merge = MERGE.format(table=TABLE, changes=CHANGES, values=values)
    with contextlib.ExitStack() as stack:
        site = stack.enter_context(open_site(options, folder))
        catalog = stack.enter_context(IcebergRest(site.scratch / "catalog"))
        fleet = stack.enter_context(engines.open_holdfast(with_settings(options, catalog=f"lake={catalog.url}"), site))
        reclaimer = stack.enter_context(Reclaimer(fleet.start_node, engines.slots(fleet, options)))
        fleet.wait_ready()
        client = Client(stack.enter_context(Directory(fleet.cluster.urls())).urls)
        trino = stack.enter_context(_trino(options, site, catalog.url)) if "trino" in options.cases else None
        client.query("CREATE SCHEMA lake.bench")
        properties = f"format_version = {options.format_version}"
        client.query(f"CREATE TABLE {TABLE} WITH ({properties}) AS TABLE lineitem")
        client.query(f"CREATE TABLE {CHANGES} AS {SOURCE.format(chosen=chosen)}")
        if trino:
            # It orders its joins by statistics that only it writes.
            for name in (TABLE, CHANGES):
                trino.query(f"ANALYZE {name} WITH (columns = ARRAY['l_orderkey', 'l_linenumber'])")
        for run, case in _order(options):
            engine, send = (trino, trino.query) if trino and case == "trino" else (fleet, client.query)
            with _rolled_back(catalog) as files:
                bytes_before, played, reclaimer.start = sum(files().values()), len(reclaimer.played), time.time()
                faults = faults_within(case, options, run, trials["calm"])
                reclaimer.play([fault for fault in faults if fault.at < trials["calm"][-1]["seconds"]])
                trial = _measure(engine, send, merge)
                trial |= {"mb": (sum(files().values()) - bytes_before) / 1e6}
                trial |= {"faults": len(reclaimer.played) - played}
                for name in ("first_read_cpu_seconds", "read_cpu_seconds"):
                    trial[name] = _measure(engine, send, READ)["cpu_seconds"]
                trial["right"] = client.query(DIGEST.format(TABLE)).rows == expected
                trial |= {f"optimize_{name}": it for name, it in _measure(engine, send, OPTIMIZE).items()}
                trial["right"] = trial["right"] and client.query(DIGEST.format(TABLE)).rows == expected
                [(trial["files"],)] = client.query('SELECT count(*) FROM lake.bench."lineitem$files"').rows
                trials[case].append(trial)
            print(f"run {run}, {case}: {trials[case][-1]}")
    wrong = sum(not trial["right"] for its in trials.values() for trial in its)
    publish(options.out, [*_report(options, trials), f"{wrong} tables with wrong rows"], trials)
    return not wrong


def _order(options: Options) -> list[tuple[int, str]]:
    """The engines take turns. Faults come last, since a node that is lost stays away for longer than a run takes."""
    runs = [(run, case) for run in range(options.runs + 1) for case in dict.fromkeys(("calm", *options.cases))]
    return sorted(runs, key=lambda it: it[1] not in ("calm", "trino"))


def _measure(engine: engines.Engine, send: Callable[[str], object], sql: str) -> dict[str, float]:
    started, cpu_seconds = time.time(), engine.cpu_seconds()
    send(sql)
    return {"seconds": time.time() - started, "cpu_seconds": engine.cpu_seconds() - cpu_seconds}


def _report(options: Options, trials: dict[str, list[dict]]) -> list[str]:
    counted = {case: its[1:] for case, its in trials.items()}

    def over_calm(its: list[dict], *times: str) -> str:
        calm = statistics.median(sum(trial[name] for name in times) for trial in counted["calm"])
        return spread([sum(trial[name] for name in times) / calm for trial in its])

    rows = [
        [case, over_calm(its, "seconds"), over_calm(its, "seconds", "optimize_seconds")]
        + [spread([it[name] for it in its], digits) for name, (_, digits) in FIGURES.items()]
        for case, its in counted.items()
    ]
    return [
        f"{Cores(options.workers, options.worker_cores).describe()}; median (range) of {options.runs} runs",
        table(["case", "/ calm", "with optimize", *(heading for heading, _ in FIGURES.values())], rows),
    ]


@contextlib.contextmanager
def _trino(options: Options, site: Site, url: str) -> Iterator[engines.Engine]:
    lake = {"connector.name": "iceberg", "iceberg.catalog.type": "rest", "iceberg.rest-catalog.uri": url}
    with open_trino(options, site, catalogs={"lake": lake | {"fs.hadoop.enabled": True}}) as trino:
        for slot in engines.slots(trino, options):
            trino.start_node(*slot)
        trino.wait_joined()
        yield trino


@contextlib.contextmanager
def _rolled_back(catalog: IcebergRest) -> Iterator[Callable[[], dict[Path, int]]]:
    """Gives a function that lists the sizes of the table's files. Afterwards the table is as it was."""
    before = catalog.pyiceberg().load_table(("bench", "lineitem"))
    data = Path(before.location().removeprefix("file:"), "data")

    def files() -> dict[Path, int]:
        return {file: file.stat().st_size for kind in ("*.parquet", "*.puffin") for file in data.rglob(kind)}

    kept = files()
    yield files
    after = catalog.pyiceberg().load_table(("bench", "lineitem"))
    after.manage_snapshots().rollback_to_snapshot(before.current_snapshot().snapshot_id).commit()
    for file in files().keys() - kept.keys():
        file.unlink(missing_ok=True)
