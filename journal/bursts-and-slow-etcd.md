# A burst through a stable coordinator, with a slow etcd

## The problem
On 2,500 workers, a burst's tiles were accepted in 0.4 s and ended 30 ms later, yet took 7 s ([where the time goes](where-the-time-goes.md)).
Once the stable coordinator refused 3,830 of them while its peers were idle.

A relay that delays etcd's replies by 80 ms on average, three quarters of it at random, shows both on one machine at 200 tiles a second.
`bench tiles --stable 1 --protocols native --etcd-ms 80` has that relay.

## The causes
1. **By the HTTP API, the stable coordinator read each tile's log from etcd**, once or more. Only Trino's protocol asked the owner, and for only 300 ms.
2. **Jitter held the window at one request.** Each answer over twice the least latency halved it. A request holds 20 lookups, so at 80 ms that is 250 a second.
3. **Each forwarded query probed its peer by itself**, every 150 ms. One probe that timed out turned all work away from that peer for 5 s, to the stable coordinator, which
   then refused because its own lookups were behind. This cause is read from the code: the refusals were reproduced, but not traced.

## What was built
- A forwarded acceptance comes back with the ended log, if there is one. Otherwise the request for the first page waits at the owner for it.
- Behind a balancer that request reaches another stable coordinator, which cannot tell the owner from a client's id. So ids prefer an owner, by rendezvous hashing with
  bounded load. A wrong guess costs one call. To ask all owners would cost a call for each, and was not built.
- The window is halved after six slow answers in a row, since a queue delays every answer and jitter does not. With 16 calls waiting, a request goes whatever the limit.
- Waiting requests share one probe, and any answer counts as one. A peer that still accepts queries is waited for. A stable coordinator that is behind asks every peer before it refuses.
- Coordinators keep up to 512 idle connections to each other, and not 16. This came after the runs below, and its gain was not measured.

## Figures
One stable coordinator and three others in the dev build, two release workers, and 2,000 distinct one-task queries in 10 s. Three runs each, in turn.
The machine's load was 57 to 154 on 32 cores, so the counts mean more than the times. The changes were not measured apart.

| | before | after |
|---|---|---|
| HTTP API: p95, s | 4.8, 3.7, 3.9 | 2.2, 0.71, 0.68 |
| Its reads of the ledger for a tile, at the stable coordinator | 1.0 | 0 |
| The same burst while an owner vanishes: p95, s | 13.3, 4.5, 10.0 | 0.90, 1.13, 1.04 |
| Its reads for a tile; its answers of 429 and 503 | 1.2 to 1.6; 739, 75, 243 | 0.1; 0 |
| Trino's protocol: p95, s | 1.25, 0.46, 0.48 | 1.21, 0.61, 0.45 |
| Transactions for a tile, HTTP API | 0.41 to 0.42 | 0.39 to 0.43 |
| CPU for a tile, HTTP API, ms: stable coordinator; owners; one member of etcd | 2.8 to 3.7; 13 to 15; 1.0 to 1.1 | 2.4 to 3.3; 11 to 15; 0.8 to 1.1 |

## What is left
**A tile's CPU has hardly fallen**, and 3 ms in all is not reached by this. The reads had shared their transactions, and a larger window makes more transactions of writes.
Most of the cost is the owner's. By the HTTP API a tile still takes three writes or more, of which the retirement could go with the ending.

Nothing here has run at 1,200 tiles a second, or on a release build.
