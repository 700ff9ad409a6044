# Texts that differ only in bytes that are not UTF-8 are equal, and a copy stores U+FFFD for those
Kind: wrong. State: fixed.

**Found by** an independent review of the known limits.

**Showed.** `caf\xE8` and `caf\xE9` fall into one group and join each other, where Trino keeps them apart. `INSERT ... SELECT` and `CREATE TABLE AS` write the replaced text.

**Cause.** Arrow's text must be UTF-8, so a scan [replaces such bytes](../../invalid-text.md).

**Fix.** Planning traces each key, comparison of texts, conversion to bytes and written value back to its columns. Their scans refuse such a value, and name the column, the file and the remedy.
Other columns are replaced as before. [The journal](../../invalid-text.md#keys-and-copies) has the ways that were weighed.
[One escaped form](../../invalid-text.md#one-escaped-form) has since replaced that.

**Test.** `tests/test_invalid_text.py::test_texts_that_differ_in_invalid_bytes_are_never_taken_for_one`; `tests/test_transitions.py::test_no_copy_replaces_the_stored_bytes_of_text_unasked`
