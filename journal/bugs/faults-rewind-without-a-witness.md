# A ledger that goes back in time together with its store, or by about a second, is not refused and forgets accepted queries
Kind: loss. State: open.

**Found by** a review of the documents.

**Showed.** The ledger and the store are both put back to a backup, in place and without `holdfast adopt`. A coordinator starts, and answers 404 for a query that was accepted after the backup
(B1, F12). A query that ran at the backup runs again, and its pages can change. [The manual](../../docs/ledger.md) has the two shorter cases, which the test leaves out.

**Cause.** A rewind is seen by comparing the ledger's sequence number with its copy in the store, or in a running coordinator. Here no such copy is ahead.

**Fix.** Impossible where both went back and no node survived: nothing is left that knows more. The last second could be covered by waiting for the store at each acceptance,
as each commit [does](known-11-rewound-ledger-unnoticed.md). That has not been tried.

**Workaround.** Run `holdfast adopt` after every restore, and submit the missing queries again.

**Test.** `tests/known_issues/test_undeclared_copies.py::test_a_ledger_that_went_back_with_its_store_denies_no_accepted_query`
