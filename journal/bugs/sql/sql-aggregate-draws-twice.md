# `min` and `max` of a random row, array or UUID gave any value
Kind: wrong. State: fixed.

**Found by** a tester of SQL, and its siblings by its fixer.

**Showed.** `max(ROW(random(), id))[1]` over many rows was anywhere between 0 and 1. `reduce_agg`, `count(a, b)` and `IGNORE NULLS` tested one draw
for NULL and used another.

**Cause.** These calls write an argument out twice, and each copy drew by itself.

**Fix.** A random argument or `FILTER` of any aggregate is computed into a column first, the argument only for the rows that the `FILTER` keeps.

**Test.** `tests/sql/chance.sql`
