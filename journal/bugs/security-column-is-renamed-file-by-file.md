# A hidden column of a folder shows under its new name if files with both names are there at once
Kind: hole. State: open.

**Found by** an independent test of the access rules.

**Showed.** A writer adds a file with `(id, tax_id, city)`, and deletes that with `(id, ssn, city)`. If anybody reads the table in between, `tax_id` is not hidden.

**Cause.** Meanwhile the table is `(id, ssn, city, tax_id)`. A column that is added at the end takes no other's place.

**Fix.** None is known. While both files are there, nothing tells the new column from one that was added, and it has been shown by the time that the old one goes.

**Workaround.** Use `only_columns`.

**Test.** `tests/known_issues/test_other_names.py::test_a_column_that_is_renamed_file_by_file_stays_hidden`
