# Telling a sick worker from a sick service

## The problem
We survived machines that die. An adversary's check tried machines that half work. With one worker of six refused by S3,
80 of 80 queries failed, as not retryable. With one disk hung, a query of one task waited for the time limit. With one worker
of four at 5% of its speed, the dashboards' p95 went from 0.08 s to 1.67 s.

The same error, a 403, may mean a stale key on one machine, a stale key on all, or a table that nobody may read. Each has
another cure, and no text tells them apart.

## Options
| option | |
|---|---|
| Count each worker's failures, as Spark's exclusion does | A hung or slow worker fails nothing. An outage of the store runs up every count. And the only way to learn that a worker is well again is to give it somebody's query. Kept as the last resort, below. |
| Each worker judges itself | It cannot know that the others have the same, so an outage would empty the fleet. It cannot know that peers fail to reach it. |
| All probe all the time, and the coordinator compares | 1,250 requests a second to the store for 2,500 workers at one every 2 s, and comparing probes of different moments blames whoever noticed an outage first. |
| **An experiment, when there is cause** | Chosen. The others were not built. |

## What was built
A *concern* is a failed task, a reader that cannot reach a holder, or the worker's own report: its disk fails a probe, the store
does while a task stands still, or its steps get under an eighth of a core. The coordinator then examines the worker and a
panel of seven at the same moment. All probe their disks and the store, and if the concern calls for it, each other and their speed.

A worker is set aside if it fails twice in a row where another passes; three times for speed, and five if most of the panel
fails too. For cuts, the fewest workers are blamed without which the rest reach each other. If nobody passes, the fault is
shown as shared. A worker that is set aside is examined every 3 s, so no query pays for trying it again.

Probes miss some things, such as a mount that only the tables need. So a worker is also set aside, for a while, when five tasks
one after another fail on it and then succeed elsewhere.

A task that finds a file forbidden, damaged or gone fails its query only when two workers agree, and both have passed an
examination since.

## What the simulator found
The fuzzer's new mix has refused, hung and slow workers, and tasks that crash them.

| our first version | what happened | now |
|---|---|---|
| A worker counted as sound if its fault was shared | In 36 of 3,000 seeds a query failed for good with `PERMISSION_DENIED` | It must pass the probe. When all are refused, queries wait. |
| Any later examination cleared a worker | In 2 of 5,000, one that had been sick and had recovered was taken for a witness | A failed probe strikes its earlier failures from the record. |
| Three lone failures set a worker aside, and its tasks got speculative attempts | Tasks that fail at random everywhere did that to a sound worker, in 2 of 10,000 of the old seeds | Five, and no speculation. |

## Measured
MEASURED

## Limits
Speed is the CPU time that a worker gets, so a core that runs at a low clock is not seen; speculative attempts cover it. A disk
is probed without `fsync`, which would wait for all that tasks have spilled. A single broken link costs one of its two ends,
whichever. If the store refuses every worker, a query waits for `--stall-seconds` and then fails with `STORE_UNAVAILABLE`.
