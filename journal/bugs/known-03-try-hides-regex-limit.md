# `try` turned our limit on a regular expression into NULL
Kind: wrong. State: fixed.

**Showed.** `try(regexp_like(s, '.*?(?=end)'))` was NULL for 1,800 characters, and is true in Trino.

**Cause.** The limit on backtracking was an `INVALID_VALUE`.

**Fix.** It is `NOT_SUPPORTED`, which `try` does not catch. So are the limits on a pattern's length, depth and compiled size. The limit
itself stays, since such a search cannot be interrupted.

**Test.** `tests/sql/regular_expressions.sql`
