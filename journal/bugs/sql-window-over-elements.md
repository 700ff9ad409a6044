# A window over the elements of an `unnest` in the same `SELECT` is refused
Kind: promise. State: open.

**Showed.** `SELECT unnest(a) e ... QUALIFY row_number() OVER (ORDER BY e) = 1` gives `NOT_SUPPORTED`. `6e38e5b` answered it.

**Cause.** Since the fix of [sql-12](sql-12-qualify-beside-unnest.md) all windows come before `unnest`.

**Fix.** Not tried yet. Compute the windows that name an element after the `unnest`.

**Test.** `tests/known_issues/test_sql.py::test_a_window_may_be_over_the_elements_of_an_unnest_in_the_list`
