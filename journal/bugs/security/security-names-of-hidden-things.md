# Errors and a plan named hidden columns, their values and denied tables
Kind: hole. State: fixed.

**Found by** an attacker.

**Showed.** The error for a damaged file had its path, with `ssn=...` in it, though `ssn` was hidden. `EXPLAIN INSERT` listed hidden columns. A refusal within a denied view named that view's tables.
The text of a view with hidden columns showed in `EXPLAIN` and in errors, if its tables were open.

**Cause.** Only a barrier's errors were concealed, and of those no `PERMISSION_DENIED`.

**Fix.** Where a table has hidden columns, only errors of the query's own expressions and limits keep their details. `EXPLAIN INSERT` into it is refused. Any error from within a denied view is concealed.
A view with hidden columns is a barrier.

**Cost.** An acceptance has one more field. Such a user must ask an admin which file is damaged.

**Test.** `tests/test_access.py::test_no_error_names_a_folder_that_has_a_hidden_value`, `tests/test_barrier.py::test_the_plan_of_an_insert_names_no_hidden_column`,
`::test_a_refusal_within_a_denied_view_names_nothing`, `::test_no_plan_or_error_quotes_a_view_that_has_hidden_columns`
