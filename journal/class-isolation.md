# Dashboards beside long queries

## The problem
While long queries keep every core busy, a dashboard's p95 should be at most twice what it is alone. Alone it is 30 ms,
so there are 30 ms to lose, and a task of a long query runs for seconds.

## Options
| option | verdict |
|---|---|
| Dashboards go first in one queue | They still wait for a running task to end. |
| Slots or workers kept for dashboards | They would idle for all but ten seconds of each hour. Not built. |
| Slots for each class, on shared threads | A sort or a join can compute for seconds without yielding its thread. |
| **Slots and threads for each class, and the kernel chooses** | Chosen (1fc09ce). |

Each class has all of a worker's slots and a thread for each core. The ad hoc threads have a niceness of 10, so they get
about a tenth of a contested core: a flood of dashboards slows a long query and cannot stop it. Heartbeats and peers'
reads have threads of their own at the normal priority. A coordinator likewise has a queue and planning threads for each
class (b2b8aed).

## What it gives
1,200 dashboard queries in 10 s on 12 workers of 2 cores, three runs on a quiet 32-core machine (`scripts/bench burst`).
None was refused.

| | p95 | against alone |
|---|---|---|
| alone | 30 ms | |
| beside two long queries | 51 ms (40 to 243) | 1.80 (1.33 to 7.67) |

The median met the target, and one run in three missed it by far. We have two suspects and have proved neither.

**The kernel's slice.** Niceness sets shares, not latency. A thread that wakes may wait until the running one has used
its slice of 2.8 ms, and a tile wakes a thread on a worker several times for each stage. Since Linux 6.12 a thread with
a shorter slice preempts at once, so ad hoc threads now ask for 5 ms (4202b19). That could explain 20 ms but not 200.
Our one attempt to measure it alone, on a busy machine, showed only noise. The table is from before this change;
[speed-until-0.2.md](speed-until-0.2.md) has the later runs.

**One disk.** In this benchmark the store is a folder on the disk that etcd syncs to, and the long queries save their
outputs there. Each tile waits for two to four of those syncs. `--set durability=lineage` would tell.

## Later: the time goes in the ledger's syncs
A later build gave 6.9x on a slower machine, and we feared a regression in the workers. So we split each dashboard's time,
with 400 of them on 5 workers of a busy 32-core machine. Median and p95 in ms, one run each:

| | submit to accepted, alone | beside long queries | in its stages, alone | beside long queries |
|---|---|---|---|---|
| Everything on one disk | 16, 31 | 32, 68 | 12, 30 | 12, 26 |
| Only etcd on that disk | 15, 24 | 32, 67 | 13, 35 | 12, 29 |
| Everything in memory, etcd too | 13, 21 | 14, 27 | 14, 38 | 13, 33 |

The stages do not notice the long queries, so the threads for each class do their job. All the loss is in the acceptance,
and it goes when etcd does not sync. It is not the long queries' writes, or the second row would have cured it. On that
virtual machine, ten cores that merely spin slow a bare `fdatasync`: its p95 went from 5.1 to 16.4 ms, from 4.7 to 10.6 and
from 3.2 to 3.9 in three tries. A real fleet has etcd on machines of its own.

We could hide one sync by starting tasks before the acceptance is written. That breaks the first invariant, and we did not.

The benchmark had a flaw in our favour too: the burst that ran alone came first, on cold caches. An unmeasured one now
comes before it.

## On a host that holds cores back
A build with lanes had a p95 of 50, 51 and 61 ms beside long queries, against `81ccc44`'s 39, 48 and 40. We ran both again to find the cause, now at `146d85b`,
and got the opposite: 202, 231 and 224 ms against 401, 319 and 312. But that virtual machine's cores waited for the host's whenever the long queries kept 24 of them busy,
so it answers another question. The earlier loss is still unexplained.

The slowest tenth of the dashboards took 113 to 153 ms from their first request to their last page. Their profiles' `waits`, as means in ms:

| | planning, with the acceptance | slots | computing | ledger | stages | in no profile |
|---|---|---|---|---|---|---|
| Three runs | 33 to 53 | 13 to 15 | 7 to 9 | 5 to 10 | 2 | 52 to 68 |
| With `--shares dashboard=98,adhoc=1,long=1`, one run | 39 | 16 | 8 | 7 | 2 | 53 |

So most of the time is spent before a task starts or outside the coordinator, as in the section above, and the long lane's share is not the cause.
The one Python client was late in sending too, since the p95 from the planned submit is well above these times. Run this on real cores before tuning anything by it.

## What is not isolated
Memory, the cache of table data and the network are shared. A long query can push a dashboard's columns out of the
cache.
