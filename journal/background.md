# Long queries run in the background

[One rule for cores and bytes](least-work-first.md) has since replaced this.

## The problem
Under `harsh`, ad hoc p95 missed 1.5x in two seeds of five. One of them met only notices, so lost work could not be the
reason. We ran it again and kept the profiles of the slow queries (one run, a busy machine):

| the three slowest ad hoc queries | seconds | of those, with no task running, for want of a slot | CPU seconds |
|---|---|---|---|
| Calm | 10.3 to 12.5 | 7.0 to 8.2 | 0.7 to 2.0 |
| `harsh` | 28 to 29 | 7.4 to 12.9 | 1.3 to 4.7 |

So the tail was a queue, calm or not, and a little less capacity lengthened it a lot. A core had
[two places](sharing-workers.md) for ad hoc tasks, the second meant for short queries. But each coordinator may keep one
task on every worker, so two long queries with different owners took both. And a query counted as short until it had had
4 s of every slot, which on a small fleet is most of a long query's life.

## Options
| option | verdict |
|---|---|
| Size tasks by time | Not built. The cost of a row is unknown until the first tasks end, and those are the ones in the way. |
| More places, on the same threads | Not built. The short query starts at once, and then gets a third of a core or less. |
| Stop a long query's task to make room | Not built. It throws work away on a calm day. |
| Places and nicer threads for long queries; a task moves there by the clock | Built first. See below. |
| **The same, and it moves by its CPU time** | Chosen (`e879163`). |

Each ad hoc query has an allowance of CPU time, `--foreground-ms` for each slot of the fleet. A launch carries its share of
what is left. When a task has used that, the worker moves it to a third set of threads, which get about a sixth of a contested
core. A task is one future, so moving it is only spawning it elsewhere. Foreground and background have two places a core each.
A long query that has no task at all may take any free place, so short ones cannot starve it.

## A wrong turn
Moving by the clock looked as good in the simulator, and failed with real processes: ad hoc p95 was still 11 s under `harsh`.
That machine was short of CPU at the time, so the figure proves little. But the profiles had stages of 3 CPU seconds that took 8,
without waiting for a slot. We think that a short task which had waited a second, for a cold cache or for other short ones, was
moved behind the long ones. The simulator has no caches, so its tasks seldom wait.
Only the count of places still goes by the clock, where being early does no harm.

## The allowance
**Simulated**, p95 in seconds, calm and under `harsh`: `experiments/small-mix.txt`, 8 workers, medians of six seeds.

| allowance for each slot | ad hoc | long |
|---|---|---|
| No background, as before | 5.6, 5.5 | 33, 38 |
| 250 ms (moving by the clock) | 4.9, 5.2 | 39, 47 |
| 500 ms | 1.6, 1.8 | 42, 47 |
| **1 s** | 2.0, 2.1 | 43, 47 |
| 2 s | 3.1, 3.3 | 47, 50 |

An allowance that is too small puts the short queries in the background too, and the gain is gone. One that is too large
loses it slowly. So we took 1 s and not the best row.

## What it gives, and costs
Real processes on a quiet 32-core machine, before and after in turn, six seeds together
([speed-until-0.2.md](speed-until-0.2.md#the-mix-under-churn-) has each). Seconds, calm and under `harsh`:

| | before | after |
|---|---|---|
| Ad hoc p95 | 6.0, 7.8 | **1.8, 2.0** |
| Export p95 | 5.0, 8.9 | 2.2, 2.5 |
| Long p95 | 24.2, 29.3 | 23.4, 28.0 |
| Long median | 10.0, 14.0 | **11.3, 14.5** |
| Dashboard p95 | 0.24, 0.25 | 0.23, 0.25 |
| Worst class in the worst seed | 1.68x | 1.47x |

Long queries pay for it: 13% at the median when calm. The simulator expects 25 to 30% at their p95, which the real runs did
not show; they have only 54 long queries.

On 2,500 simulated workers, ad hoc p95 under `brief` went from 1.25x calm to 1.01x. The simulator learnt about priorities
between threads in the same commit, so not all of that need be the scheduler's.

## What is left
- A core can now hold four ad hoc tasks, which share the same memory, so they may spill sooner.
- A task in the background keeps its memory, so places stay bounded. If six long queries with 20 s tasks arrive within 20 s,
  their first tasks fill all four, and a short query waits as before: 27 s, simulated.
- A task moves between batches. One that sorts for seconds without a break stays in the foreground that long.
- There are two tiers. Beyond the allowance, a query of one minute and one of an hour are equals.
- Niceness also counts against other programs, unless the worker has a cgroup of its own.
