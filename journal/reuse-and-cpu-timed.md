# Reuse and the second profile, timed together

`30fea0d4` and `b6b9a5a7` ran in turn, three times each, in the release profile on a machine of 32 cores that ran nothing else. Answers were checked.
Its host was busy during the first two rounds: the new build's cores waited 1,159 s and 694 s for it, against 2 s in the third.

| rounds 1, 2 and 3 | `30fea0d4` | `b6b9a5a7` |
|---|---|---|
| `race tpch --runs 1`, s | 12.1, 12.7, 9.6 | 15.7, 12.4, 7.4 |
| Its CPU, s | 78, 77, 72 | 70, 64, 53 |
| `race web-log --runs 1`, s | timed out, 19.7, 14.5 | 20.6, 15.0, 10.0 |
| Its CPU, s | timed out, 152, 142 | 114, 101, 90 |

| `reuse --steps mix,burst --duration 5`; round 1 timed out | rounds 2 and 3 | target |
|---|---|---|
| Bytes scanned, over no reuse | 0.18, 0.18 | 0.33 |
| All nodes' CPU, over no reuse | 0.50, 0.53 | 0.33 |
| p95 of 12,000 tiles in 10 s | 0.62 s, 0.21 s | 0.5 s |

Seven in ten tiles repeat a text, and the table had had 60 appends. In the quiet round, tiles that never repeat had a p95 of 0.24 and 0.22 s without reuse, and 0.77 and 0.24 s with it.
The 0.77 is not explained.
