# `INTERVAL '1 02:03:04'` was two hours, and `INTERVAL '1-2'` minus a second
Kind: wrong. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** The standard's spellings were read as sums of seconds.

**Cause.** Any number without a word counted as seconds.

**Fix.** A text without words is read by its separators, as the standard has it. In one with words, each number needs its own,
but for a last one, which is of seconds as in PostgreSQL.

**Test.** `tests/sql/extensions.sql`
