# Forty `LEFT JOIN`s on one id were never planned
Kind: hang. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** Each join doubled the time to cut stages. Forty would have taken two days, and a cancel did not stop that.

**Cause.** `planner/stages/colocated.rs` looked down a join's right input twice.

**Fix.** A search remembers what it has found for each node and column. The guesses at a column's values, which followed every path through
shared nodes, are now made once from the leaves up (`planner/stages/values.rs`). A deadline for all of planning is another bug's.

**Test.** `crates/local/tests/distributed/shapes.rs::a_long_chain_of_outer_joins_is_planned_in_no_time`
