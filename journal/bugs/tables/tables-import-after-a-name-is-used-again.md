# A file that is imported after a column's name was used again is read by the name's first meaning
Kind: wrong. State: fixed.

**Showed.** A table has imported files, and so a name mapping. `ALTER TABLE` drops or renames a column, and adds another of that name. PyIceberg then imports a file without field ids.
The new column is NULL in its rows. After a rename, its values are in the renamed column.

**Cause.** Iceberg has one mapping for all of a table's imports, and a name in it leads to one field.

**Fix.** `ALTER TABLE` refuses to use such a name again. Iceberg's library moves the name to the new column, which misreads the earlier imports instead, and brings a dropped column's values back.

**Test.** `tests/test_alter.py::test_a_file_that_is_imported_after_a_change_of_columns_is_read_by_their_new_names`
