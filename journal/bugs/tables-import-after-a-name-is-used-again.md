# A file that is imported after a column's name was used again is read by the name's first meaning
Kind: wrong. State: open.

**Showed.** A table has imported files, and so a name mapping. `ALTER TABLE` drops or renames a column, and adds another of that name. PyIceberg then imports a file without field ids.
The new column is NULL in its rows. After a rename, its values are in the renamed column.

**Cause.** Iceberg has one mapping for all of a table's imports, and a name in it leads to one field.

**Fix.** None is known. Iceberg's library moves the name to the new column, which misreads the earlier imports instead, and brings a dropped column's values back.
Use a new name, or load such files with `INSERT`.

**Test.** `tests/known_issues/test_tables.py::test_an_import_fills_a_column_that_was_dropped_and_added_again`
