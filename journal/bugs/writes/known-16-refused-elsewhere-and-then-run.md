# A write got 503, then 429 from another coordinator, and was then made
Kind: promise. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** The first coordinator's write to etcd was held up, and landed after the 429.

**Cause.** Only the coordinator that had given the 503 knew that the id was in doubt.

**Fix.** Whoever refuses a write looks for [announcements](writes-30-cancel-says-stopped.md) of it. With one there, a 429 becomes a 503. The
sibling is a final refusal, such as a 400 because the table has just gone: that forestalls the query, and is answered with it, failed. A
query that only reads is not announced, since that would add a round trip to every dashboard. Its coordinator tells its peers of the doubt,
and [they ask before a 429](../sharing/known-read-refused-after-503.md).

**Cost.** A write that is refused costs the ledger two writes and two more reads. There is a new call between coordinators, `doubt`.

**Test.** `tests/faults/test_unsettled_writes.py::test_no_429_is_given_for_a_write_that_another_coordinator_is_accepting`,
`::test_a_write_that_one_coordinator_refuses_is_not_accepted_by_another_afterwards`,
`tests/faults/test_slow_ledger.py::test_no_429_is_given_after_another_coordinator_has_said_503`
