# In `ORDER BY`, a name in a subquery or a named window meant another column
Kind: wrong. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** With `LIMIT`, other rows came back. An alias in a lambda of `HAVING` was captured by its parameter.

**Cause.** Subqueries and JSON calls were compared by their text. A named window and an alias were bound where they were used.

**Fix.** The names in them must resolve alike. A window and an alias are bound in `Scope::of_clauses`, while what `OVER (w ORDER BY ...)`
adds is bound where it stands.

**Test.** `tests/sql/names.sql`
