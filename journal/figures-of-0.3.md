# The figures of 0.3

These stood in the manual until 0.4, whose [own figures](release-0.4-timed.md) replaced them. Most were not measured again, so take every miss to hold still.

| build | what it is |
|---|---|
| `95387192` | The last build of 0.3 that was timed on one machine |
| `cb4ded69` | A build of 0.3 shortly before it, without some fixes to recovery and to the coordinator |
| `099dc389` | A late build of 0.3, without the fixes that [the largest query](largest-query.md) led to |
| `bb02d9df` | A build of 0.3 before it, without some further changes to recovery |
| 0.2 | The release before, `30fea0d4` |

*One machine* is a VM of 32 cores, on which each node is a process. Builds took turns, a cell lists every run, and every answer was checked. Reuse was off outside its own section.

## The mix under churn
This is the main job: the p95 of the worst class of query, when dashboards, ad hoc and long queries share a fleet that is being reclaimed. Under `harsh`, a tenth of the nodes go every 30 s.
It is cold, the store answers in 25 ms, a table gains a file every 5 s, and both builds get the same arrivals.

    scripts/bench mix --seeds N --profiles calm,harsh --workers 20 --worker-cores 1 --scale 3 --rounds 0 --rate 5.3 \
        --duration 100 --warm-seconds 0 --grace 120 --scratch /dev/shm

One machine, seeds 1 to 3. Each run had 530 queries, and all completed. Only 16 are long, so their p95 is their slowest.

| p95, seconds | 0.2, calm | 0.2, `harsh` | `cb4ded69`, calm | `cb4ded69`, `harsh` | target |
|---|---|---|---|---|---|
| Long | 49.2, 35.7, 16.4 | 45.7, 33.6, 16.0 | 8.4, 27.2, 14.5 | **23.8, 26.5, 16.4** | Half of 0.2's: **missed** |
| Ad hoc | 7.22, 2.42, 2.42 | 4.10, 2.29, 2.32 | 1.86, 2.32, 1.57 | 2.30, 2.44, 1.89 | |
| Dashboard | 0.67, 0.36, 0.37 | 0.60, 0.37, 0.37 | 0.38, 0.36, 0.35 | 0.38, 0.35, 0.35 | |
| The worst class over calm | | 0.93x, 1.03x, 1.00x | | **2.83x, 1.05x, 1.20x** | 1.10x: **missed** |
| The fleet's busy share | 91%, 88%, 86% | 89%, 88%, 77% | 69%, 84%, 69% | 72%, 74%, 69% | |
| Cents for 1,000 queries | 8.5, 7.4, 7.6 | 9.2, 8.1, 8.0 | 6.7, 6.8, 6.7 | 7.5, 7.5, 7.6 | |

- In seed 1, two workers and a coordinator vanished. A long query came just after that coordinator had gone, and such a one can wait 8 s for the client's timeout. That [may explain a part](release-timed.md#seed-1) of the 2.83x.
- The host starved 0.2 during seed 1. The fleet was also busier than the 60% that was meant, so 0.2's times include much queueing.

