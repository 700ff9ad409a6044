# A warehouse lost complete writes on a bucket that ignores `If-None-Match`, and hid them behind a gateway's 404
Kind: loss. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** Two coordinators wrote one position. `NoSuchBucket` gave stale rows.

**Cause.** Neither was checked.

**Fix.** Before its first record a coordinator creates `_catalog.probe`, and must be refused when it does so again. A 404 ends the log
only if a listing agrees (writes-10).

**Cost.** That object, and two requests once. The bucket must allow listing.

**Test.** `tests/faults/test_warehouse.py::test_a_bucket_that_ignores_the_condition_is_not_written`,
`::test_a_404_for_a_record_that_is_there_is_not_the_end_of_the_log`
