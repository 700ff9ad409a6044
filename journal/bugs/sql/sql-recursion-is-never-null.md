# A recursion was refused if a column was never NULL, and its step made that with `CASE` or `coalesce`
Kind: promise. State: fixed.

**Found by** an independent test of plain use.

**Showed.** `SELECT 1, 'root' UNION ALL SELECT n + 1, CASE WHEN n > 1 THEN 'leaf' ELSE 'node' END ...` gave `INVALID_QUERY`: "field nullability differs".

**Cause.** The recursion's schema said that the column is never NULL. A later rewrite put a nullable function in place of the `CASE`.

**Fix.** After all rewrites, every column of a recursion is declared nullable.

**Test.** `tests/sql/set_operations.sql`
