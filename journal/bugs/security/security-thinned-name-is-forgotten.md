# After a rebuild that renames about a hundred columns or more at once, a rule that is written later may not follow one of them
Kind: hole. State: fixed.

**Found by** a review of [the bound on bindings](security-binding-outgrows-the-ledger.md).

**Showed.** A rebuild gives 200 text columns new names. One old name is then added to `hidden_columns`, and its values stay readable. A restricted view that read it raises no alarm when the name is used again.

**Cause.** Of the former names that no rule mentions, only some are kept.

**Fix.** A thinned name [goes to a list of the table's](../../rules-that-follow-files.md#thinned-names), from which a later rule gets it back. Beyond 64 KiB the list keeps the beginnings of names.
That loses no exact name, but a pattern that is written afterwards sees only those beginnings: no bounded record can answer every pattern about unboundedly many names.

**Test.** `tests/test_files_and_rules.py::test_a_later_rule_follows_one_of_many_renamed_columns`; `crates/connector/src/lineage/thinning.rs::years_of_generated_names_stay_within_the_bound_and_stand_for_no_others`
