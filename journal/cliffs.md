# Cliffs that no benchmark has

Figures are CPU seconds of whole queries over TPC-H SF10, warm, on 4 workers of 2 cores, beside DuckDB with 8 threads. Each
is one run on a busy 32-core machine, so only large ratios mean anything.

## The problem
We are level with DuckDB on TPC-H and TPC-DS. But a p95 is set by the slowest queries that people write, and the suites
lack many everyday shapes. So we wrote 74 more: cohorts, funnels, sessions, pivots, percentiles, lists, calendars. Most took
between a fifth of DuckDB's CPU time and twice it. A few took ten to forty times, or never finished. Those had two causes:
DataFusion keeps an object for each group, or it tries every pair of rows. Windows had a third, and
[their own cure](sort-and-windows.md).

| | before | after | DuckDB |
|---|---:|---:|---:|
| `string_agg(... ORDER BY ...)`, 15 M rows in 1 M groups | cancelled after 40 s on 8 cores | 7.5 | 34.4 |
| the same, 1 M rows | 17.6 | 0.56 | 2.5 |
| `array_agg(... ORDER BY ...)`, 1 M rows | 17.1 | 0.43 | 1.6 |
| `string_agg(DISTINCT ...)`, 1 M rows | 19.8 | 0.52 | 0.73 |
| two `count(DISTINCT text)`, 1 M groups | cancelled after 12 s | 15.9 | 10.2 |
| `count(DISTINCT ...)` of a date, a decimal and an integer, 1 M groups | 73.3 | 19.3 | 10.8 |
| 1.5 M keys joined to 15,000 ranges | 50.3 | 0.31 | 1.1 |
| for each day, the customers of the last week | 9.5 | 3.0 | 20.3 |
| for each day, the lines under way | 11.3 | 1.5 | 3.7 |

## An object for each group
| option | |
|---|---|
| Our own accumulators, in our `GROUP BY` | A retry after running out of memory uses DataFusion's, so the two would have to agree on every partial state, and the retry would still be slow. |
| Sort the rows first | Still an object for each group. |
| **Rewrite the plan** | Chosen. DataFusion's plain `array_agg` and its `array_agg(DISTINCT ...)` are columnar. We gather with those, with the sort keys beside each value, and sort or join each list afterwards. Every operator that can run or spill an aggregate can run this. |

A count could be the length of such a list. But a list depends on the order of the rows, so its stage would be
[volatile](volatile-stages.md). The count is therefore an aggregate of its own, which is known to be exact.

**My wrong guess** was that the new count is better everywhere. With three groups it took 7.2 s against 2.5, with five
groups of 3 M values each 10.9 against 8.9, and with 2,400 groups the same. The first is a dashboard's query. So the plan is
rewritten only where the groups are expected to be many (2,000) or small (1,000 rows).

**An independent review** found no wrong answer in 920 queries, but three that took a worker of 256 MiB far past its limit:

| | old | rewritten | mended | by |
|---|---:|---:|---:|---|
| One long string, repeated by a join | 233 | 681, and failed | 232 | Copying the strings. Views of one buffer had hidden their length from the pool. |
| 50 large groups | 299 | 412 | 237 | The rule above, which at first held only for counts. |
| A count with one huge group; it fails either way | 247 | 417 | 230 | Declaring three times its size was not enough. Small batches were joined by their count of rows, however long those were. Now their bytes count too. |

The gain still costs memory. Finishing the lists makes a copy that no pool sees, and 320 MB of sorted text in 10,000 groups
takes such a worker to 330 MiB where it took 254.

The functions that finish a list cannot be named in SQL. They allocate without asking, and
[a short text must not end a node](hostile-sql.md).

## Every pair of rows
A join without an equality was a nested loop. If its condition puts a column of one side between two of the other, we now
sort that column, and find each pair of bounds by binary search. The whole condition is still tested on what is found, so
the search can only go wrong by leaving a row out. It serves inner and outer joins, whichever side has the bounds.

Turning ranges into buckets and hashing on those would also spread the join without a broadcast. It needs a bucket width,
and one wide range then makes millions of rows. We did not build it.

The worst case is that every pair matches: 1.5 M rows in each of 25 ranges took 0.42 s against 0.26.

## What is left
| | times DuckDB's CPU |
|---|---:|
| `covar_samp`, `regr_slope`, `any_value` and `sum(DISTINCT ...)` in 1 M groups | 4 to 7 |
| A date cast to text, for 60 M rows | 5 |
| `count(DISTINCT ...)` of text and decimals in 2,400 groups | 3 to 5 |
| Percentiles in 100,000 groups or more | 2.5 |
| A self-join on a key, within a week | 2.6 |

Joins of two ranges that overlap, and `EXISTS` with only a range, still try every pair. We did not time them.
