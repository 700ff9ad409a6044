# The alias `semi` or `anti` changed a join, and `CUBE (a, a)` had four sets
Kind: wrong. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** Statements that Trino takes had other rows.

**Cause.** The extension took the word before `JOIN` for its own. `CUBE` kept repeated parts.

**Fix.** Where an alias can stand, these words are one. `t SEMI JOIN u ON t.k = u.k` is still the extension, because Trino would not find
`t`. `asof` is an alias unless there is a `MATCH_CONDITION`. `CUBE` counts a part once; `ROLLUP` does not, in Trino either.

**Cost.** `t SEMI JOIN u USING (k)`, without an alias for `t`, is now the inner join that it is in Trino. Write `LEFT SEMI JOIN`.
[Statements that Trino rejects](sql-semi-join-without-alias.md) and [stored views](sql-stored-anti-join.md) needed more.

**Test.** `tests/sql/joins.sql`, `tests/sql/grouping.sql`
