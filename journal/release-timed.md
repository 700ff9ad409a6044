# Version 0.3 against its targets, on one machine

`30fea0d4` and the new build took turns for three rounds, in the release profile, on a machine of 32 cores that ran nothing else. Every answer was checked, and none was wrong.
Commands are those of `scripts/bench`. A cell lists the rounds in order.

## Outages, appends and shuffles
The new build is `099dc389`. The two outages ran side by side on eight cores each, and `shuffle-churn` and then `commits` on the other sixteen.
The host had other tenants. It kept the cores waiting for 2,283 s in the new build's first round, for 1,012 s in the old build's second, and for under 20 s in each of the rest.

| | `30fea0d4` | `099dc389` | target |
|---|---|---|---|
| `shuffle-churn`, seeds 1 to 3, calm, s | 25.3, 24.5, 23.4 | 19.5, 19.7, 20.3 | |
| Under `large-fleet`, s | 65.8, 69.6, 38.7 | 24.6, 23.2, 24.0 | |
| Over the ideal | 2.25, 2.43, 1.47 | 1.14, 1.07, 1.11 | 1.03 |
| The longest standstill, s | 9.9, 14.2, 6.6 | 0.8, 0.5, 0.5 | 1.5 |
| `tiles-outage quorum --after 20`, tiles that failed, of about 8,480 | 884, timed out, 2,041 | 0, 0, 0 | 0 |
| Seconds from the repair to the usual waits | 86, timed out, 104 | 14.8, 15.6, 10.5 | 10 beyond the backlog's work |
| `tiles-outage workers --outage 45 --after 20`, tiles that failed | 0, timed out, 0 | 0, 0, 0 | 0 |
| Seconds from the repair to the usual waits | 45, timed out, 36 | 9.9, 8.5, 8.3 | the same |
| `tiles-outage zone --rate 1200 --after 5 --protocols trino --worker-cores 2 --patience 40`, tiles that failed from the fault on, of about 12,000 | 0, 0, 0 | 1,658, 0, 0 | 0 |
| The p95 of those that met no vanished coordinator, s | 25.5, 22.7, 24.3 | infinite, 0.29, 0.33 | 2 |
| The p95 of all, whose clients wait 30 s for a silent coordinator, s | 33.6, 33.1, 33.0 | infinite, 31.5, 31.6 | |
| `tiles --clients 256 --duration 6 --patience 15 --appends 2`, tiles a second | 585, 594, 577 | 660, 2,092, 2,138 | |
| With `--appends 400` | 125, 82, 141 | 234, 224, 207 | |
| The second over the first | 0.21, 0.14, 0.24 | 0.35, 0.11, 0.10 | 0.7 |
| `commits`, commits a second by 20 writers | 2.0, 1.6, 1.9 | timed out three times | 20 |

- The times after a repair include the backlog's work, which was not measured apart.
- In the starved round the cluster had just borne 660 tiles a second, so the zone's 1,200 were an overload. Another 277 tiles gave up that were due before the fault.
- After 400 appends a tile makes 4.2 calls to etcd instead of 0.4, and costs the coordinators 12 ms instead of 4. The old build's coordinators took 83 to 104 ms.
- `merge` changes 1% of SF10's `lineitem`, three times in turn with Trino. It took 0.64 s (0.63 to 0.69) against 9.70 (7.75 to 11.17), and the compaction 4.98 s (4.84 to 5.31)
  against 14.52 (13.61 to 15.85). Together that is 0.23 of Trino's time, and the target is 0.5.
- `huge-catalog --parts planning` fell in the starved round, and timed out within its first run. A cold coordinator accepted a scan of 16 million files in 0.51 s, so the earlier 7.4 s
  came from the benchmark. `LIMIT 10` took 1.09 s, `count(*)` 0.19 s, the filter 13.5 s and the takeover 0.11 s.
- `huge-catalog --parts small-files` timed out too. The limits were 170 s for `commits`, 270 s for the planning, 100 s for the small files and 200 s for an outage, all with their set-up.

## The mix under churn
The new build is `cb4ded69`. Rounds 1 to 3 had those seeds. Each run had 530 queries, with the caches and reuse off, and all of them completed.

    scripts/bench mix --seeds N --profiles calm,harsh --workers 20 --worker-cores 1 --scale 3 --rounds 0 --rate 5.3 --duration 100 --warm-seconds 0 --grace 120 --scratch /dev/shm

