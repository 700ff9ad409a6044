# One predicted end for each attempt, and one rule that races it

## The problem
Eight places started a speculative attempt, each with its own test of lateness, and each query learned the workers' speeds afresh.
So nothing moved before a stage's first task had finished, and a single task that feeds a broadcast never moved at all.

All figures are simulated. Most are from `experiments/stragglers.txt`: three classes of query on 64 workers. It has only ten long queries, so differences of a tenth in their p95 are chance.

## What each old rule was worth
Each was switched off alone, on nine scenes of 64 workers. These are means of two seeds, in seconds, from the scene in which it mattered most.

| rule | scene | with; without | now |
|---|---|---|---|
| Stealing | A shuffle on uneven links, under `large-fleet` | 17.2; 40.9 | The rule itself |
| Suspected | `large-fleet`, long p95 | 20.2; 31.6 | Lineage does not rely on the attempt |
| Pieces | Tasks of 40 s under `large-fleet` | 87; 101 | Kept |
| Hung | Two workers' reads hang | Without it, queries fail | Never ends |
| Sick | Two disks hang, long p95 | 17.5; 24.8 | Never ends |
| Overdue | A burst with 8 frozen workers, p95 | 0.244; 0.254 | Never ends |
| Stuck | Two thin links, ad hoc p95 | 7.0; 7.9 | May never end |
| **Draining** | Tasks of 40 s under `large-fleet` | **87; 51** | Only for a task that cannot be cut |
| Late pieces | Any | No gain | Deleted: a piece is an attempt |
| Late restores; surplus tasks | Any | No change | Kept, for their scenarios on small fleets |

Racing a draining worker's attempt did harm. The new attempt was whole, so when the worker handed the first back, the task was not cut.
Racing it in pieces also gave 51 s, for 0.8% more work than doing nothing.

## The rule
`scheduler/src/owner/query/speculation/` takes a view of one stage and returns decisions. `ends.rs` predicts, from the fleet's health record, and `mod.rs` sets each end against a new attempt's.

| two seeds | before | after |
|---|---|---|
| Calm: attempts run again | 19 | 5 |
| Two workers with a third of the CPU speed: long median; p95 | 25.9; 35.6 | 15.1; 23.1 |
| Two thin links: dashboards' p95; ad hoc p95 | 0.93; 7.0 | 0.57; 5.0 |
| Two workers' reads hang: ad hoc p95 | 7.5 | 4.1 |
| Tasks of 40 s under `large-fleet` | 87 | 51 |
| `uneven.txt` | 19.3 | 19.4 |

The middle rows were measured before slow workers were set aside, so they are this rule's alone.

**`harsh` is no cheaper.** The worst class's p95 over calm, for five seeds, where the aim is 1.15. The exchange and the health record changed meanwhile too.

| | before | after |
|---|---|---|
| `small-mix.txt` | 1.09, 1.07, 1.12, 1.10, 1.05 | **1.29**, 1.09, 1.10, **1.18**, 1.08 |
| `stragglers.txt` | 1.16, 1.11, 1.07, 1.15, 1.13 | **1.26**, 1.01, 1.14, **1.19**, 1.05 |

A build halfway gave 1.10 to 1.24 and 1.04 to 1.12, with other seeds the worst. So chance moves these ratios by as much as the margin.

The worst class is the long one, and **most of its ratio is queueing**. `harsh` takes 3% of the fleet's time, counted from the notices, and the long lane gets what the others leave.
Over twelve seeds of `small-mix.txt`, a calm fleet whose cores are 3% slower has 1.09 times the long queries' mean, and `harsh` 1.11. For their p95 it is 1.11 (0.93 to 1.19) and 1.17 (0.92 to 1.44).

## Wrong guesses
- **We first took an attempt's share of a core from its last report.** A crowd on a worker soon passes, and a calm `small-mix.txt` ran 196 attempts again in place of 53.
  Ignoring the share gave 4, but lost all the gain on slow cores. It now follows 1.5 s, which gives 46.
- **We raced every short task when its worker missed a heartbeat**, and not only dashboards'. A busy worker misses one now and then, and `wide.txt` broke the rule against needless attempts.
- **Taking back tasks of the result** gained nothing in these scenes. They are only raced.
- **We took the scheduler's cost for a scan to be superlinear**, as 10,000 workers cost 7.8 times what 2,500 do. But the script kept the store at 400 GB/s,
  so each attempt of the larger scan waited longer, and reported three times as often. With four times the store both take 12 s, and the old build costs 4.2 times as much.
  The new one costs **5.4 times**, where the aim is 5, though a report now takes one search of the attempts in place of five. These are single runs of dev builds on a crowded machine.

## What is left
- A thief needs an idle slot, unless the attempt may never end. On a full fleet a slow attempt stays where it is.
- An attempt that is over half done, on a worker that is not clearly slow, is raced only once it is 5 s old.
- Restores have a prediction of their own, in `restores.rs`.
