# A cast to a bare `numeric` rounds to an integer, unlike PostgreSQL's
Kind: wrong. State: open.

**Found by** an independent comparison of answers with Trino's.

**Showed.** `round(avg(x)::numeric, 2)` gives 12 for 12.35.

**Cause.** The name stands for Trino's bare `decimal`, which is `decimal(38, 0)`.

**Fix.** Not tried yet. It could be refused in new statements. Stored views that have it must stay readable.

**Workaround.** Write `numeric(38, 10)`.

**Test.** `tests/known_issues/test_refused_queries.py::test_a_cast_to_numeric_keeps_the_fraction_or_is_refused`.