[Smaller runs](the-number.md#the-runs) of `cb4ded69`, with six workers on a busy machine, gave 1.36x and 1.30x under `harsh`, and 1.38x and 1.14x under `brief`. With reuse, the long p95 under `harsh` fell from 11.3 to 4.3 s,
though those queries have only two texts. Fault-tolerant Trino 476 completed 24 of 400 queries there. Its JVMs had one core each and were barely warm, so we give no ratio.

## Time and CPU on one machine
`scripts/bench race WORKLOAD --runs 1 --peers PEERS --baseline OLD`: three workers of 4 cores, cold, on local files. These are three rounds of `95387192`, with two races side by side on separate cores.
The best peer is chosen for each query. **The targets beside the peers are missed**, but for the time of `unseen`, which raced DuckDB alone.

| | `tpch` at SF10; DuckDB and Polars | `web-log`; DuckDB and chDB | `unseen`, never tuned to; DuckDB |
|---|---|---|---|
| Seconds | 11.1, 8.4, 8.3 | 13.3, 10.8, 10.4 | 5.1, 4.9, 4.9 |
| CPU seconds | 70, 59, 60 | 112, 92, 89 | 41, 39, 40 |
| Time over 0.2's | 0.80, 0.80, 0.81 | 0.74, 0.73, 0.73 | 0.93, 0.94, 0.87 |
| CPU over 0.2's | 0.74, 0.74, 0.77 | 0.71, 0.69, 0.69 | 0.84, 0.84, 0.82 |
| Time over the best peer's | 0.99, 1.05, 1.04 | 1.21, 1.35, 1.30 | 0.49, 0.50, 0.49 |
| CPU over the best peer's | 0.80, 0.86, 0.85 | 1.05, 1.11, 1.06 | 0.53, 0.53, 0.54 |
| The targets for those two | 0.6; 0.5 | 0.8; 0.7 | 0.6; 0.5 |
| The worst query by CPU, whose target is 1.5 | 1.1, 1.4, 1.3 | 2.8, 2.3, 1.8 | 2.3, 2.0, 2.0 |

Queries that are new to the engine [can fare far worse](#speed-that-only-earlier-builds-showed).

## Dashboards
A *tile* is one small query of a dashboard. `scripts/bench tiles --patience 20` sends 12,000 in 10 s from one account, by Trino's protocol, on one machine.
The store answers in 25 ms and the catalog in 50, and the table gets a commit every 3 s.

| | 0.2 | `95387192` | target |
|---|---|---|---|
| p95, seconds | 9.6, 9.7, 9.1 | **0.23, 0.22, 0.21** | 0.5: met |
| CPU in coordinators and etcd, ms a tile | 16.0, 15.9, 14.5 | 6.5, 5.7, 5.7 | 3: **missed** |

**A table of many small files is far slower**, so [turn on `auto_upkeep`](../docs/upkeep.md#automatic-upkeep). Each file costs each tile time, so without compaction a steady load of tiles
[slows until the workers are overloaded](tiles-limits.md#half-an-hour-of-tiles).

## Overload
`scripts/bench tiles-overload --duration 6 --patience 15`, on one machine: etcd has one core, and each build gets ten times its own best rate of tiles.

| | 0.2, in earlier runs | `95387192` | target |
|---|---|---|---|
| Share of the best rate that is kept | 3%, 4%, 5% | 66%, 73%, 112% | 90%: **missed in two runs** |
| Median wait for a refusal, seconds | 10 | 1.1, 1.0, 0.15 | |
| Tiles that failed without a refusal | 7,972, 7,861, 7,975 | 267, 883, 0 | |

## Reuse
`scripts/bench reuse --customers 100 --duration 6`, one run, of dashboards that are refreshed over a growing table. Each figure is over the same without reuse.

| | `cb4ded69` | target |
|---|---|---|
| Bytes scanned | 0.18 | 0.33: met |
| CPU | 0.56 | 0.33: **missed** |
| Tiles that never repeat: median time; CPU | 1.03; 1.20 | 1.03 in time: met |
| The time of a tile over 8 million rows that have gained 1% | 0.77 | 0.1: **missed** |

## Writing
| `scripts/bench` | build | | target |
|---|---|---|---|
| `commits --commits 0 --seconds 10`: commits a second, by 20 writers to one table of the warehouse | `95387192` | 9.9, 11.1, 8.6, where 0.2 made about 2 | 20: **missed** |
| `commits --runs 3`: a commit after 2,000 others and upkeep, over one to a new table | `cb4ded69` | 1.63x | 1.5x: **missed** |
| A cold read of that table, likewise | `cb4ded69` | 1.21x | 1.5x: met |
| `merge --percent 100 --cases harsh --worker-cores 1`: seconds when calm; under `harsh`, with one fault in each run | `cb4ded69` | 17.1, 16.5; 18.0, 18.6, which is 1.09x | 1.2x: met |

## A table of 16 million files
`scripts/bench huge-catalog --parts planning`. The Iceberg table is only metadata, with a manifest for each day of four years, in a store that answers in 25 ms.
[Workers read the manifests](../docs/internals/planning.md#scans-of-very-many-files). A cell lists every run; the third was cut short.

| | `cb4ded69` |
|---|---|
| Accepting a scan of all files, cold, seconds | 0.45, 0.27 |
| `LIMIT 10` | 0.60, 0.60, 0.70 |
| `count(*)` | 0.21, 0.19, 0.24 |
| A filter on a column that is no partition | 2.60, 2.60, 2.43 |
| A takeover of the scan of all files; of one day's | 0.82, 0.71; 0.73, 0.64 |
| The coordinator's memory with 100 large scans live, MiB | 633, 639 |

A plain folder is far slower, since it must be listed: with `--parts folder`, a scan of a million files took 62 s to be accepted, in one run.

## Speed that only earlier builds showed
These were last measured on other builds, which each journal entry names beside its figures. Take every miss to hold still.

| question | last measured on | what it showed |
|---|---|---|
| [Fresh queries and TPC-DS, beside DuckDB](fresh-queries.md#the-problem) | An earlier 0.3 | About DuckDB's time or a little more. The targets for CPU and for the worst query were **missed**: one took many times DuckDB's. |
| [Tiles after hundreds of appends](tiles-limits.md#many-appends) | An earlier 0.3 | The rate fell to a small part of a compact table's. Its target was **missed**, as was that of a flat p95 and flat memory for half an hour. |
| [An outage of etcd's quorum, or of all workers](release-timed.md#outages-appends-and-shuffles) | An earlier 0.3 | No tile failed. The target for catching up was met after the workers' outage, and not shown after etcd's. |
| [A zone that goes silent](release-timed.md#outages-appends-and-shuffles) | An earlier 0.3 | **Many tiles failed in one run of three**, which the host starved. A client of a vanished coordinator waits out its own timeout. |
| [A burst of tiles with reuse](reuse-and-cpu-timed.md) | An earlier 0.3 | The p95 **missed** its target on a busy host, and met it on a quiet one. Tiles that never repeat were once much slower than without reuse, which is not explained. |
| [A small `MERGE` and its compaction, beside Trino](release-timed.md#outages-appends-and-shuffles) | An earlier 0.3 | Both were faster than Trino 476's. |
| [Cold TPC-H beside Trino, on real machines](speed-until-0.2.md#cold-on-real-machines) | Before 0.2 | Faster than Trino 476 without fault tolerance, though not on the same VMs. The target beside the store's floor was **missed**. |
| [`CREATE TABLE AS`](speed-until-0.2.md#writing) | Before 0.2 | Level with DuckDB when calm. The target under `harsh` was **missed**. |
| [Users and TLS](speed-until-0.2.md#a-calm-fleet), and [access rules](speed-until-0.2.md#the-burst) | Before 0.2 | They cost TPC-H a little, and a small query nothing that showed. |
| [Dashboards beside long queries](speed-until-0.2.md#the-burst), and [in a burst that saturates the store](speed-until-0.2.md#the-cold-mix-under-churn) | Before 0.2 | They took several times as long as alone. The target beside long queries was **missed**. |
| [Spark](speed-until-0.2.md#beside-other-engines-), [exports and skewed keys](speed-until-0.2.md#a-calm-fleet) | Before 0.2 | |

No build has been measured in a public cloud, or writing to S3. Nor, on real machines, has TPC-DS, a table in the order of a date, Spark, or fault-tolerant Trino.
No build of 0.3 has run the mix under churn on real machines.

## A terabyte, cold
Real machines: [the terabyte rig](../docs/internals/benchmarks.md#cold-queries), with 64 workers of 4 cores and 14 GiB, and 64 store machines. The rows lie in no order, so nothing is pruned.
The *floor* is the time that the needed bytes take at the store's best rate, which was 11.7 GB/s.
**Each figure is one run.**

| TPC-H SF1000 | 0.2 | `bb02d9df` | target |
|---|---:|---:|---|
| The 22 queries, seconds | 323 | **257** | |
| Over the floor of 148 s | 2.19x | 1.74x | 1.25x: **missed** |
| Their tasks' CPU seconds | 7,938 | 4,393 | |
| GB shuffled | 430 | 173 | 150: **missed** |
| Writes to the store | 16,710 | 169 | 2,000: met |

Scans end on their slowest links, and q18 and q21 compute while the store is idle ([journal](terabyte.md#where-the-time-goes)).

## A large shuffle under churn
Under `large-fleet`, every 12 s one worker vanishes and another gets 30 s of notice. That is what a query on 2,500 spot workers meets. The *ideal* is the calm time,
stretched by the capacity that was missing from each notice on. In a *standstill*, the workers receive under about a fifth of what their links can carry.
The query `wide` joins every line of SF1000 to its order, and runs a window for each customer. When calm, it is bound by the CPU that its shuffles take.

| real machines: `wide` on 64 workers, one run | 0.2 | `bb02d9df`, on the same VMs | `099dc389`, on less even VMs | target |
|---|---:|---:|---:|---|
| Calm, seconds | 106 | 98 | 132 | 64: **missed** |
| Under `large-fleet`, seconds | 271 | 138 | 240 | |
| Over calm, where the ideal is 1.05x | 2.56x | **1.40x** | **1.82x** | 1.16x: **missed** |
| The longest standstill, seconds | not recorded | 3 | 11, judged by tasks that finished | 1.5: **missed** |
| Under eight notices within 60 s, over calm | not run | 1.10x | not run | 1.10x: met |

We do not know whether the later build or its machines made it worse ([journal](largest-query.md#wide-was-worse-than-on-the-earlier-machines)).
A loss in the last stage costs most, since each earlier stage's lost share is made again in turn ([journal](late-losses.md)).

| one machine: `scripts/bench shuffle-churn`, seeds 1 to 3 | 0.2 | `099dc389` | target |
|---|---|---|---|
| Three shuffles on 16 workers with links of 100 to 200 Mbit/s, calm, seconds | 25.3, 24.5, 23.4 | 19.5, 19.7, 20.3 | |
| Under `large-fleet`, seconds | 65.8, 69.6, 38.7 | 24.6, 23.2, 24.0 | |
| Over the ideal | 2.25x, 2.43x, 1.47x | **1.14x, 1.07x, 1.11x** | 1.03x: **missed** |
| The longest standstill, seconds | 9.9, 14.2, 6.6 | 0.8, 0.5, 0.5 | 1.5: met |

One run of another build [was far slower on seed 1](rebuild-in-pieces.md#a-loss-near-the-end), which is not explained.

## The largest query on real machines
[The terabyte rig](../docs/internals/benchmarks.md#cold-queries): 64 workers of 4 cores, with disks of 23 GB. Under churn, every 12 s one worker vanishes and another gets a notice. Each row is one run, and no answer was wrong.
**The query of 40 minutes that Holdfast is designed for has never finished on real machines.**

| the query reads | build | churn | outcome |
|---|---|---|---|
| 1.9 TB, and shuffles 0.53 TB | `099dc389` | None | 281 s, where the store's floor is 222 s |
| The same, on VMs with a faster store | `bb02d9df` | 27 silent losses, 35 notices, and its coordinator | 317 s, where the floor is 160 s |

No larger query has finished under this churn, on any build. [The journal](largest-query.md) has every try, with its build and its figures.

- **One of 10 TB came to a standstill** about a third of the way through. Its readers swamped the store, two of whose machines went down, and some workers' disks were full.
- **One of 1.8 TB did not finish either**, on 16 workers that each lasted about 100 s. Its scans kept their speed, also through the loss of its coordinator.
  But then it found thousands of saved outputs missing, and kept making them again.

The likely causes of both [are mended](bounded-recovery.md), and tested on one machine. Neither query has run on many machines since.
A query of 1.3 TB on 64 small workers has finished rightly under heavier churn and the loss of its owner, in [1.28 times the ideal](rehearsal.md).

## Scale that only earlier builds showed
These were last run on other builds, which each journal entry names beside its figures. **No build of 0.3 has had thousands of real workers, or the churn of `brief` on real machines.**

| question | evidence | last run on | what it showed |
|---|---|---|---|
| [50 workers under `brief`, with power cuts and partitions besides](scale-until-0.2.md#the-promise-as-written) | Real machines | Before 0.1 | Every query completed. The worst class's p95 kept the promise of 1.5x a calm fleet's, and **missed** the target of 1.10x. |
| [2,500 workers under a storm of notices, waves of losses, and freezes](scale-until-0.2.md#2500-workers-on-100-vms) | Processes on 100 small VMs, which tests coordination and not capacity | Before 0.1 | Every query completed, and little ran again but what was lost. |
| [What an idle node costs](scale-until-0.2.md#1000-workers), and [a coordinator's rate of tasks](scale-until-0.2.md#the-control-plane) | One machine | Before 0.1 | One core schedules far more tasks than the day needs. etcd's load does not grow with the workers. |
| [Half a working hour on 2,500 workers](scale-until-0.2.md#the-customers-day) | Simulated, one seed | Before 0.1 | Every query completed. The promise of 1.5x held at three times the churn of `brief`, and **not at four times**. |
| [A query of 20 TB on 2,500 workers under `brief`](outlasting-the-fleet.md#2500-workers) | Simulated, one seed | Another build of 0.3 | It met its target beside the ideal. The same shuffle after a shorter scan **missed** it. |

The last two are scripts in `crates/simulator/experiments/`. On 0.3 the first takes 14 GB of memory and over half an hour.

    holdfast-simulator play day.txt for=30min grace=20min churn=brief
    holdfast-simulator play large-query.txt churn=brief
