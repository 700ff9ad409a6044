# A hidden column of a folder shows under its new name if files with both names are there at once
Kind: hole. State: fixed.

**Found by** an independent test of the access rules.

**Showed.** A writer adds a file with `(id, tax_id, city)`, and deletes that with `(id, ssn, city)`. If anybody reads the table in between, `tax_id` is not hidden.

**Cause.** Meanwhile the table is `(id, ssn, city, tax_id)`. A column that is added at the end takes no other's place.

**Fix.** [The files tell](../../rules-that-follow-files.md#columns): an added column shares a file with the old one, and a renamed one does not. A new column now descends from each older one of its kind of type
with which it shares no file, unless that had been dropped before. A writer that fills both columns for a while has made a copy, and values are not followed.

**Test.** `tests/test_files_and_rules.py::test_a_column_that_is_renamed_file_by_file_stays_hidden`; `tests/test_files_and_rules.py::test_daily_files_may_add_and_drop_columns`
