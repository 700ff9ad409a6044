# The number on real machines, beside fault-tolerant Trino

## The questions
One machine cannot give 16 workers four cores each, and Trino's JVMs need that many to be taken seriously. So these need real machines:

1. With the mix, cold, on a fleet that is about 60% busy and has a slow worker: what is the worst class's p95 under `brief`, over calm? The aim is at most 1.15.
2. On the same machines, data, arrivals and faults, how do our p95 and CPU time compare with those of a warm Trino 476 that retries tasks? The aim is half of each.

The smallest rig that answers them is 16 workers' machines of 4 cores, and three for the client, the coordinators and etcd.

## Which rig
| | SeaweedFS on machines of its own | **`bench/fleet`'s store, on every machine** |
|---|---|---|
| Cores | 48 more, to serve 2 GB/s | None more |
| Trino's exchange | [Never finished the mix](measuring-peers.md#fault-tolerant-trino-never-finished-the-mix) behind the latency proxy | Works, once the store reads the Java SDK's signed chunks |
| What it loses | | The tables' bytes wait for a cloud's latency, but do not cross the network. Nothing is throttled. |

[The manual](../docs/internals/large-fleet-rig.md#the-mix-beside-trino) has the commands.

## Trino never got our notices
The rehearsal showed that Trino answers a request to shut down with 403, under its default access control. `bench/engines` ignored the answer. So in every earlier run of `mix --peers`,
Trino met each notice as a crash at its deadline. It now has `allow-all`, and a 403 fails the fault.

## Tuning Trino
It has [the settings of the other benchmarks](measuring-peers.md), and these. They follow from its defaults, which are meant for machines ten times as large, and were not timed one by one.

| setting | default | here | why |
|---|---|---|---|
| A task's first reservation of memory, and the margin over its use | 5 GB, 1 GB | 256 MB, 128 MB | A worker could otherwise run about five tasks, which mostly wait for the store. |
| Threads for a core | 2 | 8 | Each read from the store blocks one. |
| Readers of an exchange | 4 | 16 | Likewise |
| Listings of the tables that never change | Each query | Cached | |
| A heartbeat's timeout | 5 minutes | 3 s | To find a silent worker |

Exports are parsed in processes of their own, so that Python's JSON holds up no other query.
Scan tasks of 256 MB in place of 64, and a least partition count of 1 in place of 4, made no difference beyond noise: two runs each of seven queries, on three workers of a very busy machine.
