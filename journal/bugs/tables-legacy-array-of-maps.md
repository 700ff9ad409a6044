# A valid file with an array of maps in Parquet's old two-level layout fails with `CORRUPT_FILE`
Kind: promise. State: open.

**Found by** a tester of the connectors.

**Showed.** Spark writes that with `writeLegacyFormat`, if the maps cannot be NULL. No column of the file can be read. Spark and Trino read it.

**Cause.** The Parquet library refuses a map that is itself repeated.

**Fix.** Not tried. The footer's schema would have to be given its third level before the library sees it. Write the file again without that setting.

**Test.** `tests/known_issues/test_tables.py::test_an_array_of_maps_in_two_levels_is_read`
