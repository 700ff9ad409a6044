# Runtime filters of any size

## The problem
At TPC-H SF1000 on 64 workers, seven queries shuffled a large table with no filter, and made 348 of the pass's 430 GB. Every worker fetched the raw keys, so filters stopped at
17 million of them. Raising the limit made q05 slower: its scan fetched 122 GB of a list of 0.37 GB, because a task waited only 1 s for its worker's shared build and then made its own.

## Options
| | each worker fetches, for q03's 146 million keys | |
|---|---|---|
| The keys, as before | about 600 MB, and it sets 146 million keys on one core | |
| Each task of the left side makes a whole filter, and they are merged | a filter for each task, or a tree of merges | Its size must be guessed before the side has run. |
| An exact bitmap | 750 MB | The keys are sparse. |
| Sorted keys, Rice-coded | 125 MB, exact | To be probed it must become that bitmap. |
| **A Bloom filter whose words are in the order of the partition hash** | 109 MB | Built. The others were only calculated. |

The left side is usually partitioned by the key already. So one stage reads it, and each task sets one range of the words, which fits its cache. For a join on several keys, one more stage
partitions the key's column first. Parts are combined by OR, so the answer does not rest on their ranges being apart. To lineage they are the outputs of an exact stage, and the scheduler did not change.

40 million keys against 200 million rows, a fifth of which match. Two workers of 2 cores on a busy machine, one warm run each:

| CPU s | build | scan, with the probes | join, and a second shuffle of the keys | in all |
|---|---|---|---|---|
| No filter | | 5.1 | 6.7 | 11.8 |
| Raw keys, with the limit raised | in the scan | 11.0 | 1.9 | 12.9 |
| In parts, 24 MB | 0.4 | 4.3 | 2.4 | 7.0 |

Probes already fetch 512 words in a loop that does nothing else, so their cache misses overlap. Explicit prefetching was not tried.

## Whether it pays
At SF1000, the joins that read a large shuffle took about 30 ns of a core's time for each byte sent, whatever the rows' width. So costs are counted in bytes sent. A row took about 3 bytes and a sixth
of its size as Arrow. A filter costs its bytes times the workers, one more read of its side, and a guessed 0.3 bytes for each probe that misses the cache.
The planner tries 4 to 16 bits for each key, and takes what saves most. On 64 workers that is mostly 6, with 7% false positives: the usual 16 would cost q03 19 GB to save 25.

A filter needs roughly one row for each key and each 15 workers. So on 2,500 workers only q09's is left, whose 11 million keys meet 6,000 million rows. The others would load the links more than their shuffles do.

## Waiting for a shared build
The worker already counted a task as blocked if another's reader of the same input was. So the limit of 1 s protected nothing. It is now 60 s, for a builder whose thread has crashed.
Waiting tasks do not help to build: a broadcast has at most 64 MiB, and a filter in parts needs only to be copied.

## Results
SF10 in the `random` layout on 64 workers of 4 slots, all on one machine, with compression on and the planner's five sizes at a hundredth. The old build sends 4,107 MB there, for 430 GB at SF1000. One run each:

| MB between workers | q03 | q04 | q05 | q07 | q09 | q10 | q12 | q16 | q21 | q22 | all 22 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Before | 309 | 131 | 670 | 48 | 1,227 | 268 | 103 | 139 | 603 | 43 | 4,107 |
| In parts, with the longer wait | 133 | 40 | 144 | 107 | 454 | 198 | 21 | 94 | 182 | 17 | 1,955 |

Their CPU fell from 177 s to 95. The two changes were not measured apart; builds of this size should not reach the old limit of 1 s.
That points to 180 or 190 GB at SF1000, and misses the aim of 150. What is left is mostly rows that do match: q18's grouping (328 MB), q09's later joins, and q10's customers.

## Wrong guesses
- **q07 got worse.** Its filter was credited with all of `lineitem`, of which a join beneath had already dropped 92%. The planner now counts the joins beneath, by their real sizes, and q07 sends 41 MB.
- **A filter was half the size that it should be.** The count of distinct keys was capped by the guess at how many rows pass the left scan's predicates. It is now sized without that guess.

## Workers that joined stayed idle
On 64 workers under `large-fleet`, a scan of 270 s that read a filter of 410 MB in 756 parts slowed from 10.5 to 5.2 GB/s. Workers that joined had all but a few parts, and waited for those until the scan ended.
Restores, their budget and lost patches were suspected, wrongly. The profile showed that the rebuilds were launched in time and then lay in their workers' queues: 1,894 s for the parts, and 1,351 s for the scan beneath them.

A worker started a rebuild only while its query had no more active attempts than slots. But scans that wait for the store run two to a slot, and each that ended was replaced. Readers of a shuffle soon block on the
lost output, which makes room. Readers of a broadcast that their worker has already built never do. Now such scans count as half a slot against a rebuild, and no attempt starts while a rebuild of its query is queued.
The second rule alone would do, but each rebuild would then wait for half of its worker's scans to end. `crates/scheduler/tests/places.rs` pins both. The run on 64 workers has not been repeated.

The simulator has no shared builds: each of its tasks reads a broadcast for itself, and blocks. The run also showed that the limit of 60 s on waiting for a shared build is reached when the builder is merely blocked
for that long. Each waiting task then fetched its own filter, 3.3 GB on one worker. That is not mended.
