# Values are made last

## The problem
Reading and decompressing were a small part of our CPU on business data. The operators widened, gathered and hashed values again and again. A star join of
three tables with a grouping by their labels gathered 16 bytes for each label after each join, and then hashed those bytes to learn what the row number had
already said. Loops over codes do that work in 2.7 ns a row, where we took 48.

All figures are CPU time on a 32-core machine with a load of 40 to 200, and without counters of instructions. Two copies of one binary differed by up to 1.4x
on one query. So trust totals to about 5%, and a single query only where it has changed by a third. The builds were dev builds with `exec`, `scan`, `functions`
and `shuffle` optimized, which makes the work for each batch dearer than in a release.

## Through DataFusion's operators, or between our own
The trial (`16ed5d99`, removed by `cf2c5af0`) joins 4.2 million rows in memory to three tables, and groups them by a number and three texts, on one thread.

| ns a row; five runs in turn | median | range |
|---|---:|---|
| DataFusion's join and aggregate, on views | 57 | 40 to 129 |
| The same, with the labels as Arrow's dictionary arrays in the plan's types | **181** | 167 to 198 |
| Our operators, on plain values | 46 | 40 to 53 |
| With `small_range_groups` alone | 37 | 33 to 40 |
| With `encoded_columns` alone | 32 | 29 to 35 |
| With both | **22** | 21 to 25 |

Dictionaries as types of the plan made DataFusion three times slower; that was not profiled. They would also fix at planning what only a file can say: one row
group has a dictionary and the next has none. And each of our kernels would need a second signature.

So the plan's types stay plain, and only our own operators pass encoded columns, to a reader that asks for them (`exec/encoded/mod.rs`). The carrier is still a
`RecordBatch`, with Arrow's dictionary arrays and `Decimal64` in it, and a schema of its own. A struct of our own would have let the compiler keep such batches from
DataFusion. But every stream, the profiler and the scan's readers would have needed a second type.

## The design
- **One form serves three ends.** A file's dictionary, a join's table and the rows that pass a filter are each an array of values with a code for each row.
  Selecting from a coded column composes the codes, once for all columns that share them.
- **One rule says when to work by values**: once a dictionary has had more rows than it has values (`columns/per_dictionary.rs`). It needs no estimate, it
  at most doubles the work, and a filter's selection never meets it. A dictionary's identity is its `Arc`.
- **Arrays only remember.** The array for codes and the one for keys of small ranges both stand before the hash table, and ask it about each new slot in the
  order of the rows. So groups get the same numbers on any path, and an array can be dropped when a dictionary or a range changes.
  This replaced the packing of texts of up to three bytes.
- **An expression that fails for a dictionary is no error.** The batch is then evaluated by rows. Functions that can make huge values are always left to the rows.
- **Narrow arithmetic cannot fail.** If a bound on the operands does not rule out an overflow, that batch is computed in 128 bits.
- A part's results and a grouping's arrays are reserved. A probe's links and a shuffle's hashes are not, and so are kept only for up to 131,072 values.

## What it gained
Workers' CPU seconds, on two workers of two cores with caches and reuse off. The builds took turns at each query. Before is `1cf57fb4`, and after is `24965f58`
but for a rebase, so it also has that day's changes to the scheduler and the shuffle's reader.

| three rounds; the ratio is of the sums of each query's best run | before | after | ratio |
|---|---|---|---:|
| TPC-DS SF3 `lake` | 29.5, 28.2, 27.8 | 25.4, 23.1, 23.0 | 0.83 |
| TPC-H SF3 `random` | 13.7, 11.6, 11.8 | 13.4, 11.7, 11.7 | 1.00 |
| The web log, 6 million rows | 27.3, 26.6, 27.1 | 26.4, 25.3, 25.2 | 0.96 |
| `analysts` and `unseen`, on that log | 68.7, 64.7, 66.1 | 65.7, 62.9, 63.6 | 0.98 |

The star join above takes 0.58 with its scan, and one with a distinct count 0.65. In TPC-DS, q22 takes 0.20, q09 0.50 and q67 0.70. TPC-H's q01 takes 0.81.
TPC-H's q10 took 1.10 and 1.09, but was slower still with `encoded_columns` disabled.

**The guess was 25 to 30% everywhere, and it was wrong.** The profiles are flat. TPC-H is a quarter Snappy, and most of the rest is joins and groupings by keys
that have no dictionary. The analysts' queries are zstd, functions of long texts, and accumulators of millions of groups.

These came with it. They were not timed apart, so each has only its share of TPC-DS's samples beforehand.

| change | share |
|---|---:|
| NULLs are read without a branch for each run | 3.5% |
| Texts that fit a view are hashed as two words, in vector instructions, and those of a dictionary once | 2.3% |
| A scan tests a dictionary once for a row group, and not for each block | about 1% |
| `count(DISTINCT ...)` uses our table of keys. It was 4% of the analysts' queries. | |
| A thread keeps eight freed blocks of each size up to 128 KiB. Timed alone, once: 0.98 of TPC-DS. | 5%, all allocation |

## Tried without gain, and not done
- **Lending pages for picked rows.** A scan no longer copies texts for a reader that keeps nothing. But where a filter had picked the rows, six queries of functions on long
  texts became 1.05 to 1.3x dearer: the copy seems to have been their prefetch. Picked rows are copied again, which took those six to 0.86 (four runs, with assertions).
  The totals above are from before that.
- **Quicker gathers.** A loop with a bounds check takes 0.30 ns a value from a small array, one without 0.26, and one compiled for AVX-512 0.36 to 0.39. A quarter
  of q01 is such loops. Only permutes, for dictionaries of up to 32 values, could do better.
- **A shuffle still sends texts, and its reader gives plain columns**, but for the dictionaries of up to 64 values that it had. Each block must be readable alone, and a wide
  shuffle's blocks have too few rows to repeat a label. Moving texts is about 3% of TPC-DS. Grouping by a table's row number, and fetching labels afterwards, would gain more.
- The joins of a query that is one task are DataFusion's, for their dynamic filters, and end the chain. So do sorts, windows and a view's barrier.
- Whole numbers and dates from the memory cache are offsets, and leave the scan plain.
- The chain is still eight times its roofline on this loaded machine. Each of its dozen passes over a batch costs 0.3 to 1 ns, and only fusing them would close that.
