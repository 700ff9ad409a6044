# Suspicions about the ledger and restores

Independent tests of 0.3.0 left these leads. "By reading" means that no run has tried it.

| lead | verdict |
|---|---|
| A write that is cancelled or refused before it is planned has `writes: false` | [True, and mended](bugs/cluster/cluster-unplanned-write-passes-for-a-read.md). |
| A coordinator whose first reading of the clock is late dates its queries early | [True, and mended](bugs/cluster/cluster-late-clock-dates-early.md). |
| A second `adopt` does not bring back the runs that a half-restored store lacked | No longer: `tests/faults/test_restores.py::test_adopt_finds_the_queries_that_the_store_lacked_the_first_time`. |
| A slow backup loses old ids, and a run that is merged just before a checkpoint may take only a quick one | [Mended](bugs/cluster/cluster-slow-backup-loses-old-queries.md). Its test misses every run, so their timing no longer matters. |
| A snapshot of a member that is cut off is refused for good | [Mended](bugs/cluster/cluster-snapshot-of-a-lagging-member.md). |
| A restored cluster trusts other engines' totals | [Mended](bugs/writes/writes-copy-trusts-low-totals.md). |
| An old query's acknowledgement is lost if it is archived between a backup's two copies | True, by reading. Its client is offered those pages again, and they are the same. The manual says so. |
| etcd lowers its revision if it is killed while it compacts at a deletion | Not reproduced in 205 kills, which did not aim at that moment. Coordinators now compact to the revision before the newest. |
| A paused leader of etcd gives a stale read | Not reproduced in 393 pauses. [One member's word](proof-of-a-rewind.md) no longer condemns a ledger. |
| A write by Trino's protocol fails after a catalog's outage of 7 s that follows the ledger's | True, by reading. The 20 s are for the whole request, since clients give up after 30. The error is retryable, and nothing is written. |
| In a copy, a complete write's count is NULL, and statements that the original made end `COMMIT_UNKNOWN` | True, by reading, once the table is dropped: nothing is left to tell by. Neither answer is false. |
| A store that was moved under 0.2 gives the cluster another id in the upgrade | True, by reading, and meant: 0.2 cannot say whether it was moved or copied. |
| The manual does not say how to retire the chart's first release, which has etcd | It does now. |
| Writes slow down over half an hour | Not measured here. |

## Many starts, a backup and its restore
`python -m harness.many_starts FOLDER` replaces coordinators in 15 slots, five of them 0.3 s from etcd, while a stable one serves reads and `INSERT`s on etcd and SeaweedFS.
It then makes a backup whose copy of the store takes 30 s, restores that, and sends the later queries again. Each run was on four cores that other work shared.

| build | verdict |
|---|---|
| `8a86cb85` | Failed. The ledger was condemned after 88 starts and 80 queries. |
| With [vetoes](vetoes.md) and [fingerprints](fingerprints-of-requests.md), unoptimized | Passed. 1,000 starts, 144 of them on the slow link, and no refusal. All 997 queries kept their answers. The restore had the answer and one row of history of each of the 484 from before the backup. The other 513 were sent again, and no `INSERT` was made twice. |

Each build ran once.
