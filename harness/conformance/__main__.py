"""python -m harness.conformance CHECKOUT: how much of Trino's own SQL gets Trino's answer here.

It starts a Trino, unless HARNESS_TRINO_URL names one, and a cluster of HARNESS_BINARY. Trino's answers are kept, so
a second run asks only us. It exits with 1 if an answer is silently different.
"""

import argparse
import contextlib
import dataclasses
import functools
import gzip
import hashlib
import json
import re
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from ..cluster import DISTRIBUTE, Cluster
from ..paths import CACHE, DATA
from ..trino.answers import Answer, Endpoint, Verdict, judge
from ..trino.server import VERSION, small_trino
from . import datasets, report
from .sources import SOURCES, Case, cases

ANSWERS = DATA / f"trino-{VERSION}-answers"
TIMEOUT_SECONDS = 60
# What Trino refuses is run only to see our error. Some of it is a huge join here.
GLANCE_SECONDS = 10


def trinos_answer(trino: Endpoint, case: Case) -> Answer:
    file = ANSWERS / hashlib.sha256(f"{case.dataset} {case.sql}".encode()).hexdigest()
    with contextlib.suppress(FileNotFoundError, EOFError, ValueError):
        return Answer(**json.loads(gzip.decompress(file.read_bytes())))
    answer = trino.ask(case.sql)
    file.write_bytes(gzip.compress(json.dumps(dataclasses.asdict(answer)).encode(), 1))
    return answer


def is_left_open(case: Case, ours: Answer, theirs: Answer, reordered: list[Endpoint]) -> bool:
    """Whether Trino's own answer changes with the order of the tables' rows, and ours has the shape of all of them."""
    others = [trino.ask(case.sql) for trino in reordered]
    shapes = {(*answer.names, *answer.types, len(answer.rows)) for answer in (ours, theirs, *others)}
    return len(shapes) == 1 and any(judge(case.sql, it, theirs, lambda _: theirs) is Verdict.DIFFERENT for it in others)


def run(
    trino: Endpoint, reordered: list[Endpoint], holdfast: Endpoint, source: str, case: Case
) -> report.Outcome | None:
    theirs = trinos_answer(trino, case)
    try:
        ours = holdfast.ask(case.sql, GLANCE_SECONDS if theirs.error else TIMEOUT_SECONDS)
    except OSError as error:
        ours = Answer(error="NO_REPLY", message=type(error).__name__)
    if theirs.error and not ours.shows_a_defect and (ours.error or theirs.error not in report.VALUE_ERRORS):
        return None
    if theirs.error:
        return report.outcome(source, case, None, ours, theirs)
    verdict = judge(case.sql, ours, theirs, lambda sql: trinos_answer(trino, dataclasses.replace(case, sql=sql)))
    if verdict is Verdict.DIFFERENT and is_left_open(case, ours, theirs, reordered):
        verdict = Verdict.OPEN
    return report.outcome(source, case, verdict, ours, theirs)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("checkout", type=Path, help=f"Trino's source, at the tag {VERSION}")
    parser.add_argument("--source", nargs="+", choices=SOURCES, default=list(SOURCES))
    parser.add_argument("--match", default="", help="a regular expression for a statement's text or origin")
    parser.add_argument("--distribute", action="store_true", help="split and shuffle even these tiny tables")
    parser.add_argument("--jobs", type=int, default=6)
    parser.add_argument("--out", type=Path, default=CACHE / "conformance", help="where the lists of statements go")
    options = parser.parse_args()

    wanted = re.compile(options.match, re.I).search
    chosen = [(source, case) for source in options.source for case in cases(options.checkout, source)]
    chosen = [(source, case) for source, case in chosen if wanted(case.sql) or wanted(case.origin)]
    ANSWERS.mkdir(parents=True, exist_ok=True)
    outcomes = []
    with tempfile.TemporaryDirectory() as scratch, small_trino(Path(scratch, "trino")) as url:
        for dataset in sorted({case.dataset for _, case in chosen}, reverse=True):
            trino, settings = datasets.on_trino(url, dataset), DISTRIBUTE if options.distribute else {}
            with Cluster(Path(scratch, dataset), datasets.as_parquet(trino, dataset), coordinator=settings) as cluster:
                holdfast = Endpoint(cluster.start(workers=2).coordinators[0].url)
                work = zip(*((source, case) for source, case in chosen if case.dataset == dataset), strict=True)
                # The benchmarks' queries order their rows, and TPC-DS has too many to copy.
                reordered = datasets.reordered(trino) if dataset == "tpch" else []
                with ProcessPoolExecutor(options.jobs) as pool:
                    outcomes += filter(None, pool.map(functools.partial(run, trino, reordered, holdfast), *work))
    report.write_lists(outcomes, options.out)
    left_out = len(chosen) - sum(outcome.verdict is not None for outcome in outcomes)
    print(
        f"{report.table(outcomes)}\n\n{left_out:,} on which Trino fails are left out. The lists are in {options.out}."
    )
    return int(any(outcome.verdict is Verdict.DIFFERENT for outcome in outcomes))


if __name__ == "__main__":
    sys.exit(main())
