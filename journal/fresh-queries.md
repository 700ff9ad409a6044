# Forty-six fresh queries, and a sweep of a hundred expressions

The machine had a load of 55 to 370 on 32 cores. Figures are CPU seconds on one worker of four cores, with caches off. Equal runs differed by a tenth, and by a factor of two where a query
touched much fresh memory. All changes were in one build, so each row names a query that one change should decide.

## The problem
Every earlier race had been tuned to. These are the first figures of `099dc389`, from one run each. All answers were right.

| over DuckDB | time | CPU | the worst query |
|---|---:|---:|---:|
| `scripts/bench race analysts`, 46 new queries | 1.01 | 0.94 | 8.6 |
| `scripts/bench race unseen`, 20 more, written later and never profiled | 0.60 | 0.56 | 4.7 |
| TPC-DS SF1, 89 queries | 1.14 | 0.77 | 1.6 |

The targets are 0.5 of the CPU, and 1.5 for the worst query. Joins on flat columns and set operations took 0.4 to 1.1. Most cliffs were in the aggregates that keep a general state, and in nested columns.
A sweep of single expressions over 1.5 million rows found two steeper ones: `try(a / b)` at 35 times DuckDB, and a cast of a double to a decimal at 24.

## What was changed
Each figure is the least and the greatest of three runs, with the two builds in turn.

| cause | cure | query | before | after |
|---|---|---|---:|---:|
| `histogram`, `mode` and `map_agg` searched a tree of keys on the heap | A hash table with short keys in place, sorted at the end | `histogram_by_group` | 10.3 to 12.2 | 4.1 to 4.8 |
| `IGNORE NULLS` took the general way for any frame | The one pass that `min` and `max` take | `filled_forward` | 8.7 to 9.5 | 3.2 to 6.2 |
| A t-digest sorted clusters of 24 bytes | New values wait as plain numbers | `percentile_by_group` | 2.3 to 3.2 | 1.5 to 2.5 |
| `coalesce` spliced its sides run by run | The loop of `$select` | `fallback_text` | 1.4 to 1.6 | 1.1 to 1.4 |
| A double became a decimal by way of its text | A product, unless that is near a half | `CAST(x AS decimal(18, 2))` | 0.81 to 0.92 | 0.04 to 0.05 |
| Its shortest digits were formatted twice, and parsed | The library `ryu` | `CAST(x AS varchar)` | 0.57 to 0.93 | 0.32 to 0.34 |
| A decimal's text took two divisions of 128 bits | The point is put between its digits | The same, of a decimal | 0.20 to 0.27 | 0.11 to 0.15 |
| Each mark in a URL was looked for in two strings | A table | `url_extract_host` | 0.72 to 0.91 | 0.54 to 0.67 |

With 512 MiB for the worker, the first three took 4.6, 4.3 and 2.0 against 11.4, 12.7 and 3.1, in one or two runs. TPC-H at SF0.01 took 1.01 of its time and 0.96 of its CPU.
The measured build also had the six changes below.

## Built, and not in the product
These six are new mechanisms, and were ready only after the release had been closed to those. Each has a test, and together they passed `tests/sql` and 388 end-to-end tests of frames, memory and nested columns.
No fault test has run on them. Five [have since been taken up](functions-by-batch.md), and `count(DISTINCT)` [earlier](encoded-columns.md#what-it-gained).

| commit | change | query | before | with it |
|---|---|---|---:|---:|
| `0a144d8c` | Kernels beneath `try` give NULL for a row that fails. Today the batch is narrowed down to each such row. | `try(a / b)`, where 86% of the divisors are zero | 2.1 to 2.3 | 0.04 to 0.05 |
| `7761c6c6` | A plan rule reads all percentiles of one value from one sketch. The figure includes the t-digest's change above. | `three_percentiles` | 3.7 to 4.1 | 0.9 to 1.1 |
| `8e073c21` | A partial aggregate that has given up hands on its arguments, and not a serialized state for each row. | `first_and_last` | 8.5 to 9.1 | 4.2 to 7.3 |
| `a774503d` | `count(DISTINCT)` uses our table of groups, with pairs of a group and a value. It probably takes more memory for a value. | `distinct_in_sets` | 7.3 to 7.8 | 3.2 to 8.6 |
| `d6a0697c` | A block stores lists, maps and rows as columns of their parts, and not as Arrow IPC. | `nested_through_join` | 6.7 to 12.5 | 4.0 to 6.9, and once 11.0 in another series |
| `67b61643` | Our own operator for `UNNEST`. The figure includes a quicker `ARRAY[...]`, which is in `0a144d8c`. | `unpivot` | 1.8 to 2.6 | 1.3 to 1.4 |

## The shuffle's LZ4
We had thought that the wide query's waste lay in decompressing comments only to compress them again. But decompression is an eighth of LZ4's time, so only compression matters.
A join sends the rows of one block to many partitions, so no compressed block can be passed on whole.

These are the best of 15 runs over a MiB of `l_comment`, in blocks of 8 KiB. Three other columns, and blocks of 64 KiB, had no clear winner either.

| | size | ns a byte, in | out |
|---|---:|---:|---:|
| `lz4_flex` 0.13 with its default features, as today | 0.50 | 2.8 to 3.0 | 0.43 |
| 0.14 without them, as Arrow builds it | 0.50 | 2.5 to 2.6 | 0.35 |
| The C library | 0.50 | 2.6 | 0.35 |
| FSST (`fsst-rs`), without its table and 1 ms of training | 0.35 | 3.4 | 0.25 |
| Our own encoder, which first looks up every position without a branch | 0.49 | 3.6 | 0.31 |
| The same at every second position | 0.53 | 2.1 | 0.35 |

Nothing was changed. The second row would save about 3% of the wide query, and waits for the next update of the libraries. FSST compresses each text by itself, so a join could carry its
texts unopened. That would halve the compression and save three tenths of their bytes, but plans would need a type for such texts.

## The web log
A profile of its first 27 queries has zstd at 31%, `memmove`, page faults and the table of groups at 6% each, and nothing else over 3.3%. [A zstd decoder of our own](second-profile.md) has failed before.
`max(referrer)` in c24 spends 14% in `memcmp`. Prefetching each group's text gave 5.3 to 5.9 against 5.4 to 6.5, which is within the noise, so it was taken out.

## What is left
- `histogram_by_group` still takes 2.6 times DuckDB's CPU. Half of that is in the lookups, probably as cache misses.
- `json_value` and `json_exists` build a tree of each document, and take 1.7 times DuckDB's CPU. `CASE` with computed branches takes about twice.
