# Open: short ad hoc queries wait for slots

Under `harsh`, ad hoc p95 missed 1.5x in two seeds of five ([performance.md](../docs/performance.md)). One of them met only
notices, so lost work cannot be the reason.

We ran that seed again on half of a busy 32-core machine, and kept the profiles of the slow queries. It is one run, the
machine's load changed between its halves, and its answers were not checked, so it shows where the time goes and gives no
ratio.

| the three slowest ad hoc queries | seconds | of those, with no task running, for want of a slot | CPU seconds |
|---|---|---|---|
| Calm | 10.3 to 12.5 | 7.0 to 8.2 | 0.7 to 2.0 |
| `harsh` | 28 to 29 | 7.4 to 12.9 | 1.3 to 4.7 |

So the tail is a queue, calm or not, and it comes in bunches: all six arrived in the last ten seconds of the two minutes. With
about 60 ad hoc queries in a seed, one bunch sets the p95, and a little less capacity lengthens it a lot.

We think that long queries' tasks hold the slots. They run for seconds and are never interrupted, and a core has only
[two places](sharing-workers.md) for the class. We have not shown that. Nothing below has been tried:

- Size a stage's tasks by time and not by bytes.
- Keep a place on each core for queries that have had little, counting running tasks too. Now only finished ones count.
- Run a query that has had much on threads of lower priority, as ad hoc queries are to dashboards.
