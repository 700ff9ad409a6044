# One rule for cores and bytes: least work first

## The problem
On real machines with cold data, dashboards' p95 was 20 s with no churn at all. Their tasks computed for 5% of the time that
they held a slot, a dashboard of 3 MB waited as long as one of 600, and a long query of 20 s took up to 210 on half-idle
workers. Separately, four endless queries of one user blocked their whole class. All had one cause: a slot was the only thing
that was given out, first come first served, and it was never taken back.

## The design
One queue (`sharing/queue.rs`) orders everything: shares for lanes, equal parts for users, then least work first. Cores and
bytes are taken from it a step or a request at a time, so nothing has to be taken back. Launches and places cannot be that
short, so there a query counts only the attempts that go *before* it: larger ones never keep it out.

| for cores | verdict |
|---|---|
| Three sets of threads and the kernel's niceness, [as before](background.md) | No order within a set, and a step that does not yield blocks its thread. |
| A thread for each attempt, reniced from outside | Not built. A thread cannot take its niceness back, and shares would be whatever the kernel makes of the number of threads. |
| Wait for a step to end | Not built. A window or a sort can take minutes. |
| **Our own executor. Whoever should go first starts at once on a spare thread** | Chosen. Only a step that lasts without a core is reniced, and its thread is then retired. |

## Two policies
**Simulated**: `experiments/cold-mix.txt`, 16 workers, a store of 4 GB/s, 1,200 dashboards in 10 s. p95 in seconds, medians of three
seeds. First come, first served is the commit "Try serving each user's queries first come, first served"; it keeps lanes and users.

| | small (3 MB) | medium (32 MB) | large (300 MB) | ad hoc | slowest long |
|---|---|---|---|---|---|
| First come, first served | 20.0 | 19.9 | 23.1 | 21.3 | 109 |
| **Least work first** | 0.23 | 1.58 | 21.9 | 18.4 | 116 |

The largest lose nothing, since they ended last anyway. On real processes we ran the rival only in the test of overtaking,
where 24 of 30 large queries ended before the small one.

## What real processes showed
`scripts/bench cold-mix`, one run each on a very busy machine. The smaller half of the dashboards takes 0.4 to 0.5 s alone (p95).

| | its p95 in the burst |
|---|---|
| `81ccc44` | 38.7 s |
| The first version | 11.9 s |
| Ranked by the stages so far; a smaller window of bytes in flight (a debug build) | 2.9 s |
| *From here on the long queries read twice as much* | |
| `81ccc44` | 34.9 s |
| The same, as a release build | 5.7 s |
| Sizes in steps of √2 and not 2; an eighth for the oldest and not a quarter; a window that falls sooner | 4.8 s |

Two mistakes of ours were in the first version, and we mended them together.
- We scaled a shape's history by the bytes of the query's *first step*. For a join that is the dimension table, the same for
  3 days as for 300. So every dashboard was taken for the mean one.
- Each worker kept at least 24 MiB in flight. Eight of them made a second's queue inside the store, where priorities count for
  nothing. The simulator has four pieces in flight, and so had not shown it.

And one in the simulator: 50 endless "dashboards" each had to prove long by itself, which took the dashboards' share for minutes,
and another user's long query did not end. Now the first to prove long teaches its shape, and the owner demotes the attempts that
are already out. That query then took 43 s, against 24 alone.

An eighth for the oldest, and then a sixth, let a large dashboard pass its bound of 15 s in `scenarios/no-starvation.txt` (up to
16.9 s), so it is a quarter again. The simulated table above is with a sixth; a quarter gives 0.22, 2.22, 21.9, 18.5 and 115.

A step without a core was at first reniced after 50 ms, and ran for free until then. With steps of about that length, on a
machine with other load, a long query with a share of 60% got 40%. Now it is charged for its CPU time, and reniced after 300 ms.

## What is missed
[Shared scans](shared-scans.md) later mended much of this.
- **Small dashboards take ten times their idle time, not three.** In this burst the smaller half alone asks for about 52 MB/s, of
  the 90 to 105 that the lane has left beside the other lanes and the oldest query. So its largest members, of 20 MB, queue behind the
  rest. In the profiles those of a few MB took 0.3 to 1.5 s once the window had fallen, and up to 3 s before.
- **Dashboards' p95 fell by only a sixth.** It is set by the bytes of the whole burst over the lane's share, which no order changes.
- **The slowest ad hoc query took twice as long**, 36 s for 17. It meets the burst with a guarantee of 15%. A run with
  25% was spoiled by other load.
- In that run and one beside it the store was at times half idle, with the window's floor at 2 MiB. We think that its starved
  processes answered later than the window's horizon, which shrinks the window. A distant store would do the same, so the floor
  is now 8 MiB and the horizon 200 ms, not 150. The mix has not been run since.
