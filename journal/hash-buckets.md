# Hash tables of cache-line buckets

Figures are from a machine with a load of 60 to 150 on 32 cores: one worker of four cores, caches off, one run each after a warm-up, and not in turn.
Equal runs differed by up to a third, so trust the large ratios only. The queries with names are those of `scripts/bench race operators`.

## The problem
Finding groups took 25 to 40 ns a row, and a fifth of the web log's CPU. [We had blamed cache misses](cache-misses.md). By `perf annotate`, the loop that
overlaps those had only 12 to 18% of the samples. More were just after the branches of linear probing, and up to a fifth in growing the table, which
branched on whether each slot was free. Another 4% of the web log checked the UTF-8 of keys that had been checked before.

## The choice
A bucket is one cache line, with eight hashes and eight numbers. It is prefetched, and searched without a branch. Keys lie apart, in the order of their
groups, so growing moves 8 bytes a key and hashes nothing. 128 rows are numbered as if equal hashes meant equal keys, and then confirmed. A block that
fails is undone and repeated row by row, which keeps groups in the order of their first rows. That is one block in sixteen at two million keys *(calculated)*.

| CPU s of the stage that has the operator | before | buckets | and prefetched states, vector packing, join buckets |
|---|---:|---:|---:|
| `by_number_45k` | 0.39 | 0.34 | 0.29 |
| `by_short_text`, of which 0.9 makes the texts | 2.17 | 1.68 | 1.47 |
| `by_narrow_keys_with_nulls` | 1.62 | 1.20 | 0.98 |
| `few_groups` | 0.58 | 0.61 | 0.42 |
| `join_sparse_numbers` | 0.39 | 0.41 | 0.25 |
| `join_short_text`, of which 0.9 makes the texts | 1.85 | 1.97 | 1.34 |

The last column's build also has a faster scan. Buckets did nothing for few groups, so up to 12 groups are now found by comparing a row with all of them.

A join's table has the same buckets. By itself, with half of the probes finding a row:

| ns a probe, for so many keys | 2,000 | 200,000 | 2 million |
|---|---:|---:|---:|
| Codes of 32 bits: before; now | 6.1; 2.9 | 11.2; 3.3 | 19.4; 9.1 |
| Of 64 bits | 5.6; 3.7 | 19.3; 6.3 | 27.0; 17.2 |

Five whole codes of 64 bits in a bucket took 9.4 ns at 2,000 keys, which was worse than before, so they are kept as halves. Texts now use the narrow table.

## No second scatter
A final aggregate divided its rows into 64 parts that fit the cache. I first made that cheaper, with one copy less and each part's table sized from the last
(f973f3f0), and then switched it off.

| CPU s of the final stage | parts | one table |
|---|---:|---:|
| TPC-H q18 | 1.60, 2.34 | 1.93 |
| c05; c13; c27 | 0.32; 0.49; 1.29 | 0.38; 0.47; 1.13 |

That is a draw, so the parts are gone, with the copy of the input that they held. Tables are not sized ahead: growing is 2 to 6% of such queries.

## Sums and products in 64 bits
| ns a row, each loop by itself, the best of 300 or more | scalar | AVX2 | AVX-512 |
|---|---:|---:|---:|
| A decimal's sums for 4 groups; for 8 | 0.66; 0.71 | 0.44; not used | 0.24; 0.47 |
| A product of decimals | 1.45 | 0.86 | 0.44 |
| A constant less a decimal | 0.54 | 0.67 | 0.32 |

The last is a small loss with AVX2. Without vector instructions the same loops gain nothing, and are not used.

## Long texts in a sort
Rows with equal texts stayed tied through eight rounds, and were then compared whole. Now a hash table finds the distinct texts, only those are sorted, and rows
are sorted by ranks. The sorting stage of `window_by_long_text` went from 3.0 CPU seconds to 1.4.

Ranking every long text doubled that of `window_by_unique_text` (0.58 to 1.13). So texts are ranked at once only if a sample finds repeats, and otherwise only those
that still tie after 28 bytes.

## All together
Whole queries, the two builds in turn, medians of three. Both have the scan's vector decoding, and neither has the 64-bit arithmetic.

| CPU s | before | after |
|---|---:|---:|
| c07; c14; c28 | 5.24; 3.52; 5.12 | 4.09; 2.45; 3.84 |
| With 512 MiB: c05; c13; c15; c27 | 0.98; 1.01; 9.13; 4.05 | 0.79; 0.76; 4.19; 3.29 |
| TPC-H SF10 q1; q13; q18 | 3.24; 1.52; 4.88 | 2.39; 1.60; 4.32 |
| `join_short_text`; `window_by_long_text`; `window_by_unique_text` | 2.27; 6.44; 2.03 | 1.67; 4.06; 2.00 |

Nineteen queries of TPC-DS SF1 took 0.94 of the CPU. The worst of them, q37 at 1.3, took 0.9 over fifteen runs.

## What is left
A table far larger than the cache still costs 9 to 15 ns a row, and each of its states 3 to 5. Writing and reading the shuffle now cost about as much as grouping does.
A text is still hashed three times: by the partial aggregate, the shuffle and the final aggregate.
