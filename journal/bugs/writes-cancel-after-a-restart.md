# After a restart of every coordinator, cancelling a write gives `COMMIT_UNKNOWN` or 503 while its catalog is down
Kind: outcome. State: open.

**Found by** a review of the documents.

**Showed.** An `INSERT` waits for a worker. The only coordinator is restarted while the catalog answers 503. A cancel ends the write with `COMMIT_UNKNOWN`, though it has written nothing (W3).
If a live peer cannot be reached, the cancel gets 503 (A12). In an adopted copy, a cancel of a write that is left to the original gives `COMMIT_UNKNOWN` too.

**Cause.** A restart of every coordinator looks like a restore that was not declared, after which the write may have been committed. Only the catalog can tell.

**Fix.** Not tried. To say `cancelled`, as 0.2 did, is false after such a restore. The cancel could be answered as too late, and the write settled once the catalog is back.

**Workaround.** Cancel once the catalog is back.

**Test.** `tests/known_issues/test_undeclared_copies.py::test_a_cancel_after_a_restart_wins_or_is_too_late_though_the_catalog_is_down`
