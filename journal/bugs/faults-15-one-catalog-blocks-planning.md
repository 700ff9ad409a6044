# Submissions for a catalog that is down keep all others waiting
Kind: hang. State: open.

**Showed.** With 200 submissions waiting for a bucket that answered 503, another user's query on a sound catalog got its 201 after 54 s.
Clients repeat a 503, so the queue does not empty until the bucket is back.

**Cause.** `coordinator/planning.rs` `run` blocks a thread on all of a query's planning, its I/O included, and hands threads out in the
order of arrival.

**Fix.** Not tried yet. Wait for I/O without a thread, or limit the threads of each user and catalog.

**Test.** `tests/known_issues/test_faults.py::test_submissions_for_a_catalog_that_is_down_keep_no_others_waiting`
