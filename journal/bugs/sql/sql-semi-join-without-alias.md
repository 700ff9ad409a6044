# `t ANTI JOIN u` without `LEFT` or an alias was refused if `t` was named only outside its `ON`, or was not the first table
Kind: promise. State: fixed.

**Showed.** `SELECT t.k FROM t ANTI JOIN u ON k = j` and `s CROSS JOIN t SEMI JOIN u ON t.k = u.k` failed with `COLUMN_NOT_FOUND`. Trino
rejects them too, so the extension should hold, as it did before [the word became an alias](sql-14-alias-semi.md).

**Cause.** The binder took the word for the extension only if the join's own `ON` named the table that the alias would hide.

**Fix.** A query with such words is parsed both ways. It is bound as Trino reads it, and if a name is then missing or the query is invalid,
once more with all the words as joins. A missing right or feature never leads to the second reading.

**Cost.** One statement cannot use the words in both ways without `AS` or `LEFT`.

**Test.** `tests/sql/joins.sql`
