"""The benchmarks do what docs/internals/benchmarks.md says, and would notice a wrong answer."""

import itertools
import math
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from bench import churn, load
from bench.cold import queries as cold_queries
from bench.cold import tpch_answers
from bench.cold.exchange import Exchange
from bench.cold.tables import LAYOUTS, Tables
from bench.figures import percentile
from bench.freight import tables
from bench.freight.answers import Answer, Checker
from bench.freight.queries import Templates
from harness import Oracle, paths
from harness.system.process import free_port

SCALE = 0.02


@pytest.mark.parametrize(("profile", "period"), [("brief", 600), ("harsh", 30)])
def test_a_tenth_of_each_role_goes_in_each_period_and_a_fifth_of_those_unwarned(profile, period):
    span = churn.Span(workers=100, coordinators=10, duration=10 * period)
    faults = churn.schedule(profile, span, seed=1)
    assert faults == churn.schedule(profile, span, seed=1) != churn.schedule(profile, span, seed=2)
    for role, count in (("worker", 100), ("coordinator", 10)):
        its = sorted((fault for fault in faults if fault.role == role), key=lambda fault: (fault.slot, fault.at))
        assert (len(its), sum(fault.kind == "vanish" for fault in its)) == (count, count / 5)
        assert all(first.over < then.at for first, then in itertools.pairwise(its) if first.slot == then.slot)


def test_a_storm_and_a_dry_pool_have_their_size_and_speed():
    span = churn.Span(workers=2500, coordinators=0, duration=1000)
    storm, dry = (churn.schedule(profile, span, seed=1) for profile in ("storm", "dry-pool"))
    assert len({fault.slot for fault in storm}) == 300 and storm[-1].at - storm[0].at <= 60
    assert len(dry) == 1000 and max(fault.over - fault.refill for fault in dry) - dry[0].at <= 180


def test_a_query_that_never_succeeds_counts_as_infinite():
    def send(query, accepted):
        raise load.Retry

    planned = [load.Arrival(0, Templates(1, 1).query("dashboard", 0))]
    outcomes, answers = load.play(planned, send, start=time.time(), grace=0.3)
    assert (answers, outcomes[0].seconds) == ([], math.inf)
    assert percentile([1] * 18 + [math.inf] * 2, 0.95) == math.inf


def test_the_checker_wants_the_right_snapshot_and_every_row_in_order():
    folder, live = tables.tables(SCALE, 1), tables.live_events(SCALE, 1, 3)
    checker, oracle, templates = Checker(folder, live), Oracle(folder), Templates(1, 1)
    oracle.register("tracking_events", [*folder.glob("tracking_events/*"), *live[:2]])
    events, export = templates.query("adhoc", 2), templates.query("export", 0)
    counts, rows = (oracle.db.sql(query.sql).to_arrow_table() for query in (events, export))

    assert not checker.faults([Answer.keep(events, counts, range(1, 3)), Answer.keep(export, rows)])
    swapped = pa.concat_tables([rows[1:2], rows[:1], rows[2:]])
    wrong = [Answer.keep(events, counts, range(2)), Answer.keep(export, rows[1:]), Answer.keep(export, swapped)]
    assert len(checker.faults(wrong)) == 3


@pytest.mark.parametrize(
    "command",
    [
        "tpch --scale 0.1 --runs 1 --workers 2 --secure",
        "race cliffs --rows 24000 --runs 1 --workers 1 --peers duckdb --match path|zone|field|wide",
        f"mix --scale {SCALE} --profiles harsh,calm --seeds 1 --duration 15 --rate 4 --workers 20 --worker-cores 1",
    ],
    ids=lambda command: command.split()[0],
)
def test_a_small_run_checks_every_answer(command, tmp_path):
    subprocess.run([sys.executable, "-m", "bench", *command.split(), "--out", tmp_path], cwd=paths.ROOT, check=True)
    assert "inf" not in (tmp_path / "report.md").read_text()


@pytest.mark.parametrize("layout", LAYOUTS)
def test_the_cold_layouts_have_tpch_s_rows_out_of_key_order_and_the_floor_counts_only_named_columns(
    layout, tpch_oracle
):
    folder = Tables(0.1, layout).on_this_machine()
    oracle, sql = Oracle(folder), cold_queries.text("wide", 0.1)
    tpch_oracle.check(sql, oracle.rows(sql))
    lines = pq.read_table(folder / "lineitem", columns=["l_orderkey", "l_shipdate"])
    in_order = [column.to_pylist() == sorted(column.to_pylist()) for column in lines.columns]
    assert in_order == [False, layout == "lake"]
    files = list(folder.rglob("*.parquet"))
    needed = cold_queries.needed_bytes("q06", map(pq.read_metadata, files))
    assert 0.05 < needed / sum(file.stat().st_size for file in files) < 0.2


def test_the_answers_that_several_machines_share_out_are_those_of_one_duckdb(tmp_path):
    tables, hosts = Tables(0.01, "random"), [f"127.0.0.1:{free_port()}" for _ in range(3)]

    def machine(index):
        with Exchange(hosts, index, tmp_path / str(index)) as exchange:
            return tpch_answers.answers(exchange, Oracle(threads=1), tables.scale)

    with ThreadPoolExecutor(len(hosts)) as pool:
        answers, *_ = pool.map(machine, range(len(hosts)))
    whole = Oracle()
    for table in tables.all:
        whole.register(table, (tables.on_this_machine() / table).iterdir())
    assert len(answers) == 23
    for name, expected in answers.items():
        expected.check(whole.db.sql(cold_queries.text(name, tables.scale)).fetchall())
