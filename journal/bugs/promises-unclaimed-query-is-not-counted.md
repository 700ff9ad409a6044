# A user can exceed `queries_at_once` if a running query has had no coordinator for 10 s
Kind: promise. State: open.

**Found by** a reviewer of the documents.

**Showed.** Under a limit of one, a query's owner was killed, and its peer had no room for it. A second query ran and completed while the first was still `running`.
Workers stop an orphan's tasks 30 s after they have lost its owner, so the two can compute side by side until then.

**Cause.** Peers know only the lost coordinator's last count, and believe it for 10 s (`scheduler/peers.rs`).

**Fix.** We tried believing it for as long as any of its queries is unclaimed. Then nothing ran, no room became free, and
[accepted queries failed](promises-lost-owners-count-blocks-orphans.md), which is worse. A fix needs to know which of the unclaimed queries were running, and a heartbeat has only their number.
To note the start in the log would tell, at the price of a write for each query. That was not built, since it is not enough: the account's queued queries can hold the room
that the orphan needs, and counting it then stops both for good. One of them would have to give its room up.

**Test.** `tests/known_issues/test_orphans.py::test_a_running_query_that_nobody_has_claimed_counts_against_the_limit`
