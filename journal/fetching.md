# Fetching is the worker's job

## The problem
Every figure so far came from tables that fit the caches. On the [cold rig](../docs/internals/benchmarks.md#cold-queries), TPC-H SF100
took 176 s on 16 VMs whose store could deliver its bytes in 51 s. An independent study of the same engine had found scan tasks
computing for 13% of the time that they held a slot, and single stalled reads that cost 11 s.

Each scan fetched for itself. It could be 4 to 64 MiB ahead, a column was one request however long, and only the wait for a
response's headers was hedged. Nothing ordered one task's bytes against another's, and two tasks that wanted the same column
both fetched it. A task that probed a join did not ask for its first byte until the join's table was built.

## What there is now
`crates/scan/src/fetch/`. A scan says which columns it will want, and the worker decides when they come.

- **Two budgets, one queue each**, in the order that also deals out the cores. One is memory for what has been asked for and not
  yet used: a sixteenth of `--memory`. The other is a window of bytes in flight. A scan always has room for one row group of its own, so
  no scan can wait for another.
- **The window is what has lately arrived in a fixed time.** While the link has room, a request takes less than that, and the window grows.
  A window that followed the usual wait for a first byte would feed on its own queue, so only the shortest wait counts.
- **Requests are about 8 MiB.** Near ranges are joined, long ones are cut into equal parts, and the bytes go straight into each column's buffer.
- **A stalled body is resumed, not raced.** It is looked at every 300 ms. If it brought nothing, or an eighth of what others do, it is dropped
  and the rest of the same version is asked for. A race would fetch the rest twice, over a link that is full.
- **The same bytes are fetched once.** A fetch belongs to all who wait for it, at the priority of the most urgent, and outlives the one who began it.
- **A head start.** A task's scan fetches while the task builds its joins and filters, unless those are likely to prune it.

## What was tried
One run each on the standard rig, of q1, q3, q8, q10 and q14. Two runs of one build can differ by 3%, and one query by a tenth.

| | seconds |
|---|---|
| 81ccc44 | 42.2 |
| The fetcher, with four tasks a slot | 36.8 |
| And [stealing](stragglers.md): a window of 250 ms, at least 24 MiB | **32.9** |
| A window of 600 ms, at least 64 MiB | 36.2 |
| Requests of 16 MiB, gaps of 1 MiB read through, a window of 400 ms | 32.1 |

We had guessed that a larger window could only help a lone query. It did harm, probably because what is in flight on a slow worker cannot be stolen
without waste. Larger requests gained nothing that we could tell from noise, and make priorities coarser.

A tenth of all reads used to be sent twice, by design. On a store that is the limit, that is a tenth more load, so a large read
is now sent again only when no other is waiting, or when it hangs. We did not measure that change alone.

With one read in 100 stopping half way, q6, q14 and q19 took 12.9 s against 11.5 without. 81ccc44 took 57.1.
The window was later made shorter, for the sake of small queries in a burst ([least work first](least-work-first.md)), and the suite was no slower for it.

## What is left
The suite takes 115 s with all the changes of that time, against a floor of 51.
From q6, q7, q8, q14 and q17, the median worker ends a scan of `lineitem` after about 0.8 s plus its bytes at 3.1 GB/s, which is the store's best rate.
The 0.8 s does not grow with the number of tasks: eight a slot were no slower than four. It fits a cost for each request. A query wants
two to four separate ranges of a few MB from each row group, and this store gives 2.4 GB/s for ranges of 2 MiB, with no engine at all.

`tests/faults/test_stalled_reads.py` stops bodies half way, overwrites a file between the two halves, and cancels the query that began a shared
fetch. The simulator has the queue and its priorities, but not bodies: no decision of the scheduler depends on them.
