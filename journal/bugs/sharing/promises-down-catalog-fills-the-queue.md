# Statements for a catalog that hung filled the queue for planning, and others' `SELECT 1` got 429
Kind: promise. State: fixed.

**Found by** an attacker.

**Showed.** With 1,100 such statements from each of two users, 39 of 40 were refused.

**Cause.** Catalogs had threads of their own, but one queue.

**Fix.** A statement that names a catalog moves to that catalog's queue. Those of several catalogs [share one](../cluster/promises-stuck-joins-hold-up-other-joins.md).

**Cost.** `--planning-queue` statements may wait for each catalog.

**Test.** `crates/coordinator/src/planning/mod.rs::statements_for_a_catalog_that_is_down_hold_no_thread_and_fill_no_queue_but_its_own`
