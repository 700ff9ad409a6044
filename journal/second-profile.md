# A second profile: NULLs, aggregates' states and the shuffle's loops

The machine had a load of 50 to 120 on 32 cores. Figures are CPU seconds, with caches off: medians of two or three runs of two builds in turn, on one worker of four cores.
Equal runs differed by about a tenth. The changes were built in two batches and not one by one, so a row names the query that one change should decide.

## The problem
`92472dba` took 0.52 of Polars' CPU on TPC-H SF10 `random`, and 0.85 of chDB's on the web log. Then 34 new queries, `scripts/bench race shapes`, took 0.75 of DuckDB's, and three
of them 2.6 to 4.4 times. On TPC-DS, whose columns have scattered NULLs, about a seventh of all samples were in placing values around those.

## What gained
| change | query | before | after |
|---|---|---:|---:|
| `min` and `max` of texts compare the first bytes in their views. DataFusion's spent 68% in `memcmp`. | `text_extremes` | 3.26 | 0.83 |
| Those of numbers prefetch their states. | `extremes_by_group` | 1.40 | 1.23 |
| Boolean keys are packed like numbers. | `by_flags` | 0.99 | 0.40 |
| `CASE` with several plain conditions, or with texts, is a chain of `$select`. | `buckets` | 0.79 | 0.30 |
| A sparse HyperLogLog is a hash table, and states prefetch what they have on the heap. | `sketch_by_group` | 2.03 | 1.37 |
| That prefetch, and states cross the shuffle as texts do, not as Arrow IPC. | `percentile_by_group` | 2.35 | 1.92 |
| A key's JSON path is read in one pass with those of the aggregate. | `json_field` | 2.91 | 2.26 |
| `date_trunc` of UTC microseconds makes no `Moment`. | `c33_minutes` | 0.83 | 0.65 |
| Values are spread around NULLs with AVX-512, levels are appended by words, and a dictionary's NULL is found by its code. | Nine of TPC-DS SF1 | 1.73 | 1.53 |
| Hashes, digests and ranges use vector instructions, and bits are packed eight values at a time. | TPC-H q18 | 4.57 | 3.97 |
| A runtime filter tests its fetched words with vector instructions. | TPC-H q3 | 1.54 | 1.31 |

The last two did not show in a race on three workers, where q18 took 4.62 against 4.51 and q3 1.68 against 1.64. Copying neighbouring texts out of a page together, and making a
shuffle's views without a branch, were within the noise: q13 took 1.41 against 1.44. That copy first made c23 10 to 20% slower, because the lengths between the texts hid from `length` that
all were ASCII. Such a length now ends a run, which has not been timed.

The hash table of the sketch gained nothing at first (2.20 against 2.29). It then got the prefetch, fewer rebuilds, and no hashing of a received state. A group's table now takes 8 to 20
bytes an entry, where the list took 4 to 8.

## Tasks that were stolen just before their end
Scans of 12 tasks often had 13 to 15 attempts. When the first worker finished, another had not yet reported at all, so its attempts seemed not to have begun and were taken back.
In one run of q4 the others ended after 109 ms, and the two stolen ones after 154. Nothing is now taken from a worker before its first report on the stage. That was not timed by itself.

## What failed
The code of the first three is in 8b98e5a8.

| | result |
|---|---|
| Our own zstd decoder, with no branch on a sequence's kind and moves of 64 bytes | 0.82 to 1.19 of the library's time on pages of ten columns, and 0.98 to 1.16 on texts. Its loop kept its states on the stack. Even a fifth off zstd would be 6% of the web log, for 500 lines. |
| Snappy's list of moves as short distances in place of addresses | 2 to 6% faster by itself, which is 1% of TPC-H. The rest is spread evenly: a quarter to find elements, a third to decode and list them, a third to move. |
| A join that takes one step along all chains at a time, with no branch | q9 2.60 against 2.54, short chains 1.20 against 1.18, and one rare long chain 0.24 against 0.18. |
| AVX-512's gather for a runtime filter | 1.2 to 7.5 ms a million rows, against 1.2 to 1.6 before and 0.6 to 1.2 for the loop that the compiler vectorizes. |
| Shuffle partitions of 6 MiB in place of 64, so that final tables fit the cache | c05 0.65 against 0.60, c27 2.47 against 2.52. |

## What is left
- TPC-H on three workers then took 0.90 of the CPU before, 0.54 of DuckDB's and 0.60 of Polars'. Its times said nothing under that load.
- Decompression is a quarter of TPC-H and 29% of the web log.
- `max_by` over millions of groups hardly gained (3.41 against 3.70). Each row becomes a serialized state once the partial aggregate gives up.
- The wide query at SF1 with `--compression always` spends 20% in LZ4's compression and 10% in `memmove`.
- A worker whose steps get under an eighth of a core measures its speed by spinning. On an overloaded machine that adds to the CPU of some runs.
