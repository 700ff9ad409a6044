# A second hunt for cliffs, with a generator

[The first](cliffs.md) used 74 queries, written one by one, over TPC-H. Its keys are even and it has no NULLs. `scripts/bench cliffs`
fills 44 shapes at random, over a shop's events with hot keys and NULLs, at two sizes, and checks each answer against DuckDB.
It compares CPU seconds, and the *span*: how long the stages must take when each has all cores. Both can be had on a busy
machine. All figures here are from one or two runs on one, with 2 workers of 2 cores and 4 million events, unless said otherwise.

We ran 220 queries over one million events: all answers were right, in 42 CPU seconds against DuckDB's 53. Over four
million, a first run of 131 and a second of 62 were cut short, the first by a mistake in a query and the second by the
machine's load. **So the whole hunt has not been run at the larger size.**

| found | cause | cure | CPU seconds, before | after |
|---|---|---|---:|---:|
| `x > 9 OR url NOT IN (SELECT url ...)` | A mark join visits every matching pair, and the key was hot on both sides | The subquery's keys are made distinct first | 4.31 | 0.49 |
| A join on `a = b OR c = d`: 13 times the time for 4 times the rows | No key, so every pair was tried. DuckDB does the same. | A hash join for each alternative | 2.28 | 0.02 |
| `sum(CASE WHEN ... THEN amount ELSE 0 END)` | DataFusion splices the branches run by run | A function that picks row by row | 0.21 | 0.07 |
| Windows without `PARTITION BY` | One task | [Their own entry](large-windows.md) | | |

The figures are from 4 workers of 2 cores, side by side. A plain `NOT IN` over a column with NULLs was already spread, and takes
0.11.

**Two wrong guesses.** For the first row I blamed the nested loop that tells a NULL from a false `IN`. It is now a scalar
subquery, which changed little: 3.4 against 2.9, within the noise. For a plain `NOT IN` that cost the co-located join, so that
keeps its nested loop. And `count(DISTINCT url)` in 730 groups spends half its time
in page faults for DataFusion's sets, so I gave it to [our own count](cliffs.md). That took 3.3 against 2.4, and with 200 groups
2.3 against 1.2. It was undone in "Give a mark join each key once, and keep DataFusion's distinct count for hundreds of groups".

| left | times DuckDB's CPU |
|---|---:|
| `count(DISTINCT text)` beside other aggregates, in some hundreds of groups | 4 |
| A grouping by a long text and a number, into millions of groups | 2.5 to 3.9 |
| An outer join, or an `EXISTS`, on either of two keys | not timed; still every pair |

## Equality deletes
Each row was looked up in each delete file. With 100,000 deleted keys, 300 files took 190 times as long as one.

| option | |
|---|---|
| Merge the files for each data file, and cache that by the list | Not built. A table that is upserted has another list for every commit, so the work would be quadratic again. |
| One table with each key's highest sequence number | Not built. It would have to be kept for each snapshot and partition, and splits would have to carry those numbers. |
| **One table for a run of files, from the newest back** | Chosen (`scan/deleted_keys.rs`). Each key knows how far back its newest file is, so the table serves every list that ends with part of the run, and grows when a longer one comes. |

300 files now take 0.35 s where one takes 0.33, warm, in a build without optimization. A new commit starts a new table, from
cached bytes. One that outgrows its part of the cache is built again for each row group, as the sets were before.

## The whole hunt
288 queries of 48 shapes, over 2 and 8 million events, on 4 workers of 2 cores of a quiet 32-core machine, once. None failed, and every answer was right where DuckDB finished within 20 s and so could judge it. They took 108 s and 472 CPU
seconds at the larger size, and DuckDB 174 and 1,126. 65 took over half a second, and **seven still stand out**. All seven are windows with no `PARTITION BY`, or with a few huge partitions.

| | seconds | DuckDB | why |
|---|---:|---:|---|
| A frame from the current row to the end: three queries | 3.9, 4.4, 5.1 | 0.9, over 20, 0.9 | They grow 10 to 15 times for 4 times the rows: the larger size is [paged](paged-frames.md), in one task. The last is also 6.3 times slower. |
| A frame that ends at `1 PRECEDING` | 2.7 | 0.5 | One task, through the segment tree. An eighth query of this kind is 3.5 times slower by the clock, though not by its span. |
| `lag`, `dense_rank` and `percent_rank` | 0.84, 0.81, 0.56 | 0.29, 0.28, 0.23 | One task sorts them, under [the threshold](large-windows.md#later-a-lower-threshold). |

A frame to the end could be a running one over the reversed order, and a frame that leaves out its own row could stream as the others do. Neither is built.

**Distinct counts.** Beside other aggregates, all of a group's values met in one task, in DataFusion's set.

| option | |
|---|---|
| A faster set | Not built. Three groups would still be three tasks, and one group's set cannot spill. |
| Repeat each row for each distinct value, with a tag | Not built. Every pair would carry the other aggregates' empty states through the shuffle. |
| **Two groupings for each value, joined by the keys** | Chosen (`optimize/large_distinct.rs`). It reads the keys again, or materializes an input that is more than a scan. It rests on estimates: a column without statistics is taken to have many values. |

| CPU seconds, all queries of the shape, at the larger size | before | now | DuckDB |
|---|---:|---:|---:|
| Two distinct counts in few groups | 16.4 | 13.3 | 12.2 |
| The same without groups | 8.6, with a span of 1.9 | 6.8, with 0.8 | 7.4 |
| A grouping by two keys, often a long text | 24.5 | 19.2 | 15.7 |
| `DISTINCT` of two keys | 20.7 | 17.6 | 11.6 |

Of the queries that take over 0.7 CPU seconds, none now takes over 1.8 times DuckDB's.

**The earlier cures hold** (on a busy machine). `NOT IN` over TPC-H's 60 million lines runs in 16 tasks, as a [join by ranks](cache-misses.md). In q16 the join and both groupings have eight tasks. With 500,000 of 10 million rows
deleted by equality, one delete file takes 0.33 s cold and 0.24 warm, and 500 files take 0.58 and 0.16. It was 22 s, and Trino's 1.1 was not measured again. A delete file of 33,000 tiny row groups took 13 s, as they are read in turn.
