# `to_pandas` cast a column to the type of another of the same name
Kind: wrong. State: fixed.

**Found by** a tester of the clients.

**Showed.** After `SELECT *` of a join, 7 became `'7'`. With a `types_mapper`, a timestamp lost its time.

**Cause.** pyarrow chooses pandas' types by a column's name.

**Fix.** If names repeat, each column is converted alone.

**Test.** `tests/clients/test_own_python.py::test_pandas_keeps_the_types_of_columns_that_share_a_name`
