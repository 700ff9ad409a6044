# Filters, joins and groupings wait for memory

Figures are from a busy 32-core machine, where the shared cache is of little use, but for the last section's.

## Runtime filters
With warm caches, the largest item of TPC-H SF10 was one line: the test of a key against [a bitmap](runtime-filters.md) of 7.5 MB. Its loads do not
depend on one another, so I expected them to overlap already.

| ns a row, for 570,000 keys among 60 million | tested as it comes | fetched in a loop of its own, then tested |
|---|---:|---:|
| Bitmap | 9.1 to 10.7 | **4.2 to 5.0** |
| Bloom filter of 2 MB | 11.8 to 12.2 | **5.1** |
| A coarse bitmap of 470 KB first | 12.5 to 12.8 | not built |

A smaller structure was no help. Fewer instructions between two loads were: presumably those that wait for a load fill the processor's queues. In whole queries the
filter's share fell by only a sixth, from 14,000 samples to 11,600, side by side.

## Sparse keys of a join
[Our table](join-table.md) had a slot for every possible key if a tenth of them were present, and otherwise a hash table of 16 bytes a slot: 256 MB for five million ids.

| possible keys for each row | now | bytes for each row |
|---|---|---:|
| up to 4 | A slot for each | up to 16 |
| up to 128 | A bit for each, and a count of the bits before each 32. The key's rank finds its slot. Nothing branches or collides. | 5 to 36 |
| more, within 32 bits | A hash table of 8 bytes a slot, half full | 16 |
| the rest | The same with 16 | 32 |

`NOT IN` against five million orders went from 5.8 CPU seconds to 3.0, with DuckDB at 2.7. Building and probing in seven of TPC-H's queries took a sixth less. On a join of 15 million sparse keys, the narrow hash table took a
further 23% off building and probing, and probing in rounds without a branch 11% off the probing.

## Strings
[Our GROUP BY](group-by.md) numbered strings in DataFusion's table, which takes its three misses for a row one after another, and then kept a second copy of each. Now it has a table of its own,
which takes each miss for 256 rows at once, and the groups keep only numbers. `max_by` and its kind keep a value of up to 16 bytes in the state itself, where they had two allocations
for each group: 2.5 CPU seconds became 1.3, for 8 million rows in 800,000 groups.

## Many groups
TPC-H q18's final aggregate, of 600,000 groups a task, spent 43 ns a row. A quarter of its lookups' time was collisions that run into the next cache line, which nothing had touched. A final aggregate that passes 65,536
hashed groups now divides its rows into 64 parts in memory, and takes one after another (`aggregate/parts.rs`). If memory is refused, the rows go back to the one table, which spills as before.

| CPU seconds, side by side, the best of four or five | one table | parts |
|---|---:|---:|
| q18 | 6.35 | **4.82** |
| A sum by a text, a million groups | **0.99** | 1.33 |
| Five keys with a long text | **2.08** | 2.78 |

Texts stay where they are when their rows move, and cost a miss more. So only rows of fixed width are divided. I had first reckoned the gain too small to build.

(The parts are gone, since [tables with prefetches](hash-buckets.md) do as well without them.)

## What a quiet machine said
Less. TPC-H SF10 in random order with warm caches, on 8 workers of 2 cores, took 4.39 s (4.20 to 4.76) against 4.58 (3.85 to 4.60) before, and 37.5 CPU seconds against 39.5: within the noise. q18 took 0.66 s against 0.63 warm, and 0.84
against 0.94 cold. The gains above were measured while other programs thrashed the shared cache. Whether a full fleet at SF100 is nearer to the one or the other was not measured.
