# An `EXISTS` or `IN` that was correlated by a field of a row failed, unless it was a plain condition of `WHERE`
Kind: promise. State: fixed.

**Found by** an independent test of everyday SQL.

**Showed.** `SELECT EXISTS (SELECT 1 FROM people p WHERE p.address.town = o.town) FROM orders o` gave `COLUMN_NOT_FOUND`.

**Cause.** DataFusion qualifies a join's mark as the columns of its right side are. Dereference pushdown gave that side an unqualified column for the field, and once the row was pruned the mark had another name.

**Fix.** No field moves into the right side of a mark join. It never got further than that side's alias.

**Test.** `tests/test_subqueries.py::test_a_subquery_that_gives_a_value_may_be_correlated_by_a_field_of_a_row`
