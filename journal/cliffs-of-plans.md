# Cliffs that were the plan's

## The problem
A race against DuckDB over a web log of 18 million rows (`scripts/bench race cliffs`) found ordinary queries whose plans did many times
the work that was needed. `SELECT DISTINCT url ... LIMIT 50` grouped the whole table: 9.0 CPU seconds against DuckDB's 0.29.
Three scalar subqueries decoded one column three times: 9.8 against 5.0 by hand. `min` and `max` scanned what the footers held. And
TPC-H's q9 sent 116 MB of order keys to every worker, as a filter that dropped nothing.

## `DISTINCT` with a limit
Each task's partial grouping stops once its table holds enough groups, and the scan goes in waves of 1, 4 and 16 files.

- **A sum of the tasks' rows proves nothing**, since they may all have found the same keys. So one task merges the waves after each, and
  its rows are counted. A pigeonhole test needs no such stage, but passes only if nearly every task is full, which a selective filter prevents.
- **Attempts are equivalent only as wholes.** Partition 0 of one attempt and partition 1 of another may have too few groups between them. A small
  output therefore gets one partition, and a larger one is volatile.
- **DataFusion's own soft limit was not used.** It refuses any aggregate, but a key that is a double or has a zone brings a hidden one, which picks the value to show.
- **A wrong guess:** we fed each merge's output to the next. With those hidden aggregates, a final value is not a partial state, and the test with
  nested keys failed on the type. Each merge now reads all waves.
- **The price** is paid where a column has fewer values than the limit and nothing says so, as with an expression. No file is scanned twice, but
  two waves run before the rest, which is four more stages.

## Shared scans
Aggregates without keys become one aggregate with `FILTER`s, which is materialized. The rule looks at all of a query's plans at once,
because a subquery with a sum of doubles is a plan of its own.

We first meant to decide by estimated bytes. But the optimizer does not know what a condition will prune, and a wrong guess can turn one day's
wide column into every day's. So the rule is structural: the same conditions, or the same columns used in the same way. Aggregates with keys
are left alone, since no runtime filter passes into a materialized subplan.

A query of one task computed a shared subplan again for each mention, which made the rule quadratic there. Such a total now gets a stage.

## Answers from footers
Parquet's bounds need not be values, and the flag that says so is absent from most files. So only known writers are trusted, and only for types
whose bounds they never shorten. Iceberg and Hive tables still scan: their footers are not at hand when a query is optimized.

A design that trusts no writer was dropped on paper. It looks for a row equal to the bound, and scans only if there is none. That takes four or five stages
for each call, which is no quicker than the scan of one narrow column.

## q9
`l_orderkey` has gaps, so its range suggested twice as many keys as `orders` has, and the filter was expected to drop half of the lines. That guess
also kept a side of 13 MB from being broadcast.

To make no filter of any unfiltered side would lose those of a list of chosen customers, or of holidays. So the side must also span the other's range of
keys and have a tenth of its guessed keys. A small side is still always tried.

The join then built on 15 million orders of 175 MB, not on 3.3 million lines of 251 MB. The choice now adds 24 bytes for each row.

## What each gains
CPU seconds of **unoptimized builds** on a very busy machine, in turn, medians of three. No optimized build was timed for this table.

| query | rule | before | after |
|---|---|---:|---:|
| `footers` | Footers | 2.40 | 0.02 |
| Three counts of one value of `os` each | Shared scan | 4.75 | 2.28 |
| Three averages over bands of `os` | Shared scan | 11.02 | 5.29 |
| `DISTINCT os + 1 ... LIMIT 1000`, with 89 values: the worst case | Waves | 2.93 | 3.50 |

By `EXPLAIN ANALYZE`, `distinct_limit` now scans 28 MB, in one file of twelve. On two workers, q9 has 7 stages for 9, and no longer moves
the 116 MB of keys or 226 MB of lines.
