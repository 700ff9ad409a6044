# Dropping the last field that old files have of a row left a column that Trino and Spark could not read
Kind: promise. State: fixed.

**Found by** an independent test of bugs that other engines have had.

**Showed.** After `ADD COLUMN m.value.b` and `DROP COLUMN m.value.a`.

**Cause.** Only the schema had to keep a field, and not the files.

**Fix.** The drop is refused while a footer shows such a file. `optimize` rewrites that file even if it is alone in its partition ([journal](../../transitions.md)).

**Test.** `tests/test_transitions.py::test_the_last_field_that_a_file_has_of_a_row_stays_until_the_file_is_rewritten`
