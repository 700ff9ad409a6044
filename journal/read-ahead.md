# The link need not wait for the plan

## The problem
Cold TPC-H took 115 s on the standard rig, against a floor of 51. Three of the causes were ours. Five queries scan a table more than once, which cost 32 GB.
A scan waits for the other side of its join, and no link is busy meanwhile. And the end of every scan leaves the fast workers idle.
Warm, the last tasks of a stage went to any free worker, which lacked their columns.

All three come from one thing: nobody knew which worker would get a task until it was launched.

## The options
| | |
|---|---|
| One stage that scans for all readers, with the union of their columns and the disjunction of their filters | Not built. For q21 that is all 600 million lines, decoded, held as outputs, insured, and read over the network three times. Runtime filters could not reach it. |
| Define stages early, from guessed sizes | It gives up [planning from real ones](stage-barriers.md). |
| Remember in each coordinator where a task last ran | Not built. Two coordinators would disagree, and so keep two copies. |
| **Fix each task's worker in advance, and let that worker keep bytes for the query** | Chosen. No plan changes, and nothing is logged. |

## What there is now
- **Homes** (`scheduler/owner/query/homes.rs`). The hash ring, but a task passes over a worker that has its share, so the result is even and is the same on
  every coordinator. A worker takes its own tasks from the front, and an idle one takes from the back of the longest list. If the stage is finding its data at hand, a task rather waits at
  home, for as long as a miss would cost. Within a query, data that has gone to another worker has its home there.
- **Forecasts** (`planner/stages/forecast.rs`). How a scan is cut depends on nothing that it waits for. So the first step also gives the tasks of the later scans, and each worker with a slot to spare
  is told of its own. A scan that a filter may prune is left out, and so is everything beneath a `LIMIT`.
- **Read-ahead** (`scan/read_ahead.rs`). The worker fetches for them, in order, whenever no other request waits for its link. The task that takes the bytes is charged for them.
- **The stash** (`scan/cache/stash.rs`) holds those, and the columns that another scan of the query will read. An entry goes with its last reader, and all go with the query, so the next
  query is as cold as this one was. It has a quarter of a worker's memory beyond 512 MiB a core, of which one query gets half: 1.5 GiB on the rig. It is the first thing dropped when memory is short.

So the gain is bounded. For a scan of 20 TB only the first gigabyte or so on each worker is read early or kept.

## The figures
SF37 on 6 workers and 6 store machines, which is the standard rig's data for each machine. One run each, one after the other. The floor is 46.3 s.

| seconds | all 22 | GB | q2 | q3 | q9 | q17 | q18 | q20 | q21 | q6, one scan |
|---|---|---|---|---|---|---|---|---|---|---|
| Before | 93.0 | 71.8 | 1.8 | 4.5 | 8.7 | 4.8 | 6.5 | 4.2 | 12.2 | 2.0 |
| After | **78.1** | 62.6 | 1.1 | 3.8 | 7.2 | 3.0 | 5.0 | 3.3 | 7.2 | 2.1 |
| Warm, before | 21.1 | 1.15 | 0.3 | 0.9 | 2.2 | 1.0 | 2.2 | 0.7 | 2.5 | 0.3 |
| Warm, after | **17.8** | 0.53 | 0.2 | 0.7 | 2.1 | 0.3 | 1.9 | 0.3 | 2.9 | 0.1 |

The columns that the queries need come to 60 GB. Warm, q13 got worse, from 0.8 s to 1.4: a few misses made the stage look cold, so tasks were stolen and missed too.

That run's profiles led to three changes, which were not timed on VMs:
- What was read ahead counted as fetched, so those stages looked cold too, and tasks were taken from the workers that had their bytes: 0.4 s in q12. A stage is now judged by whether it waits, or by a quarter of its bytes missing.
- Behind a wide stage, the first two workers to come free got all six tasks of q10's `customer`: 1.3 s of a warm 1.9.
- [A filter's keys get a stage of their own](runtime-filters.md#later).

## What did not help
q1, q3, q6, q8, q14, q15 and q19, on the same VMs, one run each:

| | seconds | GB |
|---|---|---|
| As it is | **24.4** | 22.0 |
| Gaps of 1 MiB read through, requests of 16 MiB | 24.8 | 22.8 |
| Gaps of 2.5 MB, requests of 32 MiB, tasks of one row group | 26.0 | 23.2 |
| A window of 600 ms | 28.7 | 25.0 |

We had put the slow scans down to [a cost for each request](fetching.md#what-is-left). But a quarter fewer requests gained nothing, so that is not shown. A lone scan still gets 850 to 900 MB/s, where the store
gives 955 for ranges of 2 MiB and 1,296 at best, once a second has gone to warming up. We did not find how much of the rest is the start, the tail, and the tunnels' sharing cores with the tasks.

## What went wrong
On TPC-DS in the `lake` layout, the first version read 19.5 GB where the old build read 14.0. It was reading ahead whole fact tables that a date would prune. The planner did leave out
columns in order, but did not see the order: one row group with nothing but NULLs had no bounds, and that spoiled the column. Such a row group now counts as lying anywhere.
With that and the changes to filters, the 89 queries that DuckDB can judge read 9.7 GB against 13.3. A few still read more than they did: q16 went from 70 MB to 230, and we did not look into why.

## Tests
`tests/faults/test_read_ahead.py` kills, drains and adds workers, kills the owner, cancels the query and overwrites the files between the read-ahead and its stage. The simulator runs the homes and
sends the forecasts, but its workers have no caches, so it checks that they are safe and not that they pay.
