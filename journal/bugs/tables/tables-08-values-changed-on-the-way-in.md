# Durations of pandas and Polars were cut to milliseconds, and other values were rounded on their way in
Kind: wrong. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** 999 distinct latencies of under a millisecond were one zero.

**Cause.** Arrow's cast rounds without a word, and its default makes NULL of what overflows. The binder, the scan and the
pruner each used it.

**Fix.** A table's types are now those that SQL holds without loss (`tables/leaves.rs`), and one function converts to them,
for values and for bounds: `cast_exactly`. Unless a pair of types is known never to round, it casts back and compares. The
error names the column and the file. Going through every type turned up: durations in seconds that overflowed to NULL within
a list; nanoseconds cut off for a Hive or Iceberg `timestamp`, in files and in partition values; `Date64` with a time of day;
bounds that were rounded, and so pruned the row that should have failed; `24:00:00`; INT96's nanoseconds, which are kept if
an embedded Arrow schema says that they fit and are otherwise refused; embedded schemas that could change a decimal's scale
or a timestamp's unit, which are ignored; and `decimal256`, which made its whole table unreadable and is now `decimal(38)`.

**Cost.** Queries that read such a value fail where they gave a rounded one. INT96 columns are decoded twice, and always
fetched whole. Timestamps in seconds are `timestamp(3)`.

**Test.** `crates/tables/src/convert.rs::a_value_is_kept_exactly_or_not_at_all`;
`tests/test_messy_files.py::test_what_is_refused_rather_than_read_wrongly`, the tables `latencies` to `fine96`
