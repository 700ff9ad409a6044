# A type of over 16 levels gives `INTERNAL`, or a view that cannot be read
Kind: promise. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** A row of 90 levels within an expression is accepted, and fails on a worker with `INTERNAL`. `CREATE` with 40 levels answers 500,
which clients repeat. With 17 to 39 it makes a table or view whose column no query can read.

**Cause.** `sql/limits/plan.rs` `check_plan` looks only at operators' schemas, and `statement/write.rs` is not behind it.

**Fix.** The binder checks the type of every expression, and of each column of a new table or view.

**Test.** `tests/test_planning_limits.py::test_a_type_that_is_too_deep_is_refused_within_an_expression`,
`tests/test_planning_limits.py::test_no_view_is_made_with_a_type_that_is_too_deep`
