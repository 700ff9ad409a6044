# A worker that outlived a move of the store linked with the old store, and its results could not be read
Kind: loss. State: fixed.

**Found by** an independent test of restores.

**Showed.** The old store took over a second for one listing. The worker linked and wrote pages there, so its queries were complete and gave `OUTPUT_LOST`.

**Cause.** A worker that had been let in under a cluster's id was let in again while its store was silent, and a move keeps the id.

**Fix.** The coordinator's greeting has a digest of its store's location. When that changes, the worker must prove its store anew.

**Test.** `tests/faults/test_restores.py::test_a_worker_that_outlives_a_move_of_the_store_is_not_let_in_while_its_old_store_is_down`
