# A row filter showed hidden rows once another column took the name of one that it read
Kind: hole. State: fixed.

**Found by** a review of filters and masks.

**Showed.** Under `held IS NULL`, `DROP COLUMN held` refused the user's queries, and `ADD COLUMN held` then showed every row. So it was after a rename, for a nested field, for a column that a mask reads, and for a subquery's table.

**Cause.** Rules go by names. Only a masked column itself was compared with the table's earlier schemas.

**Fix.** A rule is refused if it uses a name that an earlier schema gave to another field id. Adding a column, copying into it and giving it the old name is also how a type is changed, and earlier schemas never go away.
So `reused_names` in the rule accepts a name, also for later changes. Tables without earlier schemas, and the tables beneath a filtered view, were [covered later](security-names-shift-without-a-schema.md).

**Test.** `tests/test_filters_and_masks.py::test_a_rule_is_refused_once_a_name_in_it_means_another_column`
