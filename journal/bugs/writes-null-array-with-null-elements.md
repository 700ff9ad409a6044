# A NULL array from `IF` or `CASE` can be refused for a column whose elements are required
Kind: promise. State: open.

**Found by** an independent test of writes.

**Showed.** `CONSTRAINT_VIOLATION`.

**Cause.** `as_stored` also casts the elements that lie beneath NULL lists.

**Fix.** Not tried yet.

**Test.** `tests/known_issues/test_refused_writes.py::test_a_null_array_fits_a_column_of_required_elements`.
