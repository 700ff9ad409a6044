# In a plain folder, the partition `zip=007` is read as the number 7
Kind: wrong. State: open.

**Found by** a review of the documents.

**Showed.** pyarrow partitions a table by a column of text that has `'007'`. Holdfast gives the `bigint` 7, as Spark does.

**Cause.** A folder records no types. Numbers are inferred [if the distinct texts stay distinct](tables-partition-values.md).

**Fix.** Not tried. Nothing says whether the writer had text or a padded number. To keep all such values as text would change the type of every `month=01`, and break queries that compare it with a number.

**Workaround.** Pad it again, as in `lpad(CAST(zip AS varchar), 3, '0')`, or read the table through a metastore.

**Test.** `tests/known_issues/test_misleading_files.py::test_a_partition_of_text_keeps_its_leading_zeros`
