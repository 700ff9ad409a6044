# Filters and masks went by the wrong column beneath a view, in a folder, and in a table that was made anew
Kind: hole. State: fixed.

**Found by** an independent test of the access rules.

**Showed.** With `held` renamed and a new `held` added, `held IS NULL` showed every row. Likewise a view's masked values came out in another of its columns.

**Cause.** Only the earlier schemas of the restricted Iceberg table itself were compared, and those of its rule's subqueries.

**Fix.** [Bindings](../../bindings-of-rules.md) keep the columns of any table, and the check covers the tables beneath a view.

**Cost.** A new column just before a masked or filtered one of its type needs `reused_names`.

**Test.** `tests/test_renames_and_rules.py::test_a_rule_on_a_view_is_held_against_the_tables_beneath`,
`tests/test_renames_and_rules.py::test_a_filter_is_in_doubt_once_a_new_column_stands_in_the_place_of_its_own`,
`tests/test_renames_and_rules.py::test_a_folder_keeps_its_rules_when_it_is_rewritten_or_moved`
