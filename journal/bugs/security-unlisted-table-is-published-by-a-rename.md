# A table that no rule names becomes readable when it is renamed into an allowed schema
Kind: hole. State: open.

**Found by** an independent test of [bindings](../bindings-of-rules.md).

**Showed.** The rules allow a user one schema, and end with `allow = []` or with nothing. A table that is moved into that schema is readable by the user.

**Cause.** Only a rule for some schemas or tables follows a table.

**Fix.** Not made. If the lack of a rule followed too, an operator who renames a table and moves its rule to the new name would close it, since no rule fits the old name any more.
The binding would have to say who could read the table at the time, and a provider's groups make that unknown.

**Workaround.** Deny the table or its schema by name.

**Test.** `tests/known_issues/test_other_names.py::test_a_table_that_no_rule_allows_stays_closed_when_it_is_moved`
