# The cliffs, the scans' tails and the ledger's window, timed together

`30fea0d4` and the build that enabled `simdutf8`'s vector code took turns on one machine of 32 cores, three runs each, with caches off and every answer
checked. The host had other tenants: the same build's CPU time differed by up to 44% between runs, so only large ratios count. The entries on
[the scan](scan-cliffs.md), [scalar functions](scalar-function-cliffs.md), [plans](cliffs-of-plans.md) and [measured speeds](measured-speeds.md) have the single changes.
`simdutf8` was not timed by itself, and no peer ran.

| `scripts/bench` | `30fea0d4` | after |
|---|---|---|
| `race web-log`, CPU s | 129, 146, 151 | 85, 123, 119 |
| The same, seconds | 14.3, 15.5, 17.6 | 9.8, 15.9, 14.5 |
| `race tpch`, CPU s | 73.9, 77.5, 78.2 | 65.5, 73.8, 72.9 |
| The same, seconds | 9.5, 10.3, 11.0 | 9.0, 11.2, 10.8 |
| `scan-tail`, over its floor | 1.32, 1.33, 1.31 | 1.18, 1.16, 1.15 |
| `tiles --patience 20`, p95 in seconds | 9.3, 16.2, 17.1 | 10.2, 19.3, 12.4 |
| The same, tiles that failed | 0, 0, 16 | 0, 144, 0 |
| The same, CPU ms a tile in coordinators and etcd | 14.0, 16.8, 17.5 | 13.7, 14.2, 13.7 |

| `race cliffs`, CPU s | `30fea0d4` | after |
|---|---|---|
| `one_field` | 2.87, 2.88, 2.60 | 0.07, 0.10, 0.09 |
| `distinct_limit` | 7.13, 7.31, 7.88 | 0.04, 0.08, 0.08 |
| `filter_order` | 18.8, 24.5, 23.8 | 2.02, 2.72, 2.62 |
| `filter_before_keys` | 19.0, 24.5, 23.9 | 1.14, 1.43, 1.71 |
| `few_values` | 2.13, 3.03, 2.79 | 0.63, 0.85, 0.82 |
| `list_filter` | 4.59, 5.08, 5.02 | 0.86, 1.29, 0.99 |
| `wide_few_rows` | 3.22, 3.08, 3.11 | 1.21, 1.37, 1.39 |
| `repeated_path` | 12.4, 13.6, 14.0 | 4.25, 5.87, 5.84 |
| `zone_of_row` | 3.12, 3.79, 3.52 | 0.52, 0.85, 0.82 |
| `same_table_thrice` | 6.27, 8.19, 8.05 | 2.52, 3.44, 3.10 |

## What did not move
- **TPC-H's time.** Its CPU fell by about 6%, and nothing was done about idle cores.
- **Groupings with many groups** (c07, c13 to c15, c27, c28, q18), and `regexp_extract` (c24).
- **12,000 tiles in 10 s.** Calls to etcd fell from 5 or 6 a tile to between 1.4 and 3.2, but the waits stayed. The likely limit is that a statement still
  holds a planning thread while it waits for the catalog.

## The window and joined transactions by themselves
`tiles-overload --duration 6 --patience 15`, with etcd on one core, before polls and refusals were answered from memory. Each build got ten times its own best rate.

| | `30fea0d4` | `aec444e8` |
|---|---|---|
| Best rate, tiles a second | 528, 469, 354 | 1,115, 669, 943 |
| Rate under the overload | 13, 34, 10 | 669, 392, 481 |
| Share kept | 2, 7, 3% | 60, 59, 51% |
| Median wait for a refusal | 10 s | 10 s |
| Tiles that failed without a refusal | 7,763, 7,809, 7,660 | 27,550, 8,150, 17,810 |
