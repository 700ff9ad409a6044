# The redesigns on a quiet machine

The redesigns since `e79e07d1` had been measured only on dev builds, on a loaded machine. Here they are timed as release builds, as many processes on one machine of 32 cores
that ran nothing else. The races, the small query and the slow worker are of `d71ff616`, and the rest of `2b430084`. No answer of Holdfast's was wrong. No cause of a slow-down was looked for.

## Races
    scripts/bench race tpcds --layout lake --baseline OLD --runs 1 --peers duckdb,chdb,polars   # the first round
    scripts/bench race tpcds --layout lake --baseline OLD --runs 2                              # the other two

Likewise `tpch` (SF10, `random`), `web-log` and `analysts`, on 3 workers of 4 cores. Two races ran at once on 13 cores each, and the slow worker on the other 6.

| new / old | seconds | CPU seconds | median ratios |
|---|---|---|---|
| TPC-DS SF10 | 19.4/22.3, 21.0/24.0, 21.4/25.5 | 95.6/101.7, 99.0/104.4, 99.0/106.8 | 0.87; 0.94 |
| TPC-H SF10 | 7.77/8.65, 8.04/9.26, 8.20/9.15 | 61.9/62.7, 62.2/65.6, 60.4/63.3 | 0.90; 0.95 |
| Web log | 10.7/11.1, 10.7/11.4, 10.5/11.1 | 92.6/90.8, 94.9/95.8, 92.1/92.4 | 0.94; 1.00 |
| Analysts | 20.3/21.7, 21.1/22.6, 21.1/22.5 | 180.7/178.3, 186.6/186.2, 190.4/189.5 | 0.93; 1.00 |
| 25 new queries | 8.04/13.5, 8.52/13.9, 8.49/14.1 | 55.5/81.0, 56.0/80.9, 56.8/79.0 | 0.60; 0.69 |

Nothing was tuned to the new queries. They are `race tpcds --layout lake --file bench/race/unseen-2.sql`, at `2b430084`, with `--runs 3` beside the old build, while another race ran them with the peers.

**Every aim against the peers is missed.** These figures are of one run of each query, which was each engine's first. chDB answered 77 of TPC-DS's 89 queries rightly, 19 of TPC-H's 22
and 25 of the analysts' 46, and Polars 27 of those.

| over each query's best peer | time; CPU | aim | the worst by CPU, where the aim is 1.3 |
|---|---|---|---|
| 25 new queries | 0.87; 0.64 | 0.65; 0.5 | `discount_depth` 1.6, `shoppers_by_month` 1.4, `return_reasons` 1.4 |
| Analysts | 1.01; 0.93 | 0.65; 0.5 | `histogram_by_group` 2.4, `flags_by_visitor` 2.4, `local_days` 2.2 |
| TPC-DS | 0.91; 0.82 | 0.65; 0.45 | q54 10, q79 4.6, q72 4.0, q23 2.8 |
| TPC-H | 1.01; 0.92 | 0.65; 0.6 | q16 1.4, q10 1.3 |
| Web log | 1.27; 1.07 | 0.8; 0.65 | `c25_many_sums` 2.6, `c05_visitors` 2.0 |

### Queries that became over 1.15 times as dear
These are medians of all five runs, and of three for the new queries.

| | CPU seconds, new / old | only in seconds |
|---|---|---|
| TPC-DS | **q35 1.09/0.69**, q25 0.41/0.31, q92 0.13/0.10, q12 0.17/0.14, q30 0.22/0.19 | q97 0.26/0.21 |
| TPC-H | None | None |
| Web log | `c30_one_site` 2.39/1.98, `c03_totals` 0.19/0.16, `c22_least_phrases` 0.52/0.45 | `c36_any_word` 0.36/0.32 |
| Analysts | `deciles` 2.69/2.10, `text_except` 6.60/5.70 | `five_minutes` 0.10/0.07, `local_days` 0.10/0.08, `few_nested_rows` 0.10/0.09 |
| New queries | **`lapsed_customers` 1.27/0.79** | Not looked at |

Four more were over that in CPU after three runs, and not after five: TPC-DS q54 (1.05/0.49) and q97 (1.67/1.34), TPC-H q10 (4.58/3.84), and `full_join` (2.77/2.38). So q54 differs much from run to run.

