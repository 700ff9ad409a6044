# The wrong statistics of an old pyarrow still lost rows in a file without an Arrow schema, and in an imported one
Kind: wrong. State: fixed.

**Found by** an independent review of the known limits.

**Showed.** As in [the first bug](tables-statistics-of-old-categories.md).

**Cause.** Only the embedded schema told which columns are categories, and a manifest does not name a file's writer.

**Fix.** Without that schema no text statistics of those releases are used. In a table with a name mapping, text is pruned by footers alone, but for files in the table's `data/` under such names as Iceberg's writers give.

**Cost.** A condition on text reads the footer of each imported file.

**Test.** `tests/test_iceberg.py::test_an_imported_file_is_found_though_its_statistics_of_text_are_wrong`
