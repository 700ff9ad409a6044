# Runtime filters

The design was reconstructed from the code and its history (67b22ac). The figures are new, from 8 workers of 2 cores on a
busy 32-core machine.

## The problem
TPC-H q17 wants the lines of one part in a thousand. Without help, the scan of `lineitem` makes all 60 million rows, and a
stage shuffles them, for a join to drop them.

## Options
1. **DataFusion's dynamic filters.** They share memory with the join, so they work only within a task. We keep them there.
2. **Tasks report Bloom filters, and the coordinator merges them and logs the result.** Megabytes pass through the
   coordinator and the ledger. Worse, if the left side is volatile and is made again, the filter describes rows that no longer
   exist, and drops ones that should match. Not built.
3. **A filter is one more read of the left side's stage.** Built.

## The choice
The scan's task reads the left side as it would a broadcast, and its worker builds the set once for all its tasks. So the
filter comes from the same winners as the join, and lineage and rollback cover it with no code of their own.

The set is an exact bitmap where the keys are whole numbers that lie close, and otherwise a Bloom filter. Either is the
same whatever the order of the keys, so the stage stays exact. Its bounds prune row groups. A filter is pushed down through
joins, unions and the keys of aggregates, but never into a shared subplan.

| TPC-H SF10, aligned scans off | MiB between stages | CPU s, warm |
|---|---|---|
| with filters | 2,479 | 36 |
| `--filter-bytes 0` | 6,276 | 63 |
| q17, with and without | 3 and 1,853 | 0.6 and 7.9 |
| q21, with and without | 159 and 1,687 | 3.5 and 8.1 |

NULL keys go the same way, with no stage to wait for. They match nothing, and would all hash to one task.

## What it costs
- The right side waits for the left, where both could have run at once.
- Every worker fetches the whole left side, so on a wide fleet a large filter stops paying and is not used.
- q03, q05 and q09 shuffled *more* with filters (q05: 110 MiB against 25), though for less CPU. They also have one stage
  more: it seems that a filtered side looks too small to be worth a broadcast. Not fixed.

## Later
**The keys get a stage of their own.** At SF37, the first filter of TPC-H q21 was refused because its side had 129 MiB, of which the keys are a sixth. That cost a shuffle of 3.4 GB and 1.4 s of a warm 2.9. At SF100
the same arithmetic refuses those of q3 and q4 too. Now, if a side is too large to broadcast and its key is of fixed width and at most two thirds of it, a stage cuts it down first, and `--filter-bytes` applies to that.
To lineage it is one more exchange. At SF5 on 4 workers, with that limit and the broadcast's cut to a twentieth, so as to stand for SF100; warm, two runs that agreed, on a busy machine:

| MiB between workers; CPU s | q3 | q4 | q21 | q7, which had its filter already |
|---|---|---|---|---|
| Before | 80; 1.1 | 43; 0.8 | 194; 2.8 | 8; 0.2 |
| After | 13; 0.3 | 6; 0.3 | 36; 1.0 | 12; 0.2 |

**Only the keys within the column's range count.** TPC-DS in the `lake` layout showed two filters that pruned nothing. q3 wants November, and the calendar has 200 of those, so all 16 runs were spent on
years that the table does not have. q22 wants 366 days of a table that has 261 in all, one a week, so the filter was dropped as useless, though it rules out four years of five. Runs are now
chosen within the range that the statistics give, and a filter is kept if they cover little of it. They still hold every key, so wrong statistics cost only time. At SF10, q3 went from 170 MB to 40, and q22 from 470 to 120.

**Beyond a million keys, the fleet builds a Bloom filter in parts.** See [large-runtime-filters.md](large-runtime-filters.md).
