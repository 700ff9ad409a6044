# Windows without PARTITION BY, as ordinary operators

## The problem
A window's partition went to one task. So `rank() OVER (ORDER BY ...)`, a running total, or a share of `sum(x) OVER ()` sent the
whole table through one core, however many the cluster had. So, nearly, did a partition by a column with three values.

## The choice
| option | |
|---|---|
| Sort by ranges, and have each task hand its running state to the next | Not built. Tasks would wait for each other, and a lost one would hold up all after it. |
| Sort by ranges, with a new kind of stage that summarizes each | Not built. Every function would need a second implementation, and the stage its own lineage. |
| **Rewrite the plan into aggregates, joins and small windows** | Chosen (`optimize/large_windows`). It needs two small functions. Stages, spilling and recovery see nothing new. |

| the function needs | it becomes |
|---|---|
| The whole partition: any aggregate | A `GROUP BY`, joined back. Nothing is sorted, and the rows are not shuffled. |
| A summary of earlier rows: the six ranks; running `sum`, `avg`, `count`, `min` and `max` | A random sample of 4,096 rows or more cuts the order into ranges. The window runs within each range. An aggregate summarizes each range, a tiny window adds those up, and a broadcast join brings the result back. |
| Its neighbours: `lag`, `lead`, and any frame of up to 10,000 rows | The rows are numbered as above, and cut into blocks. Those near a border are lent to the next block too. |

Rows that tie lie in one range, so ranks need no repair at the borders. The sample is [volatile](volatile-stages.md) and is
materialized, so the rows and their summaries are cut by the same one. A plain scan is read again for each pass, with only the
columns that the pass needs. Anything else is materialized first.

4 million rows on 8 slots of a busy 32-core machine, the better of two runs, side by side. The *span* is the CPU time of each
stage divided among its tasks: what the query would take on idle cores.

| seconds | CPU, before | after | span, before | after |
|---|---:|---:|---:|---:|
| a share of `sum(x) OVER ()` | 0.14 | 0.05 | 0.05 | 0.01 |
| a running `sum` | 0.80 | 2.23 | 0.71 | 0.29 |
| `rank` | 0.31 | 1.74 | 0.29 | 0.23 |
| `lag` | 0.28 | 2.23 | 0.25 | 0.29 |

We have not timed it on a large cluster, where the gain should be.

## The price
It takes more CPU in all: a pass for the sample, one for the summaries, a binary search for each row in both the last two,
and for neighbours a second shuffle and sort. It also takes four more stages.

**My wrong guess** was that it would pay from a million rows on, on any cluster. But one task sorts and ranks a row in 75 ns,
and at three to eight times the CPU, eight slots only break even. A third of it is the binary search, and a fifth the sample's
top-N. So an ordered window is spread only if each partition would keep eight slots busy with `--partition-bytes` each, which is
512 MiB by default. For that the optimizer is told the fleet's size. A total is spread from a million rows on.

That choice rests on an **estimate**, since the plan is rewritten before anything runs. One too low leaves the window in one task.
One too high would slow down a dashboard's running total by month, because `date_trunc` of a timestamp was taken to have
as many values as the timestamp. The estimates now know the periods of the calendar.

Still in one task: `RANGE` and `GROUPS` frames with offsets, frames that end at the partition's last row, `first_value` and
other functions over a running frame, running sums of decimals of over 28 digits, and keys that are arrays or rows. One such
function takes the others of its window with it. An order with one huge run of ties is no better spread than before.

## Later: a lower threshold
[The hunt](cliff-hunt.md#the-whole-hunt) found ranks and running totals over 8 million rows taking 0.5 to 1.8 s in their one task, where DuckDB's eight threads need 0.15 to 0.3. Two of the costs above were
easy to cut. The binary search now compares eight bytes after what all bounds share, without a branch. And rows are drawn by lot *before* the top-N, so that it sees hardly any. If the estimate is too high the sample is smaller,
even empty, but a range is expected to hold as many rows.

| CPU seconds, 8 million rows, on a busy machine | in one task | spread, before | spread, now |
|---|---:|---:|---:|
| `cume_dist` by a text | 2.1 | 5.3 | 3.5 |
| a running `sum` | 1.7 | 5.1 | 2.6 |

So these are spread once a partition is over `--partition-bytes`, if there are eight slots for it. `lag` and moving frames sort twice, and keep the old threshold.
A sort by ranges that feeds the one task in order would serve every function. It needs a read that keeps the order of its producers, and was not built.
