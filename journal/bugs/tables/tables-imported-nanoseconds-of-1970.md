# A condition on a time lost the rows of an imported file whose nanoseconds all lie within 107 days of 1970
Kind: wrong. State: fixed.

**Found by** a review of the fixed entries.

**Showed.** `SELECT *` gave a row of February 1970, and `WHERE at < TIMESTAMP '1971-01-01'` none.

**Cause.** Spark's `add_files` copies the file's bounds unscaled, so the manifest says 2054. [Unlikely bounds were not used](tables-imported-bounds-in-another-unit.md), but
these equal those of a sound file of 1978 to 2262.

**Fix.** In a table with a name mapping, a file's bounds of a timestamp are not used if the file would pass with them read as nanoseconds.

**Cost.** There a condition that early 1970 passes, as one with only an upper end does, reads the footer of each file that partitions do not rule out. Those files count
towards the limit of a scan. An equality or a lower end prunes as before.

**Test.** `tests/test_iceberg.py::test_an_imported_file_of_nanoseconds_in_early_1970_is_not_pruned_by_its_unscaled_bounds`
