# With dbt's temporary tables denied, a read that a swap overtook failed with `PERMISSION_DENIED`
Kind: promise. State: fixed.

**Found by** an independent test of access rules.

**Showed.** The catalog's answer for `t` was slow, and dbt renamed it to `t__dbt_backup` meanwhile. `8a86cb85` let it read.

**Cause.** A name that the table got after it was pinned counts as a former one.

**Fix.** `t__dbt_backup` is excused as `t__dbt_tmp` is. A read that is overtaken by a rename to any other denied name is denied, as the next one would be.

**Test.** `tests/test_reach_of_rules.py::test_a_model_is_not_denied_for_the_name_that_dbt_sets_it_aside_under`
