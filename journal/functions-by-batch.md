# What was left outside the joins and groupings

## The problem
We took 0.92 to 1.07 of the best peer's CPU. The guess was that decoding Parquet in one pass, and buffers that are used again, would gain 13 to 24%.
Profiles of a release build of `20fc39e7` said otherwise.

| % of the workers' samples | web log | analysts | TPC-H SF10 | 35 of TPC-DS SF10 | `wide`, compressed |
|---|---:|---:|---:|---:|---:|
| zstd or Snappy | about 35 | about 13 | over 25 | under 1 | 2.5 |
| Unpacking, placing NULLs and making views | 3 | 2 | 2 | 3 | under 1 |
| Copying texts out of larger buffers (`own_texts`) | not told apart | not told apart | not told apart | 5 | 7 |
| LZ4 | | | | | 24 |
| First touches of memory | 4 | 4 | 7 | 4 | 3 |

So the decoder's passes were not fused: that could gain 1 or 2%. The analysts' queries lost most in aggregates with general states, nested columns and functions.

## What gained
These are CPU seconds on two workers of two cores, with the caches off and the builds in turn. They are dev builds with the hot crates optimized, on a machine with a
load of 40 to 400, where equal runs differed by a fifth. The changes were built in two batches, so each row names a query that one change should decide. A range is of two series.

| change | query | before | after |
|---|---|---:|---:|
| A partial aggregate that has given up hands on its arguments, and no state for each row | `first_and_last` | 7.8 to 8.5 | 5.0 to 5.4 |
| | `flags_by_visitor` | 5.8 to 6.4 | 3.2 to 3.7 |
| That, and a group's rows are copied together before Arrow decodes them | `paths_by_visitor` | 9.3 to 12.3 | 4.7 to 6.3 |
| Blocks store lists, maps and rows as columns of their parts | `nested_through_join` | 7.0 to 11.6 | 4.2 to 7.8 |
| Percentiles of one value share a sketch | `three_percentiles` | 2.7 | 1.0 to 1.1 |
| Our own `UNNEST` | `unpivot` | 2.2 to 2.3 | 1.4 to 1.8 |
| Kernels beneath `try` give NULL for a row that fails | `try(load_ms / engine_id)` | 1.5 | 0.43 |
| A function of the day is computed once for each day of a batch | `date_format(hit_time, '%Y-%m %W')` | 3.3 | 0.79 |
| | `weekdays` | 1.0 to 1.7 | 0.63 to 0.73 |
| That, and `AT TIME ZONE` of a constant only changes the type | `local_days` | 0.56 | 0.27 |
| `lower` and `upper` convert whole buffers | `lower(url) LIKE '%travel%'` | 4.7 | 2.8 |
| That, and `array_join` writes into one buffer | `joined_list` | 4.3 to 4.5 | 2.9 to 3.0 |
| `length` counts 128 bytes at once, without a branch | `sum(length(title))` | 3.6 | 2.8 |
| A group's table of keys can be prefetched | `histogram_by_group` | 5.0 | 3.6 |
| JSON's cursor finds the end of a string, and of a number, without a loop | `json_conditions` | 5.0 | 3.9 |
| `own_texts` prefetches and has no branch for short texts; a shuffle's dictionary remembers views | `wide` at SF1, compressed | 8.6 | 7.3 |

The first five changes are those that [had been left out](fresh-queries.md#built-and-not-in-the-product). In all, the analysts' queries took 0.81 of their CPU, in one run, and the web log 0.96, in two.
A prefetch in the loop that makes views, and quicker tests for escaped and for short texts, were within the noise.

### JSON files
`serde_json` took over half of the time. Files are now read with the cursor of the JSON functions, and `serde_json` only words the errors and decodes escapes. The reader guesses that
each key is the one that follows in the table, and then need not search for its end. A number of up to 15 digits becomes a double by one division.

| 3 million rows of 7 columns; four runs | before | after | DuckDB |
|---|---|---|---|
| Two columns read | 1.56 to 1.73 | 1.00 to 1.16 | 0.88 to 0.97 |
| All | 2.05 to 2.74 | 1.47 to 1.86 | 1.27 to 1.45 |

That is 1.1 of DuckDB's CPU, where the aim was 1. The cursor alone gave 0.7 of the time before, and the guess little more.

## What failed
| | result |
|---|---|
| A second zstd decoder. One loop only advances the three states, a vector pass extracts the numbers, and a third visits only the sequences with a repeated offset. | 0.86 to 1.4 of the library's time. The first loop is one chain of 18 cycles a sequence, and the library does everything in 20 to 30. Decoding several blocks at once might reach 0.75 on long texts (calculated). |
| The library with `-O2`, for x86-64-v3, or with its simpler Huffman decoder | 0.94 to 1.02. Its prefetching decoder took 1.04 to 1.28. |
| Blocks of 16,384 rows in place of 131,072, to stay in L2 | 1.06 on eleven of the web log's queries |
| zstd at level 1 with tiny hash tables, in place of the shuffle's LZ4 | On blocks of 8 KiB of comments and URLs: 3.9 to 5.9 ns a byte for both ways, against 2.5 to 2.7. The sizes were 0.30 to 0.55, against 0.46 to 0.61. |
| A hash of texts without a branch on their length | 3.6 to 4.4 ns against xxh3's 7 to 8. That is about 1% of a suite, which did not seem worth a hash function of our own. |

`lz4_flex` 0.14 without its default features takes 0.85 to 0.95 of our version's time, which is 2% of `wide`. It still waits for an update of the libraries.

## The regressions that were none
`c30_one_site`, `c22_least_phrases` and `c03_totals` had seemed 1.16 to 1.2 times as dear as in `e79e07d1`. In nine runs of both release builds in turn, their medians were 1.55 against 1.62,
0.28 against 0.30, and 0.10 against 0.09. One build's runs of `c30_one_site` went from 1.08 to 1.83, and four fifths of it are zstd.

## What is left
- The web log cannot reach 0.65 of the best peer while zstd alone is 0.36, unless all else is halved.
- `c25_many_sums` gathers twelve columns of results from four columns of codes. Counting each code once, and multiplying, would serve all of them.
- On a busy machine, up to 8% of a worker's samples were in reading the clock, as it measures its speed by spinning.
