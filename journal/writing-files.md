# Files of a good size, at DuckDB's cost

## The problem
A query's tasks are sized for scheduling, and there may be thousands. If each wrote a file for every partition that it
met, a table would be crumbs for good: nothing here compacts it.

## Options
| option | verdict |
|---|---|
| Every task writes what it has | No shuffle, but tasks times partitions files. |
| Always shuffle, and size the tasks from the real bytes | Right sizes, but a plain copy pays for a shuffle: 68 CPU seconds against 44. |
| Add writers as the running ones fill up, as Trino does | Which rows a task gets would depend on timing, so a lost one could not be run again alone. Not built. |
| **Write in place when every task is known to have plenty, and otherwise shuffle** | Chosen. |

The shuffle is by partition. Neighbouring partitions share a task, and one that is too large is divided by its producers. Within
a task, rows wait in their batches and partitions are written one after the other, since an open row group costs megabytes.

We use `parquet`'s own writer, and take a manifest's statistics from the footer, so no value is looked at twice.

## What it costs
[speed-until-0.2.md](speed-until-0.2.md#writing) has the comparison with DuckDB, and under churn. These are single runs of SF10's
`lineitem` in random order, on four workers of two cores on a busy machine:

| written | CPU seconds | files |
|---|---|---|
| as it is | 44 | 16 |
| through a filter, so shuffled | 68 | 16 |
| by `l_returnflag`, which has 3 values | 74 | 14 |
| by month, 84 | 97 | 84 |
| by day, 2,526 | 104 | 2,526 |

The later benchmark got 140 files for those 84 months. We have not found out why. A task that is short of memory closes files early.

## Wrong guess
**That the planner's estimate would do.** It is good enough to choose a join, where a mistake costs time once. A test of a
selective filter got 17 tiny files where it should have had one. Now only a scan's known row count spares the shuffle.
