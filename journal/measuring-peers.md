# Measuring the peers fairly

## The problem
Our first figure for Trino on TPC-H SF10 was 46 s, twice what a warm one was known to take. A ratio to a badly run peer
is worthless. No peer had been measured under churn at all.

## Trino was compiling
We read the CPU time of one worker's compiler threads. By the end of its first pass they had used 91 CPU seconds, its
start included, where the whole pass took 209. Each of eight JVMs compiles the same code for itself, on the two cores
that also run the queries.

So we gave it more passes, a heap of fixed size on huge pages, and more compiler threads.

| seconds, by pass | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|---|
| before | 70 and 76 | 46 and 46 | | | | | |
| Trino | 74 | 41 | 33 | 29 | 29 | 32 | 33 |
| | 90 | 34 | 30 | 29 | 32 | 31 | |
| | 74 | 37 | 36 | 31 | 25 | 27 | |
| fault-tolerant | 112 | 59 | 51 | 47 | 43 | 41 | 40 |
| with smaller tasks and 16 partitions | 88 | 54 | 43 | 40 | 44 | 43 | |
| | 95 | 51 | 46 | 53 | 51 | 49 | |

The passes did most of it, and it levels off at the fourth. We did not try the flags one by one. It is still a quarter
above the 22.6 s and 33.2 s that were measured earlier. Another benchmark ran on the other 16 cores, which may be why, so
[speed-until-0.2.md](speed-until-0.2.md) gives our ratio to both.

## Under churn, our client was unfair
Streaming Trino fails a query when it loses a worker, and the benchmark is meant to submit it again. It caught
`TrinoInternalError`, but the Python client raises the base class for that. So 53 of 189 queries were never retried and
counted as unfinished. The rehearsal had not shown it, because its 20 s met no fault. The client is mended: in a small
run on a busy machine, Trino then completed 45 of 45, 12 of them after a retry. The earlier runs
stand as a count of failed queries, and say nothing of Trino's p95 with retries.

## Fault-tolerant Trino never finished the mix
Against a store with cloud latency, it took 128 s and 176 s for a long query that takes us 2 s. At a tenth of the data, on
a busy machine, it took 134 s, so the size is not the cause. Every task writes an object for each of 50 partitions: after
three stages that was 565 writes, against 112 with 8 partitions. We also saw each table scanned by a single task.

With 16 partitions, smaller scan tasks and no hashing in the long query, it still did not get through its start, its warm-up
and 90 s of arrivals in the 400 s that were left for it, in two tries; a third had 200 s. No query failed. The new settings did
nothing for TPC-H either. We have not found what it waits for, and the fault may be in our S3 service or its proxy. So we
claim nothing about it under churn.

## What to do next time
- A rehearsal must meet a fault, or it tests only the calm path.
- Give each peer a command of its own, so that a slow one cannot use up the time of the others.
- Print progress. From a run that is cut off we learned only how many queries the peer had logged.
