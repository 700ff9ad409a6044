# The order of a join's rows tells of the values that a sealed rule hides
Kind: hole. State: fixed.

**Found by** an independent test of [sealed rules](../../rules-that-follow-files.md#pruning).

**Showed.** `t JOIN other USING (id) WHERE salary < 10000` came in the order of `t` if a hidden salary was 10,000, and in that of `other` if it was 10¹². By varying the constant, a reader finds the greatest hidden value.

**Cause.** No condition crossed the barrier, but its estimate did. That had the bounds of all rows, and chose the side of the join that is held.

**Fix.** A sealed barrier is estimated at the rows of its largest table, with nothing known of their values.

**Test.** `tests/test_sealed_rules.py::test_the_order_of_a_joins_rows_does_not_depend_on_a_hidden_value`
