# A `complete` `INSERT` gave NULL for its count
Kind: wrong. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** Its answer was lost, and at the next try the store did not give the pages that describe its files.

**Cause.** Any error in reading those became NULL.

**Fix.** The count then comes from the snapshot's summary, and failing that the commit waits for the store. It is NULL only if both are gone for good.

**Test.** `tests/faults/test_rest_commits.py::test_the_count_of_rows_outlives_the_description_of_the_files`
