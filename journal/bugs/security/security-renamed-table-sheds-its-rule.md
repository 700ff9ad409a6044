# Renaming a table lifted its mask, its filter or its denial
Kind: hole. State: fixed.

**Found by** an independent test of the access rules.

**Showed.** A masked user read the values bare after a rename into a schema that an earlier rule opened by another group, after one through a second catalog of the same URL, and after two by way of a denied name.
Any rename by another engine did the same.

**Cause.** A guard refused Holdfast's own rename if it could tell from the spelling of the rules that a mask would be lost. Nothing tied a rule to the table.

**Fix.** [Bindings](../../bindings-of-rules.md) keep a table under the rules for its former names. The guard no longer compares users or masks. It only refuses a new name of which the file says nothing, for the sake of clusters that lack the binding.

**Cost.** Moving a table out of a denied schema publishes it only with `renamed_from`.

**Test.** `tests/test_renames_and_rules.py::test_a_mask_follows_its_table`,
`tests/test_renames_and_rules.py::test_a_denial_follows_its_table_unless_the_new_rule_accepts_the_old_name`,
`tests/test_renames_and_rules.py::test_another_engine_renames_a_table_that_no_statement_has_met`
