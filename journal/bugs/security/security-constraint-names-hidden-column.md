# `CONSTRAINT_VIOLATION` named a hidden column
Kind: hole. State: fixed.

**Showed.** An `INSERT` that left out a hidden `NOT NULL` column failed with its name.

**Cause.** The worker that finds the NULL knows no rules.

**Fix.** An `INSERT` is refused when it is planned, without the name, if the table needs a value that the user may not write. The
error for leaving out a column with a default named it too, and is covered.

**Test.** `tests/test_barrier.py::test_a_constraint_names_no_hidden_column`
