# Sorting by numbers, and windows over many partitions

Figures are CPU seconds of whole queries, warm, on 8 workers of a busy 32-core machine, with each operator switched off by a
patch.

## The problem
Analysts partition windows by customer or by item: hundreds of thousands of partitions of a few rows each. DataFusion keeps a
state for each, and steps through its rows one by one. TPC-DS q51 spent 11 of its 16 CPU seconds there. Beneath every window is
a sort, which encodes its keys as bytes and merges sorted batches.

## The choice
**The window** takes sorted rows in chunks, finds all borders in one pass, and computes each function for the chunk. A sum
that comes near overflowing goes back to the function itself, so that there is one rule for when that is an error.

**The sort** turns keys into unsigned words, keeps only the bits that their range needs, puts the row's number beside them, and
sorts plain integers. Rows that tie go on to the next words. A prefix that all strings share takes no bits.

| | DataFusion's | our sort | and our window |
|---|---|---|---|
| `largest_per_customer` | 1.8 | 1.2 | 0.8 |
| `yearly_audit`, mostly `md5` | 46.6 | 43.5 | 37.5 |
| TPC-DS q51 | 14.2 | | 4.1 |
| TPC-DS q47, few rows in its windows | 3.8 | | 3.8 |

The freight rows were run one after another, so small differences are noise. The TPC-DS ones ran side by side.

## Long partitions, and frames that slide
At first a chunk held whole partitions, so a window without `PARTITION BY` stayed DataFusion's, as did frames that slide. A
running total of 15 million rows took 20 times as long as in DuckDB.

- **Hold the one partition too.** The least code, but every large input would fail once and be retried. Not built.
- **Cut only between peers.** Built first. A rank over a column of two values then held half of the table.
- **Cut as soon as the functions allow.** Chosen, with or without `PARTITION BY`. Each function says what it must see at once.
  Ranks and running totals carry a state over the cut. `lag`, `lead` and frames of rows see up to 1,024 rows on either side.
  A running total still waits for its last peer, and `ntile`, `percent_rank`, `cume_dist`, frames of days and frames that reach
  further wait for the partition's end.

An exact sum over a frame is the difference of two running totals. Those go to the function as its partial states, so it alone
rounds a mean and says what is out of range. Doubles take the same steps as in DataFusion's operator, and get the same bits.

TPC-H SF10 `orders`, 4 workers of 4 GiB on a busy machine. One run each, before and after side by side.

| seconds | wall, before | after | DuckDB | CPU, before | after | DuckDB |
|---|---|---|---|---|---|---|
| running `sum`, no partitions | 14.5 | 2.7 | 0.7 | 15.5 | 3.3 | 4.3 |
| `rank` and `dense_rank`, no partitions | 5.6 | 2.5 | 0.3 | 5.9 | 2.7 | 1.4 |
| `lag` with a default, no partitions | 6.8 | 5.8 | 0.4 | 8.7 | 5.9 | 2.8 |
| `count` over 30 days, by customer | 4.0 | 0.5 | 1.3 | 27.4 | 2.1 | 8.7 |
| `avg` over 7 rows, by clerk | 2.6 | 1.1 | 2.4 | 15.4 | 7.0 | 17.7 |
| `first_value`, by customer | 1.9 | 1.2 | 1.8 | 14.0 | 3.4 | 7.6 |
| running `sum` of doubles, by customer | 2.2 | 1.2 | 1.1 | 16.1 | 7.8 | 7.3 |
| `ntile`, by customer | 1.2 | 0.5 | 0.8 | 6.2 | 3.3 | 5.5 |
| `percent_rank`, by customer | 0.9 | 0.5 | 0.7 | 5.9 | 3.6 | 5.2 |

Besides the tests against DataFusion's operator, 4,167 random window queries over 19,500 rows gave DuckDB's answer and none
another. DuckDB failed on 315 more.

Two queries are no faster: `ntile` without partitions (3 to 8 s against DuckDB's 0.6), and a mean over three large partitions
(1 to 3 s against 0.2). Their rows outgrow our sort's share of memory, and the largest cost in their profiles is DataFusion's
merge, in one task.

Still DataFusion's: frames that leave out the row itself, `RANGE` offsets other than days over dates, `GROUPS` offsets,
`nth_value`, `IGNORE NULLS`, `FILTER`, `DISTINCT`, and other aggregates over part of a partition. One such function takes the
others of its window with it.

## Memory
Neither can spill. The sort collects rows up to its task's share, and then hands them and the rest of its input to DataFusion's
sort, within the same attempt. A window that would have to hold all of its input stays DataFusion's. A partition or a run of
peers that must be held and does not fit fails the attempt, and the retry uses DataFusion's.

On a worker of 256 MiB, a running total over SF1 `lineitem` with its comments beside it used to run out of memory. It now peaks
at 232 MiB.
