# After a restart of every coordinator, cancelling a write gives `COMMIT_UNKNOWN` if its table's folder has been deleted
Kind: outcome. State: open.

**Found by** a review of the documents.

**Showed.** A `DELETE` waits for a worker. The only coordinator is restarted while the catalog answers 503. Two cancels were told `committing`, the second with the catalog back, and the rows then went (W3).
If the table had been dropped, a cancel gave `COMMIT_UNKNOWN`.

**Cause.** A restart of every coordinator looks like a restore that was not declared, after which the write may have been committed. Only the catalog could tell, and the first cancel's answer bound all later ones.

**Fix.** Both are mended. Through REST, [a write's ticket](../witness-and-tickets.md) shows without the catalog that no commit was sent. Where neither a ticket nor the catalog can be read, the cancel is recorded and gets 503 (A12), and ends the write in place of its takeover.

What is left takes a restart of every coordinator while the write runs, and a REST table that is dropped meanwhile with its whole folder, or a write without a ticket whose table is dropped. The write is stopped, but its code is `COMMIT_UNKNOWN`.
The ledger, the catalog and the storage are then the same as after a restore to before a write that was made, and whose table was then purged. There `cancelled` would be false.
In an adopted copy a cancel gives `COMMIT_UNKNOWN` too, since the write is the original's.

**Precaution.** After `COMMIT_UNKNOWN`, look at the table before you send the statement again.

**Test.** `tests/known_issues/test_writes.py::test_a_cancel_after_a_restart_wins_though_the_tables_folder_has_been_deleted`. For what is fixed: `tests/faults/test_cancel_after_restart.py`
