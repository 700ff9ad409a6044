# `"$path"` showed the values of a hidden partition column once that was dropped
Kind: hole. State: fixed.

**Found by** an independent test of the access rules.

**Showed.** The path had `diagnosis=VALUE` for each row.

**Cause.** Paths were withheld only while a present column was hidden.

**Fix.** They go by the rule, as metadata tables and time travel do. So do the details of errors.

**Cost.** A rule with `hidden_columns` for many tables withholds the paths of all of them.

**Test.** `tests/test_renames_and_rules.py::test_paths_stay_closed_once_the_hidden_column_is_dropped`
