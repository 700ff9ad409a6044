# Whether a view's own expression failed told the values of a hidden row
Kind: hole. State: fixed.

**Found by** an attacker.

**Showed.** A view divided by zero on rows that it then left out. With `WHERE salary = n`, or a join on `salary`, it failed only if such a row had that salary.

**Cause.** Comparisons and keys crossed the barrier, and kept the view from the other rows.

**Fix.** Nothing crosses into a view that has an expression which may fail at or beneath an operator that drops rows (`plan/shared/barrier.rs`).
A tester then found that a cast to nanoseconds fails even beneath `try`, so that counts too.

**Cost.** Its reader's conditions prune nothing. `try` around the expression brings that back.

**Test.** `tests/test_barrier.py::test_whether_a_view_fails_on_a_hidden_row_does_not_depend_on_its_reader`
