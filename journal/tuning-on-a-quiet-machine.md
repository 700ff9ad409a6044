# The tuning on a quiet machine

The work on operators, scans and dashboards had been measured on a loaded machine. Here `be90a46f` is timed beside `e79e07d1`, on one machine of 32 cores (AMD EPYC) that ran nothing else.
Both are `release` builds, not the `dist` build that ships. No answer of either build was wrong. No cause of a slow-down was looked for.

## Method
    scripts/bench race tpch --file bench/race/unseen-3.sql --baseline OLD --runs 3
    scripts/bench race tpch --file bench/race/unseen-3.sql --peers duckdb,chdb,polars --runs 1

Likewise `tpcds --layout lake`, `tpch` (both SF10), `analysts` and `web-log`, on 3 workers of 4 cores. Two races ran at once, on 13 cores each, [as before](redesigns-on-a-quiet-machine.md).
The 25 queries of `unseen-3.sql` were written after the tuning, without a look at the engine's code. They are new, but their tables are TPC-H's, to which it was tuned.

Then these ran one after another, once each, on the new build alone and with the whole machine:

    scripts/bench tiles --viewers --stable 3 --lose-owner --lose-worker
    scripts/bench tiles
    scripts/bench reuse --viewers --customers 600 --steps mix,burst
    scripts/bench fleet-slope shuffle

## Beside the peers
**Every target is missed.** Each figure is of one run of each query, which was each engine's first. chDB answered 22 of the new queries rightly, 77 of TPC-DS's 89, 19 of TPC-H's 22
and 25 of the analysts' 46. Polars answered 27 of those 46.

| time; CPU | over each query's best peer | target | over DuckDB | queries over 1.3 in CPU | the worst by CPU, where the target is 1.3 |
|---|---|---|---|---|---|
| 25 new queries | **0.92; 0.72** | 0.65; 0.5 | 0.62; 0.55 | 1 | `suppliers_per_order` 1.5 |
| Analysts | **0.89; 0.76** | 0.65; 0.5 | 0.76; 0.66 | 10 | `few_nested_rows` 2.2, `histogram_by_group` 1.9, `distinct_in_sets` 1.7 |
| TPC-DS | **0.86; 0.69** | 0.65; 0.45 | 0.71; 0.59 | 7 | q54 2.2, q75 2.0, q69 1.6 |
| TPC-H | **0.95; 0.83** | 0.65; 0.6 | 0.70; 0.62 | 1 | q18, just over 1.3 |
| Web log | **1.17; 0.99** | 0.8; 0.65 | 0.74; 0.65 | 7 | `c25_many_sums` 2.3, `c05_visitors` 1.7, `c13_top_visitors` 1.6 |

The last two columns leave out queries on which the best peer takes under 0.1 CPU seconds. `wide`, whose target is 0.7 of the old build's CPU, was not run.

## Beside the old build
| new / old | seconds | CPU seconds | ratios of the summed medians |
|---|---|---|---|
| 25 new queries | 9.39/11.89, 9.13/11.97, 9.52/12.21 | 75.9/95.4, 74.5/96.9, 78.6/98.3 | 0.77; 0.78 |
| Analysts | 15.8/19.6, 15.8/19.5, 15.7/18.7 | 137.1/167.2, 138.9/167.1, 135.0/160.1 | 0.82; 0.83 |
| TPC-DS | 17.4/20.7, 17.1/20.1, 17.1/21.0 | 73.8/92.4, 74.4/91.8, 74.9/92.7 | 0.85; 0.82 |
| TPC-H | 6.48/7.36, 6.52/7.21, 6.41/7.22 | 48.7/54.6, 48.7/54.7, 48.7/54.1 | 0.90; 0.89 |
| Web log | 10.22/10.24, 9.28/9.91, 9.31/9.89 | 89.4/88.1, 81.9/84.7, 81.8/85.5 | 0.97; 0.99 |

These gains include those of the earlier redesigns, which had 0.94 to 1.00 of the old CPU on the last four suites. The web log has gained nothing that three runs can show.

### Queries that became over 1.15 times as dear
These are medians of three runs.

| | CPU seconds, new / old: in every run, or nearly | over that in the median, but not dearer in one run | only in seconds |
|---|---|---|---|
| TPC-DS | **q37 0.30/0.18, q29 0.45/0.31**, q25 0.31/0.24, q16 0.31/0.26 | q56 0.18/0.15, q85 0.27/0.23, q90 0.13/0.11, q55 0.07/0.06 | q52 0.043/0.036 |
| Web log | None | `c11_top_phrases` 1.46/1.11, `c04_date_bounds` 0.02/0.01 | `c17_contains` 0.28/0.22 |
| TPC-H | None | None | q22 0.20/0.17 |
| Analysts | None | None | `five_minutes` 0.074/0.061 |
| New queries | None | None | None |

Of the earlier slow-downs, q25 remains. q35 (0.54/0.53), `c30_one_site` (1.91/1.87), `deciles` (1.40/1.71) and `text_except` (4.75/4.74) are gone.

## Dashboards
Each figure is of one run. No tile failed, and no answer was wrong.

| | measured | target |
|---|---|---|
| CPU with reuse over none, for 600 viewers | **0.49**: 22.4 ms a tile over 45.9. In the workers alone 0.35. | 0.25 |
| Coordinators' and etcd's CPU for a tile | **5.8 ms**, and 8.2 for the viewers with the losses | 3 ms |
| 12,000 tiles in 10 s from 600 viewers, while a worker and a coordinator vanish: p95 | 0.23 s | 0.5 s |
| A tile after 1% more rows, over a whole one | Not run | 0.15 |
| A commit, a tile and the metadata after 20,000 commits | Not run | 1.5 |

| | p50, p95 and p99, s | ms a tile in coordinators | in etcd | in workers | calls to etcd |
|---|---|---|---|---|---|
| `tiles` | 0.106, 0.206, 0.280 | 4.13 | 1.70 | 2.00 | 0.80 |
| `tiles`, viewers and losses | 0.110, 0.234, 0.322 | 5.52 | 2.67 | 1.08 | 1.88 |
| `reuse`, the mix | 0.114, 0.328, 0.862 | 10.27 | 7.48 | 12.14 | 3.44 |
| The mix with reuse off | 0.130, 0.248, 0.298 | 11.65 | 8.21 | 34.29 | 3.25 |
| `reuse`, the burst | 0.171, 0.433, 0.628 | 7.67 | 2.48 | 7.82 | 1.68 |

**The mix has a longer tail with reuse than without.** `reuse` reported 0 MB scanned in every step, also with reuse off, so its share of the bytes is no figure.

## From 25 workers to 200
**The shuffle misses its aim of 1.3, with 1.87 in CPU** and 1.33 in time. The figures are the median and range of three queries, on one fleet of each size.

| workers | seconds | CPU seconds over idle |
|---|---|---|
| 25 | 1.02 (0.97 to 1.14) | 17.2 (17.1 to 18.0) |
| 200 | 1.36 (1.17 to 1.65) | 32.2 (27.4 to 40.9) |

The earlier ratio was 1.35, from 27.1 and 36.8 CPU seconds, by the script from which this one was ported. Both sizes are cheaper than that, and the small one more so.
