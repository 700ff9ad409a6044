# A window over the elements of an `unnest` in the same `SELECT` was refused
Kind: promise. State: fixed.

**Showed.** `SELECT unnest(a) e ... QUALIFY row_number() OVER (ORDER BY e) = 1` gave `NOT_SUPPORTED`. `6e38e5b` answered it.

**Cause.** Since the fix of [sql-12](sql-12-qualify-beside-unnest.md) all windows came before `unnest`.

**Fix.** A window that uses an element, also through an alias or a subquery, comes after the `unnest`, with its keys. The others still come before.

**Test.** `tests/sql/extensions.sql`
