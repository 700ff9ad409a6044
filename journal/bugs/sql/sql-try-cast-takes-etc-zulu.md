# `TRY_CAST` of a time in the zone `Etc/Zulu` gave that time, where Trino gives NULL
Kind: wrong. State: fixed.

**Found by** the fixer of [its siblings](sql-try-cast-of-odd-text.md).

**Showed.** Some 2,000 spellings in 22 places were then compared with Trino. `Etc/Greenwich`, `America/Coyhaique` and a region without an offset in
`from_iso8601_timestamp_nanos` also gave a value for Trino's NULL. `+053000`, an argument such as `GMT+5:3`, and a zone that only Java knows in a cast
that drops it, gave NULL for Trino's value. The format `ZZZ` preferred another name for nine zones.

**Cause.** Trino reads a zone in four ways: by Java's rules, by those and its own list, by its rules for arguments, and by Joda's. We had one and a half.

**Fix.** Each place has its own rule (`types/zone.rs`). Trino loses the sign of `UTC-00:30` and we do not; docs/sql.md lists that.

**Test.** `tests/sql/casts.sql`
