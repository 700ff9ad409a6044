# `TRY_CAST` of odd text failed the query, or differed from Trino in what is NULL
Kind: wrong. State: fixed.

**Found by** a tester of SQL.

**Showed.** `'20240101-01-01'` as a date failed the query. A no-break space beside a time, and a zone or month in odd capitals, gave a value for
Trino's NULL. Digits of other scripts and hexadecimal floats gave NULL for Trino's value.

**Cause.** A range was checked only as the result was built. Rust's ideas of a space and a digit are not Java's. Beneath `try` we asked whether Trino
has a zone, and not whether it takes that spelling.

**Fix.** A batch with a value out of range takes the general way to NULL. Spaces and digits are Java's, also in `parse_duration`, `from_base` and
addresses. Beneath `try`, zones and names must be spelt as Trino wants them in that place.

**Cost.** A plain `CAST` of a time beside a no-break space now fails, as Trino's does.

**Test.** `tests/sql/casts.sql`