## From 25 workers to 200
These are of the script from which `scripts/bench fleet-slope` was ported. Each figure is the median of three queries on a fresh fleet. The aim for both ratios is 1.3.

| | 25 workers | 200 workers | their ratio |
|---|---|---|---|
| Shuffle, CPU s, old | 25.8, 26.2, 27.8 | 53.6, 55.6, 58.5 | 2.08, 2.13, 2.10 |
| Shuffle, CPU s, new | 25.1, 28.1, 27.1 | 34.4, 37.6, 36.8 | **1.37, 1.34, 1.35** |
| Broadcast, seconds, new | 0.5, 0.7, 0.6 | 0.7, 0.7, 0.6 | 1.27, 0.90, 1.03 |

The shuffle narrowly misses. On 200 workers its CPU outside tasks fell from 24 s to 8.6, and its time from 2.5 s to 1.5. The broadcast meets its aim, though its CPU still grows from 2.2 s to 10.3.
The old broadcast was not run again: [it had 6.4 to 6.8](known-slow-downs.md#the-broadcast), on 16 cores.

## Small queries
| | old | new | new, with a slow etcd and a lost owner |
|---|---|---|---|
| `small --peers '' --runs 1`: median, ms | 15.7, 20.7, 15.5 | 14.9, 16.2, 15.4 | |
| Its p95 | 21.9, 26.8, 20.5 | 20.5, 21.5, 22.3 | |
| `tiles`: p95, s | 0.208, 0.217, 0.213 | 0.211, 0.233, 0.216 | 0.414, 0.406, 0.420 |
| Its p99 | 0.269, 0.308, 0.304 | 0.272, 0.317, 0.292 | 0.732, 0.667, 0.624 |
| ms a tile, in coordinators and etcd | 5.95, 5.96, 6.00 | **6.13, 6.25, 6.31** | 6.68, 6.71, 6.69 |
| ms a tile, in workers | 2.10, 2.09, 2.11 | **2.78, 2.91, 2.88** | 2.65, 2.62, 2.55 |

The last column is `tiles --stable 3 --protocols native --etcd-ms 30 --lose-owner`. No tile failed in any run. Latency is as it was.
**A tile costs twice the aim of 3 ms, and 37% more in the workers than it did.** Its calls to etcd rose from 0.69 to 0.77.

## A worker that is slow but alive
An outside check's script loads five workers of one core, each in a network namespace. It gives the analysts' mean latency over 22 s, from 5 s after a fault, over that with the worker gone. The aim is 1.2.

| seed | the worker gone | a link of 50 Mbit/s | 10% of packets lost | 30% of its CPU |
|---|---|---|---|---|
| 701 | 0.79 s | 0.4 | **2.6** | 0.9 |
| 702 | 0.64 s | **3.1** | 0.6 | 1.0 |
| 703 | 0.81 s | **1.8** | 1.2 | 0.7 |

**Each run missed the aim for one fault**, and the script's own limit of 1.6 too. Its check of the clients' record found nothing. The old build was not run: the outside check had 7.2, 6.2 and 6.0.
The figures are rough, as those far under 1 show. The script is meant to have the machine to itself, and races ran on the other cores. Later changes to the handling of thin links (`8154767e`, `4806148e`, `2ad9d7f6`) are not in them.

## CSV and JSON
One file of 10 million rows of 7 columns, and a filtered aggregate. A coordinator and a worker took turns with DuckDB on the same 8 cores. The aim is no more CPU than DuckDB's, which **CSV meets and JSON misses**.

| Holdfast / DuckDB | columns read | CPU seconds | ratio of the medians | seconds |
|---|---|---|---|---|
| CSV, 712 MiB | 2 | 1.97/3.17, 1.79/2.84, 1.95/2.40 | 0.69 | 0.30/0.50 |
| | 7 | 3.41/4.12, 2.95/3.61, 3.70/4.01 | 0.85 | 0.51/0.62 |
| JSON, 1,254 MiB | 2 | 5.28/3.74, 6.09/3.63, 5.77/3.76 | 1.54 | 0.91/0.56 |
| | 7 | 8.90/5.16, 9.00/4.93, 9.63/5.77 | 1.74 | 1.40/0.74 |
