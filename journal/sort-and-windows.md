# Sorting by numbers, and windows over many partitions

Figures are CPU seconds of whole queries, warm, on 8 workers of a busy 32-core machine, with each operator switched off by a
patch.

## The problem
Analysts partition windows by customer or by item: hundreds of thousands of partitions of a few rows each. DataFusion keeps a
state for each, and steps through its rows one by one. TPC-DS q51 spent 11 of its 16 CPU seconds there. Beneath every window is
a sort, which encodes its keys as bytes and merges sorted batches.

## The choice
**The window** takes sorted rows in chunks of whole partitions, finds all borders in one pass, and computes each function for
the chunk: ranks, `lag`, `lead`, running `sum`, `count`, `min` and `max`, and any aggregate of a whole partition. A sum that
comes near overflowing goes back to the function itself, so that there is one rule for when that is an error.

**The sort** turns keys into unsigned words, keeps only the bits that their range needs, puts the row's number beside them, and
sorts plain integers. Rows that tie go on to the next words. A prefix that all strings share takes no bits.

| | DataFusion's | our sort | and our window |
|---|---|---|---|
| `largest_per_customer` | 1.8 | 1.2 | 0.8 |
| `yearly_audit`, mostly `md5` | 46.6 | 43.5 | 37.5 |
| TPC-DS q51 | 14.2 | | 4.1 |
| TPC-DS q47, few rows in its windows | 3.8 | | 3.8 |

The freight rows were run one after another, so small differences are noise. The TPC-DS ones ran side by side.

## Memory
Neither can spill. The sort collects rows up to its task's share, and then hands them and the rest of its input to DataFusion's
sort, within the same attempt. A window without `PARTITION BY` stays DataFusion's, which streams it where ours would hold it
all. A partition that does not fit fails the attempt, and the retry uses DataFusion's.

Frames that slide are still DataFusion's, and still slow over many partitions.
