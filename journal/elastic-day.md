# A day on a fleet that follows its load

## The problem
Nothing measured what a day costs. `scripts/bench day` now does: the chart's HPA is modelled with its sync, tolerance and stabilization, over three pools.
A machine is paid for from its order, so its 90 s of starting count. [autoscaling.md](../docs/autoscaling.md#what-a-day-costs) has the figures.

Nearly nine tenths of the day's CPU time is in some 270 long queries. Each can use the whole fleet for about as long as a machine takes to start.
So a fleet that chases them pays for starting and for the autoscaler's delay about as much as for the work.

## Each change
| change | before | after | evidence |
|---|---|---|---|
| Waiting queries are taken for what running ones of their size turn out to need | 2 workers wanted after 20 s, where 6.6 were needed | 6, of 7.2 | 30 new joins on one real core, one run |
| Long queries get no spare room, and their bulk may take four minutes | Paid over won 1.66; p95 of ad hoc 19.9 s, of long 691 s | 1.42; 25.5 s and 775 s | One simulated working hour from no workers, 100 at most |
| A burst of dashboards is expected again an hour later | p95 116 s | 0.54 s | `hourly-burst-from-no-workers.txt`, first and second burst |
| Light load is packed | 16 workers used, p95 0.278 s | 4, and 0.282 s | `light-load-is-packed.txt`. The simulator has no caches. |
| A long query's attempts count as cores while they wait for a shuffle | 4 cores wanted under 40 running tasks | At least 20 | `fleet-stays-for-a-shuffle.txt` |

The last was found by the starvation check: the fleet had shrunk to 3 workers under a query that was still joining.
That a fleet of no workers refuses nothing already held.

## What was tried
A fluid model of the day, with some 110 settings, showed a frontier: about 1.45 for the bill came with about 1.45 for the long queries' p95.
A mean of the load over 5 to 30 minutes, which I had expected to be the answer, was dearer at any p95. The simulator is less kind than that model.
These are whole days on up to 50 workers, one seed, before the last change above and the bursts' margin, which together raised the bill to 1.81. The fixed fleet's p95 were 12.6 and 302 s.

| | paid over won | ad hoc p95 | long p95 |
|---|---|---|---|
| **As chosen** | **1.72** | 22.4 s | 536 s |
| And never under 60% of the long queries' mean of 10 minutes | 1.81 | 18.7 s | 512 s |
| And half of their present load added to the queue's cores, with six minutes for the bulk | 1.83 | 18.7 s | 492 s |

None meets all targets, so the cheapest and simplest stayed. The other two were a few lines each, and were not committed.

## Overload
At ten times the capacity, accepted queries had a p95 of 65 s. Newcomers kept the queue at a burst's 45 s for half a minute, and each took an equal part from those ahead.
Now the limit falls from a burst's fifth second, and a query's own work counts in its wait. That gives 57 s (54 to 58, ten seeds). A burst of 10 s may so queue for about 40 s and not 45.

| tried on `overload-of-many-users.txt` | p95 |
|---|---|
| Its own work counted, and 64 users named in heartbeats | 64 s |
| The limit falls from the tenth second; or from the eighth | 59 s, and over 60 on some seeds |
| From the eighth, and the peers' backlogs extrapolated by a second | The same |

## What is not shown
- **No day has been simulated at 2,500 workers.** A day takes 5 CPU minutes at 50 workers, and about three times that at 100. At 2,500 the shuffles' readers take most of the time.
- A small fleet overstates the bill. One machine from each pool is 7% of 50 workers, and each query at night wakes all three.
  On 100 workers, with the bursts' margin but before the last change, it was 1.64. The p95 were then 1.65, 2.17 and 1.63 times the fixed fleet's.
- Queries at night wait for a machine. They are 3% of the ad hoc ones, and the first burst is 4% of the dashboards, so each p95 is really a high percentile of the rest.
- The day on real processes was run once, on a machine at load 100 to 500, where the fixed fleet happened to be the slower. It has only shown that the benchmark works, and that every answer was right.

| 10 cores, a fifth busy, hours of 60 s | paid over won | refused, failed |
|---|---|---|
| This design, before its last three changes | 6.8, where the simulator said 6.1 | 0, 0 |
| `e79e07d1`, with its chart's slow shrinking | 7.9 | 0, 0 |

The simulator's p95 of ad hoc and long queries were a sixth and a twentieth of the real ones, as the workers got a fraction of their cores. That run also showed that tiles of 10 ms were too small to count as a burst, which they now do.
