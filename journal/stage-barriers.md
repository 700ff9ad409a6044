# Stages wait for their inputs, and that has a price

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

Barriers stay all the same, because the real choice is between that gain and planning from real sizes. The last column
assumes that the planner would have guessed every size right, and that a reader can work on whatever has arrived, which a
join cannot until its build side is whole. A wrong guess costs more than 40%: a broadcast that does not fit, or one task
with a quarter of the rows. And a volatile stage must have its winners chosen before anything reads it.

So this is a gain left on the table, and not a loss avoided. The way to take it is to define the next stage when *most* of
its input has finished, from those sizes, and then start it early. That was not built.
