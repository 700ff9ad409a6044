# A Parquet file with wrong statistics, or with a damaged value and no checksums, gives a wrong answer and no error
Kind: wrong. State: open.

**Found by** a review of the documents.

**Showed.** A file has 1, 2 and 9, and its footer gives 8 as the maximum. `WHERE n = 9` finds nothing (B4). In a file without checksums, a flipped bit turns the 2 into 3, and the sum is 13 (S7).

**Cause.** Statistics are believed unless they are [impossible, or from a writer that is known to get them wrong](tables/tables-15-impossible-bounds.md). A value without a checksum is believed
[if it decodes](tables/tables-11-damaged-row-counts.md).

**Fix.** None is whole. Wrong bounds show only by reading what they are there to skip, and a damaged value within the bounds leaves a valid file.
If a bit turns the 2 into 3, the file is byte for byte the one that its writer makes of 1, 3 and 9.

In part: a 32-bit or 64-bit signed integer that is decoded outside its row group's bounds now gives `CORRUPT_FILE` (`scan/parquet/decoder/bounds.rs`). Most flips in such a column do that,
and a whole scan shows a wrong bound. It sees nothing of a row group that is skipped, of pages that are fetched singly, or of other types: writers in wide use get the bounds of floats and texts wrong.

**Cost.** A pass over each block of integers as it is decoded, but for our own files, which have checksums. A file with right values and a wrong bound can be read whole only with Trino's session property `parquet_ignore_statistics`, which turns off all use of bounds.

**What is left** takes a footer whose bounds are possible but wrong, or a value that is damaged within its bounds in a file without checksums. A `min` or `max` is taken from a footer only for five writers that are known to store
real values there, so it takes damage or a new bug of theirs. To read every row group would end pruning, and Trino, Spark and DuckDB skip by the same bounds. The flipped value leaves a valid file, for every engine.

**Precaution.** Write files that can be checked: Parquet with page checksums and right statistics, Iceberg snapshots with totals, and CSV with a header and no notes.

**Workaround.** Write files with page checksums. Copy those of a writer whose statistics are wrong, with `SET SESSION CATALOG.parquet_ignore_statistics = true`.

**Test.** `tests/known_issues/test_misleading_files.py::test_a_maximum_that_is_too_low_loses_no_row`, and the next there. For what is fixed: `tests/test_values_beyond_bounds.py`; `tests/test_misleading_folders.py::test_wrong_statistics_can_be_ignored`
