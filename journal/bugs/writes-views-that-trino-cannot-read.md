# Trino cannot read a view that Holdfast created with a `char(n)`, a time with over six digits, or syntax that Trino lacks
Kind: promise. State: open.

**Found by** a tester of the clients.

**Showed.** `CREATE VIEW v AS SELECT CAST('a' AS char(3)) x` is complete, and Trino says that the view is stale. With `QUALIFY` or `::` it cannot parse it.
Trino always fails, and gives no wrong row. Holdfast reads them all.

**Cause.** A view's columns have Iceberg's types, which lack those, and Trino does not coerce its query's wider values to them. The text is stored as it was written.

**Fix.** None is safe. Refusing such views, as Trino does, would withdraw every view over pandas' nanoseconds from those who have no Trino. Storing the text with casts
would round times, and change how a `char` compares. Storing it twice, with casts for Trino only, would give the two engines different rows, and earlier releases the rounded ones.
An extension would need a translator into Trino's SQL: under another dialect's name Trino fails all the same, and so would earlier releases.

Two ways were tried on Trino 476, with views that were stored by hand. It fails at a column of Iceberg's type `timestamp_ns`. It reads the text with casts, but then finds no row where Holdfast finds one,
both for `x = 'a'` on a `char(3)` and for a time with nine digits. That would trade an error for a wrong answer.

**Workaround.** Cast such columns in the view, and keep to Trino's syntax.

**Test.** `tests/known_issues/test_writes.py::test_trino_reads_every_view_that_holdfast_creates`
