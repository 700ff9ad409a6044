# A replacement should not be slow

## The problem
Under churn few tasks ran again, and yet the tail grew. The slowest dashboards had 6 ms of CPU and 430 ms of waiting for
the store, and the slowest ad hoc queries had scan stages of 2 to 3 s for 0.2 s of CPU. The cost of churn was not lost
work. It was cold caches: under `harsh` the average worker is a few minutes old.

The calm fleet missed often too. Its memory cache is a seventh of a worker, and a task goes to another worker than its
data's home whenever that one is busy.

## Options
| option | |
|---|---|
| Strict affinity: always wait for the home | Turns a miss into a queue, and does nothing for a new worker. |
| Read a miss from the home's cache | Fast, but every worker would have to know the fleet, and a dying peer would be on the path of every scan. |
| A draining worker hands its cache on | Its replacement does not exist yet, one in five has no notice, and the notice is needed for outputs. |
| The coordinator replays recent scans on a new worker | It knows only its own queries, and is replaced as often as workers are. |
| **Cache on disk, and let a new worker inherit** | Built. The others were dropped on paper, and the second [was built later](borrowing.md). |

## The design
- Column chunks from the store are kept on the worker's disk, with a checksum. Any fault there is a miss. Once the cache
  is full, a column is written only on its second miss, so a 20 TB scan writes nothing.
- A new worker asks six peers for the *names* of their most used columns, and fetches from the store those that two of
  them list. On a small fleet that is all the hot data. On a large one, where each worker has its own share of the big
  tables, it is little more than what everybody reads, so 300 replacements do not stampede. It is at most 2 GiB and 15 s.
- Meanwhile it says that it is warming, and coordinators treat it as nearly full.
- Listings are hedged like reads, because every query begins with one for each table.

## The numbers
8 VMs of 2 cores, cloud latency, 6 queries a second; p95 seconds over the second minute of one run each. A replacement
took 6 to 8 s to fetch from 520 row groups.

| | dashboard | ad hoc | long (the slowest of 14) |
|---|---|---|---|
| before, calm | 0.23 | 2.15 | 9.0 |
| before, `harsh` | 0.33 | 2.78 | 10.3 |
| after, calm | 0.23 | 1.46 | 7.7 |
| after, `harsh` | 0.22 | 2.01 | 10.3 |

## A flaw in the benchmark
Over the whole two minutes the change seemed to do nothing for dashboards (0.40 before, 0.47 after). The benchmark warmed
a fleet with one query of each kind, so in the first minute *every* worker was still filling its cache, calm or not. That
hid the gain, and it also made churn look cheap: the ratio was 1.14 over both minutes and 1.44 over the second. Each run
now begins with 45 s of the real load.
