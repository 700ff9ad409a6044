# A hidden column shows after a rebuild that renames all columns and adds one
Kind: hole. State: fixed.

**Found by** an independent test of [the bindings of rules](../../bindings-of-rules.md).

**Showed.** `(id, ssn)` was rebuilt as `(person_id, person_ssn, loaded_on)`, and `person_ssn` was readable.

**Cause.** A table counted as a rebuild only if it had as many columns as its predecessor, or one of its names.

**Fix.** Any table that takes another's name is compared with it, as after `CREATE OR REPLACE`.

**Test.** `tests/test_renames_and_rules.py::test_a_rebuild_may_rename_all_columns_and_add_one`
