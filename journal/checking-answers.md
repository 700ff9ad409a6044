# What counts as a right answer

## The problem
Every test and benchmark compares our rows with DuckDB's. SQL allows more than one answer: rows whose sort keys tie may
come in any order, a LIMIT may keep any of the rows tied at its edge, and a float sum depends on the order of its terms.
A distributed engine really does give a different one from run to run. A comparison that is too strict fails at random,
and people then loosen it until it catches nothing.

## Options
| option | why not |
|---|---|
| Compare row by row | Fails on ties. |
| Sort both sides first | Cannot see a wrong ORDER BY, which a range-partitioned sort published page by page can get wrong. Still fails on ties under LIMIT. |
| Add tie-breakers to the queries | Then they are no longer the published queries, and plans over ties go untested. |
| **Ask DuckDB for the ties** | Chosen. |

The oracle has DuckDB parse the query, adds the sort keys that the query does not return as extra columns, and moves the
LIMIT out until the last run of ties has ended. The expected answer is then a list of runs, and how many rows to take
from each. Ours must take them in order, each row once. It needed no special case for any of the 121 TPC queries.

## Tolerance
Only where one side is a float: 1e-9, relative. Integers, decimals and strings must be equal.

I first allowed one unit in the last place whenever we returned a decimal and DuckDB a float, expecting DataFusion's
truncated averages and quotients. Those became doubles in our dialect, so the allowance went. It survives only for Trino
and Spark, as an explicit `Rounded` type that Holdfast's rows never get.

## Queries with no fixed answer
For `random()`, LIMIT without ORDER BY, tied `row_number` and float sums, the danger is not a different answer but a
*mix* of two executions. Each test query lets the volatile value decide where a row is shuffled, so a mix counts rows
twice or drops them, while any single execution has the same column totals. One check, "the totals equal DuckDB's and no
group appears twice", serves all four. With the rule for volatile stages switched off, it catches all four.

My first LIMIT query grouped the limited rows directly. The planner put that in the LIMIT's own task, so there was one
reader and nothing to mix; the test's assertion that there are several readers said so. It now joins them to a table.

## Snapshots that move
In the mix, a writer adds files while queries run, and a client cannot know exactly when its snapshot was pinned. It does
know the files that were complete before it sent the query, and those that were begun before the 201 came back. The
answer must equal DuckDB's on one snapshot in that range, which is nearly always a single one.

## The checks can fail
`tests/test_harness.py` and `tests/test_bench.py` feed each checker near misses: a swapped pair, a duplicate among ties,
the fourth decimal of a 17-digit sum, a page that changed, a snapshot one file too old.
