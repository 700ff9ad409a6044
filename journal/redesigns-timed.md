# Recovery, the ledger, planning on workers, the scan and `MERGE`, timed together

`30fea0d4` and the new build took turns on one machine of 32 cores, three runs each, with every answer checked. The new build is `640935c7` for tiles, manifests and `MERGE`,
and `b5fcef24` for the rest. The host had other tenants, and one build's CPU time differed by up to 41% between runs, so only large ratios count.

| `scripts/bench` | `30fea0d4` | after |
|---|---|---|
| `tiles --patience 20`, p95 in seconds | 9.1, 9.5, 10.0 | 0.23, 0.22, 0.23 |
| The same, CPU ms a tile in coordinators and etcd | 14.0, 15.2, 15.4 | 5.9, 5.8, 6.3 |
| `tiles-overload --duration 6 --patience 15`, share of the best rate kept | 3, 4, 5% | 62, 75, 59% |
| The same, median wait for a refusal, s | 10 | 2.0, 1.7, 1.7 |
| The same, tiles that failed without a refusal | 7,972, 7,861, 7,975 | 4,416, 605, 346 |
| `shuffle-churn`, seeds 1 to 3, calm, s | 24.2, 25.0, 23.9 | 19.1, 19.5, 19.6 |
| The same under `large-fleet`, over the ideal | 2.25, 2.14, 1.55 | 1.85, 1.22, 1.14 |
| The same, longest standstill, s | 7.3, 9.6, 8.6 | 3.3, 0.5, 0.8 |
| `race tpch`, CPU s | 81, 62, 74 | 75, 63, 53 |
| The same, seconds | 9.9, 8.3, 9.7 | 11.2, 9.9, 8.2 |
| `race web-log`, CPU s | 151, 141, 152 | 116, 101, 108 |
| The same, seconds | 16.6, 16.6, 15.5 | 15.6, 11.7, 11.9 |
| `small`, median ms, one run; DuckDB's beside it | 15.5; 13.9 | 17.5; 15.7 |

TPC-H's gain is within the noise here. Why seed 1 is so much worse than the other two is not known.

## The new build alone
- `tiles-steady --duration 120 --set log_cache_bytes=16MiB`, one run: 120,000 tiles, none failed, p95 0.22 to 0.24 s, 0.007 store writes each. After each 30 s etcd had 102, 154, 159 and
  161 MiB, and a coordinator 221, 244, 250 and 256. The workers' CPU for a tile rose from 2.3 to 4.4 ms as the table gained files.
- `merge`, 1% of SF10's `lineitem`, three runs in turn with Trino: 0.84 to 1.12 s against 11.3 to 13.3.
- `huge-catalog --parts planning`, 16 million files of metadata alone, one run: `LIMIT 10` 0.57 s cold, `count(*)` 0.10 s, a filter on a column that is no partition 2.2 s, a takeover 0.60 s
  against a small scan's 0.67. With 100 live scans, 78 of which had their tasks, the coordinator took 614 MiB, and accepted a small query in 57 ms against 32 when idle.
- That run accepted a scan of all files in 7.4 s. It held back all reads of data files, and an acceptance samples two footers for its estimates, which is the likely cause.
  The benchmark now times that step without the hold, and has not been run since.
