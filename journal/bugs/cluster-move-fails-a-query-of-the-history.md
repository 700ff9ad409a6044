# A query of `system.runtime.history` that is live while the store is moved fails
Kind: promise. State: open.

**Found by** an independent test of moves.

**Showed.** After `holdfast adopt --move`, and with the old copy deleted, the query failed with the retryable `SNAPSHOT_GONE`. Other reads carried on.

**Cause.** Its plan names the history's files by the store's absolute URL.

**Fix.** None is built. The plan would have to name them relative to the store. A reserved URL for the store will not do by itself: any table could then name the store's objects, past the
check that tables do not overlap it. The mark must be one that only the engine can set on a pinned file, and every reader and cache of files must heed it.

**Workaround.** Run the query again under a new id, or keep the old copy until the queries that were live have ended.

**Test.** `tests/known_issues/test_cluster.py::test_a_live_query_of_the_history_outlives_a_move_of_the_store`
