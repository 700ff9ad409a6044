# A user can exceed `queries_at_once` if a running query has had no coordinator for 40 s, or all have been restarted
Kind: promise. State: open.

**Found by** a reviewer of the documents.

**Showed.** Under a limit of one, a query's owner was killed, and its peer had no room for it. A second query ran and completed while the first was still `running`.
Workers stop an orphan's tasks 30 s after they have lost its owner, so the two can compute side by side until then.

**Cause.** Peers know only the lost coordinator's last count, and believe it for 10 s (`scheduler/peers.rs`).

**Fix.** The count is believed for 40 s, by when the workers have stopped the orphan's tasks. From then on the orphan runs nothing. If it is claimed later, it runs beside the one that took its place.

Making it wait for a place was tried and undone. After a restart a queued query was claimed first, took the place and paused its result, so a client that read in order waited for ever.

We had tried believing the count for as long as any query is unclaimed. Then nothing ran, no room became free, and [accepted queries failed](sharing/promises-lost-owners-count-blocks-orphans.md).
Noting each start in the log would not have helped: the account's queued queries can hold the room that the orphan needs.

**Cost.** While an orphan finds no room, its account's other queries wait 40 s, not 10. The stopped orphan's `state` still reads `running`, as the ledger knows no other for a live query.

**Test.** `tests/faults/test_orphans.py`; `tests/known_issues/test_late_claims.py`
