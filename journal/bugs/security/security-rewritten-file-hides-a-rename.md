# A hidden column of a folder shows under its new name if its older file is written again
Kind: hole. State: fixed.

**Found by** an independent test of [the rules that follow files](../../rules-that-follow-files.md).

**Showed.** A file with `(id, tax_id)` arrives, and the older one with `(id, ssn)` is rewritten, as to erase a row, before the next read. `tax_id` is not hidden.

**Cause.** Only the files' times said which column was the older.

**Fix.** A column that the ledger already knows is older than any new one.

**Test.** `tests/test_files_and_rules.py::test_a_renamed_column_stays_hidden_though_the_older_file_is_written_again`
