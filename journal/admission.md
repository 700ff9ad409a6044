# Admission: predicted work over a measured rate

## The problem
A coordinator refused a query only when 4,096 were queued, whatever they cost and whatever its peers had. On a store that
was short of bandwidth it was worse than a queue: all uploads shared the link, each passed its timeout, and each started
again from nothing. An independent check served 0 of 47 exports that way, and saw no recovery.

## Two designs
Both send their facts in the coordinators' heartbeats, so there is still no shared queue.

- **Measured pressure**, after CoDel: refuse while the oldest query that has yet to launch a task has waited longer than the
  lane's limit. It needs no estimate. It is the commit "Try refusing queries by how long the queue's head has waited".
- **Predicted work**: add up the work that accepted queries have left, divide by the rate at which the lane has lately
  been served, and refuse if that is over the limit. Only the work is predicted. The rate is measured, so nothing has to know
  which resource is short.

`scripts/bench overload --cases store`: exports as dashboards, whose limit is 60 s, on a store of 4 MB/s. Five times the
capacity for 60 s, then half for 180 s. One run each, side by side on a very busy 32-core machine; the link was the limit.

| | sent | refused | failed or unfinished | finished in the flood | with a backlog | slowest | backlog done at |
|---|---|---|---|---|---|---|---|
| `81ccc44` | 172 | 0 | 32 | 68% of capacity | 88% | never | never |
| Measured pressure (a debug build) | 169 | 31 | 0 | 88% | 97% | 253 s | 320 s |
| **Predicted work** | 172 | 81 | 0 | 91% | 98% | 84 s | 174 s |

Both keep the store busy, which is the upload window's doing and not admission's. But the head of a queue tells of the
arrivals of a minute ago. By the time that it has waited 60 s, the whole flood has been accepted, and those who are refused
are the innocent ones after it. So we chose predicted work. Its p95 after the backlog was 2.6 s, about one export's time on the link.

## What it gets wrong
- **The limit is passed by what arrives in the first 15 s.** The hourly burst must never be refused, and in its first seconds
  it looks like any flood. So the slowest took 84 s and not 60.
- With the cores as the limit (one run) the slowest took 118 s, 131 of 317 were refused and none failed. That run's share of
  capacity came out at 111%, which only shows that the machine's other load changed after the capacity was measured.
- A text that no query has completed with is judged by its bytes alone. A flood of such queries that are heavy on CPU
  is taken in until the first has ended.
- `Retry-After` is when the backlog will be within the limit if nobody else comes. It reserves nothing.

## Uploads
An attempt's uploads wait in a window of bytes, in the order of their priorities. It grows while they take under 2 s, and
shrinks to two uploads when they do not. And a write's timeout is now four times what recent writes took, if that is more
than the fixed allowance. We built both at once and did not measure them apart.

## On a quiet machine
One run of each case of `scripts/bench overload`, with 150 s after the flood.

| limit | sent | refused | failed | finished in the flood | with a backlog | slowest | p95 after the backlog |
|---|---|---|---|---|---|---|---|
| The store | 165 | 78 | 0 | 91% of capacity | 97% | 89 s | 3.0 s |
| The cores | 450 | 165 | 0 | about 90% | about 98% | 64 s | 2.7 s |

**The cores' capacity was measured wrongly.** The benchmark timed one batch, got 1.20 queries a second, and so reported 142%. So the
flood was 3.5 times the capacity and not five. The figures above are worked out afterwards: a query alone took 2.3 s of one core, to within 6%, which on four
cores is 1.75 a second. The benchmark now divides the cores by the queries' CPU time. Its one run since, on a machine with fourteen times more to run than it
had cores, gave 34%, which we put down to that load: the workers did not have their cores. A quiet run of `146d85b` gave 95%, and 81% within the flood's minute.

**The burst**, 1,200 dashboards in 10 s with a backlog of 81 s, which is beyond the lane's limit, had no refusal.

**The independent check's slow store**, which had served 0 of 47 exports, was run again on a busy machine. It served 27, refused 19 with 429 and failed
none; one was still under way at the end. The link would have allowed 39, had none been refused before the load fell to half. The slowest took 180 s.

**Fifty endless queries** cost another user 2.9x and 3.2x in their first 20 s, where a busy machine had shown 1.5x: its quiet p95 was twice as long.
The short queries' times made a sawtooth from 25 to 70 ms, for as long as the endless ones filled their lane. A worker took a place back for a
newcomer only on its tick, every 50 ms. It now does so at once. On a busy machine, 18 of 18 short queries had queued for 7 to 51 ms once the lane was full, and now none of 24 queues.
Timed again at `146d85b`, the first 20 s cost 1.3x to 1.7x ([every run](speed-until-0.2.md#overload)).

**The calm path**, against `81ccc44` in three turns each, with all the changes between the two builds. The small query's median was 12.3, 14.4 and 15.2 ms
then, and 13.2, 14.8 and 10.9 now; the burst's p95 was 21, 24 and 22 ms, and 23, 25 and 21. That spread cannot show a loss of 2%, or rule one out. Beside long
queries the burst's p95 is worse: 39, 48 and 40 ms then, and 50, 51 and 61 now. We have not found why, and [a second try](class-isolation.md#on-a-host-that-holds-cores-back) did not settle it.