| | `30fea0d4`, calm | `harsh` | `cb4ded69`, calm | `harsh` |
|---|---|---|---|---|
| Long, p95, s | 49.2, 35.7, 16.4 | 45.7, 33.6, 16.0 | 8.4, 27.2, 14.5 | 23.8, 26.5, 16.4 |
| The same over all seeds | 42.2 | 36.1 | 25.0 | 23.8 |
| Ad hoc, p95, s | 7.22, 2.42, 2.42 | 4.10, 2.29, 2.32 | 1.86, 2.32, 1.57 | 2.30, 2.44, 1.89 |
| The same over all seeds | 5.32 | 3.37 | 1.89 | 2.16 |
| Dashboard, p95, s | 0.67, 0.36, 0.37 | 0.60, 0.37, 0.37 | 0.38, 0.36, 0.35 | 0.38, 0.35, 0.35 |
| The fleet's busy share | 0.91, 0.88, 0.86 | 0.89, 0.88, 0.77 | 0.69, 0.84, 0.69 | 0.72, 0.74, 0.69 |
| CPU s a query | 4.37, 3.41, 3.55 | 3.81, 3.41, 3.20 | 2.80, 3.27, 2.84 | 2.94, 2.90, 2.93 |
| Network MB a query | 260, 266, 268 | 282, 273, 272 | 264, 262, 265 | 266, 268, 269 |
| Store reads a query | 88, 90, 93 | 105, 101, 104 | 98, 97, 99 | 105, 108, 108 |
| Store writes a query | 3.0, 2.4, 2.4 | 4.1, 2.6, 2.4 | 1.0, 0.9, 0.9 | 1.3, 1.1, 1.2 |
| Cents for 1,000 queries | 8.5, 7.4, 7.6 | 9.2, 8.1, 8.0 | 6.7, 6.8, 6.7 | 7.5, 7.5, 7.6 |

Under `harsh`, the long queries' p95 over all seeds fell from 36.1 to 23.8 s. Four things limit what that shows.
- The host kept the old build's cores waiting for 632 s in its first round, and for at most 22 s in any other. That round alone sets the old build's 36.1 s. In the other two, the new build took 0.79 and 1.02 of the old one's time.
- The new build's long p95 was 2.83, 0.97 and 1.13 times that of its calm run. The 0.96 over all seeds hides the first, in which two workers and a coordinator vanished. Its cause is not known.
- The fleet was busier than the 60% that the rate was meant to give, so the old build's times include much queueing.
- A run has 16 long queries, so its p95 is its slowest.

### Seed 1
We played its arrivals and faults again on `71aa7ecf`, at scale 0.02, so that little but waiting was left. The machine was overloaded. All 530 answers were right, and no long query took over 10 s.

A coordinator vanishes at 3.35 s. Seven short queries that were sent within the next 2.7 s took 8.2 to 9.3 s: the benchmark's client waits 8 s for a silent coordinator before it tries another.
The seed's first long query comes at 3.4 s, and picks its coordinator at random. It was spared this time. If it is not, it starts 8 s late, beside two others, and just before a worker vanishes at 14.8 s.
That would be 8 of the 15 s by which the slowest long query was later than calm. The calm run was also the fastest of the three, at 8.4 s against 14.5 and 27.2.
We found no fault in the engine, and **this is not proved**: the profiles of that run were not kept.

## Reuse, many files, commits and a long `MERGE`
These are of `cb4ded69` alone. The planning had all 32 cores. The rest ran side by side, on six to ten cores each.

