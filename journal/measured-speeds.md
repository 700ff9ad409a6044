# Tasks go to workers by their measured speed

## The problem
At SF1000 on 64 workers, whose links differed sixfold, 98 s of a pass of 481 were the ends of scans. [The first rule for stealing](stragglers.md) had four faults:

- It priced a theft by the fastest idle worker, and then gave the task to the least busy one, which was often slow.
- A task could be stolen only once, so that mistake was final. Rebuilds could not be stolen at all.
- It took a worker's speed to be its finished tasks over the stage's age. That is wrong for one that has been idle, and a new worker had none.
- An attempt that was half done was raced only after four mean tasks and 5 s.

The planner also cut a scan into four tasks for each slot of the moment, so workers that joined later found none.

Three commands of `scripts/bench` reproduce this on one machine with capped links: `scan-tail`, `late-workers` and `shuffle-churn`.
The first run of `scan-tail` ended on a task that had been stolen from the third slowest worker, and given to the second slowest.

The simulator had hidden it. Its only uneven scenario had one slow worker among equals, so any thief was a good one. And a scan reported all
its bytes at its start unless the store was short of bandwidth. It now has that progress, slow cores, `large-fleet` and `fuzz --uneven`.

## The rule
[One rule for late work](one-rule-for-late-work.md) has since taken this in.

`scheduler/src/owner/query/speeds.rs` measures, from the reports that workers already send, what each link and each worker's cores deliver for each
second in which they are waited for. From that it predicts when each attempt ends, and when a new one would end on any worker.
`stealing.rs` moves a task to the worker that would end it first, if that is 1.5 times sooner. The first attempt is taken back if it is under half done,
three times at most for one task. Otherwise it is raced, once it is 5 s old. Rebuilds are placed by the same prediction, and moved by the same rule.

A scan on a small fleet now has up to 64 tasks, still of 32 MiB or more each.

## What it gains
Real processes, on a machine that was overloaded by other work. Each figure is one run of an unoptimized build, except that the old build of `late-workers` was optimized.

| | `30fea0d4` | now | which change |
|---|---|---|---|
| `scan-tail`, s (floor 10.6, without packet headers) | 14.4, 14.1, 23.1 | 12.7, 12.2, 12.0 | The rule alone: the tasks are the same. |
| `late-workers`, s (ideal 10.6) | 38.4, on 2 workers of 8 | 12.0, on all | The cut alone: nothing was stolen. |
| `shuffle-churn`, both unoptimized: calm; churned, s | 26.7; 58.1 | 25.6; 56.9 | No gain beyond noise. |
| Its longest standstill, s | 13.9 | 7.3 | An optimized old build had 8.6, and took 40.4 s. |

The simulator's `experiments/uneven.txt`, 64 workers, the median of five seeds in seconds. Only the scheduler differs.

| | before | moves at 1.25 times sooner | **at 1.5** |
|---|---|---|---|
| 1,024 tasks of 120 MB (floor 18.4) | 20.0 | 19.8 | 19.3 |
| 512 of 250 MB and 2 s of CPU (19.2) | 31.4 | 21.3 | 21.3 |
| One round of 60 MB (2.3) | 5.4 | 3.0 | 3.0 |
| A scan and a shuffle | 54.1 | 44.4 | 44.4 |
| The same under `large-fleet` | 62.7 | 53.0 | 53.2 |
| A quarter of the workers have a third of the CPU speed | 29.1 | 29.1 | 29.1 |
| Skewed tasks on equal cores | 39.6 | 39.6 | 39.6 |
| `wide.txt`, on equal workers | 41.8 | 42.5 | 42.5 |

At 1.25 up to a quarter more tasks move, for nothing. Racing alone takes `scenarios/race-by-progress.txt` from 44 s to 35.

## Wrong guesses
- **We first counted every wait for input against the reader's link.** But a reader of a shuffle mostly waits for the slowest holder, and would wait as long
  anywhere. Links are now measured only by waits for the store, and a stage that scans nothing borrows those figures.
- **We first took an attempt's progress to be the lesser of its shares of bytes and of CPU time.** A sort that has fetched nearly all has used little CPU, and so
  could be taken back. The two are now weighed by the time that they take. With both mistakes `shuffle-churn` took 28.3 s calm and 61.5 churned.
- **We expected placing and racing rebuilds to shorten a churned shuffle.** It hardly does. See below.

## What is left
- **A loss costs one task's time for each stage that it reaches back.** In `shuffle-churn` a loss in the last stage rebuilds three stages in turn, on two to six workers
  of 16 at a time. That takes about as long as the 12 s to the next loss, so a run takes either 40 s or nearly 60. Only cutting rebuilds into pieces, or saving more, can help.
- A calm stage of that shuffle takes 6.5 to 7 s, where the slowest links need 4.8.
- With `row_number()` in place of `rank()` its stages are volatile, and save their outputs before they report. The calm run then takes 44 s and not 25.
- Slow cores gain nothing yet. Progress is counted in CPU time, which cannot tell a slow core from a large task until the worker has finished one. Rows read would.
- Nothing moves before a stage's first task has finished, or in a stage that writes the result's pages.
- Tables in a folder still get one task for each slot, so late workers help them only with over 256 MiB a slot.
- The rule for stuck attempts stays beside the new one, for attempts that report progress and never end.
