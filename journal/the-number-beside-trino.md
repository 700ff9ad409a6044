# The number on real machines, beside fault-tolerant Trino

## The questions
One machine cannot give 16 workers four cores each, and Trino's JVMs need that many to be taken seriously. So these need real machines:

1. With the mix, cold, on a fleet that is about 60% busy and has a slow worker: what is the worst class's p95 under `brief`, over calm? The aim is at most 1.15.
2. On the same machines, data, arrivals and faults, how do our p95 and CPU time compare with those of a warm Trino 476 that retries tasks? The aim is half of each.

The smallest rig that answers them is 16 workers' machines of 4 cores, and three for the client, the coordinators and etcd.

## The outcome
| | figure | aim | |
|---|---|---|---|
| The worst class's p95 under `brief` over calm, by seed | 0.94, 1.04 and **2.43** | 1.15 | **Missed in one pair of three** |
| The same, with the three seeds pooled | 0.95 | | |
| Our p95 over Trino's under `brief`: dashboards, ad hoc, long | 0.12, 0.12, 0.14 | 0.5 | Met |
| Our CPU time over Trino's, for the same queries | 0.29 | 0.5 | Met |

**The pooled 0.95 does not show that the first aim is met.** Churn cannot make queries faster. The ratios follow what the hosts stole: in the pairs of 0.94 and 1.04 the calm run lost more, and in that of 2.43 it lost less.
The calm runs' long p95 went from 15 to 45 s, with different arrivals. We ran no seed calm twice, so we cannot say how much of that is noise.

Every query completed, but in Trino's overload. All of Holdfast's answers were checked against DuckDB's, and so were Trino's in eight runs of eleven. None was wrong.
Those of Trino's two runs of seed 547, and of its overload, were not checked before the machines had to go back. The build was `8595d071`, from shortly before the release. The cluster took 118 core-hours.

## How it was run
- **Machines.** 16 VMs of 4 cores and 16 GiB for the workers, and three of 8 cores. Holdfast had a stable coordinator, two reclaimable ones, and one member of etcd. Trino's one coordinator is never reclaimed.
- **Memory.** Our workers had 4 GiB, with caches and reuse off. Trino's had heaps of 8 GB, which stayed up between runs. Our workers were stopped while Trino ran.
- **Data.** The freight tables at scale 3, 2.3 GB in the layout `lake`, with `--rounds 0`. Another writer added a file every 5 s. The stores' best rate was 43 GB/s beforehand, so they were no limit. It was not measured afterwards.
- **Load.** 180 s of arrivals, after 10 to 20 s of the same load. At 11 queries a second the machines were 58 to 64% busy, of which the engine had 45 to 50 points. Most of the rest is tunnels. The hosts' steal comes on top.
- **The slow worker.** One of the 16 had 30% of its CPU in all runs but the first. No link was thinned. Holdfast left it nearly idle, so it ran on 15.
- **Faults.** Most seeds of 180 s meet no loss. We took the first in which a worker dies within 120 s after a notice (3), the first in which it vanishes (20), and the first in which a coordinator goes too (547).
  That is about twice `brief`'s rate of losses, and leaves about as much of the fleet missing as `brief` does in the long run. A vanished worker was frozen, not unplugged.

## Every run
In the order in which they ran. Times are each class's p95 in seconds. A run has 59 long queries at 11 a second, and 11 at 2 a second, so there the p95 is the slowest.
*Busy* and *steal* are shares of the workers' machines; *worst* is the steal of the worst machine of the 19. CPU is that of workers, coordinators and our etcd, in seconds a query.

| engine | a second | churn, seed | dashboard | ad hoc | long | export | busy | steal; worst | CPU |
|---|---:|---|---:|---:|---:|---:|---:|---|---:|
| Trino, warming up for 90 s | 1 | calm, 1 | 3.42 | 13.01 | 29.70 | 31.91 | 49% | 4%; 10% | 28.82 |
| Holdfast, a trial of 40 s | 8 | calm, 1 | 0.35 | 1.28 | 7.75 | 3.49 | 44% | 8%; 19% | 3.05 |
| Trino, warming up for 130 s | 1.5 | calm, 2 | 2.87 | 8.39 | 40.83 | 37.97 | 38% | 8%; 17% | 15.88 |
| Holdfast | 11 | calm, 3 | 0.44 | 2.91 | 44.88 | 4.65 | 64% | 15%; 44% | 3.21 |
| Holdfast | 11 | `brief`, 3 | 0.42 | 2.10 | 36.32 | 10.84 | 62% | 8%; 35% | 2.96 |
| Trino | 2 | calm, 3 | 4.73 | 12.94 | 40.93 | 68.29 | 52% | 6%; 63% | 15.28 |
| Trino | 2 | `brief`, 3 | 3.88 | 12.86 | 49.56 | 50.31 | 50% | 9%; 57% | 14.65 |
| Holdfast | 2 | `brief`, 3 | 0.39 | 1.44 | 7.13 | 6.77 | 16% | 6%; 17% | 3.52 |
| Holdfast | 11 | `brief`, 20 | 0.45 | 2.28 | 24.69 | 6.38 | 63% | 10%; 22% | 3.03 |
| Holdfast | 11 | calm, 20 | 0.59 | 2.97 | 23.64 | 7.83 | 64% | 11%; 47% | 3.13 |
| Trino, restarted, warming up for 170 s | 1.5 | calm, 4 | 4.62 | 32.58 | 109.26 | 33.75 | 54% | 6%; 17% | 21.11 |
| Trino | 2 | calm, 20 | 3.49 | 16.12 | 46.52 | 41.65 | 50% | 9%; 41% | 14.62 |
| Trino | 2 | `brief`, 20 | 2.72 | 13.87 | 45.37 | 37.35 | 47% | 7%; 18% | 13.16 |
| Holdfast | 2 | `brief`, 20 | 0.38 | 1.38 | 5.46 | 5.73 | 16% | 6%; 24% | 3.59 |
| Holdfast | 11 | calm, 547 | 0.40 | 1.62 | 15.22 | 6.97 | 59% | 6%; 23% | 2.76 |
| Holdfast | 11 | `brief`, 547 | 0.47 | 2.90 | 36.95 | 9.11 | 58% | 11%; 44% | 3.04 |
| Holdfast | 2 | `brief`, 547 | 0.41 | 1.66 | 6.21 | 3.96 | 19% | 10%; 31% | 4.53 |
| Trino | 2 | calm, 547 | 2.44 | 11.29 | 42.20 | 39.01 | 47% | 11%; 38% | 13.84 |
| Trino | 2 | `brief`, 547 | 2.37 | 12.23 | 33.06 | 38.03 | 44% | 8%; 37% | 12.91 |
| Trino, again | 2 | `brief`, 3 | 2.79 | 11.46 | 41.09 | 34.27 | 48% | 8%; 35% | 13.65 |
| Trino, for 30 s | 11 | calm, 5 | 26.84 | unfinished | unfinished | unfinished | 83% | 7%; 34% |  |

