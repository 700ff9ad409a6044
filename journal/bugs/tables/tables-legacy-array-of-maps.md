# A valid file with an array of maps in Parquet's old two-level layout failed with `CORRUPT_FILE`
Kind: promise. State: fixed.

**Found by** a tester of the connectors.

**Showed.** Spark writes that with `writeLegacyFormat`, if the maps cannot be NULL. No column of the file can be read. Spark and Trino read it.

**Cause.** The Parquet library refuses a map that is itself repeated.

**Fix.** The footer's schema gets its third level before the library sees it (`crates/tables/src/stored_schema.rs`). Two-level lists of
lists get it too, or a list of lists of maps would gain a row in between. The levels in the pages do not change.

**Test.** `tests/test_messy_files.py::test_arrays_of_maps_in_two_levels_are_read_at_any_depth`
