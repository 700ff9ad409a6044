# 1,000 real workers: the shuffle was cut into crumbs

## The problem
The first run of `scripts/bench crowd`, 1,000 worker processes on a busy 32-core machine, collapsed. The long query, some
100 CPU seconds of work, took over two minutes. At two queries a second, an ad hoc query ran 231 of its 392 tasks
again, the store timed out, and 33 GB of scratch data filled the disk. The run never finished.

The logs showed the order. First came 11,000 reports in a minute that a healthy holder was unreachable. The owner
answers those by having outputs saved, and readers try the store meanwhile. So an overloaded network was given more to
do, and the store followed it down.

## The cause
The planner gave a stage one task for each slot, as long as each got 1 MiB. That is right for 16 slots. With 1,000, a
shuffle of 800 MB can have 500 producers and 800 readers: 400,000 requests of 2 KB, nearly each on a new connection.
The requests grow as the square of the fleet, for the same data. The simulator had not shown it, since its plans come
from scripts.

## Three changes
**Stages widen as the square root of their data**, beyond 32 tasks. A request then brings about 32 KiB or more, and
800 MB get 160 readers. Fleets of up to 32 slots plan as before, and a stage still gets as many tasks as its size needs.
The other ways out were a shuffle in two hops, or a service that merges outputs by partition. Both add a place where data
can be lost, for queries that are better off on fewer workers anyway: they meet fewer reclaims.

**Connections are kept to 64 peers.** The HTTP client kept up to 16 to every host for 20 s, so one wide shuffle left a
socket between every two workers. Others are now closed after their request. Evicting the least recently used would
have been no use, as a reader goes round all its holders. The price is a handshake for each request in a wide shuffle,
which is worse with TLS, and was not measured.

After these two, on the same machine and half of its cores, there were 2 reports of unreachable holders in the whole run,
at one query a second. No worker had more than 221 open files when I looked, during the storm.

**A directory is encoded once.** This one came from reading the code with the large query in mind. Its directory is about
1 MB and goes to 2,000 readers at once. The scheduler shared one copy, but each link encoded its own and kept the buffer:
2 GB by arithmetic, against a limit of 1 GiB. Links now write from one shared encoding. I first meant to send it in
parts, but each part would repeat most of the 2,500 addresses. A unit test shows the sharing; it was not run at that size.

## Fewer holders
The planner's square root can be overruled, and with `--partition-bytes 512KiB` a query took 136 s on 2,500 real workers. Its requests are readers times *holders*, and the
scheduler chooses the holders. Each further one costs a request for every partition, so a stage that reads a shuffle now gets only as many workers as keep those within a
quarter of its own work, and at least 128. Its tasks take turns there. A large stage is never held back, and nor is a scan, which goes to its caches.

On 2,500 processes on one quiet 32-core machine that query, now of 4,720 tasks, took 17.1, 12.7 and 10.5 s. Three quarters of the workers' CPU time was outside the tasks, and part of
that is 2,500 idle processes. We did not run the build without the rule on that machine, so how much of the gain is the rule's, and how much the loopback's, is not known.

## An idle fleet is not free
1,000 idle workers took 5 cores, nearly all of it in waking up: 20 ticks a second each, beside their heartbeats. An idle
worker now sleeps from one heartbeat to the next, which took it from 0.53% of a core to 0.29% on the same machine. On a
quiet one, 1,000 of them take 1.6 cores.

## Small tasks
Measuring the task rate showed each task copying and dropping DataFusion's whole registry of functions, which only the
decoding of its plan needs. Decoding now uses one shared copy. It was the largest entry of our own in the profile; I have
no clean timing from before.

## What is still weak
The feedback is still there. A fleet that is overloaded enough to miss a 2 s timeout between peers will save more, not
less. The recovery budget caps that, but its default of 128 GiB/s is for a cloud's store. Set it to what yours can take.
