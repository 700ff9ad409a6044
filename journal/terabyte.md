# A terabyte on real machines

## The questions
One machine's tasks are short and its links are not real, so it cannot answer these:

1. What do `large-fleet` and a storm cost `wide` on 64 workers, and how long is the longest standstill?
2. How near to its floor is TPC-H SF1000, and how many bytes and PUTs does it take?
3. Can a shuffle be held for half an hour while the whole fleet is replaced several times?

A rig of 16 workers at SF100 rehearses the scripts first. DuckDB's answers at SF1000 are made on 48 machines, with no store.

## The rig
64 workers of 4 cores and 14 GiB, 64 SeaweedFS machines with 32 filers, and two coordinators. The layout is `random`, and caches and reuse are off.
Traffic goes through tunnels on the machines' own cores. The store's best rate was 11.7 GB/s, and one worker got 34 to 257 MB/s of it.
**Each figure is one run**, of `30fea0d4` or `bb02d9df` in the release profile, on the same machines. Every answer equalled DuckDB's.

| | `30fea0d4` | `bb02d9df` | target |
|---|---:|---:|---:|
| TPC-H SF1000, s; over the floor of 148 s | 323; 2.19 | 257; 1.74 | 1.25 |
| Its tasks' CPU, s | 7,938 | 4,393 | |
| GB shuffled; PUTs | 430; 16,710 | 173; 169 | 150; 2,000 |
| `wide`, calm, s | 106 | 98 | 64 |
| `wide` under `large-fleet`, s; over calm, where the ideal is 1.05 | 271; 2.56 | 138; 1.40 | 1.16 |
| Its longest standstill: whole seconds in a row in which the workers received under 2 GB | not kept | 3 | 1.5 |
| `wide` under eight notices within 60 s and no silent loss, over calm | | 1.10 | 1.10 |

Earlier machines had given the old build 481 s and 158 s. Against those figures the gains would have looked twice as large, so the old build must run on the same machines.

## Where the time goes
- **TPC-H.** Admission takes 17 s of the 257, probably for the listing of the files. A scan of a small table takes 2 s whatever its size, as its last tasks wait for slow links.
  q18 and q21 are 24 s over their floors: they compute while the store is idle.
- **`wide`, calm,** is bound by CPU after its scans. The join takes 4,710 s of the 10,505. In a local profile, LZ4 is 23% and copying 10%.
  The join decompresses every comment only to compress it again.
- **`wide` under losses.** The scans lose nothing, and the join 1.5 s a loss. In the last stage each loss leaves the fleet at 10 to 50% of its CPU for 6 to 8 s, though
  the lost work is only 0.6 s of the fleet. Three waits follow each other: the suspicion, the slowest piece of the lost scans, and the lost join tasks.

## What the rehearsal of the largest query found
`largest-tenth:27` read 1.9 TB and shuffled 0.53 TB as Arrow. With 27 silent losses, 35 notices and the loss of its owner it took 317 s, where its floor is 160 s. It was not run calm.

Its scan slowed steadily from 10.5 to 5.2 GB/s, because **each worker that joined after the scan began stayed nearly idle**, waiting for the scan's Bloom filter of 410 MB in 756 parts.
No shorter query shows this, and neither did the simulator. Rebuilds of its lost parts were [starving behind scans](large-runtime-filters.md). That is mended, but has not been run on the rig again.

## For the next run
- The rig is 469 cores. Starting it and making the tables took 12 minutes. All this took 470 core-hours, of which 85 were for the rehearsal and the answers.
- Each machine has 23 GB of disk, and SeaweedFS does not soon free what is deleted. After four runs of `wide`, two of four sampled store machines had 7 GB left. The largest query needs more store machines.
- `cold-bucket` hung for a minute on a full bucket, and worked when it was run again.
- Give `cold-prepare ceiling` a start at least 20 s ahead. A late start gave 10.0 GB/s, which would have made 1.74 look like 1.49. It is now refused.