| | figure | target |
|---|---|---|
| `huge-catalog --parts planning`, 16 million files of metadata alone: a scan of all is accepted, cold, s | 0.45, 0.27 | 0.5 |
| `LIMIT 10`; `count(*)`, s | 0.60, 0.60, 0.70; 0.21, 0.19, 0.24 | 1 |
| A filter on a column that is no partition, s | 2.60, 2.60, 2.43 | 3 |
| The takeover of a scan of all files; of one day's, s | 0.82, 0.71; 0.73, 0.64 | alike |
| The coordinator's peak with 100 live scans, of which 90 and 99 had their tasks, MiB | 633, 639 | 1,024 |
| A small query is accepted beside them; when idle, ms | 49, 53; 37, 27 | alike |
| `--parts losses --worker-cores 1`, a million real files with deletes, through two losses of the owner and half of the workers | right in both runs, in 62 MiB | right |
| `--parts folder --worker-cores 1`, a million files on a shared disk, one run | accepted in 62 s, scanned in 33 s, 784 MiB | right |
| `merge --percent 100 --cases harsh --worker-cores 1`, calm; `harsh`, s | 17.1, 16.5; 18.0, 18.6, which is 1.09x | 1.2x |
| `commits --runs 3`, after 2,000 commits and upkeep, over a new table: a commit; a cold read | 1.63; 1.21 | 1.5 |
| The same before the upkeep | 1.20; 1.71 | |
| `reuse --customers 100 --duration 6`, one run: bytes; CPU, over no reuse | 0.18; 0.56 | 0.33 |
| Tiles that never repeat: median time; CPU, over no reuse | 1.03; 1.20 | 1.03 in time |
| A tile over 8 million rows that have gained 1%, over no reuse | 0.77 | 0.1 |
| The saved bytes that are left after churn | 87% | 80% |

- The planning's limit of 200 s ended its third run. `--parts small-files` again outlasted 100 s, probably while it uploaded its 12,000 files, so it has no figure. The rate of 20 writers was cut from the output that was kept.
- Each `MERGE` under `harsh` met one fault. The first runs, which are not counted, took 20.1 s calm and 19.0 s with two faults.
- After the upkeep a commit took 1.11 s (0.76 to 1.19) against 0.68 (0.59 to 0.69). Before it, one took 1.13 against 0.94, so the two new tables differed more than the old one did.
  A cold read then took 0.30 s against 0.25.
- `reuse --steps large` used to time the tile with reuse first after an append, so it alone paid for the new snapshot. Each now follows an append of its own. They took 0.24 and 0.31 s.
- The saved CPU after churn came out at 127%, which shows the noise of one short run.

## The races and tiles of `95387192`
Three more rounds are in [the figures of 0.3](figures-of-0.3.md#time-and-cpu-on-one-machine). The host kept the new build's cores waiting for 167 s in the first, and for at most 9 s in the others.
On a busy machine, TPC-H's CPU had seemed to be 0.54 to 0.60 of the peers'. On the quiet one it is 0.80 to 0.86 of each query's best peer's.

## Small files, and the tiles of the last build
`95387192` and `d41b9d88` took turns for three rounds, and the host kept the cores waiting for 2 s at most. Only the latter read the small files, twice in each round.

| | `95387192` | `d41b9d88` |
|---|---|---|
| `tiles --patience 20`, p95, s | 0.22, 0.21, 0.20 | 0.22, 0.23, 0.22 |
| CPU in coordinators and etcd, ms a tile | 5.9, 5.7, 5.5 | 5.8, 5.6, 5.5 |
| `huge-catalog --parts small-files --runs 2`: 10,000 files and 2,020 of deletes, cold, s | not run | 26.5 to 28.0 |
| Its tasks; its requests for each file | | 3; 1.10 |

The small files miss their target, which is 1.5 times what the store's latency needs, by far. The query groups by the partition, and [such a plan has too few tasks](bugs/tables-key-ranges-of-small-files.md).
The cache of archived logs was not timed by itself. In the recorded check, the median acknowledgement of an old query took 38 to 74 ms without it and 6 to 11 ms with it, in runs that were not taken in turn.

## The fixes to 0.3
`1d57b956` was timed in turn with 0.3.0 on a quiet machine of 32 cores, three runs each. Only the commits differ by more than the runs do: about 7% fewer.

| `scripts/bench` | 0.3.0 | `1d57b956` |
|---|---|---|
| `small`: median, in ms | 22.2, 15.6, 15.6 | 21.9, 16.6, 17.8 |
| `tpch --scale 1`: a warm pass, in s | 1.08, 0.81, 0.79 | 0.78, 0.87, 0.85 |
| `commits --seconds 10 --commits 0`: commits a second | 9.7, 10.2, 9.4 | 8.6, 9.0, 9.3 |
| `hit --scale 1.5 --rounds 3 --faults kill`: with a worker killed, in s, on the earlier `74b790ea` | 11.5, 11.4, 12.6 | 11.7, 11.6, 10.9 |
