# Cancelled searches with look-around kept a worker's memory, or a coordinator's core
Kind: hang. State: fixed. Also: security-12, security-19

**Found by** an outside check of `6e38e5b`.

**Showed.** One user started and cancelled 18 searches with a look-ahead in long texts, and others' queries failed for memory. In a
constant, each such search kept a planning thread and a whole core. `a4d663d` had raised a limit in tests/test_runaways.py to let it pass.

**Cause.** Patterns that look around or refer back went to a library's matcher, which checks no interrupt.

**Fix.** `regexp/backtrack.rs` is a matcher of our own for these, which checks at every step. The library still parses them, and is the
oracle of its test. The limit in the test is back at 0.05 of a core.

**Cost.** The library gave the plain parts of such a pattern to its linear engine. Now they backtrack too, as in Trino.

**Test.** `tests/test_runaways.py::test_a_cancel_frees_the_cores`, `::test_cancelled_searches_give_their_memory_back`,
`::test_a_cancel_on_any_coordinator_stops_the_planning_of_a_query_that_is_not_accepted_yet`
