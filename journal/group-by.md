# Our own GROUP BY

The design was reconstructed from the code and its history (84fe64d, 398c5f4); the measurements that led to it were not
kept. The figures are new: two clusters of 8 workers side by side on a busy 32-core machine, one with the operator switched
off by a patch. They are CPU seconds, the best of three warm runs.

## The problem
With many groups, an aggregate is a cache miss for each row, and a partial aggregate that merges nothing is pure waste.
`ROLLUP` sends every row through every one of its sets.

## The choice
We keep DataFusion's accumulators, so every function still works, and replace the table of groups.

- Keys are packed into a few words, each string as a number. Slots are touched 256 at a time, so that misses overlap.
- A partial table is emptied when keys come in runs, and given up when they do not come back.
- Each grouping set is made from the groups of a finer one, not from the rows.
- One integer key with values that lie close gets an array instead of a hash table.

| SF10 | DataFusion's | ours |
|---|---|---|
| TPC-H q01, 4 groups | 4.7 | 4.8 |
| q16, strings | 0.9 | 1.0 |
| q10, wide keys | 2.5 | 2.2 |
| q13, 1 million groups | 2.5 | 2.0 |
| q18, 15 million groups in order | 5.4 | 3.7 |
| TPC-DS q67, a rollup of 8 | 30.7 | 20.8 |

In a pair of its own, the array took q18 from 4.8 to 3.0, and did nothing for q13 (2.2 and 2.3).

So it pays for many groups and for rollups, and not at all for few groups or for strings, which still go through
DataFusion's table. Looking up long strings was 37% of the CPU of `top_brokers`, and is the next thing to fix.

It cannot spill. A final table that outgrows its memory fails the attempt, and the retry uses DataFusion's operator. That
wastes one attempt in the rare case, and saves us writing and testing a second way to spill. (It [spills now](spilling.md).)
