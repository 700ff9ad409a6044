# Not shuffling tables that are already in order

Figures are from 8 workers of 2 cores on a busy 32-core machine. CPU seconds there vary by a fifth or more from run to run;
the counts do not. "MiB" is what passes between stages, as Arrow.

## The problem
TPC-H was already faster than DuckDB on one machine, where a shuffle is a copy. But `EXPLAIN ANALYZE` showed the long
freight query passing 2,923 MiB between ten stages, for 0.7 GB of tables. On a fleet every one of those bytes crosses the
network, may be uploaded, and can be lost.

Most of them were shuffled by `shipment_id`. Yet shipments, invoices and events are stored as they arrive, so that id rises
through the files of all three. The same holds for orders and their lines.

## Options
1. **Make the shuffle cheaper.** Done too ([shuffle-format](shuffle-format.md)). It leaves every barrier, and all that can
   be lost.
2. **Trust a declared layout**, such as Iceberg's buckets. Only tables that someone has prepared gain. Not built.
3. **Read the order off the statistics** that we already prune by. Built.

## The choice
A column of integers or dates is *clustered* if each row group's range overlaps few others. When a join, an aggregate or a
window has such a key on every side, its values are cut into stretches at the row groups of the largest table. A task scans
the row groups that touch its stretch, from each table, and keeps the rows within it.

- It is refused if the borders would double what is read, if one task would get three times its share, or if the tasks
  would not fit in memory. The query then shuffles as before.
- A NULL is in no stretch. So it is also refused if there may be NULL keys whose rows leave a trace.
- The stretches come from pinned files, so the stage is as repeatable as a scan, and needs no new rule for recovery.
- The left side's keys filter the right side's scan within the task, in place of a runtime filter.

| | stages | | MiB | | CPU s, warm | |
|---|---|---|---|---|---|---|
| | shuffled | aligned | shuffled | aligned | shuffled | aligned |
| `billing_gaps` | 5 | 3 | 311 | 4 | 1.5 | 0.7 |
| `exceptions_by_mode` | 5 | 4 | 12 | 2 | 0.7 | 0.4 |
| `yearly_audit`, mostly `md5` | 9 | 5 | 2,449 | 872 | 44 | 37 |
| TPC-H SF10, all 22 | 126 | 92 | 2,479 | 1,000 | 36 | 27 |

On the first pass TPC-H took 47 CPU seconds instead of 62.

## What went wrong on the way
- **The test for the stretch was the top of the profile**: 8% of all CPU in the filter's loop, and more in comparing and
  widening. Nearly every row group lies wholly inside its stretch. A bound is now tried on a block's least and greatest
  value first.
- **q08 got slower.** Its memory was guessed from the unfiltered scan, which gave 32 tasks where other queries had 16. We
  think that they missed the workers' caches. With the guess made after the filters it has 16. The two fixes together took it
  from 3.4 CPU s to 0.9.

## What it costs
- It does nothing for tables in no order, or in the order of another column. Generated benchmarks are more orderly than
  many real tables, so the "shuffled" columns are what to expect then.
- Stages are fewer and each does more, so a lost task is more to redo.
- A file with wrong statistics loses rows here, as it does under pruning.
- The long freight query was written to have five shuffles over every row. It has one now, and tests recovery less hard
  than it did.
