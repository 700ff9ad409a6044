# The regular expression `(?:(?i)$)+` was called invalid
Kind: promise. State: fixed.

**Found by** a tester of answers.

**Showed.** Trino takes it.

**Cause.** The engine repeats no anchor, so we rewrite such a group. Flags at its start hid the anchor.

**Fix.** They are looked past.

**Test.** `tests/sql/regular_expressions.sql`
