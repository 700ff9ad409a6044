# A cast to a bare `numeric` rounds to an integer, unlike PostgreSQL's
Kind: wrong. State: fixed.

**Found by** an independent comparison of answers with Trino's.

**Showed.** `round(avg(x)::numeric, 2)` gives 12 for 12.35.

**Cause.** The name stands for Trino's bare `decimal`, which is `decimal(38, 0)`.

**Fix.** A statement with it is refused, and told what to write. No scale would do: PostgreSQL's type keeps any fraction, and any fixed one would round some value in silence.
The text of a stored view or of an access rule keeps the meaning that it had.

**Test.** `tests/sql/extensions.sql`; `tests/test_transitions.py::test_a_stored_view_keeps_the_forms_that_a_new_one_may_not_have`
