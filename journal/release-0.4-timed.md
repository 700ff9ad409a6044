# The release 0.4, timed

Every run behind [performance.md](../docs/performance.md), beside `e79e07d1`, which is *old* here. [The figures of 0.3](figures-of-0.3.md) that were not measured again have an entry of their own.
The quiet machine is a VM of 32 AMD EPYC cores that ran nothing else. No answer of either build was wrong.

## Faults at peak load
These are `release` builds of `8595d071` and of old, in turn, on the quiet machine. The rig and the load are an outside check's, and [performance.md](../docs/performance.md#faults-at-peak-load) describes them.
Four rigs ran at once, on six cores each, and the real day on the other eight. Their files were in memory, so etcd's syncs cost nothing. The seeds were 101 to 103.
The clients' records, with about 11,000 answers in each run of each build, broke no promise.

| | new | old |
|---|---|---|
| Ad hoc mean, s: calm | 0.62, 0.80, 0.69 | 1.16, 0.79, 0.46 |
| One worker of five is gone | 0.92, 0.40, 0.45 | 1.32, 0.70, 0.36 |
| It has a link of 50 Mbit/s | 0.61, 1.31, 0.54 | 8.44, 8.91, 9.60 |
| It has 30% of its CPU | 0.54, 1.18, 0.71 | 5.09, 4.96, 4.27 |
| It loses 10% of its packets | 1.18, 1.39, 0.85 | 3.13, 2.98, 4.32 |
| Reads that failed; that were given up after 120 s: etcd away for 60 s | 0, 0, 0; 16, 21, 13 | 345, 322, 320; 13, 5, 6 |
| The catalog, 30 s later | **36, 12, 10**; 17, 31, 18 | 6, 1, 8; 19, 8, 8 |
| The store, with cold workers | 0, 0, 0; 1, 2, 3 | 296, 250, 310; 9, 1, 15 |
| After the store's outage: dashboards' backlog; ad hoc queries', s | 13, 14, 8; 55, 68, 54 | 8, 8, 5; 50, 47, 42 |
| Queries refused then | 4, 0, 10 | 52, 3, 293 |
| Their longest `Retry-After`, s | **601**, none, **338** | 601, 601, 601 |
| Dashboards' p95 while a stable coordinator has lost etcd / calm, s | 0.138/0.147, 0.143/0.162, 0.142/0.167 | 5.16/0.163, 5.47/0.150, 5.16/0.150 |
| Ad hoc queries finished a second, at five times the load / at capacity | 3.6/6.4, 5.2/6.0, 5.2/5.7 | 2.5/5.5, 2.4/4.9, 5.0/6.9 |
| At ten times | 2.4/6.1, 2.0/5.5, 3.8/6.0 | 1.4/5.0, 1.2/5.5, 2.4/5.9 |
| Share refused; with nothing after 36 s, at five times | 27, 25, 22%; 49, 45, 45% | 14, 13, 14%; 66, 63, 59% |
| At ten times | 37, 38, 38%; 56, 56, 50% | 19, 18, 19%; 76, 79, 75% |
| p95 of the wait for a refusal, s: at five times; at ten | 0.03, 0.02, 0.03; 0.04, 0.05, 0.03 | 0.06, 0.05, 0.03; 0.22, 0.26, 0.09 |

- **The slow worker's yardstick is noisy.** In two runs of three, a fleet without the worker was faster than the calm one. Over the three runs together, link, CPU and loss cost 1.4, 1.4 and 1.9 times the worker being gone. With old they cost 11, 6.0 and 4.4.
- **`Retry-After` was still minutes**, for far fewer queries. `9f396fea` then bounded it by how long the slowdown has lasted. That was not timed on real processes.
- In a flood the workers were only 55 to 72% busy, against 89% at capacity. Coordinators and clients share their cores. For each second of the workers' CPU, new kept 0.75 to 1.14 at five times and 0.59 to 0.94 at ten.
  The wait for a refusal counts only queries that got one, which is why old meets that target too.

| seconds on a hot key / on even keys; the better of two tries | new | old |
|---|---|---|
| Two distinct counts | 2.54/2.72, 2.51/2.29, 2.57/1.93 | No answer in 40 s, in each run / 2.75, 2.86, 2.54 |
| A share of the total | 0.81/0.53, 0.69/0.51, 0.71/0.51 | 2.19/0.57, 2.12/0.59, 2.15/0.58 |
| A running sum | 3.38/0.97, 3.24/0.81, 3.34/0.71 | 3.24/1.12, 3.36/0.86, 4.12/0.95 |
| `lag` | 3.58/0.89, 3.21/1.05, 3.19/0.78 | 3.18/0.91, 3.21/0.75, 2.98/0.81 |
| `rank` | 2.77/0.56, 2.86/0.68, 2.91/0.69 | 3.45/0.67, 2.94/0.57, 3.43/0.71 |

**Ordered windows over a hot key have gained nothing** on this table. We did not look for why [their plan for skew](skew.md#windows-and-distinct-counts) does not help here.

## The day
On real processes, by `scripts/bench day --parts real --cores 7 --hour-seconds 50`, one fleet in each run, with the same 909 arrivals in all. Old had `--no-prediction --hold-seconds 600 --shrink-percent 5`. None was refused or failed.

| | core-seconds paid | won | p95: dashboards; ad hoc; long |
|---|---|---|---|
| New, following the load | 1,721, 1,699 | 581, 588 | 0.04, 0.04; **3.03, 2.98**; 15.0, 15.2 |
| Its prediction | 1,742 | 536 | 0.08; 1.09; 11.3 |
| Old, following the load | 1,987, 1,984 | 665, 594 | 0.05, 0.04; 0.80, 0.68; 14.0, 11.3 |
| New, fixed | 2,165 | 621 | 0.05; 0.41; 12.0 |
| Its prediction | 2,257 | 536 | 0.07; 0.47; 8.05 |
| Old, fixed | 2,171 | 647 | 0.05; 0.63; 13.4 |

New pays 14% less than old, and its ad hoc p95 is four times old's. Old hardly shrinks in so short a day, so its queries seldom wait for a machine.

[The simulated day](../docs/autoscaling.md#what-a-day-costs) is of `8595d071` on 150 workers, which took over an hour on a busy machine. 2,500 would take days.
From 50 workers to 150, paid over won fell from 1.81 to 1.65. The p95 over a fixed fleet's went from 1.57, 1.67 and 1.75 to 1.86, 2.32 and 1.60.

## Ageing
One run each of `8595d071`, on the development machine at a load of 200 to 700 on 22 cores. [Earlier soaks](soak.md) had workers that gained 2 MiB a minute, and requests that rose by half or more.

| `scripts/bench soak`, minute | 5 | 10 | 15 | 20 | 25 | 30 | 35 | 40 | 45 | 50 | 55 | 60 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Coordinators, MiB | 109, 130 | 154, 201 | 158, 204 | 188, 227 | 205, 235 | 202, 240 | 198, 238 | 200, 244 | 207, 258 | 212, 257 | 212, 255 | 214, 261 |
| Workers, MiB | 44, 41 | 58, 56 | 64, 59 | 66, 68 | 68, 68 | 72, 73 | 72, 75 | 72, 74 | 78, 80 | 80, 83 | 80, 83 | 80, 83 |
| Requests for each statement, to the warehouse and the store | 15.1 | 16.1 | 17.3 | 18.7 | 18.7 | 17.6 | 16.6 | 15.4 | 17.0 | 18.2 | 16.6 | 16.9 |
