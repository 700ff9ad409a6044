# A condition on a time loses the rows of an imported file whose nanoseconds all lie within 107 days of 1970
Kind: wrong. State: open.

**Found by** a review of the fixed entries.

**Showed.** `SELECT *` gives a row of February 1970, and `WHERE at < TIMESTAMP '1971-01-01'` none.

**Cause.** Spark's `add_files` copies the file's bounds unscaled, so the manifest says 2054.

**Fix.** Tried: [bounds that are unlikely as microseconds are not used](tables-imported-bounds-in-another-unit.md). These equal those of a sound file of 1978 to 2262, so the manifest cannot tell. Only the
footer has the unit. To read it for each file that is pruned by a time would end that pruning, for every table with a name mapping.

**Test.** `tests/known_issues/test_tables.py::test_an_imported_file_of_nanoseconds_in_early_1970_is_not_pruned_by_its_unscaled_bounds`
