# Trino cannot read a view that Holdfast created with a `char(n)`, a time with over six digits, or syntax that Trino lacks
Kind: promise. State: open.

**Found by** a tester of the clients.

**Showed.** `CREATE VIEW v AS SELECT CAST('a' AS char(3)) x` is complete, and Trino says that the view is stale. With `QUALIFY` it cannot parse it.
Trino always fails, and gives no wrong row. Holdfast reads them all.

**Cause.** A view's columns have Iceberg's types, which lack those, and Trino does not coerce its query's wider values to them. The text is stored as it was written, but for its casts.

**Fix.** In part. `::` and other engines' names of types are stored in Trino's spelling (`syntax/parser/portable_casts.rs`), which leaves the syntax tree as it is.

What is left takes a view that Trino reads too, and that has another extension, or a column of `char` or of over six digits. For those columns no engine can do better on Trino 476: its
`checkViewStaleness` wants the query's type to coerce to the stored one, and no type of Iceberg's that it reads is one to which they coerce. Trino 482 coerces a `char` to `varchar`, so it should read those views as they are (read, not tried).
The other extensions could be translated one by one, but for the functions that Trino lacks. That is not built.

No other way is safe. Refusing such views, as Trino does, would withdraw every view over pandas' nanoseconds from those who have no Trino. Storing the text with casts
would round times, and change how a `char` compares. Storing it twice, with casts for Trino only, would give the two engines different rows, and earlier releases the rounded ones.
An extension would need a translator into Trino's SQL: under another dialect's name Trino fails all the same, and so would earlier releases.

Two ways were tried on Trino 476, with views that were stored by hand. It fails at a column of Iceberg's type `timestamp_ns`. It reads the text with casts, but then finds no row where Holdfast finds one,
both for `x = 'a'` on a `char(3)` and for a time with nine digits. That would trade an error for a wrong answer.

**Workaround.** Cast such columns in the view, and keep to Trino's syntax.

**Test.** `tests/catalogs/test_written_by_holdfast.py::test_trino_and_holdfast_read_each_others_views` for casts, and `tests/known_issues/test_writes.py::test_trino_reads_every_view_that_holdfast_creates`
