# Partial results that outlast appends and churn

## The problem
Most queries are refreshes over tables that have gained a few files, and each scanned all its files again: 13 MB and 35 ms of CPU for a tile of `bench reuse`.
A whole result does not help once a commit has landed. And between two hourly refreshes half of a spot fleet is replaced.

All figures are of one 32-core machine at a load of 40 to 280. Bytes and requests are exact. Times and CPU are rough.

## What an entry stands for
| | |
|---|---|
| One file or row group | Not built. At a commit every 3 s, 12,000 tiles make 14 million entries an hour, and merging one costs about what scanning a tiny file does. |
| One task | Not built. Tasks are cut evenly for the fleet, so an append moves every boundary. |
| Groups cut by a hash of the files' names | Not built. They need a stable order of files, which merged manifests and random names do not give, and tasks that follow them are uneven. |
| **Whichever extents one task read in turn**, named in the entry | Chosen. A first run is cut as it always was. A later one uses any entries whose extents it reads too, in any order. It costs 16 bytes an extent. |

The first plan was to drop a predicate from a file's key where its bounds prove it true. But a hit would then need each file's footer, which for a small file
is all the cost. So an entry records the range of constants for which each comparison divides its rows alike, and a hit opens nothing.

One scan reads all missing extents, and the operators above it are executed once for each group. A scan for each group would wait a round trip to the store each time.

The key is made from the graph, not from a stage. So it is the same whether a join is broadcast or local, and the planner can ask for it before it cuts tasks.
A repeated tile then takes 1 task where it took 10 to 18.

## Where entries live
Tasks of a burst do not run where they ran an hour ago, so entries are not left where they were made. They go to the homes of their key.
What keeps them when a home goes was built both ways. `bench partials churned --workers 10 --store cloud --runs 8` replaces five workers, one without a notice, and the coordinator. One run each, side by side:

| | **a copy on a second worker** | packs in the store, every 10 s (`f616362a`) |
|---|---|---|
| Saved bytes that are left after the churn | 100% | 100% |
| Writes to the store, for 192 queries | 81 | 117 |
| Reads of the store during the churn | 19, with 8 MB | 3,667, with 350 MB |
| Memory on all workers | 11.3 MB | 5.6 MB |
| CPU of the next refresh, against 6 s without reuse | 1.5 s | 1.9 s |

Packs add 0.19 writes a query at this low rate, where the target is 0.05. They hold many keys, so each new home must read them all, or an index of them
must be kept. A pack for each key would be a write for each query. Packs would survive the loss of all workers at once, and copies do not. That costs one refresh at the old price.

## What a first run pays
Tasks' CPU with reuse over that without, the least of 7 or 8 alternating runs, on the queries of TPC-H at scale 1 and nine hard groupings that get a `Reuse`:

| | at first | after `e8555d4a` | the change |
|---|---|---|---|
| Q1 | 1.19 to 1.30 | 0.98 | Groups of 128,000 rows were too small. Our aggregate is slow on its first batch, about 0.4 ms an execution. |
| `approx_distinct` in 84 groups | 2.4 | 1.01 | Groups grew with their result's rows, and now also with its bytes. |
| Q14 and Q19 | 1.13 | not kept, and 1.00 | The rows of a scan are kept only if an equality promises that they are few. |
| One task that groups by unique text | 1.7 to 2.3 | not kept | The partial and the final aggregate could no longer be fused. |
| The geometric mean | 1.25 | 0.99 | |

On 43 queries of TPC-DS it was 1.06 at first, and was not measured again. From end to end, `bench partials never-repeated` gave 1.030, 0.977 and 0.997 of the time,
and 1.00, 1.01 and 1.04 of all nodes' CPU.

## What a repeat saves
After 60 appends, one by one, nine tiles of `bench reuse` each scan 0 to 1.3 MB for 3 to 7 ms of tasks' CPU, against 4 to 32 MB and 5 to 28 ms. After one more they take 0 to 2 ms.
The tile over the whole table takes 1 to 4 ms against 205.

Time falls less, since planning, the ledger and the new file's first read remain. After 1% more of 50 million rows on four cores (`bench partials appended --scale 5`), four tiles of
242, 192, 119 and 68 ms took 0.16, 0.22, 0.32 and 0.45 of that. The target of a tenth is missed at this size.
Together with whole results, the mix of `bench reuse` scans 0.19 of the bytes, but takes 0.57 of all nodes' CPU, where the target is a third.
Its workers took 18 ms a tile, far more than their tasks do one by one. Why was not found out.

## Misses that only measuring showed
- A scan's own estimate halves its rows for each filter, so `customer = 7` did not look selective, and a join that holds those rows kept nothing.
- A grouping by a clustered day ran in key ranges, which differ from query to query. With few groups it is now shuffled.
- For at most 16 Iceberg files the planner reads footers, and a first extent then starts at byte 4, not 0. Every entry was lost at the 17th file.
- Tasks skip the lookup if the planner has just found nothing. A plan that was kept then never looked again.

## What is left
- A runtime filter from a join above the aggregate makes its rows depend on that join, so nothing is kept. The filter's source could be part of the key.
- Any change to a joined table loses all entries, and so does a new order of joins.
- 200,000 groups of 10 million rows are not kept, since their partial results are nearly as large as the columns.
- `date_diff('day', d, current_date) <= 30` is not seen as a window.
- For a scan whose manifests workers read, the planner cannot ask. Tasks find only the entries that lie wholly within them.