Under `brief`, seed 3 gives a worker notice at 22 s, takes it at 75 and replaces it at 133. Seed 20 has one vanish at 102 s. Seed 547 gives one notice at 63 s and takes it at 99, and a coordinator notice at 88.

- **Seed 547.** Long queries took 8 to 15 s before the first notice where calm took 4 to 11, so the machines were already slower. From the notice on, 14 workers did the work, and a queue of long queries grew until the end.
  That run also had the check of earlier answers on all idle cores of the client's machine. We did not separate these causes.
- **The long p95 is a queue.** Alone, a long query takes about 5 s. In seed 3, 21 arrive within 30 s and fill the fleet for a minute. With tunnels, steal and the slow worker, 60% busy leaves little room,
  and the loss of one worker in 15 then counts for much. Dashboards stay at 0.4 to 0.6 s throughout.
- **Exports** are no class of the number. Ours took 1.29 times calm, pooled. Trino's are bound by its Python client, and say nothing of the engine.

## Was it fair to Trino?
- **Trino cannot carry 11 queries a second.** Given them for 30 s, it had finished no long query 40 s after the last arrival, and 59 of 66 ad hoc ones. By its CPU time, that load needs 150 cores.
  So the engines are compared at 2 a second, where Trino's machines were about half busy and ours a sixth.
- In seed 3's pair, the host stole 57 to 63% of the time of Trino's coordinator. So we moved that to the client's machine, where it lost 4 to 12%, started all its nodes again, and warmed them up again.
  Seed 3 under `brief` was then run again, and took 2.79, 11.5 and 41.1 s where it had taken 3.88, 12.9 and 49.6. The pooled figures keep the first run.
- Trino was still getting a little faster in its last runs. Of all runs at 2 a second, take its best in each class and our worst: the ratios are 0.17, 0.15 and 0.22, and 0.35 for the CPU time.
- A replacement's JVM is cold, and stayed in the fleet for the later runs, the calm ones too. Trino's own ratio of `brief` to calm was 0.98 pooled, and 1.21 at worst.
- Trino advises against task retries for short queries. Its dashboards pay for an exchange in the store at each stage. Trino without retries was not run, nor its Iceberg connector, which would open fewer files.
- The store's CPU time is counted for neither engine. For each query Trino made 379 reads and 161 writes, and Holdfast 133 and 2.5.

## Which rig
| | SeaweedFS on machines of its own | **`bench/fleet`'s store, on every machine** |
|---|---|---|
| Cores | 48 more, to serve 2 GB/s | None more |
| Trino's exchange | [Never finished the mix](measuring-peers.md#fault-tolerant-trino-never-finished-the-mix) behind the latency proxy | Works, once the store reads the Java SDK's signed chunks |
| What it loses | | The tables' bytes wait for a cloud's latency, but do not cross the network. Nothing is throttled. |

[The manual](../docs/internals/large-fleet-rig.md#the-mix-beside-trino) has the commands.

## Trino never got our notices
The rehearsal showed that Trino answers a request to shut down with 403, under its default access control. `bench/engines` ignored the answer. So in every earlier run of `mix --peers`,
Trino met each notice as a crash at its deadline. It now has `allow-all`, and a 403 fails the fault.

## Tuning Trino
It has [the settings of the other benchmarks](measuring-peers.md), and these. They follow from its defaults, which are meant for machines ten times as large, and were not timed one by one.

| setting | default | here | why |
|---|---|---|---|
| A task's first reservation of memory, and the margin over its use | 5 GB, 1 GB | 256 MB, 128 MB | A worker could otherwise run about five tasks, which mostly wait for the store. |
| Threads for a core | 2 | 8 | Each read from the store blocks one. |
| Readers of an exchange | 4 | 16 | Likewise |
| Listings of the tables that never change | Each query | Cached | |
| A heartbeat's timeout | 5 minutes | 3 s | To find a silent worker |

Exports are parsed in processes of their own, so that Python's JSON holds up no other query.
Scan tasks of 256 MB in place of 64, and a least partition count of 1 in place of 4, made no difference beyond noise: two runs each of seven queries, on three workers of a very busy machine.
