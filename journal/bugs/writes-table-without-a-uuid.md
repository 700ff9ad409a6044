# Through REST, a write to a version 1 table without a UUID is tried in vain, and fails as retryable
Kind: promise. State: open.

**Found by** an independent test of long runs and scarce resources.

**Showed.** After `--stall-seconds` its error blames other writers.

**Cause.** The commit requires the nil UUID of the server, and the 409 is taken for a lost race.

**Fix.** Not tried yet.

**Test.** `tests/known_issues/test_refused_writes.py::test_a_table_without_a_uuid_is_written_or_refused_by_name`.
