# A row should cost the same in a shuffle of any width

## The problem
The *wide query* joins every line of TPC-H to its order, comments included, and runs a window for each customer: two
shuffles that nothing can reduce. At SF100 on 16 VMs it took 103 s with 14 GiB a worker, 162 s with 2 GiB and 230 s with
1 GiB. The disk was idle. The customer's shuffles are twenty times as large, and partitions were capped at 4,096.

It shows on one machine at SF10, if `--partition-bytes 8MiB` makes the shuffle as wide. The profile named no operator.
It had appends to staging buffers, `realloc`, and the dropping of small arrays:

- The writer scattered each batch as it came. With thousands of partitions a batch has two rows for each, and every
  column of every partition was a call through a pointer to a growing vector of its own.
- It staged at most a 32nd of a slot's memory. With 2 GiB a block then has about 15 rows, and some 700 bytes of
  lengths and padding (both by arithmetic).
- The reader made Arrow arrays of each block, and joined those. A batch of strings then had hundreds of buffers, which
  every later copy had to list again and DataFusion's memory counter had to visit.
- On disk, each block took its own `open`, and each output its own trip to a blocking thread.

## What we did
| | |
|---|---|
| Gather, then scatter | The writer keeps whole batches, and then moves one column at a time into the order of the partitions. The spots that it writes to stay in the core's cache. Nothing at all is done for a partition before that. |
| Borrow for staging | Staged rows may take what the task's operators have left of its share, up to 128 MiB. |
| Small blocks are cheap | A block has a header of 24 bytes, a few bytes a column, and no padding. Blocks lie in segments of 1 MiB, and an output keeps nothing for an empty partition. |
| Decode many at once | Blocks are unpacked straight into one batch, with one buffer a column. The reader waits for half a batch. |
| No cap | Beyond 4,096, partitions grow as the square root of the data, so 5 TB get 16,384. Tasks grow instead, and [spill](spilling.md) if they must. |
| Lasting connections | To one peer for each 4 MiB of `--memory`, so 14 GiB stay connected to the customer's whole fleet. It was 64. This was not measured. |

## What it gave
| the wide query, SF100, 16 VMs of 4 cores, one run each | 81ccc44 | now |
|---|---|---|
| 14 GiB a worker | 104 s; 4,028 CPU s in tasks | 62 s; 1,689 |
| 2 GiB | 162 s (an earlier rig of the same shape) | 68 s; 1,955 |

The cores now spend under half of their time in tasks, so the next limit seems to be the rig's network. That build had
the worker's new fetching too, and not yet [the single arena](allocator.md#one-arena).

| SF10, two workers of 4 cores, LZ4 on; workers' CPU s, one run each on a busy 32-core machine | 81ccc44 | now |
|---|---|---|
| 14 GiB, default partitions | 145 | 103 |
| 14 GiB, an eighth of their size | 276 | 127 |
| 2 GiB, default partitions | 160 | 132 |
| 2 GiB, an eighth of their size | 458 | 133 |

The same run varies by up to a quarter with the machine's load. A narrow shuffle gains only a fifth to a third. What is
left is flat: LZ4 17%, `memmove` 8%, the scatter 6%, the digest 4%.

## One hop or two
In one hop, a reader asks each *worker* once for the blocks of all its producers. The rival hashes into the square root
of the partitions first, and an ordinary stage then divides each group. It is the commit "Shuffle in two hops, as an
ordinary stage, to compare it with one".

| workers' CPU s, one run each on the busy machine | for each producer and reader | one hop | two hops |
|---|---|---|---|
| The wide query at SF10, 512 producers and 1,688 readers | 16 KB | **99**; 3.0 GB sent | 143; 4.7 GB |
| 20,000 producers into 16,384 partitions, on 8 workers | under one byte | 1,121; 305 s | **81**; 7 s |

One hop cost 3.7 µs for each pair of a producer and a reader, whatever the pair carried. A second hop cost about 0.4 µs
for each wide row. So they break even near ten rows, or two kilobytes, for each pair. The planner's square root keeps
a pair at 16 KB however large the shuffle is, so two hops would win only where somebody had set `--partition-bytes` far too low,
as this test does. They also send every byte twice on a network that is the limit already, and each of their tasks rests
on many producers. We kept one hop.

Of those 3.7 µs, 40% were two binary searches in the holder's lists of blocks, each step a cache miss. They now start
from where an even spread would put the partition. `scripts/bench wide-shuffle` runs that shape.

## Not done
Outputs are not merged on the worker, and each reader still fetches for itself. With 2,500 workers that is 40 million
requests for 5 TB, and [joining them](joined-requests.md) gained nothing. A reader whose holder is gone makes two requests to the store for each producer, unless the output is
[restored](restoring.md).
