# `t ANTI JOIN u` was still Trino's inner join if Trino would reject the statement only for a value
Kind: wrong. State: fixed.

**Found by** the fixer of [its sibling](sql-anti-join-beside-an-extension.md).

**Showed.** Beside `TIMESTAMP '2024-01-01T00:00'`, the word was an alias. A comparison of 1,250 statements with Trino found over a hundred more
that it rejects and that nothing marked, such as `lag(x) OVER ()`, `current_date()` and 128 arguments.

**Cause.** Which reading holds depends on whether Trino takes the statement, and we took it that it does unless a mark said otherwise.

**Fix.** Literals and casts are marked. For the rest the burden is turned round: if both readings make sense, the word is an alias only in a query
whose every form is on a list of those that Trino takes (`bind/doubt.rs`). Any other is refused, with what to write. A query with the alias then runs without the
extensions that lie in values, so a `T` in a column of times is an error. Its meaning never depends on its rows.

**Cost.** A statement that Trino takes is refused if it has such an alias without `AS`, never uses it, and has a form that the list lacks. Kernels have one more field.

**Test.** `tests/sql/joins.sql`
