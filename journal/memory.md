# Staying within `--memory`

## The problem
A worker that the kernel kills takes every output that it holds with it, and the task that did it moves on to the next
worker. DataFusion's memory pool does not prevent that. It counts only what operators declare, and some declare nothing.

## The design
| line of defence | what happens |
|---|---|
| The plan | A partition or a broadcast is at most an eighth of a slot's memory. |
| Budgets | Operators, outputs and the cache of table data each have a part. Outputs beyond theirs go to the disk. |
| Shares | An operator that can spill does so at its slot's share. One that cannot may borrow what is free, since it would fail otherwise. No task fails within its own share. |
| A frugal retry | A task that ran out is run again with operators that can spill: a sort for a hash join, and a whole sort for a top-k. The fourth failure fails the query with `OUT_OF_MEMORY`. |
| The guard | A thread watches the resident size. At 90% it gives back freed memory, then moves outputs to the disk, then empties the cache. Beyond 100% it fails the largest task. |

The fast operators cannot spill, and are tried first. That wastes an attempt when data is larger than was planned for,
and costs nothing otherwise. (They [spill from within](spilling.md) now, and a retry keeps its plan.)

TPC-H SF30, which is 12 GB of Parquet, gives all 22 right answers on 8 workers of 1 GiB, and the largest worker reaches
0.63 GiB. Before joins of tables in key order did without a shuffle, it reached 0.91 GiB (one run each on a busy 32-core
machine, `scripts/bench tpch --scale 30 --worker-memory 1GiB`).

## What went wrong
**The guard failed the wrong query.** It chose the task whose operators had declared the most. A window function that
keeps all its rows declares nothing, so beside it a `GROUP BY` of a few megabytes was failed four times and its query
with it. The test for "fails alone" had run its second query afterwards, and never saw this. We could have taught each
operator to declare its memory, but the guard exists for those that we have missed. So the worker now reads the
allocator's counters for the thread before and after each step of a task, and a task's size is the larger of that tally
and what it declared. The tally is too high for a task whose buffers another thread frees, such as one that uploads many
pages.

That was not enough on a busy machine. The culprit took longer than 100 ms to let go, the process was still too large,
and the bystander was the only task left. For 5 s after a failure, tasks under a quarter of that one's size are now
spared.

**Spilling ran out of memory.** Before DataFusion's sort writes a run it merges what it holds, and the merge can need a
little more than the sort had. With 43 MB for each of two slots, a sort of six million strings failed in its merge at 42
to 45 MB, and all its retries failed in the same place. Each retry now spills at half the size of the one before.
Attempts that failed in that test went from at least ten, and a failed query, to two.

**`string_agg` outran the guard.** The test of a query that cannot fit failed 22 of 102 runs on a busy machine: a worker of
256 MiB reached up to 345. The function keeps one string, which is copied whole when it outgrows its buffer, and the pool
hears of that afterwards. Two allocator settings did not cure it. Keeping the text in chunks would, but it is copied twice
more on its way out. So the function now declares three times what it holds. The peak went from 249-327 MiB (30 runs) to
228-248 (60 runs). The price: the longest text that a worker can make without sorting is a third of what it was.

## Limits
A single group or window partition that is larger than the worker cannot be spilled, and its query fails. The guard
looks every 4 ms at best and a task stops only between batches, so one huge allocation can still pass the limit. So can
rows of many megabytes on their way through a shuffle: a `string_agg` of 800 MB into two groups fails as it should, but
first takes a worker of 256 MiB to about 350, or to 400 if it sorts. A batch is bounded in rows only, so a join that computes
a text of 50 KB for each pair reached 1,056 MiB. That is why the allocator now [refuses such requests](interrupts.md).
