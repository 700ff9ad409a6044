# `WITH RECURSIVE ... UNION` lost rows
Kind: wrong. State: fixed.

**Found by** an outside check of DataFusion's later fixes.

**Showed.** One depot was reached of four. It took two new rows of a batch that differ only by which column is NULL, or is true.

**Cause.** Such rows have one hash in DataFusion, whose table of groups then numbers the second after all others of the batch. Its recursion took a row as new only if its number was higher than any before.

**Fix.** DataFusion runs every recursion as a `UNION ALL`. Our own table of groups drops the duplicates of the seed and the step, and assumes no order of its numbers. Of its other users, none does.

**Test.** `tests/sql/set_operations.sql`
