# The standard rig, build by build

[speed-until-0.2.md](speed-until-0.2.md#cold-on-real-machines) has the figures of version 0.2. These came before, and say where the time went.

With no engine, the store gives 3.26 GB/s at best. Holdfast is commit `b8d1749`, with default settings but for the caches. Every answer equalled DuckDB's.

A figure is the median of three runs, with the best and the worst. The engines ran on the same VMs within 90 minutes, but not in turn.

| | floor | Holdfast | `81ccc44` | Trino 476, streaming |
|---|---|---|---|---|
| The 22 queries, seconds | 50.7 | **115** (114 to 115) | 177 (176 to 193) | 223 (204 to 230) |
| Over the floor | | 2.27x | 3.49x | 4.39x |
| Tasks' CPU seconds; GB from the store | 165 GB | 878; 197 | 1,107; 191 | |
| The wide query, seconds | | **44** (44 to 47) | 101 (99 to 104) | |
| Its tasks' CPU seconds | | 1,485 | 3,844 | |
| The wide query with 2 GiB a worker, not 14 | | 49 (48 to 49) | | |

| seconds | q1 | q2 | q3 | q4 | q5 | q6 | q7 | q8 | q9 | q10 | q11 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Floor | 1.6 | 0.4 | 3.0 | 2.0 | 3.7 | 1.5 | 3.9 | 4.7 | 5.0 | 3.2 | 0.4 |
| Holdfast | 2.9 | 2.6 | 6.6 | 4.7 | 7.0 | 2.4 | 6.4 | 7.6 | 9.8 | 5.9 | 1.7 |
| `81ccc44` | 3.9 | 4.1 | 8.7 | 5.7 | 9.0 | 3.3 | 11.0 | 11.7 | 13.8 | 12.2 | 1.8 |
| Trino | 5.2 | 4.4 | 9.9 | 6.7 | 11.8 | 4.7 | 9.7 | 11.2 | 19.1 | 12.0 | 3.7 |

| seconds | q12 | q13 | q14 | q15 | q16 | q17 | q18 | q19 | q20 | q21 | q22 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Floor | 2.3 | 1.5 | 2.4 | 2.3 | 0.3 | 2.1 | 2.2 | 2.4 | 2.8 | 2.9 | 0.4 |
| Holdfast | 4.3 | 3.1 | 3.9 | 4.0 | 2.2 | 5.6 | 7.7 | 4.0 | 5.4 | 14.3 | 2.3 |
| `81ccc44` | 6.0 | 4.7 | 5.5 | 5.2 | 18.0 | 7.6 | 11.4 | 5.1 | 7.7 | 22.1 | 3.5 |
| Trino | 9.0 | 6.0 | 6.8 | 12.4 | 3.2 | 12.8 | 17.4 | 9.4 | 10.2 | 28.9 | 3.1 |

| target | figure | verdict |
|---|---|---|
| Within 1.3x of the floor | 2.27x | **missed** |
| Twice as fast as Trino | 1.94x; 1.77x against its best run | **missed** |
| No query slower than Trino's | The nearest is q22, at 2.3 s against 3.1 | met |
| A cloud's latency costs at most a fifth | 1.18x: 136 s, one run, through a proxy on each worker's cores | met |
| Warm, half of `81ccc44`'s time | 0.82x: 42 s against 51, a second pass, one run each. Most of that is q16, and q13 took 2.5 s against 1.1. | **missed** |
| The wide query: half the CPU, and 1.25x with 2 GiB | 0.39x, and 1.11x | met |
| One link in eight at half speed costs at most 1.1x beyond the missing capacity | 1.01x (`81ccc44`: 1.49x). q6 and q14 on capped links, one run each. Slow cores were not measured. | met for links |
| A stalled read costs under a second | With one read in 100 stopping half way, q6, q14 and q19 each took 0.4 to 0.5 s longer. `81ccc44` took 57 s for the three, against our 13. One run each. | met |

**Why the floor is missed.** It counts each column once, at the rate for ranges of 32 MiB. But q2, q11, q17, q18 and q21 scan a table more than once, which is most of the
32 GB beyond the floor's. And the files allow ranges of only a few MB, for which this store gives 2.4 GB/s: at that rate 197 GB take 82 s. That does not explain it all. The other 33 s
are the ends of scans, scans of a single row group, and joins during which no link is busy ([journal](fetching.md#what-is-left)).

A later commit, `c8f229e`, took 114 s in one run. On one VM of 8 cores, the small query's p95 was 38 ms against `81ccc44`'s 39, and the burst's 0.20 s against 0.25.

**With read-ahead** (`c447983`), on 6 workers and 6 store machines at SF37, which is as much data for each machine. One run each, against `888031c` on the same VMs
([journal](read-ahead.md)). Every answer equalled DuckDB's.

| | floor | with read-ahead | `888031c` |
|---|---|---|---|
| Cold, seconds | 46.3 | **78.1**, or 1.69x | 93.0, or 2.01x |
| GB from the store | 60 | 62.6 | 71.8 |
| Warm, the second pass | | 17.8 | 21.1 |

**`cde2369`**, with read-ahead and our own decoding, took 96 s on other VMs, whose store gave 3.06 GB/s. It read 174 GB where 165 are needed, so
repeated scans are no longer the cause. What is left is the same in every query: a lone scan, such as q6, takes 1.65 times its floor. The
requests averaged 3.5 MB, and for ranges of 2 MiB that store gave 2.58 GB/s, at which 174 GB take 68 s. Larger requests and a larger window gained nothing, and we do not know why.
