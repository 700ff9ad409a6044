"""python -m harness.random_sql.search: prints the queries that HARNESS_BINARY answers wrongly, and then exits with 1.

Each seed has tables and queries of its own. It also exits with 1 if some optimization never acted.
"""

import argparse
import functools
import itertools
import random
import sys
import tempfile
import time
from pathlib import Path

from .run import QUERIES_OF_A_SEED, Findings, search


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--seed", type=int, default=random.randrange(10**9), help="the first one; by default a fresh one"
    )
    parser.add_argument("--minutes", type=float, help="go on to the next seeds for so long; by default only one is run")
    parser.add_argument("--queries", type=int, default=QUERIES_OF_A_SEED, help="how many for each seed")
    parser.add_argument("--query", type=int, nargs="+", help="replay only those with these numbers")
    parser.add_argument("--duckdb-only", action="store_true", help="for a build that cannot disable optimizations")
    options = parser.parse_args()
    deadline = time.monotonic() + 60 * (options.minutes or float("inf"))
    findings, report = Findings(), functools.partial(print, flush=True)
    for seed in itertools.count(options.seed):
        with tempfile.TemporaryDirectory() as scratch:
            numbers = options.query or range(options.queries)
            found = search(
                Path(scratch), seed, numbers, duckdb_only=options.duckdb_only, deadline=deadline, report=report
            )
        report(f"Seed {seed}: {found.queries} queries, {found.answered} with rows, {len(found.failures)} failures.")
        findings.add(found)
        if not options.minutes or time.monotonic() > deadline:
            break
    print(*(f"{queries:8} {name}" for name, queries in findings.fired.most_common()), sep="\n")
    idle = [] if options.query else findings.never_fired
    print(f"{len(findings.failures)} failures in {findings.queries} queries. Never acted: {', '.join(idle) or 'none'}.")
    return int(bool(findings.failures or idle))


if __name__ == "__main__":
    sys.exit(main())
