# Scale, as measured until version 0.2

These are the runs of versions 0.1 and 0.2, and "today" means that time. [scale.md](../docs/scale.md) has the present figures.

Holdfast is meant for 2,500 workers and 4 PB. Nothing here has scanned 4 PB. There are three kinds of evidence, kept
apart: the [simulator](../docs/internals/simulator.md), which runs the production scheduler among models of everything else; many real
processes on one machine; and real machines. [benchmarks.md](../docs/internals/benchmarks.md) defines the churn profiles.

## The wide query under churn
On [the standard rig](speed-until-0.2.md#cold-on-real-machines), with commit `cde2369`, four queries ran back to back under one seed of `harsh`. Every answer equalled DuckDB's. Calm, the query took 36.0 and 35.8 s.

| notices, and workers that vanished | 1, 1 | 3, 0 | 3, 0 | 2, 0 | mean |
|---|---|---|---|---|---|
| Seconds | 43.4 | 41.3 | 38.7 | 38.7 | 40.5 |
| Over calm | 1.21 | 1.15 | 1.08 | 1.08 | **1.13** |
| The ideal, counted from the notices | 1.01 | 1.04 | 1.03 | 1.02 | 1.03 |

Our aim is 1.10, so it is missed. Saving nothing, the calm query took 39.5 and 36.8 s, so what insurance costs is lost in the noise.
On a quarter of the rig, making lost outputs again during their worker's notice took the mean from 1.28 to 1.11 ([journal](short-notices.md)).

**Simulated**, with the standard rig's sizes (`wide.txt` and `wide-cascade.txt`), where the query keeps the links full. Each is of 3 to 12 seeds.

| | seconds | over calm | ideal | ideal, from the notices |
|---|---|---|---|---|
| Calm, saving nothing | 41.7 | | | |
| Calm | 42.6 | insurance costs 2.2%; on 32 workers, 0.9% | | |
| `harsh` | 49.7 | 1.17 | 1.02 | 1.03 |
| `storm` after a calm hour, all within 5 s | 48.0 | 1.13 | 1.00 | 1.09 |
| `dry-pool`, likewise | 64.5 | 1.51 | 1.05 | 1.48 |
| A holder freezes for 20 s in mid-join, is declared dead and wakes | 45.6 | 1.07 | 1.00 | 1.00 |
| Four holders vanish in turn under a stage of 2,112 tasks | 55.9 | **1.31** | 1.02 | 1.02 |

A worker with a notice takes no task, and here most of them are still serving when the query ends, so the two ideals are far apart. The cascade misses our aim of
1.15 times the ideal: with so little saved, it does a fifth of the work again.

## Simulated
2,500 workers with 3.1 Gbit/s each, and a store with cloud latency and S3's limits for a prefix. Every checker runs
throughout. Each row is one seed, with the scheduler of commit `f3f4dbb`, because a run takes 5 to 35 CPU minutes. The
scripts are in `crates/simulator/experiments/`:

    holdfast-simulator play day.txt for=30min grace=20min churn=brief times=2 --timeline day.csv
    holdfast-simulator play large-query.txt event=dry-pool within=3min
    scripts/bench timelines day.csv

### The customer's day
Half a working hour, not all 24: ad hoc queries at the rate of 9,000 in eight hours, with scans of up to 20 TB, and a
batch of 1,200 dashboards in 10 seconds. That is 1,757 queries and 870,000 tasks. They keep 10,000 cores 52% busy, counting
the tail after the last arrival. The table gives p95 in seconds, and its ratio to calm.

| workers lost in 10 minutes | dashboard (1,200) | ad hoc (535) | long (22) | completed |
|---|---|---|---|---|
| None | 0.40 | 20.9 | 343 | all |
| **10%, `brief`** | 0.43, **1.06** | 21.2, **1.01** | 367, **1.07** | all |
| 20% | 0.38, 0.93 | 21.7, 1.04 | 405, 1.18 | all |
| 30% | 0.36, 0.89 | 25.4, 1.22 | 417, 1.22 | all |
| 40% | 0.39, 0.98 | 29.7, 1.42 | 580, 1.69 | all |
| 60% | 0.35, 0.88 | 39.3, 1.88 | 723, 2.11 | all |
| 80% | 0.39, 0.96 | 59.9, 2.87 | 907, 2.64 | all |

The promise of 1.5x holds at **three times** the customer's churn, and not at four times. At eight times every query still
completes. One query once failed there for lack of progress, and the fix has now held in three runs at full size
([journal](simulator.md)).

Long queries suffer most, since they [give way](background.md) when capacity is short. Before they did, ad hoc
queries were at 1.25x under `brief`, and the promise held only to twice the churn. The plots are of that earlier scheduler,
`00c0369`.

Long queries saved nearly all that they shuffled: the day wrote 25 GB/s on average, and moved 68 GB/s at its peak.

![The customer's day over time](plots/simulated-day.png)

### A long query in the mix
`long-query-in-mix.txt`: 50 workers, 68% busy for 50 minutes, with the burst and one query of 35 minutes that shuffles 1.2 TB. This is today's scheduler.
A ratio is of `brief` to calm on the same seed: the median of five, with the best and the worst.

| | calm, seconds | `brief` over calm |
|---|---|---|
| The long query | 2,085 | **1.04** (1.03 to 1.05) |
| Other long queries, p95 of 20 | 37.5 | 1.07 (0.86 to 1.22) |
| Ad hoc, p95 | 3.28 | 1.00 (0.99 to 1.02) |
| Dashboards, p95 | 1.61 (1.38 to 4.35) | **1.16** (0.93 to 1.74) |
| The bill: core-seconds and requests | $2.34 | 1.002 (1.000 to 1.005) |

The dashboards miss our aim of 1.10. Their burst saturates the store, and two calm seeds differ threefold.

### The largest query
20 TB in 80,000 scans, 5 TB shuffled into 2,000 partitions, on one core of each worker.

| | seconds | ratio | tasks run again, of 82,201 | outputs lost | peak GB/s, saves and restores |
|---|---|---|---|---|---|
| Calm | 2,377 | | 0 | 0 | 5.0 |
| `brief` throughout | 2,529 | **1.06** | 411 | 2 | 5.0 |
| `storm`: 300 notices in 60 s | 2,401 | 1.01 | 263 | 0 | 9.7 |
| `dry-pool`: 1,000 workers gone for 8 minutes | 2,602 | 1.09 | 398 | 1 | 11.4 |
| `cascade`: the join's holders vanish, then three waves of rebuilders | 2,452 | 1.03 | 96 | 24 | 78 |
| The owner vanishes during the join | 2,377 | 1.00 | 0 | 0 | 5.0 |

![The largest query over time](plots/simulated-large-query.png)

In the cascade, 24 lost outputs were each started four times and finished once, and no scan ran again.

The successor gave out work **2.9 s** after the owner vanished, having adopted 81,136 outputs and 864 running tasks. The
owner's scheduler held **48 MiB**. That leaves out the process round it, so we also ran a real query of 80,000 tiny scans
on 8 workers, on a busy machine. Its owner peaked at 514 MiB. When that vanished, 500 more tasks had finished after 2.4 s
in one run and 3.5 s in another. The run that was left to finish ran no task again, and its answer was right.

| store requests under `brief` | count | on S3 |
|---|---|---|
| Reading the table, 8 MiB at a time | 2,491,532 | $1.00 |
| Saving 5.1 TB of outputs, in parts of 8 MiB | 816,210 | $4.08 |
| Reading saved outputs back | 36,676 | $0.01 |

### How far to trust it
| real run | real | simulated | error |
|---|---|---|---|
| A query of 277 CPU seconds on 8 workers of 2 cores, on a quiet machine, against a script of the same size: a 5 s notice | 1.08x | 1.08x | 0% |
| A worker killed | 1.34x | 1.17x | −13% |
| A worker frozen for 15 s | 1.37x | 1.17x | −14% |
| The owner killed | 1.00x | 1.00x | 0% |
| 6,473 tiny tasks on 2,500 workers on 100 VMs, against a script made from that query's profile | 136 s | 77 s | −43% |
| The same, without a broadcast that the script makes far too large | 136 s | 5.9 s | **−96%** |

It errs on the hopeful side. In the first case the real query had scans of 5.7 s to make again, and the script's take 1 s.
In the second, 25 real workers shared two cores and a gigabit, and spent their time opening millions of connections. The
simulator charges a round trip for each and no CPU, so it says nothing useful about shuffles of tiny pieces; the 77 s are
two errors that partly cancel ([journal](simulator.md#two-errors-that-looked-like-one)). Nothing in it was fitted
to these runs. So trust its counts, and its ratios where tasks take seconds. The day's worst ratio
under `brief` would still be under 1.5 if it were 14% too low.
`scripts/bench hit --simulator PATH` makes this comparison on your machine.

## One machine

### 1,000 workers
`scripts/bench crowd --duration 100 --rate 1`: 1,000 worker processes, three coordinators, etcd and S3 on a quiet 32-core
machine, with the freight mix at one query a second. One run, on commit `359020f`. In the storm 120 workers got a notice
within 60 s. All 200 answers were right, no worker was suspected, and nothing was rebuilt.

| p50, p95 in seconds | dashboard (75) | ad hoc (20) | long (3) | export (2) |
|---|---|---|---|---|
| Calm | 0.042, 0.075 | 0.80, 2.02 | 8.8, 10.2 | 0.37, 0.45 |
| `storm` | 0.029, 0.073 | 0.66, 2.00 | 8.0, 9.1 | 0.37, 0.39 |

The fleet was mostly idle, its bandwidth was not capped, and the calm run came first and warmed the caches. So this shows
that the control plane bears the storm, and nothing about capacity.

| the largest | resident MiB | threads | sockets |
|---|---|---|---|
| Idle worker | **50**, of which 27 are its own | 6 | 10 |
| Worker after load | 283 | 7 | 324 |
| Idle coordinator | 109 | 33 | 1,960 |
| Coordinator after load | 264 | 37 | 2,081 |

A worker was ready in **0.10 s**, and the slowest in 0.15 s. Threads do not grow with the fleet. A worker keeps connections
open to one peer for each 4 MiB of its `--memory` (to 64 when this was measured), and a coordinator has two for each worker. The first such run collapsed
([journal](wide-shuffles.md)).

### 2,500 workers and a shuffle of tiny tasks
`scripts/bench crowd-shuffle`: the long freight query, cut into 4,720 tasks by `--partition-bytes 512KiB`, on 2,500 worker processes that share a quiet 32-core
machine. Three runs in a row took **17.1, 12.7 and 10.5 s**, with right answers and no task run again. An earlier engine cut it into 6,473 tasks and took 136 s
[on 100 VMs](#2500-workers-on-100-vms), behind a real network, so the two are not alike. A stage of such tasks now keeps to as many workers as its work is worth
([journal](wide-shuffles.md#fewer-holders)).

### The widest shuffle
`scripts/bench wide-shuffle` has the customer's shape with the bytes scaled down: 20,000 producers into 16,384 partitions.
That query completed on 8 worker processes of one core, in 305 s on a busy 32-core machine, and no worker passed 560 MiB (one
run). Each pair of a producer and a reader costs 3 to 4 µs of CPU, and at real sizes carries 16 KB
([journal](shuffle-width.md)).

### The control plane
`scripts/bench task-rate --workers 26 --worker-cores 1`: real tasks of two rows each, and one core for each coordinator.
The same machine and commit; the median and range of three runs.

| coordinators | tasks a second | CPU for each task | etcd writes a second |
|---|---|---|---|
| 1 | **24,666** (24,651 to 24,710) | 40 µs | 39 |
| 4 | 76,317 (75,909 to 78,112), **3.09x** | 50 µs | 123 |

Workers never speak to etcd. With three idle coordinators it served 20.4 requests a second beside 10 workers, and 21.4
beside 1,000. Its writes follow the queries, and not their tasks.

### A catalog of 16 million files
`scripts/bench huge-catalog --days-per-manifest 13`: an Iceberg table of four years, in manifests of 5.5 MB, as metadata
on a local file system. The median of three runs, on a busy 32-core machine. A real store adds a few round trips.

| query | accepted or refused | first task finished | coordinator's peak | small queries meanwhile: median, worst |
|---|---|---|---|---|
| None | | | | 21 ms, 45 ms |
| One day, 10,959 files, cold | 0.35 s | **0.37 s** | 293 MiB | |
| The same again | 0.06 s | 0.06 s | | |
| 30 days, 329,000 files | 2.7 s | | 1,084 MiB | 25 ms, 53 ms |
| Everything: refused | 2.2 s | | 1,137 MiB | 33 ms, 63 ms |

With a manifest for each day, the cold query's first task finished after 0.19 s, and 30 days took 4.8 s. In four of those
six runs, one small query or more beside the 30 days took 0.2 to 0.4 s ([journal](huge-catalog.md)).

## Real machines
Small VMs (AMD EPYC) of 2 cores for workers, with etcd on three machines of its own and SeaweedFS, two copies of every
object, on eight or ten more. Their network runs through tunnels that use the machines' own cores, so it is slower than a
data centre's, and one VM can be twice as fast as another. **Each figure is one run.** Every answer was checked against
DuckDB, and none was wrong. [benchmarks.md](../docs/internals/benchmarks.md#on-real-machines) has the commands, and
[the journal](real-machines.md) what went wrong.

### The promise as written
`brief` for 30 minutes in real time on 50 VMs, beside a calm fleet of 50 others with the same arrivals and the same etcd and
store. Commit `fbb0175`; `--cloud --scale 1 --rounds 25 --rate 4.8`, which kept the calm fleet 57% busy.

The profile took 15 nodes. On top of that, three workers' machines lost power, and so did the machine of both reclaimable
coordinators, and an etcd member. Three times, two workers were cut off for 25 to 63 s: from everything, from half of their
peers, and one way from the coordinators.

| | queries | calm p50, p95 | `brief` p50, p95 | p95 over calm |
|---|---|---|---|---|
| dashboard | 6,480 | 0.082, 0.235 s | 0.090, 0.252 s | 1.07 |
| ad hoc | 1,728 | 1.32, 7.42 s | 1.62, 8.22 s | 1.11 |
| **long** | 259 | 19.7, 38.0 s | 20.5, **43.8 s** | **1.15** |
| export | 173 | 1.98, 5.90 s | 2.27, 6.53 s | 1.11 |

All 8,640 queries completed at the first try. That is within the promise of 1.5x, and short of our aim of 1.1x. A query
cost 11.3 CPU seconds, 17 MB of network, 20 store reads and 6 writes; when calm, 12.0, 18, 16 and 6. Ad hoc p95 is high even
when calm, and rises whenever long queries overlap.

![Thirty minutes of the brief profile](plots/real-brief.png)

The meters of two machines stopped at the first partition, so from 344 s on the plot and the costs leave those two out.

### 2,500 workers on 100 VMs
25 worker processes of one slot on each VM, which is capped at 1 Gbit/s; three coordinators; `--cloud --scale 1 --rate 6`.
There are 200 cores behind 2,500 slots, so this tests coordination and recovery, not capacity.

**Storm** (`fbb0175`). 300 workers got 30 s of notice within 60 s, with the recovery budget lowered to 100 MB/s so that it
binds. All 780 queries completed.

| p95 seconds | dashboard (585) | ad hoc (156) | long (23) |
|---|---|---|---|
| Calm | 0.40 | 7.2 | 15.1 |
| `storm` | 0.47, **1.17x** | 5.0 | 13.8 |

All 300 drained, and no worker was declared dead. Each coordinator suspected a healthy worker about 45 times, and three
tasks were rebuilt in all. Saves averaged 21 MB/s, and their busiest second had 102 MB. The budget is a rate and not a
ceiling for each second: the calm run's busiest second had 121 MB.

![The storm over time](plots/real-storm.png)

**Cascade** (`860de1b`, `--partition-bytes 512KiB`). While a stage of 1,901 tasks ran, holders of its inputs vanished, and then
waves of the workers that were rebuilding them: 372 workers in all.

| outputs lost | attempts lost with their workers | tasks run again | seconds | calm |
|---|---|---|---|---|
| 255 | 370 | 662 of 6,473 | 133.5 | 136.1 |

That is 37 more runs than losses, and 24 of those were speculative attempts of stragglers. The owner confirmed 257 rebuilt outputs against
the digests of the first. The query is this slow, calm too, because it opens millions of connections.

**Zombies** (`860de1b`). In two minutes 2,001 freezes of 8 to 40 s struck, 1,368 workers were declared dead and woke again, and a
coordinator's machine lost power. All 720 queries completed, with p95 of 0.56 s, 7.6 s and 27.5 s.

### Speed-up: the target is missed
TPC-H at one scale factor for each machine, one fleet after another on the same VMs. The store had six machines, and the
coordinator shared one with the client and a single etcd member. Warm is the mean of passes 4 to 6. We wanted 70%.

| machines | first pass | warm | efficiency | q01 | q03 | q09 | q21 | warm on `ac7b18e` |
|---|---|---|---|---|---|---|---|---|
| 4 | 11 s | 1.56 s | | 0.17 | 0.04 | 0.11 | 0.07 | 2.25 s |
| 8 | 17 s | 2.25 s | **69%** | 0.23 | 0.06 | 0.22 | 0.09 | 3.31 s, 68% |
| 16 | 40 s | 2.65 s | **59%** | 0.25 | 0.07 | 0.36 | 0.10 | 4.51 s, 50% |
| 32 | 96 s | 4.47 s | **35%** | 0.26 | 0.27 | 0.67 | 0.13 | 9.95 s, 23% |

That is `5134bf7`, before some repairs to SQL were merged into it. A second start of the 32 took 4.1 to 5.2 s over eight
passes. First passes are bound by the small store. An earlier run of the old plans, on a setup where four machines took 7.1 s,
gave 80%, 62% and 37%, so the efficiency depends much on the machines.

The plans no longer fall apart as the fleet grows: a worker among 32 fetches 48 MB in a pass, where it fetched 163
([journal](speed-up.md)). A query now takes 70 ms on four machines, and this is where the rest goes, summed over
the stages of a pass:

| seconds | 4 machines | 32 | why it grows |
|---|---|---|---|
| The mean task computes | 0.48 | 0.98 | Every worker builds each broadcast and filter, and they grow with the data. q09 gets a join order that shuffles 1.5 GB. |
| The mean task waits | 0.26 | 0.96 | Each read asks every worker, over tunnels. One task waits while its neighbour builds what they share. |
| **The slowest task, beyond the mean** | 0.21 | **1.69** | A stage has one task for each slot, and ends with the slowest of 64. |
| Planning, the ledger and the client | 0.61 | 0.83 | |

The same scan took 115 ms on the fastest VM and 191 ms on the slowest. And in those eight passes, 13 stages stalled for over
150 ms, which cost 0.5 s a pass. The workers' kernels counted 31 TCP timeouts meanwhile, so we suspect lost packets.

More data does not help. With two scale factors for each machine, 16 took 8.4 s and four took 2.8 s, which is 33%.

### Limits found here
- **A saturated store slows everything.** Size the store for a fleet whose caches are all cold.
- **Shuffles of tiny pieces between thousands of workers were bound by opening connections.** They now keep to fewer workers.
- **A short stage waits for its slowest machine**, and a larger fleet has a slower one.
- **Broadcasts and runtime filters cost each worker more** as the fleet and the data grow together, until a shuffle is cheaper.
- **A scan of more tasks than slots misses the caches** on a large fleet, because later tasks go to whichever worker is free.
