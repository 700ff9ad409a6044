# A `JOIN` whose `ON` was forgotten gave every pair of rows
Kind: wrong. State: fixed.

**Found by** an independent comparison of answers with Trino's.

**Showed.** `FROM t JOIN u` ran as a cross join. Trino and PostgreSQL refuse it, and our list of extensions did not have it.

**Cause.** The parser took it over from DataFusion's dialect.

**Fix.** It is a syntax error that asks for `ON` or `USING`. The text of a stored view or of an access rule keeps the meaning that it had.

**Test.** `tests/sql/extensions.sql`; `tests/test_transitions.py::test_a_stored_view_keeps_the_forms_that_a_new_one_may_not_have`
