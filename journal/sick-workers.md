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

They also read a byte of the table files that a task has failed or hung on ([why](bugs/recovery/faults-sick-tables-not-set-aside.md)).

Probes miss some things, such as a disk that is too small. So a worker is also set aside, for a while, when five tasks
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
`scripts/bench sick`: seven fleets of eight workers at once on a busy 32-core machine, with the caches off, a cloud's latency,
3 queries a second each, and one worker sick for 120 s. No query failed, and all 2,940 answers were right. The p95 counts from the
start of the illness, against a fleet without the worker (0.48 s and 1.16 s). The aim was 1.25.

| one worker is | set aside after | back after | dashboards | ad hoc |
|---|---|---|---|---|
| refused by the store | 1.0 s | 3.1 s | 0.91 | 0.91 |
| cut off from the store | 2.9 s | 1.1 s | 1.10 | 0.96 |
| with a hung disk | 2.6 s | 0.1 s | 1.00 | 0.97 |
| with a failing disk | 1.4 s | 0.4 s | 1.07 | 1.01 |
| at 5% of its speed | 1.8 s | 2.8 s | 1.18 | 1.02 |
| cut off from three peers | 4.4 s | 1.7 s | 1.17 | **1.27**; 1.03 once set aside |

![Each query's time, while one worker is sick](plots/sick.png)

That is one run, made before the change to slowness below, and noise is about a tenth. The other runs:

- After that change, on a machine so overloaded that every fleet's p95 was 14 s and 22 s: no failure, set aside after 0.9 to 7.2 s,
  and ratios of 0.95 to 1.18, which say little.
- With queries too small to span the fleet: at most 1.07. But the worker then gets few tasks to show its illness on. Slowness took
  15 s to find, the store's silence 10 s, and the cut between peers was never met.
- Our first benchmark ran the fleets one after another, and gave up to 1.61. A failing disk that held up no query scored 1.44, so it
  measured the machine's other work.

**The cut between peers** was the one miss. Each reader waited 2 s for a holder before it turned to the store, which was several times a whole
query. A short query's first request now waits four times as long as the slowest recent reply, and 300 ms at least. A long query's waits as before:
when its shuffle fills a link, a false alarm would have gigabytes saved. One run on a quiet 32-core machine, where the fleet without the worker
had 0.26 s and 0.42 s, with no failure and 2,940 right answers:

| one worker is | set aside after | back after | dashboards | ad hoc |
|---|---|---|---|---|
| refused by the store | 4.1 s | 1.9 s | 0.90 | 1.08 |
| cut off from the store | 7.6 s | 1.6 s | 0.84 | 1.00 |
| with a hung disk | 3.9 s | 1.0 s | 0.92 | 0.96 |
| with a failing disk | 1.7 s | 2.8 s | 0.92 | 1.02 |
| at 5% of its speed | 4.0 s | 2.6 s | 0.96 | 1.10 |
| cut off from three peers | 2.7 s | 0.8 s | 0.92 | 0.92 |

The old timeout was not run on that machine, so this does not say how much is the change's doing. A p95 also hides the few queries that meet the
illness first: six took 0.8 to 1.6 s at the cut, and one took 4.3 s when the store went silent.

On a loaded machine a test then saw that worker taken back while it was still cut off. A round in which it or its peers had another symptom, or did
not answer, said nothing of the cut, and the cut was forgotten. Now a doubted link stays doubted until both its ends have passed a probe of it.

**The calm path.** Over 16 passes of TPC-H at scale 1, in turn, two fleets with [interrupts](interrupts.md) and these checks used 50.7
CPU seconds, and two of a build without them 50.2. The first time it was 13% more, all in a few passes. We took that for false alarms of
slowness on the loaded machine, each of which has every examined worker spin for 0.2 s. It went when the threshold fell from a fifth of
a core to an eighth, and the worker had to confirm its slowness by itself first.

## Limits
Speed is the CPU time that a worker gets, so a core that runs at a low clock is not seen; speculative attempts cover it. A disk
is probed without `fsync`, which would wait for all that tasks have spilled. A single broken link costs one of its two ends,
whichever. If the store refuses every worker, a query waits for `--stall-seconds` and then fails with `STORE_UNAVAILABLE`.
