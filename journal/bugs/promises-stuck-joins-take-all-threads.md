# Joins with a catalog that hangs took all of a user's planning threads
Kind: promise. State: fixed.

**Showed.** 224 statements joined a table of a catalog that hung with those of four others. Their user's `SELECT 1` waited for 11 s.

**Found by** a tester of the coordinator's fixes.

**Cause.** Each set of catalogs has threads of its own, and there are far more sets than there are threads for.

**Fix.** The sets of several catalogs share half of the threads, so a statement that names one or none is never held up.
[Other joins can be](promises-stuck-joins-hold-up-other-joins.md).

**Cost.** There may be twice as many planning threads.

**Test.** `crates/coordinator/src/planning.rs::joins_with_a_catalog_that_is_down_hold_up_no_statement_of_one_catalog_or_none`
