# A query of `system.runtime.history` that is live while the store is moved fails
Kind: promise. State: fixed.

**Found by** an independent test of moves.

**Showed.** After `holdfast adopt --move`, and with the old copy deleted, the query failed with the retryable `SNAPSHOT_GONE`. Other reads carried on.

**Cause.** Its plan names the history's files by the store's absolute URL.

**Fix.** A pinned file of the history also has its key in the store, and a worker reads that below its own `--store`. The key takes the place of the file's grant, which no table's metadata can set,
and every reader gets its address from one function. A reserved URL would have let any table name the store's objects.

**Test.** `tests/faults/test_adopt.py::test_a_live_query_of_the_history_outlives_a_move_of_the_store`
