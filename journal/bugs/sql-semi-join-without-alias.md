# `t ANTI JOIN u` without `LEFT` or an alias is refused if `t` is named only outside its `ON`, or is not the first table
Kind: promise. State: open.

**Showed.** `SELECT t.k FROM t ANTI JOIN u ON k = j` and `s CROSS JOIN t SEMI JOIN u ON t.k = u.k` fail with `COLUMN_NOT_FOUND`. Trino
rejects them too, so the extension should hold, as it did before [the word became an alias](sql-14-alias-semi.md). `LEFT ANTI JOIN` works.

**Cause.** The binder takes the word for the extension only if the join's own `ON` names the table that the alias would hide.

**Fix.** To try: bind a statement, and each view by itself, as Trino reads it, and if a name is not found, once more with the words as joins.
That would replace `as_semi_join`.

**Test.** `tests/known_issues/test_sql.py::test_anti_is_a_join_wherever_trino_rejects_it_as_an_alias`
