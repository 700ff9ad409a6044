# One false 404 erased the current hour's history
Kind: loss. State: fixed.

**Found by** an independent test with a faulty gateway before the store.

**Showed.** Twenty statements left `system.runtime.history` for good, with no warning.

**Cause.** A fold merges the hour's file with the new rows. If it did not find the file, it dropped it from the table.

**Fix.** The fold leaves such a file in the table. Only the hourly cleaning drops one, if a listing lacks it too.

**Test.** `a_file_that_one_fold_does_not_find_stays_in_the_table` in `crates/coordinator/src/history/tests.rs`
