# Reuse beneath row filters

## The problem
A dashboard's viewers each have a row filter, and beneath one nothing was reused. So 600 viewers scanned the table 600 times for one tile.
On a table of many small files, each customer's first tile also opened every file ([tiles-limits.md](tiles-limits.md#many-appends)).

Figures are of development builds whose operators were optimized, on a machine of 32 cores at a load of 80 to 440, unless they name a release build.
Bytes and counts are exact. CPU times are rough, and the coordinators' mean nothing.

## Naming the work
Partial and whole results are named by the operators that workers get, and a filter or a mask is among those. So only the plan's key needed more: each expression's text, user and groups.
A hit tells that no hidden row has changed, so a rule must say `reuse = true`.

A reader's comparison that crossed a barrier was also kept above it. Its constant was then in the key, and a sliding window reused nothing.
A barrier's only reader now loses the conditions that have crossed.

## Sharing among viewers
| | |
|---|---|
| Entries for each viewer | Built, and the fallback. Each viewer's first tile scans all. |
| Share only if the query groups by the filter's column | Too narrow: a customer's dashboard does not group by customer. |
| **Add the filter's columns to the groups, and filter those** | Chosen. It splits the aggregate as eager aggregation does, into totals that cannot overflow. |
| Filter the partial states of any aggregate function | Not built. A function's state can fail on a hidden row, and few functions declare that they cannot. |

The first version asked only whether expressions can fail. But a scan can too: another viewer's time of 24:00 failed a query. So the columns must be of types that always convert.

An independent check found three more ways in which hidden rows failed a query, and no wrong row.

| what failed | now |
|---|---|
| A column's type said too little: 2⁵³ + 1 among doubles, a decimal of 46 digits, and an unsigned integer imported into Iceberg each failed the scan. | The snapshot says whether every value is read. A folder looks at its footers, and Iceberg refuses if it has a name mapping. |
| Reused bytes count towards a scan limit. A viewer whose filter rules out every file passed it with others' entries. | A query with a limit on scans, CPU or memory is not rewritten. |
| Others' rows had 20,000 partners each in a join. A query that takes 0.2 s passed its time limit of 8 s. | The joined table must seem to have at most 16 rows for a key. A bound of 1.5 refused 200 unique keys in Iceberg, which were taken for 35 to 98. It is a mean, so [each task also looks at its hash table](bugs/security/reuse-shared-join-meets-a-repeated-key.md). |

To aggregate before the join would bound that for sure. But 200 lanes and 600 customers make more groups than are worth sharing.

To aggregate all rows costs 2 to 4 times a filtered scan. A tile that never repeats would always pay that, and in a burst every viewer would.
So a coordinator lets the second viewer make the entries, and the others keep to their own rows until three quarters are covered (`partials/demand.rs`).

Tasks' CPU in ms, for the tiles of `bench reuse --viewers` on 8 million rows:

| tile | without reuse | the viewer who makes the entries | later viewers, first time |
|---|---|---|---|
| Four over a month or all days | 33 to 49 | 64 to 108 | 4 to 9 |
| Two sliding windows, with their constants in the key | 45, 73 | | 21 to 29 |
| The same, once the crossed condition is dropped | 36, 57 | 83, 98 | 9 to 16 |
| Three over a week: 200 lanes, a `count(DISTINCT)`, a top-N | 4 to 10 | Not shared | 6 to 8 |
| One that never repeats | 41 | Not shared | 31 to 42 |

So tasks take about 0.3 of their CPU, and the tile that never repeats is a third of that. Coordinators and etcd add about 6 ms to both sides in a release build.
That gives about 0.4 for all nodes, by calculation, where the target is 0.25.

## Many small files
The same rewrite moves a query's own `customer = 7`, if its scan has 32 files and more of at most 16,000 rows on average.
After 70 appends to the table of `bench tiles --set reuse=account`, seven of ten tiles took a new customer's tasks 0 to 8 ms, against 11 to 21. The one that made the entries took 15 to 21.
The three others stay as they were. Two group by an expression, such as a `CASE` of `cents`, that is taken to have as many values as its column. Why the third is not shared was not looked into.

Such a query is lowered twice, which costs its coordinator. Without reuse a cached file still costs a worker about 65 µs.

## A tile after an append
After 1% more rows, the tile over the whole table scans 0.4 MB of 40, and its tasks take 7 to 10 ms against 180: 0.05. It still takes 0.7 to 0.9 of the time.
It waits in turn for the catalog, the list of manifests, the new manifest, the new file's footer and its columns, as a whole scan does.
With a catalog of 50 ms and a store of 25 ms that is 150 ms at the median, and the catalog's part alone is 0.13 of a whole tile. So 0.15 of the time needs a tile that scans for over a second.

## A tile's CPU
These are profiles of release builds under `bench tiles --rate 300`, which runs without reuse.

**The workers' regression was their probes of speed.** Threads named `probe` had 18% and 30% of the workers' samples in two runs, against 0.1% for `e79e07d1`. All other threads had fewer samples than before.
One cause was found by reading. A task that waits for a file which another query fetches has a wait and no bytes. Its stage then has a usual wait of zero, beside which any worker receives slowly,
so each coordinator has it spin its cores for 200 ms every 5 s. Such a stage no longer counts. The gain was not measured, since on a busy machine a worker really lacks CPU, and is probed for that.

A coordinator's profile is flat. Planning has 39%: lowering 15, optimizing 7, binding 5 and pinning 3. HTTP has about 20, the ledger's client 8, and the scheduler's loop 4.
Nothing there gives the half that a target of 3 ms needs, and etcd alone takes 3 ms at this rate.

Half of a coordinator's CPU for `SELECT 1` goes to a ledger in a folder: it creates and syncs a file for each key. To append to one file would need a lock, which that ledger avoids on purpose.

## Idle caches
What came from a small file went after ten idle minutes, so an hourly burst was cold. A longer time for all would keep nine times as many files that have been compacted away.
To learn from use does not work either, since the first burst is over in seconds. So a file's idle time is now its age, from 10 to 90 minutes. That holds for footers, columns in memory and cheap partial results.
A file that lived for five minutes stays as long as before. No run of an hour was made.
