# Four queries that a single process ran faster

## The problem
On unordered TPC-H SF10 with the caches off, q1, q4, q9 and q18 had taken over 1.5 times as long as the better of DuckDB
and chDB. The suspect for q18 was a partial aggregate that passed on 59.98 of 59.99 million rows.

| CPU seconds on 8 threads, best of two or three, on a busy 32-core machine | DuckDB 2.0 | chDB 4.4 | before | now | over the better |
|---|---|---|---|---|---|
| q1 | 1.85 | 3.69 | 4.4 | 3.0 | 1.6 |
| q4 | 1.49 | 2.10 | 2.2 | 1.7 | 1.2 |
| q9 | 5.28 | 29.5 | 5.5 | 4.4 | 0.8 |
| q18 | 7.64 | 4.24 | 7.3 | 5.8 | 1.4 |

chDB's q9 had a bad plan here. With the plan that it found in an earlier comparison it was 1.7 times as fast as our old
build, and would still be ahead. The machine was busier for "before", and nothing was changed for q4 in particular, so
its gain may be all noise, and so may as much of the others.

## What the profiles said
**The suspect was innocent.** A partial aggregate already steps aside after 100,000 groups that do not come back, and its
rows then cost no table. q18's time was in the shuffle, which [is now cheaper](shuffle-width.md), as it is for q9, and in
the final aggregate: 40% in cache misses of a table of 600,000 groups. Tasks a quarter or a sixteenth the size did not
help (5.7, 5.5 and 6.7 s). Totals are now touched ahead of use, as the table's slots were. That gain is within the noise.

**q1 waited for its own stores.**

| | of the CPU, before | after |
|---|---|---|
| With four groups, each row added to a 128-bit total that the row before had just written. A batch is now summed in four lanes of 64 bits first. | 24% | 11% |
| Decimal arithmetic noted "nothing failed" in memory for each row, and checked sums whose type has room for any operands. | 14% | 11% |
| Flags of one letter were looked up in a table of strings. Up to three bytes are now their own number. | 5% | 4% |

## What is left
q1 misses the target. Its profile is flat: a decimal is 16 bytes in Arrow, where DuckDB computes these in 8. Batches of
4,096 or 2,048 rows, to stay in the core's cache, changed nothing.
