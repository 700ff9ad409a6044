# After a restart, a write whose catalog was slow ended with `COMMIT_UNKNOWN`, though it had sent nothing
Kind: outcome. State: fixed.

**Found by** a review of [the commit's redesign](../../rest-commit.md).

**Showed.** Each answer of the catalog takes 5.5 s. An `INSERT` that was running at the restart is never taken over, and fails after `--stall-seconds`. Before the redesign it completed.

**Cause.** The takeover had come to depend on a look at the catalog, which was still given up after 5 s, however many requests it needed.

**Fix.** Each look that follows a failed one may take about twice as long.

**Test.** `tests/faults/test_restored_writes.py::test_after_a_restart_a_write_is_taken_over_though_its_catalog_is_slow`
