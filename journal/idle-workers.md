# An idle worker costs next to nothing

## The problem
A coordinator of 2,500 workers took 0.6 cores at 30 tiles a second, and one of 400 took 0.3. Each worker sent it 3.3 heartbeats a second and was sent 1.1,
asked a coordinator for the list of coordinators each second, and fetched the whole list of homes of partial results. Stalled workers probed the store 1,224 times a second.
All partial results of a table lay on two workers, and a worker's list of homes was up to 26 s old.

## Heartbeats
| | |
|---|---|
| A longer period for all | Not built. It delays every recovery. |
| The coordinator says who may rest | Not built. It would need a count of its queries on each worker, which the worker already has. |
| **The worker announces a rest** in a heartbeat | Chosen. The heartbeat says how many messages the worker has had, so a rest that crosses an order does not count. |

An order makes the next heartbeat due at once. So a tile that is sent to a worker that has gone gets a second attempt after 200 to 250 ms, where without rests it is up to 500 ms.
In simulation, with 100 of 1,000 idle workers gone, the slowest of 200 tiles took 0.28 to 0.30 s (six seeds). The price is that an idle worker's loss shows up to 4 s later.
It stays a home and a cache peer for that long, which costs a lookup its patience.

The rest grows with the fleet, so fleets under 150 workers are as they were. Its limit of 4 s comes from orphans: a worker asks only coordinators that it has heard within 5 s.
A resting link looks for news every 300 ms, and not when a task arrives, or each short task would cost every other coordinator two messages.

## Lists
They are frames of the link beside the session, so the state machines know nothing of them. A worker that polls only when it has no link would take 10 s, the link's timeout, to find a successor
of coordinators that have all vanished. So it polls whenever no coordinator is both heard and in reach of the ledger.

Changes of a list of all workers, pushed to all workers, are still quadratic under churn. So there are at most 1,024 homes. That also bounds the memory for partial results on larger fleets.

## Partial results
| | |
|---|---|
| A home for each extent | Not built. A tile would ask dozens of workers where it asks one, and meet a lost one as much more often. |
| A shard for each few workers | Not built. Each change of the fleet's size would lose entries. |
| **A shard for each 67 million rows of the scan**, by a jump hash of the file | Chosen. Scans under 134 million rows are as they were. |

The price is that scans of different sizes share only some entries: one of m shards finds m/n of what one of n has made.
The planner's survey sends each home only its own extents and gets outlines back, so its bytes do not grow with the shards, and the planner resolves overlaps between homes.
Whether this mends the 64% of reuse that 2,500 real workers showed has not been measured.

## Probes of the store
Most stalls are waits for peers, which say nothing of the store. A fixed share for all would find a worker that alone has lost the store only after minutes on a large fleet.
So a worker that waits for the store probes at once and then backs off, and the others draw lots for 32 probes every 2 s. An outage still brings about two probes from each waiting worker in its first seconds.

## Measured
One coordinator and 400 idle workers on one saturated machine, unoptimized builds, three spans of 5 s in one run of each:

| | before | after |
|---|---:|---:|
| The coordinator's cores | 0.40 to 0.43 | 0.07 to 0.09 |
| Its open files | 848 | 497 |
| A worker's CPU, ms a second | 3.5 to 3.7 | 2.0 to 2.1 |
| Until a new coordinator has the fleet, s | 1.7 | 2.3, at four times the load |

Of what is left, the kernel has 27%, tokio 25%, the scheduler's passes over the fleet about 7%, and the record of health 0.3%.
By arithmetic, 2,500 idle workers now cost a coordinator 1,250 messages a second, where they cost 11,100 and their polls.
The target, 0.2 cores on 2,500 workers at 30 tiles a second, has not been measured.
