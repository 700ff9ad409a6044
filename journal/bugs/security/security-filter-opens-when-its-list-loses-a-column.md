# A row filter shows every row once the table of its subquery loses a column
Kind: hole. State: fixed.

**Found by** a test of row filters on a cluster.

**Showed.** Under `region IN (SELECT region FROM w.hr.acl WHERE who = current_user)`, a user got 50 of 100 rows. After `ALTER TABLE acl RENAME COLUMN region TO reg`, the same user got all 100.

**Cause.** By SQL's scoping, a bare name that the subquery's tables lack means a column of the filtered table. So the filter compares each row with itself. Masks are bound in the same way.

**Fix.** Within a rule's subquery, a bare name never means a column of the filtered table.

**Test.** `tests/test_filters_and_masks.py::test_a_rule_that_cannot_be_applied_refuses_and_keeps_its_text`
