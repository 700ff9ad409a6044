# Casts of `real` and `double`, and `checksum` of three types, had other last digits than in Trino
Kind: wrong. State: fixed.

**Showed.** `CAST(REAL '50675.3125' AS decimal(12, 3))` went up; a large double as text had fewer digits; checksums of long timestamps and
nested `char`s differed.

**Cause.** Of two shortest decimals Rust takes the upper and Java the even one. Java's `DecimalFormat` does not always write the fewest
digits. Trino hashes a long timestamp as two words, and a `char` without its padding.

**Fix.** Each follows Trino. Of 50,000 random and edge values, three doubles still have another last digit as text, and read back as the
same double: two near 10²⁵, and 10⁻³²³. The week without a day stays Monday. Trino gives Monday too, unless the pattern also has `%f`, when
its parser sets the year again on a day of December; docs/sql.md lists that as its mistake.

**Cost.** The checksums of those types differ from those of earlier builds.

**Test.** `tests/sql/casts.sql`, `tests/sql/aggregates.sql`
