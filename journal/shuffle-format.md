# The shuffle's format: not Arrow IPC

## The problem
An output is held in memory, sent to peers, perhaps spilled and perhaps uploaded, so each of its bytes is paid for several
times. A reader must be able to go on from the store at the byte where a dead peer stopped, and to tell a damaged block
from a good one. The first design said Arrow IPC.

## Options
A million rows of TPC-H's lineitem, hashed, written and read on one thread. Best of five in processor time, on a busy
32-core machine, so trust the bytes and not small differences in time.

    cargo run --release -p holdfast-shuffle --example format_costs

| columns | format | bytes a row | write + read, ns a row: 16 partitions | 1,024 partitions |
|---|---|---|---|---|
| six keys and prices | Arrow IPC | 72 | 126 + 11 | 308 + 8 |
| | Arrow IPC, LZ4 | 22 | 224 + 54 | 376 + 60 |
| | ours, in whole bytes (5361f6d) | 19 | 55 + 6 | 304 + 21 |
| | **ours, in bits** | 12 | 76 + 14 | 241 + 22 |
| | ours, in bits, LZ4 | 12 | 86 + 16 | 282 + 25 |
| all 16 | Arrow IPC | 218 | 520 + 117 | 1,334 + 151 |
| | Arrow IPC, LZ4 | 63 | 672 + 201 | 1,302 + 286 |
| | ours, in whole bytes | 77 | 236 + 101 | 1,103 + 224 |
| | **ours, in bits** | 64 | 215 + 95 | 989 + 172 |
| | ours, in bits, LZ4 | 35 | 506 + 234 | 1,003 + 241 |

Ours includes a checksum for each block, and IPC does not. The digest that lets a rebuilt output be compared with the first
adds 12 to 80 ns a row.

## The choice
Arrow's types are wide: a price is 16 bytes, and a string has a 16-byte view before its first letter. Our blocks have
Arrow's columns, but a string is a length and its bytes, and there is no schema, which the reader has from the plan. An
output has the same bytes in memory, on disk and in the store. Nested types, which are rare, are an IPC stream inside the
block.

Integers were first cut to 1, 2, 4 or 8 bytes. On a slow link we then expected LZ4 to do the rest, and it saved only 15% of
the freight queries' shuffles: it looks for repeats, and keys and amounts have none. What they have is a small range. So a
block now stores its least value, and each value's distance from that in as many bits as the largest needs (8b71e46).

| five freight queries on four workers | whole bytes | bits |
|---|---|---|
| sent between workers | 961 MB | 658 MB |
| the same with LZ4 | 826 MB | 578 MB |
| packing and unpacking, of the workers' processor time (`perf`) | about 1% | about 3% |

Packing is always on: within one machine it costs those 2%, and everywhere it saves memory and uploads too.
[shuffle-network.md](shuffle-network.md) says when LZ4 is added.

## What is still slow
With 1,024 partitions a row costs three to five times as much to write, in either format. A batch of 8,192 rows then gives
each partition eight. [shuffle-width.md](shuffle-width.md) tells how that was mended.

## Later: dictionaries
A scan gives a status or a country as views into Parquet's dictionary. The shuffle copied each row's string, and left LZ4 to find the repeats again.
Now a column of views with at most 64 values of at most 64 bytes is sent as packed codes, with the dictionary in each block where that is smaller.
The values are found by their content, since joins and compaction lose track of Parquet's dictionaries. A column with more values shows that within a hundred rows or so.

The wide query at SF10, on 3 workers of 4 cores with `--compression always`. Two of its five string columns qualify. Three alternating runs on a busy machine:

| | MB between workers | CPU s |
|---|---|---|
| Before | 3,583; 3,583; 3,581 | 108; 97; 95 |
| With dictionaries | 3,273; 3,278; 3,279 | 90; 91; 90 |

Not built:
- **Larger dictionaries.** A block of a wide shuffle has a few hundred rows and must be readable alone, so a clerk's name hardly repeats within it.
- **Dropping the copy in `Segments::push`.** That query copies about 5 GB there, from a buffer that is in the cache, which we put at half a second of the 90 (calculated, not measured).
  The copy also gives each segment an allocation of its exact size, which the count of held memory relies on.
