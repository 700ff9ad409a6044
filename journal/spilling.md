# Operators spill from within

## The problem
Our join, grouping and window could not spill. A task that outgrew its memory failed, and ran again in a *spilling mode*
with DataFusion's operators: a sort-merge join for the hash join, and so on. That was the right first step, since the
planner sized tasks to fit and few failed. It stopped being right for three reasons.

- A shuffle of terabytes cannot have tasks that all fit ([shuffle-width.md](shuffle-width.md)). Each would fail once.
- The second plan failed too. DataFusion's sort and its aggregate can run out of memory *while* they spill, and its
  windows hold a whole partition and tell no pool.
- Every query had two plans, and one was run only when something had gone wrong.

## The design
All four share two parts: a *hoard* of batches under one reservation, and files of rows in the shuffle's encoding.

| operator | when memory is refused |
|---|---|
| Join | Both sides go to 16 buckets by their keys, and each pair is joined by itself, with the smaller in the table. A pair that is too large is divided again. If that does not halve it, it is one key, and is joined by sorting. A broadcast that does not fit is joined so by each task. |
| Grouping | All groups go to 16 buckets as partial states, and the table starts again. In the end each bucket is merged as an input of its own. |
| Sort | Sorted runs go to the disk. The merge takes from every run the rows that nothing on the disk can precede, and sorts those in memory, so there is one way to compare rows and not two. |
| Window | A partition, or a run of peers, goes to the disk and is read twice. The first pass finds the one value that all its rows get, or just counts them. A sliding frame over it is handed to DataFusion's operator in mid-stream. |

A retry after `OUT_OF_MEMORY` remains, for memory that no pool sees or that other queries hold. It has the same plan, and
half the share.

## What was considered
- **Keeping the first buckets in memory** (a hybrid hash join) saves writing at most a share's worth. It was not built.
- **Borrowing before spilling.** Joins used to take whatever other tasks were not using. Then a neighbour that wanted
  its own share could push the process over its limit, and the guard would fail one of them. Now only what cannot spill borrows.
- **Counting memory exactly.** DataFusion's counter remembers every buffer, to count shared ones once. It took 36% of the
  wide query's window stage on real machines. A batch is now cut loose from whatever it shares, if that is more than its
  own size, and sizes simply add up.
- **Merging row by row**, as DataFusion does, is quicker for long strings. A sort of six million comments on workers of
  256 MiB took 11.0 CPU seconds against 10.4, but its one merging task 4.9 against 2.6. It spilled 800 MB against 1,270.

## What went wrong
I first left the unusual groupings, such as `count(DISTINCT)` of a float, to DataFusion's operator, "which can spill".
Fifty random queries with `--spill-bytes 1MiB` found that one of them failed there for 8.9 MB. Ours now takes every final
aggregate that holds its groups.

The join that can spill runs DataFusion's own when the rows do fit, on a copy with other inputs. A copy shares its hash table
with the original, so in a recursion every round met the first round's table: a wrong answer, which no test saw, since all
our recursions happened to build on the side that does not change. I found it by reading the library's source, and it has a test now.
No generator of queries made recursions. One does now, and the defect fails 36 of its 166.

## Limits
One group's state must fit a worker: `array_agg` or `string_agg` of everything does not spill. So must a partition under
a frame from the current row to its end, the smaller side of a cross join, and the rows of a small top-N.
DataFusion still runs unusual partial aggregates, and those over sorted rows. They fail if they are refused the groups of
one batch: with `--spill-bytes 600`, 72 of 800 random queries did, and the others were right.
