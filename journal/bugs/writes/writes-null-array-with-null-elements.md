# A NULL array from `IF` or `CASE` can be refused for a column whose elements are required
Kind: promise. State: fixed.

**Found by** an independent test of writes.

**Showed.** `CONSTRAINT_VIOLATION`.

**Cause.** `as_stored` also casts the elements that lie beneath NULL lists.

**Fix.** A column that does not fit is cast again without the values that belong to no row.

**Test.** `tests/test_valid_writes.py::test_a_null_array_fits_a_column_of_required_elements`
