# Half of a cold query was decoding

## The problem
TPC-H q1 took 1.6 times DuckDB's CPU, and [the last entry](few-and-many-groups.md) blamed decimals of 16 bytes. A profile of all 22
queries, at SF10 in random order with the caches off, said otherwise. Figures are from a busy 32-core machine unless said otherwise.

| CPU seconds of the workers | before, of 58 | after, of 45 |
|---|---:|---:|
| Snappy | 15.0 | 11.4 |
| Dictionary indices: to a value for each row by Arrow's decoder, and now to [a code](scan.md) | about 6.5 | 2.8 |
| Values to codes, by a search for the least and the greatest | 4.3 | 1.9 |
| Decimal arithmetic, widening and sums | about 2 | the same |

So decimals stayed as they were. Narrow ones would need a second form of every kernel, of the shuffle's hash and of every state.

## Dictionaries
Most columns have one. Their indices now become a block's codes directly (`scan/parquet/decoder/`).

| option | |
|---|---|
| Ask Arrow's decoder for a dictionary array | It was so for strings. For numbers it makes each value and then hashes it again. |
| A decoder of our own for each type | Not built. Decimals, INT96, legacy calendars and UTF-8 would each have two meanings to keep equal. |
| **Only the indices are ours** | The dictionary's page is handed to Arrow's decoder as if it were a page of rows. Whatever is odd, such as a dictionary that is given up in mid-chunk, goes back to that decoder. |

Whole numbers still become offsets, through a small table, so that a range of dates is tested sixteen rows at a time. Their bounds are now those of the row group,
not of the block. Plain numbers are narrowed to 32 bits *before* their bounds are looked for, since the x86 that we compile for cannot compare 64 bits in parallel.

## Snappy
A page of TPC-H's keys has two elements for each value, and one of text has elements of six bytes. `snap` branches on the kind of each.

| ms for a page of a million values, the mean of 30 | `snap` | one move of 16 bytes for either kind | **and pairs for numbers** |
|---|---:|---:|---:|
| `l_orderkey` | 6.2 | 5.7 | 4.5 |
| `l_extendedprice` | 5.8 | 4.9 | 4.0 |
| `o_comment` | 34.0 | 21.8 | the same |

It is about a hundred lines of safe Rust, and `snap` is the oracle of its test, on damaged input too. Other codecs are still the library's.

**Wrong guesses.** I took the limit to be the chain from one element's position to the next. Working out all those steps beforehand, with vectors, gained
nothing. Then I took it to be loads that wait for recent stores. Putting each value together in a register gained nothing either. Moves of 32 and 48 bytes were slower.
Snappy is still the largest item, and a writer that chooses its encodings better would save more than any decoder.

## What it gave
With [the changes to joins and groupings](cache-misses.md), on 8 workers of 2 cores of a quiet 32-core machine, with the caches off. Medians of three first passes, in turn.

| TPC-H SF10 | before | after | DuckDB |
|---|---:|---:|---:|
| `lake`, seconds | 7.69 (7.41 to 7.70) | 7.08 (6.98 to 7.35) | 7.14 (7.07 to 8.07) |
| CPU seconds | 71 | 63 | 65 |
| `random`, seconds | 9.14 (7.42 to 9.23) | 7.92 (6.88 to 7.97) | 8.29 (7.20 to 9.23) |
| CPU seconds | 101 | 83 | 88 |
| q1 in `random`, seconds | 0.47 | 0.38 | 0.35 |

The machine's own speed varied by a fifth between runs, so only the CPU's gain is clear.
