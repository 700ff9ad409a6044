# In a folder of CSV files, a line that is no data is read as a row if it looks like one, and a first row of plain words as the header
Kind: wrong. State: open.

**Found by** an independent test of files as people save them.

**Showed.** A comment, a title, or a footer such as `End of list` is read as data if it has as many fields as the rows, and the columns are text. So is a row of totals that is not the last.
A file without a header loses its first row if that has only words which do not recur below it.

**Cause.** A CSV file does not say which of its lines are data. These lines differ from rows and from a header neither in their shape nor in their types.

**Fix.** In part. The counts with which SQL shells end their output, such as `(2 rows)`, are refused like a row of totals. For the rest none is known that does not refuse sound files of text:
`Bonn,west` above `Kiel,north` has the shape of `town,region` above it.

**What is left** takes a folder whose columns are inferred, and a note or a missing header in a file whose columns are all text. No engine can do better without being told: the file is byte for byte that of a sound table.

**Precaution.** Write files that can be checked: Parquet with page checksums and right statistics, Iceberg snapshots with totals, and CSV with a header and no notes.

**Workaround.** Remove such lines, and give each file a header. Or declare the table, with `skip_header_line_count` and `skip_footer_line_count`.

**Test.** `tests/known_issues/test_lake.py::test_a_csv_file_gives_its_rows_or_is_refused`
