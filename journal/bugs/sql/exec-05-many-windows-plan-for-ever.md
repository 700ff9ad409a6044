# Thirty-two window totals over a million rows were never planned
Kind: hang. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** Each window doubled the time to cut stages.

**Cause.** Each large window reads its input twice. A shared node that had to wait was walked again for each mention.

**Fix.** A step remembers the shared nodes that wait. A sibling: a query that reads little was written out in one task, with a copy of a
shared subplan for each mention. A subplan of over 500 operators now gets a stage.

**Test.** `crates/local/tests/distributed/shapes.rs::a_long_chain_of_large_windows_is_planned_in_no_time`
