# A shuffle's cost follows its bytes, not its pairs

## The problem
Each reader asked each holder, at 0.29 ms of CPU a request. On 2,500 real workers a join's tasks computed for 6% of their time, and a final aggregate took 3.6 s to
fetch 2,500 outputs of 400 bytes ([where the time goes](where-the-time-goes.md)). The scheduler answered by [keeping a stage to few workers](wide-shuffles.md#fewer-holders),
so at most 271 tasks ran at once. On one machine the same query took 2.5 times the CPU on 200 workers as on 25.

## The design
Holders form groups, and neighbouring readers' partitions form ranges. For each range, one member of each group is the *merger* (`owner/query/routes/mergers.rs`).
A reader sends it the attempts that it wants and their holders. The merger fetches the range once from each, and cuts out each reader's part (`shuffle/read/merge.rs`).
That is [a broadcast's relay](broadcast-relays.md) with a wider fetch, and it shares that one's route, its field in a launch and its record of failures.

| choice | why |
|---|---|
| Blocks are passed on as they are, not decoded and joined | Their checksums are seeded with the attempt's name, so the reader's check and the winner rule are unchanged. Lineage knows nothing of mergers, and a successor needs no state. |
| A merger gives all of an output's part or nothing, and is asked for it once | The rest is read from the holder, with the usual reports. A merger can cost time, and never a rebuild. |
| Groups and ranges of √N, or less once a request brings 512 KiB; none if a pair has over 64 KiB | A second hop costs about 2 ms a megabyte on loopback, so a request is worth about 130 KB. Links make the hop dearer. |
| Ranges go by the readers that run at once, not by all | With 16,000 tasks on 2,500 slots, ranges of √16,000 would leave most mergers idle at any moment. |
| A group is a run of ids within a zone | A late or rebuilt output has a group without the owner's help, and no byte crosses between zones twice. |
| A copy is dropped when its readers have had it, and may take a third of the outputs' memory | A relay's copies go first under pressure. Here that would make each reader fetch the whole range again. A merger without room fetches nothing. |
| While outputs are still being made, a merger is asked every 250 ms at most | Early readers would make a request for each late output. They still make up to three times the least. |

**Sizing.** On over 32 workers, a stage that reads a shuffle gets n slots such that n·√holders is its size in MiB: 100 for 1 GiB, and 2,500 for 122 GiB.
Before, it got 181 and 2,000, and the scheduler then held it back. That rule is deleted. Whether a grouping can share its shuffle with the one above now
goes by the stage's slots, not the fleet's: on 200 workers the query below had a stage more than on 25.

## Numbers
A join, an aggregate and a window that shuffle 860 MB. Workers of one slot share 8 cores of a machine with a load of 90 to 360. Workers' CPU seconds above idle, the median of three
runs on one cluster. The new builds are dev builds with the hot crates optimized, which makes their requests dearer than a release's. All answers equal DuckDB's.

| | 25 workers | 200 workers | ratio | requests on 200 |
|---|---:|---:|---:|---:|
| `1cf57fb4`, release | 19.2 | 47.3 | 2.5 | up to 79,000 |
| Without the limit on workers, unmerged | 25.2 | 77.6 | 3.1 | up to 76,000 |
| Merging alone | 24.6 | 43.6 | 1.8 | not counted |
| The new sizing alone | 20.2 | 33.8 | 1.7 | 28,000 |
| Both | 20.0 | 32.8 | 1.6 | 9,200 |
| And no further stage | 19.3 | 28.4 | **1.5** | 7,000 |

The second and third rows are of a busier hour. **The target of 1.3 is missed.** Of the 9 s that 200 workers add, 3.3 are in the tasks, and by arithmetic 1.7 in the second hop and 1.3 in requests.
At this size merging and narrowing are nearly the same gain: pairs of 30 KB are not far from where a second hop stops paying. Merging is for larger fleets. **Simulated**, with
`experiments/wide-shuffle-requests.txt`, one seed:

| workers; readers; data | requests, direct and merged | their CPU s | the query, s |
|---|---|---|---|
| 400; 400; 30 GB | 160,000, not merged | 38 | 5.3 |
| 2,500; 960; the same work | 2,400,000 and 116,000 | 676 and 33, beside 1,625 in tasks | 1.8 and 1.2 |
| 10,000; 960; the same data | 9,600,000 (calculated) and 196,000 | 56 merged | 1.5 merged |
| 2,500; 2,500; 30 GB | 6,250,000 and 250,000 | 1,760 and 70 | 2.6 and 1.5 |
| 2,500; 1; 400 bytes each | 2,500 either way | 0.7 | 1.4 and 0.8, with the scan's 0.7 |
| 400; 400; 100 GB | 160,000, not merged | 38 | 6.2 |
| 1,600; 1,600; the same work | 2,560,000 and 370,000 | 709 and 102 | 1.9 and 1.75: 3.5 times as fast |

None of this has run on real machines. A run with 10,000 readers of 10,000 holders was stopped at 13 GB of memory.

## Push or pull
The rival has producers push each range to its merger as they finish. It is the commit "Let simulated producers push to their mergers, to compare it with pulling", which flatters it:
the first hop takes no time. **Simulated**, 625 workers and 7.5 GB:

| | pull | push |
|---|---|---|
| One task for each worker: requests; seconds | 31,200; 0.92 | 31,200; 0.92 |
| Four | 31,200; 2.53 | 76,200; 2.53 |

A reader computes on one merger's reply while the next fetches, so the hop that pushing hides is hidden already. Pushing also has to fix the ranges before the sizes are known, sends the outputs
of attempts that lose, and makes mergers hold a whole stage. We kept pulling.

## What else was weighed
| | verdict |
|---|---|
| Tiny outputs ride with their reports | Not built. Mergers serve one reader too, and rows stay out of the coordinator. |
| A worker fetches once for all its tasks | Not built. A merger does that for all of a range's tasks. It would save at most √slots more, and [gained nothing](joined-requests.md) by itself. |
| A cheaper request | The profile of a release on 200 workers is flat: a quarter of the network threads' time is waking threads, and no other function has much over 1%. Nothing was changed. |
| Deleting `congestion.rs` | Kept. It is about restores, not pairs. Without it, a query on 64 simulated workers under churn took the same 63 s, but `restores-fill-the-links.txt`, on 8, never ended. |

## What is still quadratic
- **Shuffle locations** were, and now [spread through the readers](relayed-locations.md).
- **Blocks.** Each producer still has a block and an index entry for each partition, at [3.7 µs](shuffle-width.md#one-hop-or-two) a hop. The sizing bounds that for given data.
- **A broadcast is built on every worker.** On shared cores a join to 3 MB takes 2.0 times as long on 200 workers as on 25 (1.9 s and 1.0), for 2.4 times the CPU. With cores of their own it is
  1.2 times (simulated). A narrower scan would mend that, and would miss the caches, which go by how a table is cut.

## The checks
`fuzz --merging` merges on any fleet. `--sabotage merge-gap` counts what a merger lacks as read, and `merge-twice` reads a group again after its merger lacked some: `answer` notices in 10 and 9 of 750 seeds.
`tests/faults/test_merged_shuffles.py` has both on 40 real workers, beside a zombie, a takeover and a cascade, each also with a volatile stage.
