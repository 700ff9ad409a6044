# A table that dbt had built could not be moved or renamed without locking its readers out
Kind: promise. State: fixed.

**Found by** an independent test of access rules.

**Showed.** `PERMISSION_DENIED`, even with `renamed_from`, and for a user who could read it under both names. `8a86cb85` let them read.

**Cause.** The name `t__dbt_tmp` was excused only while the table was still `t` in that schema.

**Fix.** It is excused if the table has ever been `t` there. The rules for `t` follow as any do.

**Test.** `tests/test_reach_of_rules.py::test_a_model_of_dbts_can_be_moved_like_any_table`
