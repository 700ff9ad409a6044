# When an output is worth saving

Write-behind went through three rules. Each of the first two looked right until a real run showed what it missed.

## Rule 1: save what has been needed for three seconds
**How it failed.** The first mixed load on real machines (4 VMs of 2 cores, a store with cloud latency, a nominal 60%
load, no fault at all) collapsed. Ad hoc p95 was 91 s, and long queries took 113 s for 38 CPU seconds. All 180 answers
were right.

Tasks that wait for the store and for peers ran 3 to 20 times their CPU time, and held their slots while they did. So
queries slowed, outputs grew three seconds old, and were uploaded: 22 GB in a minute's load. The uploads slowed the
tasks further. An output's worth was its task's *wall* time, so congestion made everything look precious.

## Rule 2: save when the wait has paid for the upload
- Worth is CPU time and bytes read, never wall time, times one more for each shuffle upstream.
- An output is ripe after `100 s × upload time / time to make it`, but no sooner than 3 s and no later than 45 s.
- Tasks of different queries may share a slot, so that a waiting task does not idle a core.

On 8 such VMs at twice the rate, ad hoc p95 was 2.5 s and long 9.0 s. Our first horizon, 300 s, failed the simulator's
write-behind scenario (45 outputs made again, where it allows 20), so it became 100 s.

**How it failed.** One worker of 8, hit halfway through a 21-second query, cost 1.34x for a kill and 1.37x for a freeze
(a quiet 32-core machine), against targets of 1.15x and 1.25x. Only 15 tasks ran again. The timeline showed why: one was
a scan of 5.7 s, and six cores stood idle waiting for it. Its output was the best bargain of the whole query, seconds of
CPU for tens of megabytes, but it had been *needed* for only half a second. After that it was kept merely as insurance
for the next stage's outputs, which were cheap to make from it and so were not saved either.

## What we tried for that
An 8-core VM, 8 workers of one core, the same query at half the size. Medians over the calm time of the same build.

| design | kill | freeze | uploaded when calm | elsewhere |
|---|---|---|---|---|
| Rule 2 (one run each) | 1.13 | 1.26 | 15 to 61 MB | |
| Scan tasks a quarter of the size (two runs) | 1.08, 1.19 | 1.15, 1.29 | 0 to 7 MB | TPC-H 15% slower |
| **Rule 3** (three runs) | 1.07 (1.04 to 1.08) | 1.15 (1.13 to 1.27) | 856 MB | |
| Both (three kills, two freezes) | 1.11 | 1.17 | not recorded | TPC-H as above |

This machine is noisy: its calm times ranged from 16 to 24 s. [speed-until-0.2.md](speed-until-0.2.md) has the figures of
a quiet one, and what the uploads cost a calm query.

We expected smaller tasks to be the cure, since they bound any rebuild. They lost on the cache: with several rounds of
tasks, a split goes to whichever worker is free, and TPC-H's q06 went from 18 ms to 50 ms. They are still there for
those who want them, as `--split-bytes`.

## Rule 3
The same break-even, with two changes.
- An output's age counts from the **start** of its task. That is when the worker's loss began to put the work at risk.
- Outputs kept as insurance ripen too, but without the 45 s limit, so only the bargains among them are saved.

A query of under three seconds still uploads nothing.

## What is still wrong
The horizon is a constant. It should come from the loss rate that the fleet really sees: at 10% in ten minutes, most of
these uploads never pay for themselves in CPU, and buy only a shorter tail. And a task that is lost *while it runs* still
costs its whole length, because a rebuild cannot be split.

The horizon has since been replaced: [insurance.md](insurance.md).
