# Where the speed-up went

## The problem
With one scale factor of TPC-H for each machine, 32 machines were 37% as efficient as four. We had two guesses and no
proof: broadcasts that grow with the data, and cache misses. The present figures are in
[scale-until-0.2.md](scale-until-0.2.md#speed-up-the-target-is-missed).

## Finding it with counts
What grows for each worker is the limit, and counts do not need a quiet machine. Four workers at scale 4 against 32 at
scale 32, on one busy machine, for each worker and warm pass:

| | MB fetched from peers | task CPU, s | stages |
|---|---|---|---|
| All 22 queries | 47 → 303 | 3.5 → 7.7 | 88 → 112 |
| q03 | 0.2 → 52 | 0.11 → 1.09 | 3 → 6 |
| q05 | 1.0 → 66 | 0.11 → 1.05 | 5 → 7 |
| q07 | 0.3 → 83 | 0.09 → 0.79 | 5 → 8 |
| q01 | 0 → 0 | 0.61 → 0.65 | 2 → 2 |

The stages gave it away: these were other plans. In q03, 64 slots made a broadcast of 8 MB of customers look too dear.
So orders were shuffled to meet them, and lost their order. The [aligned](aligned-scans.md) join with their lines was then
impossible, and what saved the lines from a shuffle was a runtime filter of 77 MB, fetched by every worker. The guess had
it backwards. We needed more broadcasting, not less, and a better second choice.

## What we changed
Warm seconds on VMs of 2 cores, one run of each.

| | 4 machines | 32 machines | MB fetched by each of 32 |
|---|---|---|---|
| Before | 2.25 | 9.95 | 163 |
| Sent joins, and the two changes to broadcasts | 2.12 | 6.96 | 48 |
| More requests at once | | 6.37 | 48 |
| Self-joins cut like scans; also, misses borrowed from peers | 1.56 | 4.47 | 48 |

**The left side is sent to where the right side lies.** If only the right is in the order of the key, the left's stage is
partitioned by stretches of that key, and each task reads what touches the stretch that it scans. A left row travels once
on a fleet of any size, and filters the scan within the task. On 32 machines q10 went from 12.6 MB for each worker to 0.6,
and q05 from 35 to 2.8.

The hard part seemed to be keeping the borders of tasks equal to those of partitions, when the fleet may change between
two steps. But they need not be equal. Only a side that could be broadcast is sent, so a task may get too much of it. The
borders are plain data in the stage's definition, and recovery needed no new rule.

**A shuffle has a fixed cost, which grows with its width.** The model had only a cost for each row. A table may now be
broadcast, whatever it meets, up to 2 MiB against a narrow shuffle and 16 MiB against one of 64 tasks. q03 has its three
stages again.

**A likely broadcast is made in one partition**, on more than 16 slots. It used to be hashed in case it was wanted for a
partitioned join, so each worker took in 2,600 blocks for 15,500 rows. We did not measure this alone, and it misses the
very query that showed it: in q19 each worker still fetches 0.9 MB.

**A reader asks up to 16 peers at once while their replies are small.** With three, the last task of nearly every query
spent 17 to 20 ms collecting a few rows from 32 machines, against 3 ms from four. It now takes 7 to 9. Replies that are
large still go three at a time, so as not to overrun a slow link.

**A table that is joined to itself counts once** when its tasks are cut. q21 scans `lineitem` three times, which gave it
128 tasks for 64 slots. The second round goes to whichever worker is free, so every pass read 400 to 580 MB from the store,
and took about 2 s for 0.1 s of CPU on each worker. It now takes 0.13 s. That was the only query with cache misses worth
the name, so the second guess was right for one query in 22.

On 8 machines at scale 10, a worker's CPU for a warm pass went from 1.63 to 1.44 s on TPC-H, and from 9.3 to 8.7 s on
TPC-DS. All of the latter came with the last row of the table.

## Not built
| option | why not |
|---|---|
| Place tasks by their position in the table, so that any two cuts of it meet the same caches | One worker's leaving would shift everybody's share. The hash ring moves only its own. |
| Let a task of the second round wait for its data's home | It turns a miss into a queue. Misses now go to a peer's disk first. |
| Weigh a runtime filter by its bytes, or make a stage of its keys alone | Only q22 is left to gain, and by our arithmetic some 40 ms. |
| Teach the join order about filters and aligned tables | It would help q09, the largest loss that is left, and needs its own round with TPC-DS. |

## Wrong guesses
- We blamed q21's 128 tasks on the guess at its memory, which took a semi join to be as large as its right side. We
  corrected that, and it still had 128.
- We expected more data for each machine to raise the efficiency, by hiding the fixed costs. With two scale factors each, 16
  machines took 8.4 s against 2.8 s on four: 33%, where one scale factor gives 59%. Even q12, which fetches next to nothing,
  used twice the CPU. We think that the decoded columns no longer fit, since differently cut scans leave copies on several
  workers. We did not confirm it.
- We expected the efficiency to follow the time. The 32 machines became 2.2 times as fast, but the four 1.4 times.
