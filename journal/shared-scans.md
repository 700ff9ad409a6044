# Queries that wait for the same bytes fetch them once

## The problem
[Least work first](least-work-first.md) left dashboards' p95 at 29 s, since no order changes how many bytes a burst needs. And the slowest
ad hoc query, which has to sit out that burst on its guaranteed share, took twice as long as in 0.1. We had the benchmark count: the
120 dashboards need 1.69 GB, of which **0.16 GB are distinct**.

Scans on one worker already shared a fetch, but they seldom met. Each query cut its own days into even tasks, these went to whichever worker
was least busy, and the large queries ran one after another.

## The options
| | verdict |
|---|---|
| Keep fetched bytes for a few seconds | Not built. It is a cache under another name, and gains nothing once a burst's bytes exceed it. |
| Fetch each row group through its home worker | Not built. Every byte crosses the network twice, and a lost home hurts every query. Nor does it help a task that has not started. |
| Push all tasks to their homes, and let workers match them | Not built. It binds a whole burst to workers that may vanish, and gives up the balancing of load. |
| **The owner launches waiting tasks beside one that is fetching their bytes** | Chosen. |

It has three parts.
- **Cells** (`planner/stages/cells.rs`). While the store is contended, a scan is cut at fixed places of its files, so that queries over different
  days have tasks in common. Each task has a key for its place and its columns. On a quiet fleet, or a warm one, the cut is as it was.
- **Riders** (`scheduler/owner/convoys.rs`). When a task is launched, those with its key that are still waiting go to the same worker, outside
  their lane's window. The first task is placed as ever, so this needs no affinity, and to lineage a rider is just an attempt.
- **A convoy** (`scan/fetch/convoys.rs`) keeps what its members have fetched until the last of them ends, in the memory for prefetching.
  Nothing is kept for a task that has not started, and a test shows that the next query pays for its bytes again.

## The steps
`cold-mix` with 6 workers and 80 MB/s, seed 1, calm, in seconds. One run each on a busy machine, but for the first row, which is the median of six on quiet VMs.

| | small half's p95 | dashboards' p95 | slowest ad hoc | slower long |
|---|---|---|---|---|
| Least work first alone | 4.4 | 28.6 | 33.7 | 36.5 |
| Cells and riders (a debug build) | 4.5 | 25.2 | 20.2 | 26.3 |
| Groupings by day are cut into cells too; small queries stay out of large flights | 6.4 | 13.2 | 16.1 | 22.4 |
| Riders do not count as load; the window below | 2.0 | 10.5 | 16.2 | 23.1 |
| Shares of 55, 20 and 25, for 60, 15 and 25 | 2.0 | 8.6 | 14.6 | 22.4 |

Two runs of one setting can differ by a second in the first two columns. In the simulator, 40 dashboards over the same 320 MB end after 20 s, and after 127 s
without riders (`scenarios/shared-scans.txt`). [The figures on 16 VMs](speed-until-0.2.md#the-cold-mix-under-churn) are the ones to quote.

What we had got wrong:
- A third of the dashboards group by day, so they were cut into key ranges, which no two queries have alike.
- A dashboard of 2.4 MB was charged for 11. It had joined a long query's fetch of all columns, which arrives whole.
- Workers with many riders looked busy, though they needed nothing of the store.
- We suspected that the ad hoc query was being taken for a long one. It stayed in its lane throughout.

## The fuzzer found a starvation
A shared fetch used to wait in the queue on the account of its most urgent subscriber. The new checker of starvation failed on 1 crowded seed of 500: a user's oldest query had nothing
for 20 s while its scans waited for the store. By that rule a query loses its guaranteed share whenever it joins a "more urgent" one that is itself being passed over, and the
engine had had the rule all along. A fetch now waits under every subscriber's priority, and the first turn pays for it. We changed the model and the engine alike, and the seed passes.

## The window
Each worker kept at least 8 MiB in flight. On a store of 80 MB/s for six, that is 0.6 s of queue inside the store, at each of a small query's round trips.

| | |
|---|---|
| A floor of 1 MiB, and a window for each lane and size of query | Worse (6.4 s above). The windows add up, and we think that a window which follows its own rate lets workers' parts of the store drift apart. |
| **One window, which smaller queries may overrun; a horizon that is shorter for short requests; and a fixed number of bytes on top** | Chosen. As in FAST TCP, the fixed part pulls workers to rates in proportion to it. It is four times as large while a dashboard waits as while only long queries do. |

A window of about half that gave 2.2 s for 2.0, and twice the fixed part 3.0 for 3.9 on another seed, which single runs cannot tell from noise.

## The half-idle store
Earlier runs left the store 36 to 73% used while dashboards waited. They had the store's six processes, the proxy, etcd, two coordinators and the client on two cores.
In such a run we now sampled those cores: 92 to 100% busy from the start of the burst, and the store was at times 77 to 90% used in the runs before it. With 8 cores for them it was
never under 99%. So the limit seems to have been the store's CPU, which the benchmark does not count as use.

## What is left
- **The smaller half takes 8.6 times its idle time, not 3.** Its queries are single tasks, which share little, and make up to four round trips in turn. It asks for some 60% of
  what least work first has to give, and a worker can use only about its own part of the store.
- The p95 is nearly 6 times the least that the distinct bytes allow. A large dashboard that arrives after a cell was fetched needs it again, and tasks ride together only if
  they read the very same columns and have the same owner.
- **Where nothing can be shared, the slowest ad hoc query still takes 35 s, against 13 in 0.1** (`--apart`). Its lane gets its fifth, and smaller ad hoc queries of the same user go first.
  0.1 gave it more, and small dashboards eleven times their present wait. We found no default that is better for every class.
- Scans of a co-located join are not cut into cells.
