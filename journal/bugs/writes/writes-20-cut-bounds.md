# Spark's `min` and `max` gave strings that were in no row
Kind: wrong. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** In a table whose metrics mode is `full`, from which Spark answers them.

**Cause.** The mode was ignored, and bounds were cut at 64 bytes.

**Fix.** Under `full`, bounds that were cut are left out. `none`, `counts` and `truncate(n)`, which keep values out of manifests, are heeded too.

**Cost.** A write's plan carries the modes, which is a change of the engine version.

**Test.** `tests/catalogs/test_shared_tables.py::test_bounds_that_are_said_to_be_whole_are_values_of_rows`,
`tests/test_writes.py::test_manifests_say_as_much_of_a_column_as_the_table_allows`
