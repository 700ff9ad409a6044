# A Parquet file with wrong statistics, or with a damaged value and no checksums, gives a wrong answer and no error
Kind: wrong. State: open.

**Found by** a review of the documents.

**Showed.** A file has 1, 2 and 9, and its footer gives 8 as the maximum. `WHERE n = 9` finds nothing (B4). In a file without checksums, a flipped bit turns the 2 into 66, and the sum is 76 (S7).

**Cause.** Statistics are believed unless they are [impossible, or from a writer that is known to get them wrong](tables-15-impossible-bounds.md). A value without a checksum is believed
[if it decodes](tables-11-damaged-row-counts.md).

**Fix.** None is whole. Wrong bounds show only by reading what they are there to skip, and a damaged value within the bounds leaves a valid file.
If a bit turns the 2 into 3, the file is byte for byte the one that its writer makes of 1, 3 and 9.

To compare the values that are read with their bounds was weighed, and not built. It sees nothing of a row group that is skipped, which is where rows are lost. And a wrong bound beside right values looks just like
a wrong value beside right bounds. So it would fail the whole scans of the first kind of file, which are right today, and are how such a file is rewritten.

**Workaround.** Write files with page checksums. Rewrite those of a writer whose statistics are wrong.

**Test.** `tests/known_issues/test_misleading_files.py::test_a_maximum_that_is_too_low_loses_no_row`, and the next there
