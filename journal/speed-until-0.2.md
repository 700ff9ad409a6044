# Speed, as measured until version 0.2

These are the runs of versions 0.1 and 0.2, with the targets of their day. "Now" and "latest" mean the build that a section names.
[performance.md](../docs/performance.md) has the present figures.

## Cold, on real machines
Every byte comes from the store, and the rows lie in no order. This is the [standard rig](../docs/internals/benchmarks.md#cold-queries): TPC-H SF100 on 16 workers of
4 cores, with 16 store machines. The VMs' traffic runs through tunnels on their own cores, and the slowest worker reads a third as fast as the fastest.
With no engine, the store gives 3.06 GB/s at best. Holdfast is commit `cde2369`, with default settings but for the caches. Every answer equalled DuckDB's.

A figure is the median of three runs, with the best and the worst. **`81ccc44` and Trino ran some hours earlier, on other VMs** of the same kind, whose store was 6% faster.

| | floor | Holdfast | `81ccc44` | Trino 476, streaming |
|---|---|---|---|---|
| The 22 queries, seconds | 53.8 | **96** (96 to 99) | 177 (176 to 193) | 223 (204 to 230) |
| Over the floor of its own VMs | | 1.78x | 3.49x | 4.39x |
| Tasks' CPU seconds; GB from the store | 165 GB | 517; 174 | 1,107; 191 | |
| The wide query, seconds | | **36** (two runs) | 101 (99 to 104) | |
| Its CPU seconds | | 1,037 and 1,153 | 3,844 | |

| seconds | q1 | q2 | q3 | q4 | q5 | q6 | q7 | q8 | q9 | q10 | q11 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Floor | 1.7 | 0.4 | 3.2 | 2.1 | 3.9 | 1.6 | 4.1 | 5.0 | 5.3 | 3.4 | 0.4 |
| Holdfast | 2.7 | 1.4 | 5.3 | 3.5 | 6.5 | 2.6 | 6.3 | 7.7 | 8.5 | 5.2 | 1.8 |
| `81ccc44` | 3.9 | 4.1 | 8.7 | 5.7 | 9.0 | 3.3 | 11.0 | 11.7 | 13.8 | 12.2 | 1.8 |
| Trino | 5.2 | 4.4 | 9.9 | 6.7 | 11.8 | 4.7 | 9.7 | 11.2 | 19.1 | 12.0 | 3.7 |

| seconds | q12 | q13 | q14 | q15 | q16 | q17 | q18 | q19 | q20 | q21 | q22 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Floor | 2.5 | 1.5 | 2.5 | 2.4 | 0.3 | 2.3 | 2.3 | 2.5 | 2.9 | 3.0 | 0.4 |
| Holdfast | 4.5 | 3.0 | 3.8 | 3.8 | 1.6 | 3.7 | 5.3 | 3.6 | 4.6 | 8.7 | 1.6 |
| `81ccc44` | 6.0 | 4.7 | 5.5 | 5.2 | 18.0 | 7.6 | 11.4 | 5.1 | 7.7 | 22.1 | 3.5 |
| Trino | 9.0 | 6.0 | 6.8 | 12.4 | 3.2 | 12.8 | 17.4 | 9.4 | 10.2 | 28.9 | 3.1 |

| target | figure | verdict |
|---|---|---|
| Within 1.3x of the floor | 1.78x | **missed** |
| Twice as fast as Trino | 2.3x; 2.1x against its best run | met, but not on the same VMs |
| No query slower than Trino's | The nearest is q7, at 6.3 s against 9.7 | likewise |
| Warm, half of `81ccc44`'s time | 0.42x: 21.2 s against 51, a second pass, one run each | likewise |
| The wide query: half the CPU | 0.3x | likewise |

These are of the earlier commit `b8d1749`, and were not measured again:

| target | figure | verdict |
|---|---|---|
| A cloud's latency costs at most a fifth | 1.18x: 136 s, one run, through a proxy on each worker's cores | met |
| The wide query: 1.25x with 2 GiB a worker, not 14 | 1.11x | met |
| One link in eight at half speed costs at most 1.1x beyond the missing capacity | 1.01x (`81ccc44`: 1.49x). q6 and q14 on capped links, one run each. Slow cores were not measured. | met for links |
| A stalled read costs under a second | With one read in 100 stopping half way, q6, q14 and q19 each took 0.4 to 0.5 s longer. `81ccc44` took 57 s for the three, against our 13. One run each. | met |

**Why the floor is missed.** It counts ranges at the store's best rate. The files allow ranges of only a few MB, and for 2 MiB this store gives 2.58 GB/s, at which
our bytes take 68 s. That does not explain it all: even a lone scan, such as q6, takes 1.65 times its floor ([journal](cold-figures.md)).

**TPC-DS in the `lake` layout** has been run only at SF10, on 4 workers with capped links on one busy machine, so these are bytes and not times. The 89 queries that DuckDB can judge were right.
They read 9.7 GB from the store, against 13.3 for `888031c` and 22.8 for their columns with nothing pruned. Trino was not run.

Not run on this rig: the `lake` layout, TPC-DS, other numbers of workers, SF1000, Spark with Comet, fault-tolerant Trino, and Trino on the wide query.

## The cold mix under churn

    scripts/bench cold-mix-head --workers 16 ...      # and cold-mix-worker on each of 16 machines

16 workers, each a VM of one core with the caches off. A VM of 8 cores held the coordinators, etcd, the client, and a store of 200 MB/s with a cloud's latency.
In 80 s come 8 ad hoc queries and 2 long ones, and a burst of 120 dashboards of 3 to 300 days within 10 s. Under churn, one worker gets a notice and another vanishes,
both inside the burst. Each build had a fleet of its own, at the same time. Holdfast is the engine as of [shared scans](shared-scans.md). Every query finished, and every answer was right.

Seconds are the median of three seeds, with the best and the worst. A ratio is of churn to calm on the same seed: the median, and then the worst.

| | calm | churn | ratio | `81ccc44`, calm | churn | ratio |
|---|---|---|---|---|---|---|
| Dashboards, p50 | 2.9 (2.2 to 3.1) | 2.9 (2.3 to 3.0) | 1.02x; 1.04x | 20.3 (19.9 to 24.6) | 20.5 (20.3 to 24.9) | 1.01x; 1.02x |
| **Dashboards, p95** | **11.1** (9.6 to 11.6) | 10.3 (9.9 to 11.0) | **0.95x**; 1.08x | 40.7 (40.6 to 40.7) | 40.3 (40.1 to 40.6) | 0.99x; 1.00x |
| The smaller half of them, p95 | 3.4 (3.0 to 3.6) | 3.0 (2.6 to 3.1) | 0.88x; 1.02x | 40.5 (33.8 to 40.6) | 40.1 (33.6 to 40.6) | 0.99x; 1.00x |
| Ad hoc, p50 | 2.1 (2.0 to 2.1) | 2.1 (2.1 to 2.1) | 1.01x; 1.03x | 3.9 (3.9 to 4.1) | 3.9 (3.7 to 4.1) | 1.00x; 1.00x |
| **Ad hoc, p95** (the slowest of 8) | 16.0 (15.7 to 16.3) | 15.8 (15.3 to 16.1) | **0.99x**; 0.99x | 15.8 (15.1 to 16.2) | 16.2 (16.0 to 22.8) | 1.02x; 1.51x |
| **Long, p95** (the slower of 2) | 22.5 (22.1 to 23.1) | 22.4 (22.1 to 23.4) | **1.00x**; 1.02x | 45.3 (38.0 to 46.5) | 55.3 (49.2 to 56.3) | 1.21x; 1.46x |
| GB from the store | 8.7 | 8.7 | | 12.8 | 12.8 | |

- Dashboards' p95 is 0.27 of `81ccc44`'s. They need 4.0 GB, of which 0.39 are distinct, and no engine could give them a p95 under about 2 s at their share of the store.
- **The smaller half takes 8.6 times its 0.40 s on an idle fleet.** The target of 3 times is missed.
- The store was at least 99% used in any 5 s in which five dashboards were waiting.
- Counted from each notice, the missing workers would explain 1.09x to 1.13x. But the store's link is the limit here, and a lost worker takes none of it away, so **this mix is kind to churn**.

| `81ccc44` | now |
|---|---|
| ![The burst before](plots/cold-mix-81ccc44.png) | ![The burst now](plots/cold-mix.png) |

### When nothing can be shared

    scripts/bench cold-mix --builds 81ccc44=PATH --workers 6 --scale 1.2 --store-rate 80 --profiles calm [--apart]

Most of that gain comes from dashboards that read the same days. With `--apart` each has a table of its own. Here one quiet VM of 8 cores held the whole cluster, calm.

| seconds | small half's p95 | dashboards' p95 | the least possible | slowest ad hoc | slower long |
|---|---|---|---|---|---|
| One table, three seeds | 4.7 (4.1 to 6.6) | 10.3 (9.9 to 10.9) | 1.9 | 16.4 (15.6 to 16.5) | 22.9 (22.5 to 23.5) |
| `--apart`, one run | 3.0 | 29.4 | 17.5 | **35.2** | 31.2 |
| `--apart`, `81ccc44` | 32.8 | 32.8 | 17.5 | 13.4 | 40.1 |

So in such a burst **the slowest ad hoc query takes 2.6 times as long as before**: it has only its lane's share, which `--shares` sets.
The store shared two cores with the coordinators and the client, and in the first row it was at times only 77% used.

## On one machine
Real processes on one quiet 32-core machine (AMD EPYC, virtual), default settings, every answer checked against DuckDB.
A figure is the median of three runs, with the best and the worst in brackets. [benchmarks.md](../docs/internals/benchmarks.md) explains
the commands, and [scale.md](scale-until-0.2.md) has the simulator and real machines.

Figures are of commit `00c0369` unless another is named. `146d85b` is the latest that was timed here.
† means that the run had 16 of the cores and another benchmark had the rest, which can slow both engines by a tenth or more.

### TPC-H SF10 with the caches off
`scripts/bench tpch --layout lake`, and `--layout random --peers duckdb,chdb`: 8 workers of 2 cores on a quiet 32-core machine, and each peer on the same 16 cores. Medians and ranges of three runs, in turn.

| seconds | Holdfast | DuckDB | chDB |
|---|---|---|---|
| `lake` | 7.08 (6.98 to 7.35) | 7.14 (7.07 to 8.07) | not run |
| `random` | 7.92 (6.88 to 7.97) | 8.29 (7.20 to 9.23) | 21.4 (18.4 to 23.0), in its second pass |
| The worst query against the better peer | `random`: q15, 1.3x. `lake`: q7, 1.7x. | | |

That is level with DuckDB, within the noise. chDB took 6.6 s in an earlier comparison, in which it beat us by over 1.5x on q4, q9 and q18. We have not found why it is slower here, so its column proves little.

`scripts/bench cliffs` ran 288 generated queries over 8 million skewed rows in 108 s, and DuckDB in 174. [Seven windows over huge partitions](cliff-hunt.md#the-whole-hunt) are up to 6.3 times slower than
in DuckDB, or grow faster than their data.

## The targets

| target | figure | verdict |
|---|---|---|
| Worst class's p95 under `harsh` within 1.5x of calm † (`2670c01`) | **1.20x**, 28.0 s, over six seeds; 1.19x to 1.47x seed by seed | met |
| All queries complete under `harsh` † (`2670c01`) | 1,770 of 1,770 | met |
| A 2-minute query under `harsh` within 1.25x † (`37308dd`) | 1.05x (1.05 to 1.08) | met |
| A worker gets 5 s of notice: 1.10x † (`37308dd`) | 1.05x (1.01 to 1.07) | met |
| A worker is killed: 1.15x † | 1.11x (1.08 to 1.18) | met, but **not in one run of three** |
| A worker freezes for 15 s: 1.25x † (`37308dd`) | 1.07x (1.06 to 1.09) | met |
| The owner is killed: 1.3x † (`37308dd`) | 0.98x (0.98 to 1.01) | met |
| TPC-H SF10 within 2x of DuckDB (`146d85b`) | 0.61x | met |
| TPC-DS SF10 within 3x, no query over 10x (`146d85b`) | 0.81x; worst q23, 2.1x | met, but [ten answers were not confirmed](#against-81ccc44) |
| Both at most 5% slower than `81ccc44` (`146d85b`) | 0.94x and 0.87x | met in total; [some queries are slower](#against-81ccc44) |
| A small query in 25 ms (`146d85b`) | 17.1 ms (16.9 to 19.6) | met here; 27.5 ms on a slower machine |
| 1,200 dashboards in 10 s: p95 within 2 s (`146d85b`) | 25 ms (24 to 28), none refused | met |
| The same beside long queries: within 2x (`146d85b`) | **8.4x** (8.0 to 9.3), on a host that held cores back | [**missed**](#the-burst) |
| Short queries beside 50 endless ones: within 2x (`146d85b`) | 1.3x to 1.7x, and once 2.45x | met, but [**not in one phase of eight**](#overload) |
| A write within 1.5x of DuckDB (`146d85b`) | 0.91x | met |
| A write under `harsh` within 1.2x (`146d85b`) | **1.31x** (0.97 to 1.34) | [**missed**](#writing) |
| A key with 30% of the rows: within 1.5x † | 0.99x (0.86 to 1.06) | met |
| TPC-H SF30 on 8 workers of 1 GiB † (`f3f4dbb`) | 22 right, largest worker 0.73 GiB; one run | met |
| Export at 2 million rows a second † | 7.2 million (7.0 to 7.5) | met |
| `adaptive` within 5% of `restart` when calm † (`f3f4dbb`) | 1.03x (0.96 to 1.04) on TPC-H, 0.99x on a long query | met |

## The mix under `brief`, in version 0.2
    scripts/bench mix --profiles calm,brief --seeds 1,3,8 --duration 480 --scale 1 --rate 3.54 --workers 8 --worker-cores 1

Commit `5453f25`. The three pairs ran side by side on one busy machine, each with eight cores for its workers. The seeds are the first three in which a worker is reclaimed within those
eight minutes. All 10,194 queries completed, and none was wrong.

| p95 seconds, calm → `brief` | dashboard | ad hoc | long | export |
|---|---|---|---|---|
| seed 1: a worker vanishes | 0.21 → 0.21 (**0.97x**) | 0.76 → 0.63 (0.82x) | 25.1 → 19.4 (0.78x) | 2.3 → 1.7 |
| seed 3: a worker gets notice, and a coordinator vanishes | 0.21 → 0.19 (**0.95x**) | 0.72 → 0.66 (0.91x) | 44.3 → 38.2 (0.86x) | 2.7 → 2.1 |
| seed 8: a worker and a coordinator get notice | 0.22 → 0.20 (0.92x) | 0.61 → 0.62 (**1.01x**) | 19.1 → 15.1 (0.79x) | 2.0 → 2.0 |

That meets 1.5x, but it is weak evidence. Ratios below 1 mean that other load slowed the calm runs more than churn slowed the others, and one reclaim in a run is few. The slowest dashboard took 8.1 s, in seed 3.

## The mix under churn †

    scripts/bench mix --workers 8 --worker-cores 1 --scale 2 --duration 120 --grace 100 --scratch /dev/shm \
        --rate 2.45 --seeds 1,2,3,4,5,6

Commit `2670c01`, in turn with `d1edae4`, which had no [background for long queries](background.md). With etcd, and
a store with cloud latency. The nodes' folders and the store were in memory. The rate was measured once, with `--busy 0.63`,
on earlier code. The calm fleets were 56 to 65% busy. The `harsh` runs met 24 faults: 16 workers and 5 coordinators got
notices, and 3 workers vanished. No query was retried or wrong.

| p95 seconds, calm → `harsh` | dashboard | ad hoc | long | export |
|---|---|---|---|---|
| seed 1 | 0.23 → 0.24 (1.04x) | 1.48 → 1.87 (1.26x) | 22.2 → 32.6 (**1.47x**) | 1.6 → 2.2 |
| seed 2 | 0.25 → 0.24 (0.95x) | 1.92 → 2.17 (1.13x) | 22.5 → 26.9 (**1.19x**) | 1.6 → 2.4 |
| seed 3 | 0.23 → 0.24 (1.05x) | 2.15 → 1.66 (0.77x) | 23.0 → 27.3 (**1.19x**) | 1.8 → 1.6 |
| seed 4 | 0.22 → 0.25 (1.14x) | 1.20 → 1.45 (**1.21x**) | 27.9 → 29.0 (1.04x) | 1.7 → 2.5 |
| seed 5 | 0.23 → 0.24 (1.04x) | 1.76 → 1.82 (1.03x) | 23.4 → 27.9 (**1.19x**) | 1.8 → 1.7 |
| seed 6 | 0.23 → 0.25 (1.11x) | 2.31 → 2.77 (**1.20x**) | 15.4 → 16.1 (1.05x) | 2.8 → 2.6 |
| **All six together** | 0.23 → 0.25 (1.07x) | 1.76 → 1.99 (1.13x) | 23.4 → 28.0 (**1.20x**) | 2.2 → 2.5 |
| `d1edae4`, all six | 0.24 → 0.25 (1.03x) | 6.00 → 7.81 (**1.30x**) | 24.2 → 29.3 (1.21x) | 5.0 → 8.9 |
| queries in each run | 221 | 59 | 9 | 6 |

A seed's p95 is its slowest long query and its third slowest ad hoc one, so these ratios swing both ways. Seed 1 has little to
spare. Exports are not one of the target's classes; in seed 2 their ratio was 1.55x. The slowest dashboard took 0.65 s, and the
slowest ad hoc query 5.7 s.

The worst class of `d1edae4`, seed by seed, was at 1.61x, 1.36x, 1.12x, 1.01x, 1.68x and 1.29x. An earlier measurement, of
`00c0369`, gave 1.64x, 1.09x, 1.10x, 1.04x and 3.22x.

What each layer buys, as p95 over the calm run's. This is of `00c0369`, on the same arrivals and faults, with
`--durability restart,lineage`:

| under `harsh` | dashboard | ad hoc | long |
|---|---|---|---|
| `restart`, seeds 1, 2 and 3 | 1.00x, 1.01x, 0.99x | 4.64x, 0.79x, 1.31x | **5.77x, 2.00x, 2.33x** |
| `lineage`, seed 1 | 0.95x | 1.63x | 1.58x |
| `adaptive`, seeds 1, 2 and 3 | 1.13x, 1.01x, 1.02x | 1.64x, 1.06x, 1.10x | 1.34x, 1.09x, 1.10x |

All their queries completed. `lineage` on seeds 2 and 3 was cut off by our time limit.

| per completed query | CPU seconds | network MB | store reads | store writes |
|---|---|---|---|---|
| calm | 2.08 | 36 | 8.3 | 2.7 |
| `harsh` | 2.14 | 48 | 13.5 | 2.8 |
| `harsh` with `lineage`, seed 1 | 2.18 | 43 | 11.0 | 0.8 |
| `harsh` with `restart`, three seeds | 3.03 | 45 | 11.1 | 0.7 |

## The burst

    scripts/bench small
    scripts/bench burst                     # and both with --binary OLD, or --rest-catalog --secure

Commit `146d85b` on a quiet 32-core machine, in turn with `81ccc44`. Each figure is one run, in ms. No query was refused, and every answer was right.
`--secure` is TLS, users and four access rules, with a client that is no admin.

| | small query, median | its p95 | burst's p95, alone | beside long queries | ratio |
|---|---|---|---|---|---|
| **Holdfast** | 19.6, 16.9, 17.1 | 26, 24, 23 | 24, 25, 28 | 202, 231, 224 | **8.4x, 9.3x, 8.0x** |
| `81ccc44` | 20.3, 17.1, 17.4 | 38, 27, 26 | 28, 29, 28 | 401, 319, 312 | 14.4x, 11.1x, 11.3x |
| `--secure` | 16.8, 16.6, 16.9 | 25, 24, 24 | | | |
| `--rest-catalog --secure` | 21.9, 21.7, 21.8 | 31, 30, 31 | 32, 38, 31 | 413, 312, 374 | 12.8x, 8.1x, 12.3x |

Security costs nothing that these runs can show. Apache's REST catalog adds about 5 ms to a query.

**Beside long queries the target of 2x is missed, and the figure depends on the host.** The machine is virtual. During these bursts its cores waited for the host's,
190 to 310 s in each round of about 3 minutes; in TPC-H, TPC-DS and the writes they waited about a second. Later they waited three to four times as much, and the p95 was **3.0 s**, against
3.4 and 4.0 s for `81ccc44`. On another host, a build of some hours earlier gave 50, 51 and 61 ms, which was **worse** than `81ccc44`'s 39, 48 and 40. These runs
neither repeat that loss nor rule it out. [The journal](class-isolation.md#on-a-host-that-holds-cores-back) says where the time went.

## The burst with three faults

    scripts/bench burst-faults

At the peak of the burst, sent through a stable coordinator, a worker and a coordinator vanish and another worker runs for 5 ms in each 100. The target is a p95 within 1.5x of calm.
**It is not shown to be met**: these three runs were on a very busy machine, where calm runs differed fivefold.

| | now | before [the changes](laggards.md) |
|---|---|---|
| Calm p95, ms | 81 (51 to 248) | 128 (59 to 389) |
| p95 with the faults, over that | 1.33x (0.46 to 3.41) | 1.13x (0.90 to 1.79) |
| p99 with the faults, ms | 347 (117 to 367) | 607 (598 to 735) |
| Queries of 1,200 that took over 1 s | 2 (0 to 3) | 5 (3 to 7) |

## Overload

    scripts/bench overload

On a quiet 32-core machine, in single runs unless two are given. **The plots are of earlier runs**, on a busy one.

| on 2 workers of 2 cores | figure | plot |
|---|---|---|
| Another user's short queries beside 50 endless ones: p95 over a quiet fleet's, in the first 20 s and the next (`146d85b`) | Ad hoc 1.48x and 1.36x, dashboards 1.46x and 1.67x, of 23 ms. In a second run, while the host held cores back: ad hoc 1.70x and **2.45x** of 26 ms, against an aim of 2x; dashboards 1.32x and 1.30x of 57 ms. | [over time](plots/endless-queries.png) |
| Five times the store's capacity for a minute, then half | 97% of capacity finished while there was a backlog; none failed; the slowest took 89 s. On a busy machine `81ccc44` left 32 of 172 failed or unfinished. | [over time](plots/overload-store.png) |
| Five times the cores' capacity for a minute, then half (`146d85b`) | 95% of capacity finished while there was a backlog, against an aim of 90%; **81% within the minute itself**. None failed, 256 of 572 were refused, and the slowest took 71 s. The trial that sets the rate underestimated the capacity, so the flood was really 4.2 times it. | [over time](plots/overload-cpu.png) |
| 1,200 dashboards in 10 s, with 81 s of work between them | None was refused, and none failed. | |

## One long query †

    scripts/bench hit --worker-cores 1 --scale 4
    scripts/bench hit --workers 10 --worker-cores 1 --scale 5 --rounds 14 --faults harsh

On `00c0369` only the kill was repeated: 23.5 s (22.8 to 25.0) against 21.2 s (21.0 to 22.4) calm, with 5 tasks run again.
The table is of `37308dd`.

| fault | seconds | tasks run again | CPU seconds | MB to the store | `8d8ed1a`, over its calm time |
|---|---|---|---|---|---|
| none | 21.4 (21.1 to 22.5) | 0 of 178 | 129 | 429 | |
| notice | 22.5 (21.6 to 23.0) | 1 | 130 | 427 | 1.08x (1.04 to 1.09) |
| kill | 22.1 (22.1 to 23.7) | 5 | 129 | 425 | 1.34x (1.28 to 1.41) |
| freeze | 23.1 (22.6 to 23.5) | 5 | 133 | 425 | 1.37x (1.33 to 1.46) |
| owner killed | 21.1 (21.1 to 21.7) | 0 | 130 | 429 | 1.00x (0.95 to 1.09) |
| 2-minute query, calm | 128.9 (126.1 to 130.2) | 0 of 222 | 1,205 | 610 | |
| under `harsh`, 5 or 6 faults | 136.4 (135.5 to 136.6) | 6 (4 to 8) | 1,211 | 610 | |

The last column is not like for like. It had workers of 2 cores at scale 6, and the same SQL then shuffled every row five
times. **Now it shuffles every row once**, because tables in key order are joined in place, so it tests recovery less than
the targets meant to. Part of the gain is that, and part is [saving earlier](when-to-save.md).

## Against `81ccc44`

    scripts/bench tpch --baseline PATH
    scripts/bench tpcds --passes 1 --baseline PATH

Commit `146d85b` on a quiet 32-core machine. SF10 on 8 workers of 2 cores, local files, three runs in turn.

| seconds | Holdfast | `81ccc44` | ratio | DuckDB |
|---|---|---|---|---|
| TPC-H, first pass | **3.38** (3.03 to 3.55) | 3.60 (3.40 to 3.98) | 0.94x | 5.56 (5.51 to 6.26) |
| Its CPU | 29.0 (28.5 to 31.7) | 34.2 (31.2 to 35.4) | 0.85x | 74 |
| TPC-H, second pass | 2.11 (1.95 to 2.19) | 2.10 (2.08 to 2.14) | 1.00x | 5.96 (5.76 to 6.06) |
| TPC-DS, all 99 | **15.1** (14.4 to 15.2) | 17.3 (16.9 to 17.7) | 0.87x | 18.7 (18.5 to 19.2) |
| Its CPU | 120 (115 to 123) | 138 (138 to 140) | 0.87x | 209 |

| by their medians | over 5% slower | the worst, in ms against `81ccc44`'s |
|---|---|---|
| TPC-H, first pass | 5 of 22 | q12 67 against 52, q17 98 against 76 and q06 27 against 21: each 1.29x |
| TPC-H, second pass | 12 of 22 | q03 89 against 70 (1.27x), q08 78 against 65, q21 139 against 117 |
| TPC-DS | 12 of 99 | **q39 405 against 287 (1.41x)**, q71 125 against 92 (1.36x), q27 66 against 57 |

**Ten TPC-DS queries did not pass the comparison with DuckDB**, so the command says `NO FIGURE COUNTS` and exits with 1. They are exactly the ten that
[DuckDB cannot judge](../docs/internals/benchmarks.md#cold-queries), now that quotients of decimals are rounded as Trino's are: q44, q49, q53, q58, q61, q63, q66, q74, q78 and q83. Nothing else
checked them in this run, and their times are in the total. The other 89 were right, as was all of TPC-H.

## Beside other engines †

    scripts/bench tpch --peers duckdb,spark --baseline PATH
    scripts/bench tpcds --passes 1

SF10 on 8 workers of 2 cores, local files. Each group of rows ran in turn.

| TPC-H | first pass, s | second pass, s | CPU seconds |
|---|---|---|---|
| **Holdfast** | **3.65** (3.54 to 5.22) | 2.42 (2.23 to 2.63) | 33 |
| DuckDB | 5.86 (5.58 to 5.88) | 5.98 (5.27 to 6.19) | 77 |
| [Holdfast `v0.1.0`](first-version.md) | 20.1 (18.3 to 28.1) | 19.1 (19.0 to 20.5) | 240 |
| | | | |
| Holdfast `359020f` | 4.43 (4.35 to 4.52) | 3.63 (3.39 to 3.71) | 41 |
| Spark 4.3 | 116 (110 to 121) | 91.5 (88.6 to 96.6) | 1,141 |

With the machine to itself DuckDB takes 5.68 s. We are behind it on q01, 0.64 s against 0.36.

| TPC-DS, all 99 | first pass, s | CPU seconds |
|---|---|---|
| **Holdfast** | **22.5** (20.2 to 31.5) | 155 |
| DuckDB | 21.7 (21.1 to 22.2) | 224 |

With the machine to itself DuckDB takes 18.1 s, against which ours is 1.24x. `37308dd` took 20.8 s (19.0 to 21.2).

## Beside Trino †

[The journal](measuring-peers.md) has every pass, and how Trino was tuned.

    scripts/bench tpch --passes 6 --peers trino,trino-fte

| TPC-H SF10, three runs in turn | first pass, s | best pass, s | our first pass is faster by |
|---|---|---|---|
| **Holdfast** | **5.27** (4.39 to 6.45) | 2.78 (2.37 to 2.82) | |
| Trino 476 | 74.3 (74.2 to 89.9) | **28.7** (25.4 to 29.2) | 5.4x |
| Trino, fault-tolerant | 95.1 (87.9 to 111.9) | **40.4** (39.6 to 46.0) | 7.7x |

The first run was of `ae34e27`, with seven passes and Trino's default sizes of tasks and partitions; the others of
`3c4c04a`. Our first pass ran while the other benchmark was starting. Earlier, separate measurements of a warm Trino gave
22.6 s, and 33.2 s when fault-tolerant. Against those we are 4.3x and 6.3x faster.

    scripts/bench small --peers trino,spark --peer-warm-seconds 30

| A small query, **one run**, `3c4c04a` | Holdfast | Trino | Spark |
|---|---|---|---|
| median, and p95, ms | 19.8 and 28.6 | 194 and 270 | 366 and 494 |

A second run was cut off by our time limit. An earlier measurement of Trino gave about 100 ms, so ours may not be fully warm.

    scripts/bench mix --workers 6 --scale 0.5 --rounds 0 --rate 0.7 --duration 90 --warm-seconds 10 --grace 60 \
        --profiles harsh --peers trino

| Under `harsh`, the same arrivals, three seeds, `3c4c04a` | Holdfast | Trino, streaming |
|---|---|---|
| Faults met | 6 of workers, 3 of coordinators | 6 of workers; its coordinator is spared |
| Queries that failed, of 189 | 0 | 53 (15 to 21 of 63 in a seed) |
| Dashboard median, s | 0.14 (0.12 to 0.16) | 0.83 (0.76 to 1.02) |
| Ad hoc median, s | 0.40 (0.35 to 0.42) | 4.0 (2.1 to 7.1) |
| p95 of dashboards, ad hoc and long, s | 0.31, 0.80 and 1.6 | not known |
| CPU seconds per completed query | 0.55 | 7.3 |
| Share of the cores in use | 3 to 4% | 25 to 28% |

**The benchmark did not retry Trino's failed queries**, through a bug that is now mended. They count as infinite in its
medians, and a client that retries would have finished them. The rate is one that Trino can bear, so our fleet was nearly
idle. A first try of ours at `--rounds 1 --rate 1 --duration 120` had a dashboard p95 of 0.45 s; one dashboard took 8.4 s.

## A calm fleet

| `scripts/bench` | what | figure |
|---|---|---|
| `small` † | Median and p95, accepted in etcd | 12.5 ms and 19.8 ms; DuckDB 13.0 and 15.6 |
| `skew` † | Even keys, and one hot key | 1.00 s (0.92 to 1.06), and 0.98 s (0.87 to 1.05) |
| `export` † | Million rows a second, as they lie and sorted | 7.2 (7.0 to 7.5), and 4.6 (3.9 to 6.4) |
| | The coordinator's growth, for 819 MiB exported | 226 to 286 MiB, which [levels off](exports.md) |
| **The rest is of `37308dd`** | | |
| `small --worker-cores 1 --store cloud` † | With store latency, one run | 59 ms and 175 ms |
| `calm-cost --worker-cores 1 --scale 3` † | TPC-H from the store, `adaptive` and `restart` | 24.5 s and 24.6 s: 1.00x (0.95 to 1.04) |
| | The long query | 15.6 s and 15.7 s; `adaptive` uploads 307 MB |
| `tpch`, then with `--secure` † | Users and TLS off, and on | 4.09 s (4.05 to 4.20), and 4.32 s (4.16 to 4.33) |

Security costs TPC-H about 5%. That was without access rules; [the small query](#the-burst) was timed with them.

## An earlier engine
`024e603`, on a shared 32-core virtual machine, in turn with `f3f4dbb` where that is named. Between them came cures for
[queries that the suites lack](cliffs.md), and for [windows](sort-and-windows.md).

| `scripts/bench` | figure |
|---|---|
| `tpch --baseline ...` † | 3.04 s (3.02 to 3.42), DuckDB 4.03 s: 0.75x. `f3f4dbb` took 3.75 s (2.81 to 3.81). The second pass was **slower** than its: 1.91 s (1.79 to 1.98) against 1.75 (1.66 to 1.77). We have not found why. |
| `tpcds --passes 1 --baseline ...` † | 14.9 s (14.6 to 16.1), DuckDB 13.2 s: 1.13x; worst q72, 2.7x. `f3f4dbb` took 16.7 s (16.1 to 17.7). |
| `tpch --scale 30 --worker-memory 1GiB --runs 1` † | 10.5 s, DuckDB 10.9 s. The largest worker had 0.63 GiB. |
| `export` † | 9.8 million rows a second (8.4 to 10.0); sorted, 6.4 (5.4 to 7.4) |
| [The mix](#the-mix-under-churn-), seeds 1 and 2 † | The worst class under `harsh`: 1.30x and 1.28x. All complete. At the same rate, the fleet was only 45 to 48% busy here. |

## The engine before it, on a slower day
`f3f4dbb`, on a shared 32-core virtual machine where DuckDB takes 1.3 to 2 times as long as above. Compare ratios, not times.

| `scripts/bench` | figure |
|---|---|
| `tpch --peers duckdb` † | 6.61 s (6.57 to 7.50), DuckDB 7.71 s: 0.86x. The second pass took 3.31 s. |
| `tpch --scale 30 --worker-memory 1GiB --runs 1` † | 21.6 s, DuckDB 21.7 s. The largest worker had 0.73 GiB. |
| `calm-cost --worker-cores 1 --scale 2.5` † | TPC-H 1.03x (0.96 to 1.04); the long query 0.99x (0.97 to 0.99) |
| `small` | Median **27.5 ms** (26.5 to 27.7), DuckDB 25.8. Just before, `d1edae4` took 28.6 ms. An earlier set † gave 25.9 ms. |
| `burst`, twice | None refused. p95 alone 136 and 87 ms (50 to 177); beside long queries 68 and 87 ms (67 to 88). The runs alone are too noisy for a ratio; the worst was 1.75x. |
| `skew` † | 0.96x (0.92 to 1.05) |
| `export` † | 5.3 million rows a second (5.3 to 5.5); sorted, 3.0 (2.6 to 3.9) |
| `hit --worker-cores 1 --faults kill` † | `--scale 4`, 28 s: 1.04x (1.03 to 1.06). `--scale 2.5`, 16 s: **1.16x** (1.16 to 1.17). |

## Writing
`scripts/bench write --workers 4 --runs 5 --scratch /dev/shm`, commit `146d85b`, on a quiet 32-core machine: `CREATE TABLE AS` of SF10's `lineitem` into a warehouse in
memory, on four workers of two cores. DuckDB copies it to Parquet on the same cores, with the same codec. Median (range) of five runs, in turn. Every table had the right rows.

| case | seconds | over calm | CPU seconds | files | MB | tasks run again |
|---|---|---|---|---|---|---|
| DuckDB | 6.58 (5.94 to 6.89) | 1.10x | 52 (47 to 54) | 8 | 1,595 | |
| Calm | **6.00** (5.35 to 6.20) | | 44 (40 to 45) | 16 | 1,610 | 0 |
| `harsh`, shifted so that a fault is due during the write | 7.84 (5.81 to 8.02) | **1.31x** (0.97 to 1.34) | 45 (41 to 48) | 16 | 1,610 | 2 (0 to 4) |
| One worker vanishes | 8.11 (7.84 to 8.99) | 1.35x (1.31 to 1.50) | 46 (44 to 47) | 16 | 1,610 | 4 (2 to 4) |

A calm write takes 0.91 of DuckDB's time, against a target of 1.5x. **The target of 1.2x under `harsh` is missed.** Each of these 6-second writes met a fault, which took one
worker of four. On a busy machine (`a71e0f9`), partitioning rows in random order into 84 months took 95 CPU seconds against 44, and gave 140 files.

## What the fixes before 0.2 cost
| what the fixes cost | before | after |
|---|---:|---:|
| `INSERT` through REST | 3 requests, 94 ms | 5 requests, 121 ms |
| `CREATE TABLE AS` through REST | 7 requests, 89 ms | 23 requests, 135 ms |
| `DROP TABLE` through REST | 3 requests, 120 ms | 11 requests, 128 ms |
| TPC-H SF0.1 through other users' views | 1x | 1.07x |
| TPC-H SF10, first pass; second pass | 3.39 s; 2.07 s | 3.31 s; 2.08 s |
| The small query's median | 15.7 ms | 15.9 ms |
| The burst's p95 | 25 ms | 26 ms |
| `CREATE TABLE AS` of 60,000 rows, into a warehouse in a folder | 120 ms | 136 ms |

The last four are medians of three runs of `6e38e5b` and `96443f8` in turn, on 32 cores. Three runs cannot tell any of those differences from noise. An earlier
such comparison, of `7540e79`, had TPC-H and the small query 6 to 10% slower.

These came after the first four were measured: two reads of the ledger for each look at a warehouse, a listing for each commit, one to three more calls to a
Hive Metastore for each table, a second copy of each row group that is written, and one more aggregate in a grouping by floats or maps. No join is co-located through a barrier.
A user from whom a rule takes a table of 50,000 files on a disk waited 190 ms for a small query, and 14 ms before, on a busy machine.
A `DROP` or `RENAME` through REST takes locks in the ledger: a `RENAME` went from 50 to 130 ms, on a busy machine. A denial waits up to 2 s for peers. After workers have left, a bad file
fails its query up to 30 s later. After a restart, a catalog that hangs delays a write's takeover by up to 5 s. A request to a store in a folder makes two `stat`s, and one to a ledger or a warehouse there opens a file twice.

**The first look of a ledger at a warehouse reads every record**, also after an upgrade from `6e38e5b`, and statements on that catalog wait for it: 90 s for 8,000 writes at 60 ms a request, on a busy machine.
In a table with imported files, manifests no longer prune by decimals, or by an upper end of a timestamp alone. A scan over several partition specs reads all manifests of deletes.
Through REST a name that is absent costs up to three more listings.

## Not measured
- Writing to S3, or into partitions on a quiet machine.
- Fault-tolerant Trino under churn: [four tries did not end](measuring-peers.md) in the time that we allowed.
  Streaming Trino with retries on a quiet machine, or calm on the mix. Spark under churn.
- Fault-tolerant Trino on `small`; `v0.1.0` on anything but TPC-H.
- `lineage` on the mix beyond one seed, `restart` beyond three, and either on `hit`.
  [durability.md](durability.md) has them simulated.
- The mix without [the peer cache](borrowing.md) on a quiet machine.
- The 2-minute query, single faults and the peers other than DuckDB on the latest engine.
