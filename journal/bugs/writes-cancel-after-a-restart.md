# After a restart of every coordinator, cancelling a write gives `COMMIT_UNKNOWN` if its table has been purged
Kind: outcome. State: open.

**Found by** a review of the documents.

**Showed.** An `INSERT` waits for a worker. The only coordinator is restarted while the catalog answers 503. A cancel ends the write with `COMMIT_UNKNOWN`, though it has written nothing (W3).
If a live peer cannot be reached, the cancel gets 503 (A12). In an adopted copy, a cancel of a write that is left to the original gives `COMMIT_UNKNOWN` too.

**Cause.** A restart of every coordinator looks like a restore that was not declared, after which the write may have been committed. Only the catalog can tell.

**Fix.** In part. While neither the catalog nor a peer can tell, the cancel answers `running` and `committing`, and the write is settled once the catalog is back. To say `cancelled`, as 0.2 did, is false after such a restore.
That answer is not logged, so the write's status lacks `committing`, and a later cancel may still win.

A table that was dropped without a purge has left its last metadata file, and if that lacks the write, the cancel wins.
It still gets `COMMIT_UNKNOWN` if the table has been purged or has lost its history, and in an adopted copy. The write [would end so without the cancel](writes-outcome-cannot-be-told.md), as nothing is left to tell by:
the ledger, the store and the catalog are byte for byte the same whether or not a forgotten history committed it before the purge.

**Test.** `tests/known_issues/test_writes.py::test_a_cancel_after_a_restart_wins_though_the_table_has_been_purged`. For what is fixed:
`tests/faults/test_restored_writes.py::test_after_a_restart_a_cancel_is_too_late_while_the_catalog_is_down` and
`tests/faults/test_restored_writes.py::test_after_a_restart_a_cancel_wins_if_the_last_metadata_of_a_dropped_table_lacks_the_write`
