# Submissions for a catalog that is down keep the same user's others waiting
Kind: hang. State: open.

**Showed.** With 200 submissions waiting for a bucket that answered 503, another user's query on a sound catalog got its 201 after 54 s.
Clients repeat a 503, so the queue does not empty until the bucket is back.

**Cause.** `coordinator/planning.rs` `run` blocks a thread on all of a query's planning, its I/O included, and hands threads out in the
order of arrival.

**Fix.** In part: [users take turns](security-13-one-user-fills-planning.md), and none gets all threads, so another user no longer waits
behind them all. The same user's other statements still do. To try: give up the thread while a catalog is awaited.

**Test.** `tests/test_planning_limits.py::test_submissions_for_a_catalog_that_is_down_keep_no_others_waiting`,
`tests/known_issues/test_faults.py::test_submissions_for_a_catalog_that_is_down_hold_up_no_other_of_their_user`
