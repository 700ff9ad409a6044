# No stage waits for its slowest worker

## The problem
The 16 workers of the [standard rig](../docs/internals/benchmarks.md#cold-queries) are alike on paper. With no engine, the slowest read 91 MB/s from the store,
and the fastest 297. A scan gave each slot one or two tasks, and a speculative attempt came only after four times the mean and 5 s more.
So every stage ran at the pace of the slowest worker. With [the fetcher](fetching.md) and four tasks a slot, half of the workers still ended
the scan of q8 after 5.7 s, and the stage after 6.8.

## The options
Smaller tasks are not enough. A worker needs several at once to keep its link full, and it is just those that a slow worker is left with.
But a worker serves its tasks in order, so the later ones have not begun, and can be had for nothing.

One run each of q1, q3, q8, q10 and q14, and the simulator's `slow-link.txt`, where one worker in eight has a quarter of the link:

| | standard rig, s | simulated, s (ideal: 22.1) | |
|---|---|---|---|
| Four tasks a slot, and no more | 36.8 | 37.3 | |
| Race the waiting tasks with speculative attempts | 31.9 | 24.7 | 7 seeds of 3,000 break the rule against needless attempts |
| **Take them back, and launch them elsewhere** | 32.9 | 24.1 | |
| The same, with eight tasks a slot | 33.1 | | |

Racing is the commit "Race the attempts that wait on a slow worker at a stage's end, and cut large scans into four tasks a slot". The two are within noise:
the whole difference is in q8. Taking back won because no task runs twice at once, so the slow worker spends nothing more of the store's rate on it,
and the simulator's rule holds unchanged. To the rest of the scheduler a stolen task is one that its worker returned, so lineage has no new case.

**Cutting a running task was not built.** It needs outputs that cover parts of a task, and a rule for every reader and successor about mixing them.
What it could still gain is the gap between the median worker's end and the stage's: 0.1 to 0.7 s on a large scan. Under churn it would gain [next to nothing](short-notices.md#cutting-running-tasks-bounded-and-not-built).

## The first rule
[Measured speeds](measured-speeds.md) have since replaced it. Once a stage has nothing left to launch, the owner estimates when each attempt would end from how many tasks its worker has
finished, and when an idle worker would end one more. It steals if that is 1.5 times sooner, and by 100 ms.

- A task is stolen once at most, and never once half of its bytes are known to have come.
- In a stage that computes, only attempts that wait for a core are stolen. Of one that has a core, we cannot tell whether the worker is slow or the task large.
  So a stage that reads a shuffle in one round still waits for its slowest worker.
- Tasks of under 50 ms of work are left alone, which covers small queries. So is any stage while no worker has a spare slot, which covers the burst.

With every link capped alike, and then two of the 16 at half of that, q6 and q14 went from 13.9 s to 14.9, where the missing capacity alone gives 14.8.
81ccc44 went from 15.0 to 23.8.

Our first rule for smaller tasks went down to one row group each. A co-located join stops at two, so the same table was cut in two ways and missed its caches; a test caught that.
Smaller tasks also made range-partitioned joins rarer: 16 of a test's 60, where there were 26.

A stolen task counts as run again, so `tasks_rerun` no longer shows by itself that a fault cost work. An independent review found that this had weakened a check, and steals are now left out of `wasted_ms`.

It costs 4 to 17 stolen tasks in a large scan, which count in `tasks_rerun`. The requests that they had in flight are lost: up to 5% of a query's bytes.

## What it cost warm
A timing of the whole engine against 81ccc44 found warm TPC-H SF10 on one machine 27% slower (3.07 s against 2.42, three runs each). We
suspected the scans that skip, and turning them off changed nothing. Larger tasks did: 1.5 to 1.6 s against 2.2 to 2.3 on another machine. Probably the
last tasks of a stage go to any free worker, which lacks their columns; the largest worker also held more.

Tables on the workers' own disks now get no extra rounds, since there is no link to even out. The warm pass then took 1.53 and 1.56 s, against
81ccc44's 2.13 and 2.07, and the first pass 4.08 and 3.56 against 3.78 and 3.57, for a tenth more CPU. A cached table in a store still gets the extra rounds,
but its tasks now [keep to their homes](read-ahead.md).
