# Version 0.3 against its targets, on one machine

`30fea0d4` and the new build took turns for three rounds, in the release profile, on a machine of 32 cores that ran nothing else. Every answer was checked, and none was wrong.
Commands are those of `scripts/bench`. A cell lists the rounds in order.

## Outages, appends and shuffles
The new build is `099dc389`. The two outages ran side by side on eight cores each, and `shuffle-churn` and then `commits` on the other sixteen.
The host had other tenants. It kept the cores waiting for 2,283 s in the new build's first round, for 1,012 s in the old build's second, and for under 20 s in each of the rest.

| | `30fea0d4` | `099dc389` | target |
|---|---|---|---|
| `shuffle-churn`, seeds 1 to 3, calm, s | 25.3, 24.5, 23.4 | 19.5, 19.7, 20.3 | |
| Under `large-fleet`, s | 65.8, 69.6, 38.7 | 24.6, 23.2, 24.0 | |
| Over the ideal | 2.25, 2.43, 1.47 | 1.14, 1.07, 1.11 | 1.03 |
| The longest standstill, s | 9.9, 14.2, 6.6 | 0.8, 0.5, 0.5 | 1.5 |
| `tiles-outage quorum --after 20`, tiles that failed, of about 8,480 | 884, timed out, 2,041 | 0, 0, 0 | 0 |
| Seconds from the repair to the usual waits | 86, timed out, 104 | 14.8, 15.6, 10.5 | 10 beyond the backlog's work |
| `tiles-outage workers --outage 45 --after 20`, tiles that failed | 0, timed out, 0 | 0, 0, 0 | 0 |
| Seconds from the repair to the usual waits | 45, timed out, 36 | 9.9, 8.5, 8.3 | the same |
| `tiles-outage zone --rate 1200 --after 5 --protocols trino --worker-cores 2 --patience 40`, tiles that failed from the fault on, of about 12,000 | 0, 0, 0 | 1,658, 0, 0 | 0 |
| The p95 of those that met no vanished coordinator, s | 25.5, 22.7, 24.3 | infinite, 0.29, 0.33 | 2 |
| The p95 of all, whose clients wait 30 s for a silent coordinator, s | 33.6, 33.1, 33.0 | infinite, 31.5, 31.6 | |
| `tiles --clients 256 --duration 6 --patience 15 --appends 2`, tiles a second | 585, 594, 577 | 660, 2,092, 2,138 | |
| With `--appends 400` | 125, 82, 141 | 234, 224, 207 | |
| The second over the first | 0.21, 0.14, 0.24 | 0.35, 0.11, 0.10 | 0.7 |
| `commits`, commits a second by 20 writers | 2.0, 1.6, 1.9 | timed out three times | 20 |

- The times after a repair include the backlog's work, which was not measured apart.
- In the starved round the cluster had just borne 660 tiles a second, so the zone's 1,200 were an overload. Another 277 tiles gave up that were due before the fault.
- After 400 appends a tile makes 4.2 calls to etcd instead of 0.4, and costs the coordinators 12 ms instead of 4. The old build's coordinators took 83 to 104 ms.
- `merge` changes 1% of SF10's `lineitem`, three times in turn with Trino. It took 0.64 s (0.63 to 0.69) against 9.70 (7.75 to 11.17), and the compaction 4.98 s (4.84 to 5.31)
  against 14.52 (13.61 to 15.85). Together that is 0.23 of Trino's time, and the target is 0.5.
- `huge-catalog --parts planning` fell in the starved round, and timed out within its first run. A cold coordinator accepted a scan of 16 million files in 0.51 s, so the earlier 7.4 s
  came from the benchmark. `LIMIT 10` took 1.09 s, `count(*)` 0.19 s, the filter 13.5 s and the takeover 0.11 s.
- `huge-catalog --parts small-files` timed out too. The limits were 170 s for `commits`, 270 s for the planning, 100 s for the small files and 200 s for an outage, all with their set-up.
