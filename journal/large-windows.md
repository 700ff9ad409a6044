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

FIGURES

## The price
It takes more CPU in all: a pass for the sample, one for the summaries, a binary search for each row in both the last two,
and for neighbours a second shuffle and sort. It also takes four more stages. So it is done only for a million rows or
more in at most four partitions, or twenty million in each of many, and never where a filter keeps only the top ranks.

That choice rests on an **estimate**, since the plan is rewritten before anything runs. One too low leaves the window in one task.
One too high would slow down a dashboard's running total by month, because `date_trunc` of a timestamp was taken to have
as many values as the timestamp. The estimates now know the periods of the calendar.

Still in one task: `RANGE` and `GROUPS` frames with offsets, frames that end at the partition's last row, `first_value` and
other functions over a running frame, running sums of decimals of over 28 digits, and keys that are arrays or rows. One such
function takes the others of its window with it. An order with one huge run of ties is no better spread than before.
