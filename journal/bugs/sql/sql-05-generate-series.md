# `generate_series` lost rows for a negative step in a column, and read a bound as UTC
Kind: wrong. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** No rows for a step such as `0 - 2` beside a column; 0 or 8 rows for three hours in New York.

**Cause.** The direction was taken from a literal step alone, and constant bounds went to DataFusion in two types.

**Fix.** A series of columns is the array function `generate_series`, which also steps by months as the constant one does, and has no limit
of 10,000. The bounds get one type first.

**Test.** `tests/sql/extensions.sql`
