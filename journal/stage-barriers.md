# When a stage may start before its inputs have finished

## The question
A stage's readers can wait until all its producers have finished, or start as soon as the last has *started*, and read
the rest as it comes. Starting early fills the slots that a stage's slowest tasks leave idle.

## Both were built
Starting early is commit `b4ab8f2`, reverted in `91b948c`. It is one line, because to a reader an output that is not made
yet looks like one that is being rebuilt.

But it can act only on a stage that is already defined, and our planner defines most stages from the real sizes of their
inputs: the number of tasks, broadcast or shuffle, hot keys, runtime filters. So there are two cases. **Simulated**, in
seconds, with the same stages either way:

| | barrier | early, defined from sizes | early, defined in advance |
|---|---|---|---|
| `one-loss.txt`, 8 workers, calm | 20.6 | 20.6 | 18.6 |
| The same, and a worker vanishes | 24.2 | 24.2 | 21.5 |
| `mix.txt`, 200 workers, dashboard p95 | 0.457 | | 0.439 |
| Ad hoc p95 | 12.3 | | 8.1 |
| Long p95 | 82 | | 65 |
| Ad hoc p95 under `harsh` | 16.2 | | 9.5 |
| Long p95 under `harsh` | 98 | | 79 |
| Tasks run twice in a calm mix | 0 | | 72 |

With real processes the switch is `--start-early`, on that commit. TPC-H at scale 1 on four workers gave the right answers
with it. The machine was too busy for the times to mean anything: passes took 3.4 to 8.5 s without it, and 3.8 to 6.4 s with.

## The choice
I expected early readers to suffer under churn, since they are exposed for longer. They do not. Where stages can be
defined in advance, starting early is 10% to 40% faster, calm or not.

Barriers stayed at first, because the real choice was between that gain and planning from real sizes. The last column
assumes that the planner would have guessed every size right, and that a reader can work on whatever has arrived, which a
join cannot until its build side is whole. A wrong guess costs more than 40%: a broadcast that does not fit, or one task
with a quarter of the rows.

## Defining a stage from most of its input
This takes most of that gain and little of that risk. Once two thirds of a stage's tasks have finished and the rest are under way, the
planner gets their sizes, scaled up. It uses such an estimate only to share a stage out among tasks, and only if the stage is too large for
one task or a broadcast, which a larger size would not change. The side of a join that runs first, a `LIMIT`'s waves, a sort and a write
wait for real sizes. Readers then start on slots that no query is using.

| seconds | barriers | overlap |
|---|---|---|
| **Real**: three shuffles of 256 MB, 8 workers with links of 12 to 60 MB/s, alternating on a busy machine | 7.67, 7.78, 8.07 | 7.20, 7.21, 7.25 |
| **Simulated** from here on: `one-loss.txt`, calm | 20.8 | 18.8 |
| The same, and a worker vanishes | 24.6 | 21.5 |
| `tpch-terabyte.txt` | 565 | 555 |
| `wide-terabyte.txt` | 178 | 174 |
| `uneven.txt` with cores that differ threefold, three seeds: 256 readers of 2 s | 32.3 (32.2 to 32.7) | 30.3 (29.7 to 31.9) |
| The same with 1,024 readers | 43.0 (40.4 to 46.1) | 40.1 (37.3 to 47.2) |
| The same with a tenth of the bytes | 39.6 (39.4 to 40.0) | 40.5 (39.4 to 45.4) |
| `mix.txt`, p95 of dashboard, ad hoc and long | 0.381, 9.6, 126 | 0.404, 9.3, 121 |
| Half its fleet for three minutes, five seeds: their medians | 0.246, 7.4, 73 | 0.245, 6.0, 53 |
| The dashboards' p95 there | 0.378 (0.359 to 0.397) | 0.388 (0.383 to 0.397) |

The gain is at most one reader's time for each stage. So it is a tenth where a stage has a few rounds of tasks, and 2% at a terabyte, where
[stealing](measured-speeds.md) has already shortened the tails. It does not let a join run beside the whole of its scan: every
task of the join would have to be in memory at once.

The dashboards' p95 is 3% to 6% higher beside queries that overlap. The cause was not established. Those queries leave fewer cores idle
while they run, and a reader that waits still counts as load on its worker.

| what else was tried | result |
|---|---|
| Dashboards overlap too | It gained them nothing: a p95 of 0.399 in `mix.txt`. So they do not, nor does a stage whose tasks take under 200 ms. |
| No estimate while a running task has had three times the mean CPU time | It was meant for hot keys, but one slow worker set it off, and nothing started early. The limit is now eight times. |
| No early reader on a worker that still has a producer | Slower: 19.3 s in `one-loss.txt`, and 33.2 s with 256 readers. |
| A second early reader for each one that is blocked; or half the tasks in place of two thirds | No difference in `uneven.txt`. |

A hot key that only the last tasks make is not seen, and its partition is not divided. That costs time, never a row.

`--sabotage overlap` lets an early reader take what is there for all that there is. The simulator catches it in 136 of 500 seeds, and
`tests/faults/test_overlap.py` on real processes.
