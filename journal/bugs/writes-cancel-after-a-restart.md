# After a restart of every coordinator, cancelling a write gives `COMMIT_UNKNOWN` if its table is gone
Kind: outcome. State: open.

**Found by** a review of the documents.

**Showed.** An `INSERT` waits for a worker. The only coordinator is restarted while the catalog answers 503. A cancel ends the write with `COMMIT_UNKNOWN`, though it has written nothing (W3).
If a live peer cannot be reached, the cancel gets 503 (A12). In an adopted copy, a cancel of a write that is left to the original gives `COMMIT_UNKNOWN` too.

**Cause.** A restart of every coordinator looks like a restore that was not declared, after which the write may have been committed. Only the catalog can tell.

**Fix.** In part. While neither the catalog nor a peer can tell, the cancel answers `running` and `committing`, and the write is settled once the catalog is back. To say `cancelled`, as 0.2 did, is false after such a restore.
[No later cancel wins](writes-too-late-and-then-cancelled.md), though the write's status lacks `committing` until it is prepared.

A cancel still gets `COMMIT_UNKNOWN` if the table has left the catalog or lost its history, and in an adopted copy. The write [would end so without the cancel](writes-outcome-cannot-be-told.md), as nothing is left to tell by.
The newest metadata file in a dropped table's folder was tried as proof, and [that was false](writes-older-metadata-passes-for-the-last.md).

**Test.** `tests/known_issues/test_writes.py::test_a_cancel_after_a_restart_wins_though_the_table_has_been_dropped`. For what is fixed:
`tests/faults/test_restored_writes.py::test_after_a_restart_a_cancel_is_too_late_while_the_catalog_is_down`
