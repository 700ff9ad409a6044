# What limits tiles: a long run, overload, many appends and more coordinators

Unless a figure is called quiet, it is from 16 cores with a load average of 100 to 380 from other work. **Counts and sizes mean something, CPU times
little, and rates hardly anything.** The build is `099dc389` unless another is named.

## Half an hour of tiles
`bench tiles-steady` had only run for two minutes, and reported only the size of etcd's database. Its table gets a commit every 3 s, and is never compacted.

**etcd's memory grew, though its database did not.** After 13 minutes at 150 a second, of which the last were a backlog, the database had 70 MB in use. But
the members had 1.6 to 1.8 GB of memory, and one had 856 MB of write-ahead log. etcd 3.4 keeps its last 100,000 transactions, and each of ours has many queries.
The Helm chart, the documents and the harness now set `--snapshot-count=5000`, and the benchmark reports etcd's memory.

The second run had that setting: `--rate 40 --coordinators 2 --workers 2 --set log_cache_bytes=16MiB --set reuse_memory=16MiB`, on four shared cores.
Its rate differs too, so the setting's gain was not measured by itself.

| until minute | 3 | 6 | 9 | 12 | 15 | 18 | 24 | 30 |
|---|---|---|---|---|---|---|---|---|
| p95, s | 0.6 | 0.9 | 1.4 | 2.8 | 22 | failed | failed | failed |
| Workers' CPU for a tile, ms | 6.2 | 9.7 | 13.5 | 16.9 | 25.1 | 20.5 | 23.3 | 22.2 |
| etcd's database, MiB | 9 | 11 | 17 | 27 | 36 | 43 | 78 | 75 |
| etcd's memory, MiB | 134 | 159 | 204 | 212 | 279 | 343 | 453 | 490 |
| A coordinator's memory, MiB | 196 | 226 | 259 | 344 | 473 | 664 | 813 | 797 |

**The target of a flat p95 and memory is missed.** Each new file makes a tile dearer, and from about 300 files on, these cores no longer bore the rate.
Of 72,000 tiles, 28,846 were refused or given up by their clients. All 59,853 that ended were complete, and no answer was wrong.
The benchmark's second reading of 500 results failed, and the five that it printed had timed out. They shared one deadline with the abandoned tiles. Each now has its own.

A coordinator's memory rose by 10 MiB a minute before any backlog. One cause, found by reading, is that the cache of snapshots kept every version of the table
until it was full. It now keeps the last two. In one run of development builds side by side, 25 commits to a table of 100 files took a coordinator from 226.5 to 229.9 MiB
before, and from 216.8 to 215.2 after. The half hour has not been run again, so there may be other causes.

## Many appends
On a quiet machine, `bench tiles --clients 256 --duration 6` did 207 to 234 tiles a second after 400 appends, and 2,100 after 2. That is 0.10, where the target is 0.7.
A worker spends about 60 µs on each cached file, and its profile after 120 appends is flat: pruning the row group 20%, opening the file 13%, finding its columns in the cache 12%,
filtering 9%. Once tiles queue for the workers they outlast their deferral, which is the likely reason for 4.2 calls to etcd in place of 0.4. After 250 appends an acceptance has 13.5 KB.

The target would need about 2 µs a file, which no tuning gives. Partial results cannot help the first tile of each customer. What is left is to cache runs of small files as one, or to compact the table.

## Overload
A coordinator refuses once a call has waited 500 ms for etcd. Under ten times the bearable rate it has by then let in five seconds of work.
Those tiles outlast their deferral and take three writes each, and their clients poll.

**A queue of acceptances** (commit `9eef0c1f`, of the branch `kept-acceptance-queue`) was built, and is not in the product: it came too late to be tested under faults. It lets 160 acceptances be under way, of which one user has 120.
A burst waits whole. Once the queue has stood for 500 ms it is held to 128, by refusing those who have most of it.

`bench tiles-overload --duration 6 --patience 15 --client-processes 3`, with etcd at a lower priority, in alternating runs. The queue's build also had the two changes of the next section.

| | without the queue | with it |
|---|---|---|
| Share of the best rate that is kept | 57, 30, 15% | 64, 40, 100% |
| Coordinators' CPU for each tile done, ms | 23.5, 17.1, 6.2 | 8.2, 9.1, 7.0 |
| Tiles that were given up | 7,181, 5,853, 935 | 3,003, 2,509, 3,972 |
| Median wait for a refusal, ms | 115, 132, 19 | 34, 90, 12 |

That is promising and proves little. To refuse after 100 ms in place of 500 gave 63% and 21.1 ms in one run, and was not kept.
Refusals were quick in both. The 2 s [of an earlier run](redesigns-timed.md) may have been its clients' own lag, which was not checked.

## Two small changes
Neither shows above this machine's noise, and neither was timed by itself.

- Under a backlog of 700 queries a coordinator, the scheduler's tick took 12% of its CPU, since it visits every query 20 times a second. It now comes less often
  beyond 256 queries, down to 5 times a second.
- Trino's protocol handed each page and each last document to another thread. It now encodes small ones in place, as the HTTP API did.

A coordinator's profile is still flat: planning is 30%, and HTTP a quarter. So 3 ms a tile is out of reach while each commit ends every kept plan, and a tile takes three requests.
A spacing of 25 ms between etcd's transactions, in place of 10, gave 2.5 and 2.2 ms in etcd against 2.6 and 3.1. That is within the noise, and it adds latency, so it was not kept.

## More coordinators
`bench tiles --rate 120 --workers 2 --duration 8`, on the queue's build. Two runs each, for each tile:

| coordinators | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| Calls to etcd | 0.61, 0.62 | 0.96, 0.79 | 1.20, 1.25 | 1.68, 1.73 |
| CPU in etcd, ms | 3.1, 3.5 | 4.3, 3.6 | 4.4, 4.4 | 4.8, 5.2 |
| CPU in coordinators, ms | 4.8, 5.2 | 5.9, 6.0 | 7.2, 6.8 | 7.8, 8.7 |

At one rate, more coordinators make a tile dearer. Each has fewer tiles to join in a transaction, a link more often reaches one that must ask the owner, and each
has its own heartbeats and loads each snapshot.

The limit itself could not be reached on this machine, so the rest is calculated. Coordinators and workers can be added, and etcd cannot. With full transactions a tile costs its three
members about 1.2 ms together, for three keys that are put, archived and deleted. The leader has half of that. If its part all runs in turn, etcd bears 1,700 tiles a second, and 2,100 have been seen.
So expect a few thousand a second from one etcd, and no gain from more coordinators than have the cores for those.

## Twenty writers
A lone `INSERT` takes 0.75 to 0.95 s, so twenty writers that wait for their answers could make 21 to 27 commits a second if none ever waited for another.
A group is about a dozen requests in a row, and each writer waits for the one before its own. So 20 a second needs a shorter `INSERT`, and
[none of the steps that are left](many-commits.md) was tried.
