# A file that was added to a masked folder could lock its readers out
Kind: promise. State: fixed.

**Found by** an independent test of [the bindings of rules](../../bindings-of-rules.md). No release had it.

**Showed.** The file lacked a column, and sorted first. Readers got `PERMISSION_DENIED`, even after it was removed.

**Cause.** A folder's columns are in the order of its first file, and a changed order counted as a swap of names.

**Fix.** It counts so only if the folder's oldest file has changed too.

**Test.** `tests/test_renames_and_rules.py::test_an_appended_file_may_lack_a_column`.
