# A range join that was refused memory lost rows
Kind: wrong. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** A `BETWEEN` join over a top-N or an outer nested loop completed with 4,000 or 0 of its 6,000 rows.

**Cause.** When its held side did not fit, `exec/band_join` dropped what it had read and executed the input again. Operators beneath it keep
state from their first execution.

**Fix.** It hands what it has read, and the rest of that same stream, to the nested loop. Of the other places that execute an input, only
`leaf::resumed` could do so twice. It is gone, and a second read of such a leaf is an error. A recursion resets its operators for each
round, and stand-ins now pass that on.

**Test.** `crates/local/tests/distributed/spilling.rs::a_band_join_that_is_refused_memory_executes_its_held_side_only_once`.
The random search `tests/test_random_queries.py::test_random_joins_that_are_refused_memory` finds it on `6e38e5b`, by seed 109 of round 0.
