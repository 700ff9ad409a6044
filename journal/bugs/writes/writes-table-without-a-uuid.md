# Through REST, a write to a version 1 table without a UUID is tried in vain, and fails as retryable
Kind: promise. State: fixed.

**Found by** an independent test of long runs and scarce resources.

**Showed.** After `--stall-seconds` its error blames other writers.

**Cause.** The commit requires the nil UUID of the server, and the 409 is taken for a lost race.

**Fix.** The commit refuses such a table at once, with `NOT_SUPPORTED` and the cause. Leaving out the requirement would let the rows go to the next table of that name.

**Test.** `tests/faults/test_rest_commits.py::test_a_write_to_a_table_without_a_uuid_is_refused_by_name`.
