# After a rebuild that renames about a hundred columns or more at once, a rule that is written later may not follow one of them
Kind: hole. State: open.

**Found by** a review of [the bound on bindings](security-binding-outgrows-the-ledger.md).

**Showed.** A rebuild gives 200 text columns new names. One old name is then added to `hidden_columns`, and its values stay readable. A restricted view that read it raises no alarm when the name is used again.

**Cause.** Of the former names that no rule mentions, only some are kept.

**Fix.** Not made. Keeping all of them locked wide tables for good. One list for all the columns of a rebuild would keep more, but would still grow with each rebuild.

**Workaround.** Write a rule for the names that the columns have now.

**Test.** `tests/known_issues/test_other_names.py::test_a_later_rule_follows_one_of_many_renamed_columns`
