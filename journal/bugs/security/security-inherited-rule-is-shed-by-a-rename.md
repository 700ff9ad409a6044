# A hidden column shows after a rename, a rebuild and another rename
Kind: hole. State: fixed.

**Found by** an independent test of [the bindings of rules](../../bindings-of-rules.md).

**Showed.** `people` became `staff`, dbt rebuilt it, and it became `employees`. Its `ssn` was then readable.

**Cause.** A binding took the names of the table's other bindings, but not those that they had inherited.

**Fix.** It takes both.

**Test.** `tests/test_renames_and_rules.py::test_a_rule_that_a_rebuild_has_inherited_follows_the_next_rename`
