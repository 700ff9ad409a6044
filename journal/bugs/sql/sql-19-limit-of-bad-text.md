# `LIMIT 'ten'` gave every row
Kind: wrong. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** A `LIMIT` or `OFFSET` whose text is no whole number was ignored.

**Cause.** A cast that fails stays a call, and whatever was no literal counted as NULL.

**Fix.** It is refused. `TABLESAMPLE`, `sequence` and the offsets of frames already refused such text.

**Test.** `tests/sql/ordering.sql`
