# A view that had the partition `zip=007` as a number was stale after the upgrade
Kind: promise. State: fixed.

**Found by** an outside check of `e79e07d1`.

**Showed.** A view that `8a86cb85` had stored failed, since [the column had become text](tables-partition-loses-its-zeros.md). So did a new view, once the first partition with a leading zero arrived.

**Cause.** A folder's types follow its values, and a view's are fixed.

**Fix.** If a view cannot be bound, or gives other columns, it is bound again with such partitions cast to numbers. That covers `sum(zip)` and `zip = 7` within it too.

**Cost.** Such a view's conditions on the column skip no files. A view records no types of what it reads, so one that is valid either way, as with `WHERE zip = '7'` and no `zip` among its columns, gets the text.

**Test.** `tests/test_misleading_folders.py::test_a_view_that_has_a_partition_as_a_number_outlasts_a_leading_zero`
