# Borrowing a cache miss from another worker

## The problem
Under `harsh`, dashboard p95 was 2.3x and 6.1x calm in two seeds of five, and we did not know why. We suspected the
coordinators, because both seeds replace one. So we kept the profile of every slow dashboard. The one that met a takeover
was no slower than its neighbours. Nearly all had tens of milliseconds of CPU in a task that ran for hundreds: they were
waiting for the store. The slowest came in the seconds after a replacement had started, when it
[fills its cache](cold-workers.md) with a gigabyte from that same store.

Even a calm fleet missed often. A task goes to another worker when its data's home is busy, so in the end every worker
of a small fleet reads every hot column from the store for itself.

## The design
We had dropped "read a miss from the home's cache" on paper, for two reasons. Both had an answer.

*Every worker would have to know the fleet.* It need not. The owner has the hash ring, and names two other homes of the
task's data in the launch. If the task's own worker is new, the first of them was the home until it came.

*A dying peer would be on the path of every scan.* For 60 ms, once in 2 s: after that it is passed over, and the store is
asked. A lender keeps at most 32 MiB in flight, and refuses the rest.

A column is asked for by its file's version, which the borrower takes from a footer that it read from the store itself. It
comes with the checksum that it got when it first left the store, and must have the length that the footer gives. A new
worker fills its cache in the same way.

## The numbers
8 workers of one core, 1.1 GB of tables, cloud latency, 2.2 queries a second for 90 s under `harsh`, on half of a busy
32-core machine. All runs had the same arrivals, and 148 dashboards each. Answers were not checked in these runs.

| `--borrow` | dashboard p50, p95 | ad hoc p95 | store reads a query | a replacement is warm in |
|---|---|---|---|---|
| `never`, two runs | 0.22, 0.56 s; 0.16, 0.39 s | 4.7 s; 4.7 s | 55; 50 | 5.4 to 7.9 s |
| `dashboards` | 0.14, 0.42 s | 5.1 s | 37 | 2.1 s |
| **`all`**, two runs | 0.17, 0.35 s; 0.14, 0.32 s | 6.5 s; 4.8 s | 14; 17 | 2.0 to 2.7 s |

The store's load falls by two thirds, and a replacement is ready three times sooner. The gain in p95 is about as large
as the noise between runs, and ad hoc queries gained nothing that we could see. [speed-until-0.2.md](speed-until-0.2.md)
has the runs on a quiet machine. We chose `all`, because a saturated store is the one overload that admission
[does not notice](real-machines.md).

The price is traffic between workers, which some clouds charge for across zones while they give the store's away. And a
scan of data that nobody has asks twice in vain for each row group. We have not run it on thousands of workers.

## A wrong guess
In every run, a few dashboards took about a second just after three large ad hoc scans had begun. Those read ahead from the
disk cache on up to 16 threads of normal priority, which looked like a priority inversion. We moved that work to the
threads of the task's class. The same dashboards stayed as slow, and a burst that read everything from the disk cache had a
p95 of 217 ms before and 212 ms after. We took the change out. That second is still unexplained.

## What it broke
The cascade test assumed that rebuilds stall when the store does. That had held only because a new worker was slow to
inherit. Now one finished a rebuild before it was killed, and the test saw a task rebuilt twice. It now runs without a disk
cache, and asserts that its rebuilds did stall. [The leak test](independent-check.md#reviewing-changed-tests) had the same flaw.

The leak test likewise stalled a query by holding a file that an earlier query had read, and which could now be borrowed. Its
earlier query now reads other tables, and it too asserts the stall. Someone other than its author checked each change.
