# In version 3, an `UPDATE` of a table with a column `_row_id` wrote files that had the name twice
Kind: promise. State: fixed.

**Found by** an independent test of the connectors against their specifications.

**Showed.** PyIceberg could not read the table afterwards.

**Cause.** The column in which a file keeps its rows' ids has that name too.

**Fix.** That column gets another name, since readers find it by its id. Spark refuses a table with a column `_row_id` or `_pos`, whoever has written it.

**Test.** `tests/test_valid_writes.py::test_a_file_has_no_name_twice_though_a_column_is_called_row_id`
