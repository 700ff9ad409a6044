# `try` turned our limit on a regular expression into NULL
Kind: wrong. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** `try(regexp_like(s, '.*?(?=end)'))` was NULL for 1,800 characters, and is true in Trino. Without `try` it failed.

**Cause.** A search was given up after a million backtracks, with `INVALID_VALUE`.

**Fix.** The limit of [the new matcher](known-02-unstoppable-searches.md) grows with the square of the text, so such searches have their
answer. Beyond it, and beyond the limits on a pattern's length, depth and compiled size, the error is `NOT_SUPPORTED`, which `try` does not
catch.

**Test.** `tests/sql/regular_expressions.sql`
