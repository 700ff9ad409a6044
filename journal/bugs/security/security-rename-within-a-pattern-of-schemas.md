# A move between two schemas that one denying pattern fits published a table
Kind: hole. State: fixed.

**Found by** an independent test of the access rules.

**Showed.** With `hr_public` allowed and then `hr*` denied, `hr.salaries` was readable as `hr_public.pay`.

**Cause.** A rule for whole schemas was let go whenever it also fitted the new name.

**Fix.** It is let go only while the table stays in its schema.

**Test.** `tests/test_moves_and_rules.py`
