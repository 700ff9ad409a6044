# The release 0.4, timed

Every run behind [performance.md](../docs/performance.md), beside `e79e07d1`, which is *old* here. [The figures of 0.3](figures-of-0.3.md) that were not measured again have an entry of their own.
The quiet machine is a VM of 32 AMD EPYC cores that ran nothing else. No answer of either build was wrong.

## Races
These and all sections down to [the faults](#faults-at-peak-load) are of `cb627222`, built by `make dist`. Only the fix to `Retry-After` came after it. Old is a `release` build, so about [3% of each gain](dist-profile.md) may be the profile's.

    scripts/bench race WORKLOAD --baseline OLD --peers duckdb,chdb,polars --runs 3

Two races ran at once, on 13 cores each. `wide`, the text, the commits, the partial results and the catalog's outage ran on the other six.
The 25 queries of `freight` were written without a look at the engine's code, over tables that no race had used, and nothing was tuned after them.

| each run | seconds | CPU seconds | time; CPU over old | time; CPU over the best peer |
|---|---|---|---|---|
| `freight` | 7.3, 6.7, 7.0 | 57.6, 53.9, 55.8 | 0.82, 0.80, 0.83; 0.83, 0.84, 0.84 | 0.94, 0.83, 0.89; 0.81, 0.75, 0.79 |
| `analysts` | 16.3, 16.2, 16.5 | 140.3, 140.1, 141.4 | 0.80, 0.80, 0.81; 0.80, 0.80, 0.80 | 0.85, 0.87, 0.89; 0.74, 0.75, 0.76 |
| TPC-DS | 16.9, 15.6, 16.3 | 79.0, 72.7, 75.5 | 0.82, 0.75, 0.80; 0.80, 0.76, 0.79 | 0.78, 0.75, 0.78; 0.66, 0.66, 0.66 |
| TPC-H | 6.9, 6.7, 6.8 | 54.3, 51.6, 51.6 | 0.88, 0.84, 0.88; 0.92, 0.86, 0.91 | 0.93, 0.90, 0.96; 0.86, 0.80, 0.84 |
| Web log | 9.5, 9.1, 9.5 | 85.9, 81.7, 84.8 | 0.92, 0.94, 0.96; 0.96, 0.96, 0.96 | 1.21, 1.18, 1.19; 1.07, 1.03, 1.02 |
| `wide`, SF10, five workers of one core | 21.4, 17.8, 14.7 | 104.3, 86.8, 71.0 | 0.96, 1.01, 0.87; 0.97, 1.04, 0.86 | |

| | not answered rightly by a peer | queries over 1.3 times the best peer's CPU | the worst |
|---|---|---|---|
| `freight` | chDB 2 | 4 of 25 | `broker_reach`, `reference_lookup` and `active_customers_by_day` 1.9 |
| `analysts` | chDB 21, Polars 19 | 7 of 46 | `few_nested_rows` 2.2, `histogram_by_group` 1.9, `distinct_in_sets` 1.6 |
| TPC-DS | chDB 12 | 5 of 89 | q54 2.4, q75 2.0, q73 and q69 1.4 |
| TPC-H | chDB 3 | None of 22 | q02 1.1 |
| Web log | None | 6 of 36 | `c05_visitors` 2.4, `c25_many_sums` 1.6, `c13_top_visitors` 1.5 |

That leaves out queries on which the rival takes under 0.1 CPU seconds. Only `few_nested_rows` takes over 1.15 times old's CPU, with 1.21. [The slow-downs of TPC-DS](tuning-on-a-quiet-machine.md) q37, q29, q25 and q16 are gone.

| `race text`, CPU seconds: ours / DuckDB's | two columns | all 11 |
|---|---|---|
| CSV | 1.33/3.36, 1.10/3.39, 0.98/2.99 | 2.42/4.33, 2.41/4.47, 2.40/4.43 |
| Gzipped | 2.47/9.00, 2.32/8.61, 1.97/8.84 | 3.77/11.04, 4.03/10.88, 3.77/12.00 |
| JSON | 3.11/4.87, 3.03/5.28, 3.45/4.81 | 4.98/6.45, 4.22/6.00, 4.25/6.86 |

DuckDB infers the types in each query, which took it about a CPU second on tiny files of this shape. Less that second, we would still take no more than it.
[An earlier race](redesigns-on-a-quiet-machine.md#csv-and-json) was of one file and an earlier reader, and JSON took 1.5 to 1.7 times DuckDB's CPU there. It was not repeated. Old reads no text.

## Dashboards, and the slopes
These had the whole machine, one after another, in three rounds. The two slopes ran at once, on 16 cores each. There was time for only one run of old, after the others.

| | new | old |
|---|---|---|
| `tiles`: p95, s | 0.210, 0.218, 0.206 | 0.220 |
| ms a tile in coordinators; in etcd | 3.80, 3.83, 3.74; 1.51, 1.55, 1.47 | 4.11; 1.48 |
| With viewers and losses: p95, s | 0.216, 0.209, 0.211 | |
| ms a tile in coordinators; in etcd | 4.93, 5.21, 5.14; 2.57, 2.67, 2.63 | |
| `tiles-overload` at ten times: tiles a second kept / at best | 980/1,567, 772/1,323, 850/1,547 | 926/1,550 |
| Refused; failed otherwise | 16,458, 17,874, 17,635; 49,447, 36,629, 48,016 | 24,211; 43,290 |
| Median wait for a refusal, s | 10.0, 10.1, 10.1 | 10.1 |
| At five times: kept / at best | 1,315/1,776, 1,187/1,523, 1,276/1,545 | Cut short |
| Refused; failed otherwise | 11,943, 11,707, 10,277; 8,320, 4,789, 3,148 | |
| `reuse --viewers`: workers' ms a tile, with reuse / without | 11.1/31.6, 11.5/31.9, 11.4/32.5 | |
| p95 of the tiles that never repeat, likewise | 0.31/0.22, 0.33/0.23, 0.27/0.28 | |
| `partials appended`: each of four tiles over its time without reuse | 0.19, 0.12, 0.18, 0.41 | 0.17, 0.18, 0.23, 0.42 |
| `fleet-slope broadcast`: seconds on 200 workers / on 25 | 0.77/0.59, 0.83/0.59, 0.80/0.57 | [Earlier](known-slow-downs.md#the-broadcast): 6.4 to 6.8 times |
| `fleet-slope shuffle`: CPU seconds, likewise | 20.0/14.2, 23.3/14.7, 18.9/14.1 | [Earlier](redesigns-on-a-quiet-machine.md#from-25-workers-to-200): 2.1 times |

- **A flood of tiles is refused after 10 s, by both builds.** [An earlier 0.3](figures-of-0.3.md#overload) refused within about a second, and left at most 883 tiles without an answer. We did not find out whether the engine or the benchmark changed.
- **A tile after an append is no cheaper than old's**, which had 0.77 in `reuse`.
- `reuse --viewers` had reported 0 MB scanned, because viewers are told no figures. It now asks for them as an admin.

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
- **The catalog's failures need the earlier outage.** With `cb627222`, the catalog's outage by itself failed none of 1,017, 1,002 and 1,021 reads. The errors of the first runs were not recorded, so their cause is unknown. Old was not run so.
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

[The simulated day](../docs/autoscaling.md#what-a-day-costs) is of `8595d071` on 150 workers, which took over an hour on a busy machine. 2,500 was not tried. On 100 workers, `cb627222` paid 1.67 times what won, with p95 of 1.50, 1.96 and 1.56 times the fixed fleet's.
From 50 workers to 150, paid over won fell from 1.81 to 1.65. The p95 over a fixed fleet's went from 1.57, 1.67 and 1.75 to 1.86, 2.32 and 1.60.

## Ageing
One run each of `8595d071`, on the development machine at a load of 200 to 700 on 22 cores. [Earlier soaks](soak.md) had workers that gained 2 MiB a minute, and requests that rose by half or more.

| `scripts/bench soak`, minute | 5 | 10 | 15 | 20 | 25 | 30 | 35 | 40 | 45 | 50 | 55 | 60 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Coordinators, MiB | 109, 130 | 154, 201 | 158, 204 | 188, 227 | 205, 235 | 202, 240 | 198, 238 | 200, 244 | 207, 258 | 212, 257 | 212, 255 | 214, 261 |
| Workers, MiB | 44, 41 | 58, 56 | 64, 59 | 66, 68 | 68, 68 | 72, 73 | 72, 75 | 72, 74 | 78, 80 | 80, 83 | 80, 83 | 80, 83 |
| Requests for each statement, to the warehouse and the store | 15.1 | 16.1 | 17.3 | 18.7 | 18.7 | 17.6 | 16.6 | 15.4 | 17.0 | 18.2 | 16.6 | 16.9 |

The machine's load fell during `scripts/bench upkeep`, and a commit's time with it, from 150 ms to 78. So a young table was fed in a second cluster while the old one got its last thousand commits.

| after so many commits | a commit, ms | a tile, ms | metadata, MB | CPU for a commit, ms |
|---|---|---|---|---|
| 400, 600, 800, 1,000 | 82, 57, 75, 75 | 77, 55, 59, 74 | 49, 59, 58, 58 | 78, 68, 86, 87 |
| 19,400, 19,600, 19,800, 20,000 | 83, 73, 76, 78 | 65, 61, 64, 62 | 58, 58, 59, 58 | 140, 125, 124, 135 |

**The nodes' CPU for a commit grew by two thirds.** It had reached that by 12,000 commits, and stayed there. We did not look for the cause.
