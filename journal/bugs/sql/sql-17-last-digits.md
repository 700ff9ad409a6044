# Casts of `real` and `double`, and `checksum` of three types, had other last digits than in Trino
Kind: wrong. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** `CAST(REAL '50675.3125' AS decimal(12, 3))` went up; a large double as text had fewer digits; checksums of long timestamps and
nested `char`s differed.

**Cause.** Of two shortest decimals Rust takes the upper and Java the even one. Java's `DecimalFormat` does not always write the fewest
digits. Trino hashes a long timestamp as two words, and a `char` without its padding.

**Fix.** Each follows Trino, and so does `date_parse` of a week beside `%f`. Some doubles still have another last digit as text, by Trino's
mistake: 10⁻³²³, and 12 of 6,000 drawn from 10²³ to 10²⁷, all between 2·10²⁵ and 4·10²⁵. For each of them ours is nearer to the value, and is
what Trino itself writes with `format('%s', x)`. docs/sql.md lists that.

**Cost.** The checksums of those types differ from those of earlier builds.

**Test.** `tests/sql/casts.sql`, `tests/sql/aggregates.sql`
