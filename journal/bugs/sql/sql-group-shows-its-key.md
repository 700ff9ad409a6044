# A group of only -0.0 showed 0.0, and an aggregate's `DISTINCT` compared converted arguments
Kind: wrong. State: fixed.

**Found by** a tester of SQL.

**Showed.** `GROUP BY`, `DISTINCT`, `UNION` and `array_agg(DISTINCT x)` gave a zero that no row had, or a map with its entries sorted.
`regr_count(DISTINCT y, x)` counted the values of `x`, and `var_pop(DISTINCT n)` took integers beyond 2⁵³ for equal.

**Cause.** The key under which equal values have equal bits was shown in the value's place. `DISTINCT` was set on what the call had been lowered to.

**Fix.** A group of numbers shows -0.0 if all its rows have that. One of maps, or of values with floats inside, shows the one with the greatest
bytes. Neither depends on the order of the rows, so the stage stays repeatable. Only `count`, `sum` and `avg` are given keys; the other aggregates
make their own. The statistics take integers as they are, and `regr_count` counts pairs.

A tester of this fix found that a random key was drawn again for the value, and that `HAVING f > 0` no longer guarded the aggregates. Both are mended, and the statistics are given keys again, without which they did not spill.

**Cost.** Grouping by such a key computes one more aggregate. Other conditions on it [needed more](sql-condition-on-a-shown-key.md). `DISTINCT` floats of an aggregate
that may show one of them meet in one task for each group.

**Test.** `tests/sql/signed_zeros.sql`, `tests/sql/chance.sql`, `tests/sql/aggregates.sql`
