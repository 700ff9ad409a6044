# A flood of joins with a catalog that hangs holds up the joins of other catalogs
Kind: promise. State: fixed.

**Showed.** While statements that name a hanging catalog in many different combinations wait for it, one that joins two sound catalogs waits too.

**Found by** a tester of the coordinator's fixes.

**Cause.** A statement keeps its thread while it waits for a catalog, and the sets of several catalogs [share theirs](../sharing/promises-stuck-joins-take-all-threads.md).

**Fix.** A statement [holds no thread while it waits](../../planning-in-steps.md).

**Test.** `tests/catalogs/test_hanging.py::test_joins_with_a_catalog_that_hangs_hold_up_no_join_of_others`
