# `holdfast adopt --move` and coordinators accepted a store that was older than the ledger
Kind: loss. State: fixed.

**Found by** an independent test of restores.

**Showed.** The store had been copied while the cluster ran. After the move, confirmed results and new submissions got 503, and the manual's next step was to delete the old copy.

**Cause.** A store counted as old only if a coordinator had started since it was copied.

**Fix.** The ledger keeps a sequence number that the store has taken, and a store without it is refused. A move also reads every run of the archive. Plain `adopt` still takes a running cluster's backup.

**Test.** `tests/faults/test_condemnation.py::test_a_store_that_was_copied_since_the_last_start_is_refused_unless_it_is_restored`
