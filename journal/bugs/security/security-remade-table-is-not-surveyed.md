# A schema's rule does not follow a table that another engine has made anew and then renamed
Kind: hole. State: fixed.

**Found by** an independent test of [the bindings of rules](../../bindings-of-rules.md).

**Showed.** Neither a new coordinator nor a change of the rules bound the new table.

**Cause.** To save loads, the survey skipped each name that had ever been bound, unless a rule named the table.

**Fix.** It loads every restricted table each time, and pauses for at least four times as long as that took.

**Test.** `tests/test_renames_and_rules.py::test_a_table_that_another_engine_has_made_anew_is_bound_again`
