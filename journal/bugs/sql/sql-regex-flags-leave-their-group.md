# A flag within a capturing group held for the rest of the pattern
Kind: wrong. State: fixed.

**Found by** a tester of the fixes of SQL.

**Showed.** `regexp_like('ABCDEF', '((?i)abc)def')` was true.

**Cause.** The engine ends flags only with a group that captures nothing.

**Fix.** The content of any other group that sets a flag is put into such a one. Trino also reads `a(?i)x|b` as `a(?i:x|b)`, against Java's rules, and that is not copied; docs/sql.md lists it.

**Test.** `tests/sql/regular_expressions.sql`
