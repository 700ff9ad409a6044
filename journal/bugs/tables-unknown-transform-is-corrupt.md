# An Iceberg table that lists an unknown transform gives `CORRUPT_FILE`
Kind: promise. State: open.

**Found by** an independent test of other engines' files.

**Showed.** That is so even if no file has that partition spec. Version 3 requires a reader to ignore the field.

**Cause.** The `iceberg` library takes only the very word `unknown` for one.

**Fix.** Not tried yet.

**Test.** `tests/known_issues/test_refused_writes.py::test_a_table_that_lists_an_unknown_transform_is_read`.
