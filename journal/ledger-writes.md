# Fewer writes to the ledger, and a log for each query or each coordinator

## The problem
A tile took a write for its acceptance, its end and its retirement, and etcd used over half as much CPU as the coordinators.

## What was tried
- **Deferral.** A quick read runs first, and enters the ledger already retired (`service/deferred.rs`). It needs an id that nobody else knows: two
  coordinators that ran a client's id at once would give their attempts and pages the same names. A front door that repeats a request is
  such a second knower, so the deferred try makes up an id of its own. That leaves Trino's protocol, and etcd, since a query that does not
  end in time must write all its records at once. Only shapes that have completed before are deferred, because a query that crashes
  its coordinator before it has a log could not be blamed.
- **Spacing.** A busy coordinator leaves 10 ms between shared transactions. It was measured without the allowance of 32 that now lets one dashboard through at once.
- **A log for each coordinator** (commit `99352b1e`). One value has all waiting writes. Everybody replays all logs in the order of etcd's revisions, so conditions
  still hold across coordinators, and one transaction both appends and catches up. It ran the whole engine, but has no snapshots for a coordinator that starts late or was frozen.

## Figures
`bench tiles` on three etcd members, in ms of CPU a tile, with every answer checked. The machine's load was 60 to 210 on 32 cores, so latencies are left out.

Three coordinators at 200 a second on four cores, three alternating runs:

| | in coordinators | in etcd |
|---|---|---|
| Trino: neither | 5.6, 5.5, 5.6 | 3.3, 4.2, 3.9 |
| spacing alone | 5.6, 6.2, 5.7 | 4.0, 4.2, 4.6 |
| deferral alone | 5.1, 5.7, 5.3 | 3.1, 3.5, 3.2 |
| **both** | 3.9, 4.5, 4.9 | 2.5, 3.0, 3.3 |
| both, on coordinators' logs | 4.8, 4.6, 5.1 | 2.5, 2.6, 2.9 |
| **Clients' ids** | 5.3, 5.7, 4.6 | 4.6, 4.9, 4.5 |
| on coordinators' logs | 4.7, 4.5, 4.7 | 3.2, 3.1, 3.3 |

Four coordinators at 600 a second. In the second runs, and those with clients' ids, the machine could not bear the rate, and transactions were full anyway:

| | in coordinators | in etcd |
|---|---|---|
| Trino: neither | 4.4, 5.0 | 2.5, 1.8 |
| spacing alone | 4.3, 4.6 | 1.7, 1.8 |
| deferral alone | 3.9, 5.4 | 1.5, 2.1 |
| **both** | 4.5, 5.9 | 1.6, 2.1 |
| both, on coordinators' logs | 4.2, 6.2 | 1.5, 1.1 |
| **Clients' ids** | 3.7 | 1.6 |
| on coordinators' logs | 4.8 | 1.1 |

Deferral gains nothing once queries queue for over 250 ms, and those runs suggest that it then costs a little. Spacing gained in one run only.

## The choice
A log for each query stays. The other is cheaper in etcd, and at the lower rate with clients' ids a fifth cheaper in all. But by Trino's protocol the
totals are within 10% of each other, and at the higher rate neither wins throughout: what etcd saves, each coordinator spends on replaying everybody's records,
and that grows with their number. It would also need snapshots and a trim that waits for the slowest reader, on machines that vanish, and a second design for the folder.

## A backlog fed itself
With some 4,000 live queries, scans of `live/` took etcd over 100 ms 302 times in 150 s. Each coordinator made one twice a second, and etcd loads
the values though only keys are asked for. Under a backlog 15 rounds in 16 now read only the small hints of owners. That gain has not been measured.
