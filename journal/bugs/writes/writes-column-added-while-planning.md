# A `MERGE` that is sent just as a column is added gives `COMMIT_CONFLICT`
Kind: promise. State: fixed.

**Found by** the harsh check.

**Showed.** The manual promises that it commits across a new column.

**Cause.** Planning loads the target twice, and wants the same columns both times.

**Fix.** It is planned again.

**Test.** `tests/faults/test_slow_submissions.py::test_a_change_of_rows_is_planned_again_if_a_column_is_added_between_two_loads`
