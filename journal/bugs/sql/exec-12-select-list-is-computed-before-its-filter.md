# `HAVING sum(n) <> 0` did not guard a division by `sum(n)`
Kind: promise. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** The select list was computed for rows that `HAVING`, a `WHERE` above a window, or a top-N had dropped. In a join without keys,
`CASE` and `OR` guarded nothing.

**Cause.** DataFusion's `ProjectionPushdown` moves any narrowing projection beneath a filter or a top-N, and computes each one-sided part of
a nested loop's condition for all rows of that side.

**Fix.** Our own rule (`planner/lower/projections.rs`) moves only plain columns beneath an operator that drops rows. Of a join's condition
only the bounds of a range are computed beforehand (`sql/optimize/band_bounds.rs`), and not if a condition on that side may be guarding
them.

**Cost.** Other one-sided parts of the condition of a join without keys are computed for each pair of rows.

**Test.** `tests/sql/guards.sql`
