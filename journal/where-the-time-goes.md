# Where the time goes on 2,500 workers

## The question
The exchange, speculation and the operators are about to be redesigned. Which of computing, the long tail and waiting
takes the time at the customer's size? One machine cannot say: 2,500 workers do not fit, and they would share its links.

## The answer
**The machines mostly wait, and for each other.** Large queries take 11 to 140 times their limit. Their operators' CPU is near that limit
already, so halving it would gain 2 s of 50 here. First change how workers exchange rows, then the tail, and then the CPU.

## The rig
`e79e07d1` with default settings, on 109 real VMs, one run of each query. 2,500 workers of one slot and 560 MiB share 100 VMs of 4 cores, so the
fleet has the customer's count of workers and **400 cores, not the customer's 20,000**. Four coordinators have 8 cores each, and etcd 3.6.18 three VMs of 4.
Each VM has a stand-in for S3, with a latency of 25 ms and no limit, which serves the tables from its own disk. Traffic between VMs goes through tunnels on their cores.
The tables are 500 copies of the freight tables: 2.5 billion shipments. Caches and reuse were on, and no text was repeated. All 27,465 answers equal DuckDB's. It took 80 core-hours.

*The limit* is the larger of two times. One is DuckDB's CPU for one copy (one thread, best of three, on another and busy machine), times 500, over 400 cores.
The other is the shuffled bytes over 100 links of 3.1 Gbit/s: 1.9 s for the long query. A tile's limit is one listing of its folder, one read and one write to etcd.

## The table
Times are seconds from the submission. *Half, 90%, last* are when that share of a stage's tasks had finished, from the profile, polled every 0.7 s.
The machines' own times are in brackets: when that share of the VMs had run their last attempt of the stage, rebuilds included. The shares of time are from the stage's start to its 90%.
The tasks' come from their metrics, and the VMs' from `/proc/stat`. *Kernel* is what no node and no store used, which is mostly the tunnels.

| | took; limit | half; 90%; last | tasks: computing; waiting for a core; the store; peers; a lost input | VMs: workers; kernel; stolen; idle | sent; written to disk, GB/s | why the last were last |
|---|---|---|---|---|---|---|
| **An aggregate** | **11.3; 0.74** | | | | | |
| Planning | | ends at 3.9 | | | | The first listing and footers of 500 copies |
| Scan, 2,500 tasks | | 6.7; 7.5; 7.7 (6.0; 6.7; 7.5) | 7; 64; 29; 0; 0% | 66; 5; 6; 21% | 0.02; 1.0 | A VM with 22% steal |
| Final aggregate | | ends at 11.3 | | | | One task fetches 0.9 MB from 2,500 holders |
| **A join to 3 MB** | **34.6; 0.25** | | | | | |
| Planning | | ends at 3.3 | | | | |
| Scan and join, 2,500 tasks | | 11.8; 14.2; **34.6** (13.4; 14.2; 34.5) | 1; 0; 0; **85**; 14% | 22; 6; 12; 60% | 0.9; 0.9 | Single fetches of the broadcast that lasted 17 to 31 s, three of them on VMs that were 43 to 76% idle |
| **The long query** | **49.4; 4.3** | | | 36; 23; 10; 30% | 2.2; 1.6 | |
| Scan of invoices, 515 tasks | | 1.4; 2.2; 2.4 (1.4; 1.4; 2.2) | 60; 37; 3; 0; 0% | 22; 6; 5; 69% | 0.01; 3.5 | Busy VMs, one with 23% steal |
| Scan of shipments, 2,497 | | 5.3; 6.1; 8.3 (5.3; 6.8; 29.3) | 10; 65; 26; 0; 0% | 72; 11; 5; 10% | 0.5; 5.4 | Rebuilds after false suspicions, until 29 s |
| Join, 1,761 | | 25.5; 38.1; 41.1 (38.1; 39.6; 41.1) | 6; 31; 0; **59**; 3% | 37; 26; 11; 24% | 1.8; 1.2 | VMs with 15 to 35% steal |
| Aggregate, 1,471 | | 43.3; 44.8; 45.4 (44.1; 44.8; 44.8) | 17; 29; 0; 26; 29% | 31; 22; 7; 38% | 3.9; 1.1 | No tail |
| Window, 1,222 | | 47.9; 49.3; 49.3 (48.7 for all) | 25; 24; 0; 42; 9% | 25; 19; 6; 48% | 4.3; 1.6 | No tail |

The long query took 56.2 s in its first run, and 52.5 s under `brief`, with the same shares within a few points. Only the join's tail grew under churn, from 3.0 to 4.8 s:
an attempt of 14.7 s on a VM with 23% steal, where the mean is 5.2. No VM spent 1% of its time waiting for its disk.

| single requests, s | limit | calm: typical; slowest 1% | under `brief` | where a typical one's time goes, calm |
|---|---|---|---|---|
| Tiles, 30 a second | about 0.06 | 0.17; 0.45 | 0.17; 0.36 | 110 ms before it is accepted, 5 computing, 7 on the store, 11 between stages, and about 40 for its page |
| Ad hoc queries, one a second, on 4 copies | about 0.07 | 1.0; 3.3 | 0.84; 1.7 | Of nine under `brief`: 353 ms between stages, 187 computing, 159 planning, 83 on the store |
| 12,000 tiles in 10 s | about 0.06 | 0.35; 0.84 | **7.2; 8.2** | 158 ms before it is accepted, 3 computing, 18 between stages, and the rest for its page |

The first two rows leave out the burst's seconds. Workers' VMs were 83% idle throughout.

## What it says to do
1. **The long query's join is 33 of its 49 s, and its tasks compute for 6% of their time.** At most 271 of them ran at once, and each read from 3,000 outputs. The workers' processes used
   4.3 times the CPU that the tasks counted over the whole query (7,100 s against 1,640), and the kernel another 4,500 s. That is the price of pairs. It comes first.
2. **A stage with one reader has that price too:** 3.6 s of the aggregate's 11.3 go to fetching 2,500 outputs of 400 bytes. Small outputs could come with the report of their task.
3. **The broadcast's tail is longer than its body.** 90% had it after 10 s, at the 0.9 GB/s that its source could send. The other 20 s were a few slow fetches that nothing raced.
   Spreading it through peers mends the first part, and only judging a fetch by its rate mends the second.
4. **The slow burst is the front door's, and not the churn's.** Its queries were accepted in 0.4 s and ended 30 ms later. The 7 s passed while the stable coordinator served their pages:
   its open files rose from 6,000 to 13,600. The hosts took 37% of that VM's time and 13 to 44% of etcd's, against 5% and at most 24% in the calm burst. Nothing was refused.
   So the path of a forwarded tile's page has no slack for a slow etcd. That it reads through etcd is a guess.
5. **Two thirds of a tile's time pass before it is accepted**, which fits a listing of its folder and a write to etcd. Iceberg tables were not tried.
6. Planning a first query on 500 copies takes 2.6 to 3.9 s, and 0.7 to 1.2 s once their footers are known.
