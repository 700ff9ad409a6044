# Submissions for a catalog that is down keep the same user's others waiting
Kind: hang. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** With 200 submissions waiting for a bucket that answered 503, another user's query on a sound catalog got its 201 after 54 s.
Clients repeat a 503, so the queue does not empty until the bucket is back.

**Cause.** `coordinator/planning.rs` `run` blocks a thread on all of a query's planning, its I/O included, and hands threads out in the
order of arrival.

**Fix.** [Users take turns](../security/security-13-one-user-fills-planning.md), and each set of catalogs has threads of its own. A statement moves there
when it first asks one. If no thread is free it is dropped, waits as mere text, and is planned anew.

Giving up the thread at every wait was not built. Nothing would bound the statements that are half planned, and one that loads a table for
others would have to queue for a thread while they wait for it.

**Cost.** Under load a statement is parsed once more for each of its catalogs. A class may have `--planning-threads` for each catalog, and twice more.

**Test.** `tests/test_planning_limits.py::test_submissions_for_a_catalog_that_is_down_keep_no_others_waiting`,
`::test_submissions_for_a_catalog_that_is_down_hold_up_no_other_of_their_user`,
`crates/coordinator/src/planning/mod.rs::statements_for_a_catalog_that_is_down_hold_no_thread_and_fill_no_queue_but_its_own`
