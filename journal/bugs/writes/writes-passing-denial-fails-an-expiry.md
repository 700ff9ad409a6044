# An expiry ended with `COMMIT_UNKNOWN` because another table had been denied for a moment
Kind: promise. State: fixed.

**Found by** the harsh check.

**Showed.** The store refused one coordinator for a few seconds, just after the expiry's commit. The files stayed.

**Cause.** The doubt about that table outlived a later pass that had read it, and a denial was final.

**Fix.** A later load of the same table replaces the doubt. After the commit, a denial of another table is tried again for a minute. Any other denial fails a procedure only once the peers have tried.

**Test.** `tests/test_unreadable_tables.py::test_a_denial_of_another_table_that_passes_after_the_commit_fails_no_expiry`
