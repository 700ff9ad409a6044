# A short query that names many large views ends a coordinator
Kind: crash. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** A view of 240 KB takes 20 MiB as a tree. A query of 120 such views ended a coordinator on a machine of 2 GiB, and one may name
1,000.

**Cause.** `sql/pin.rs` `Pins::expand` parses each view in a scope of its own, with a fresh 512 MiB and 30 s. What a step returns counts
against nothing.

**Fix.** One scope serves all steps of a statement (`sql/limits/memory.rs`), so what one leaves counts against the next. It runs within the
submission's, which has the deadline.

**Test.** `tests/test_planning_limits.py::test_the_views_of_a_query_share_one_budget`
