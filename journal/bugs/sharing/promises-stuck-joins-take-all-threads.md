# Joins with a catalog that hangs took all of a user's planning threads
Kind: promise. State: fixed.

**Showed.** 224 statements joined a table of a catalog that hung with those of four others. Their user's `SELECT 1` waited for 11 s.

**Found by** a tester of the coordinator's fixes.

**Cause.** Each set of catalogs has threads of its own, and there are far more sets than there are threads for.

**Fix.** A statement [holds no thread while it waits](../../planning-in-steps.md).

**Test.** `crates/coordinator/src/planning/mod.rs::statements_for_a_catalog_that_is_down_hold_no_thread_and_fill_no_queue_but_its_own`
