# Renaming a hidden or read-only column made it readable or writable
Kind: hole. State: fixed.

**Found by** an independent test of the access rules.

**Showed.** After `RENAME COLUMN ssn TO tax_id`, `*` had the values.

**Cause.** Only masks were held against earlier schemas.

**Fix.** [Bindings](../../bindings-of-rules.md) keep each column's former names, and a column is under the rules for all of them.

**Test.** `tests/test_renames_and_rules.py::test_hidden_and_read_only_columns_stay_so_under_new_names`,
`tests/test_renames_and_rules.py::test_no_column_is_renamed_into_the_list_of_those_shown`
