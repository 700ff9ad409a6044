# A search with look-around in a long constant keeps a coordinator's core after its statement was refused
Kind: hang. State: open.

**Showed.** Each such statement keeps a core and one of 32 threads, after a cancel or the limit of 30 s. With all of them gone, everybody's
`SELECT 1` is refused with `QUERY_TOO_COMPLEX`, while `/v1/health` says that all is well.

**Cause.** `functions/ops/constant.rs` `fold` runs the search, [which cannot be stopped](known-02-unstoppable-searches.md). `sql/threads.rs`
`on_planning_thread` abandons the thread, and counts the wait for one as the next query's own time.

**Fix.** Not tried yet. Make the search stop, or fold only kernels that take linear time.

**Test.** `tests/known_issues/test_security.py::test_a_search_in_a_constant_stops_when_its_statement_has_been_answered`
