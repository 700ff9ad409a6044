# Snappy was still a quarter of TPC-H

## The problem
After [the first work on decoding](decoding.md), a profile of TPC-H SF10 `random` with the caches off gave the left column. Each
column is one first pass on an overloaded AMD EPYC with AVX-512: the left on three workers, and the right on one.

| CPU seconds | before, of 44 | after, of 36 | change |
|---|---:|---:|---|
| Snappy | 11.3 | 7.7 | Two passes, with AVX-512 |
| Unpacking and translating indices | 1.85 | under 0.9 | AVX2, and no translation unless the cache keeps the block |
| `memmove` | 2.6 | 1.3 | Plain numbers are used in their page |
| `memset` | 1.1 | 0.3 | That, and a local read that does not zero its buffer |

The changes were not built apart, so these rows are all that is known of each by itself. In turn on three workers of four cores,
medians of three, `cf44df06`, which has the first three, took 0.85 of the CPU before. No query was worse; q19 took 0.56 and q2 0.97.
With all changes, one run of SF1 as Iceberg tables in S3 took 0.90. Four queries with a memory cache of 3 GiB took 0.2 to 0.9.

## Snappy
A first pass finds all elements in 64 bytes of input at once, by doubling a table of steps. It lists their sources and destinations,
and a second pass only moves bytes. The figures are from one process that ran the decoders in turn, each the fourth best of 21.

| ms for a page | portable | **two passes** | without the part named below |
|---|---:|---:|---:|
| A million `l_orderkey` | 6.3 | 4.6 | |
| A million prices | 6.5 | 4.3 | |
| A million `l_comment` | 20.0 | 13.0 | |
| 100,000 URLs | 3.6 | 2.0 | |
| A million names such as `Customer#000012345` | 25.3 | 9.6 | |
| Consecutive numbers | 5.6 | 2.6 | 5.8 |
| Sorted keys with gaps | 5.3 | 4.7 | 5.2 |
| Ascending timestamps | 5.2 | **5.6** | 6.4 |
| Base64, which hardly compresses | 2.2 | **2.4** | 6.2 |

- **Chains.** An ascending number copies its high bytes from the one before, and that load waits for recent stores. Within a window,
  such copies are pointed at the start of their chain. That costs other pages 2%.
- **Pauses.** A long literal ends a batch, and starting the next is slow. Where that happens often, the portable loop takes over.

| what failed, on `l_orderkey` | |
|---|---|
| Closures in `for_each` and `map` | Twice the portable time. A closure with vector instructions is not inlined into an adapter without them. |
| The whole first pass in one loop | 1.7 times, with one such closure left. A window is one long chain of dependent instructions, and the processor did not overlap two. Three loops over 24 windows let it. That may be why the same idea [gained nothing before](decoding.md). |
| Five loops in place of three | 6% faster, which is 1% of TPC-H. Not kept, as it prepares windows that a rare element then wastes. |

The moves are now 36% of the time, so a first pass that cost nothing would be under three times faster. Two more were not built.
Several pages at once do not help where a chunk is one page, as DuckDB's are. Decompressing a block at a time would keep a large page
out of main memory, but rows would leave before the page's length had been checked, which is how most damage to Snappy shows.

## One cursor
Codes, picked rows and Arrow's decoder each walked over the pages by themselves, so a scan that changed between them decompressed a
page again. One cursor now serves codes, picked rows, plain numbers and plain texts, and Arrow's decoder is the tests' oracle.
It also looks for the nanoseconds of `INT96` as it goes, where the column was read twice.

| `race encodings`, CPU seconds; medians of five | before texts and `INT96` used it | after |
|---|---:|---:|
| `spark_times` | 0.10 | 0.05 |
| `hive_times` | 0.24 | 0.13 |
| `spark_text` | 0.21 | 0.21 |
| `hive_amounts`, with big-endian decimals | 0.20 | 0.20 |

One run of all 30 queries took 0.72 of DuckDB's CPU. The shares of rows below which picking pays are calculated, and were not tuned.

## The web log
Its scans are mostly the zstd library, and they gained nothing: `c17_contains` took 1.75 CPU seconds against 1.74. `c30_one_site` seemed
a fifth slower in two races, with the difference inside zstd; two more gave 0.98 and 0.93. Only skipping helps. The wide scan of
`c20_latest_rows` is now joined to the first keys, in place of [a threshold](reading-less.md), and takes 2.6 against 3.8.

## Not done
- Dictionary arrays do not leave the scan. Equal texts of a dictionary leave as equal views, now up to 320 KiB for 8,192 rows.
  That limit, and the vector check of a shuffle's UTF-8, were not timed.
- A column that two scans of a query read is decoded twice. Avoiding that would save about 2% of TPC-H, by calculation.
- Page faults were a tenth of a new worker's first pass, and 3% of two passes. The allocator's settings are as they were.
