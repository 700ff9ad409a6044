# After `adopt --accept-loss`, a cancelled `INSERT` was made if the archive was slow
Kind: outcome. State: fixed.

**Found by** an independent test of restores.

**Showed.** The query was live in etcd's snapshot, and had since been cancelled and archived. With the archive's reads held at the first start, four such `INSERT`s through REST were committed.

**Cause.** `adopt` saw the archived end, and left the old log in the ledger. A read that finds a log waits only half a second for the archive.

**Fix.** `adopt` looks each live id up in the archive, and removes the logs of those that it finds.

**Test.** `tests/faults/test_restores.py::test_an_old_ledger_loses_the_logs_of_queries_that_the_archive_has`
