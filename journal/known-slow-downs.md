# Three known slow-downs, and what the fixes beside them cost

An outside check of `e79e07d1` named three: a broadcast that one worker serves to all, two quadratic loops in the scheduler, and the check of integers' bounds.
Each figure is of release builds on a 32-core machine that ran nothing else, three runs of each build in turn. Every answer was checked.

## The check of bounds
It took Arrow's `min` and `max` of each block: two passes, in scalar code for 64 bits. It is now one pass in vector instructions that asks only whether a value is outside.
A dictionary is still checked again for each block, as that pass is cheap now; remembering it was not tried.

| `race tpch --scale 10`, 3 workers of 4 cores | `e79e07d1` | `28c58d31` |
|---|---|---|
| CPU s | 63.3, 66.2, 59.8 | 58.5, 56.8, 56.8 |
| Seconds | 8.16, 8.48, 7.97 | 7.72, 7.56, 7.48 |

That is 10% less CPU. The newer build also has this release's fixes of wrong answers, so the check was not timed by itself. No other change was meant to gain here.

## The loops
`in_turn` walked all draining and silent workers for each live query in each round, and now walks the shorter of that list and the query's own workers.
`move_to` walked all of a query's attempts though its lane was the same. The first acts only with silent workers, and the second on large scans, so each row shows one of them.

| the simulator's `scheduler_real_s` | `e79e07d1` | `28c58d31` |
|---|---|---|
| 12,000 tiles on 2,500 workers | 5.1, 5.2, 5.9 | 4.9, 5.9, 6.9 |
| The same with 300 frozen | 44.3, 49.0, 45.3 | 6.2, 6.5, 6.4 |
| A scan of 80,000 tasks on 2,500 workers | 10.0, 12.0, 8.7 | 4.9, 4.5, 4.2 |
| Of 320,000 on 10,000 | not run; the outside check had 284 | 35.1, 32.6, 34.7 |

**Four times the size still costs 7.8 times as much**, where the aim is 5. The larger scan was not profiled.

## The broadcast
160 million facts joined to 3 MB, on workers of one slot with links of 50 MB/s, all on 16 cores. A race ran on 14 others, and the host was noisy. [The design](broadcast-relays.md) has its own entry.

| seconds | `e79e07d1` | `080618be` |
|---|---|---|
| 25 workers | 2.0, 2.1, 2.1 | 0.6, 0.6, 0.8 |
| 200 workers | 13.6, 13.9, 13.6 | 0.9, 1.2, 0.9 |
| Their ratio | 6.8, 6.5, 6.4 | 1.50, 2.05, 1.16 |

The join is 15 times as fast on 200 workers, but **the ratio's median is 1.5, where the aim is 1.3**. It has not run on real machines.

## What the fixes and the restructuring cost
On that noisy host, `080618be` took turns with `e79e07d1`, query by query.

| | `e79e07d1` | `080618be` |
|---|---|---|
| `race analysts`, CPU s | 157.4, 181.8, 193.4 | 159.5, 182.4, 194.5 |
| `race web-log`, CPU s | 93.4, 100.4, 89.4 | 95.2, 100.4, 89.0 |
| `tiles`, p95, s | 0.47, 0.29, 0.24 | 0.21, 0.24, 0.24 |
| Its ms a tile, in coordinators and etcd | 6.3, 6.6, 6.2 | 5.6, 6.3, 6.5 |

No total rose by more than 2%. These queries took more CPU in all three rounds, of one run each: `five_minutes` 1.33x, `c02_rare_flag` 1.33x, `landing_pages` 1.30x,
`local_days` 1.13x, `c36_any_word` 1.12x and `text_except` 1.11x. TPC-H's q06 took 1.08x, in nine runs a round. No cause was looked for. A tester had measured 1.1 to 1.4x for
[functions of times](bugs/sql/sql-mended-faults-of-trino-were-copied.md), up to 1.2x for those of [text](invalid-text.md), and 1.5x for a join on an `OR` with arithmetic keys.
