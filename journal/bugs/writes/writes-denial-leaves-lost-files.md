# The files of lost attempts stayed for good if the collector was denied their table for a while
Kind: promise. State: fixed.

**Found by** the harsh check.

**Showed.** Two data files that no snapshot named were still in the store.

**Cause.** A denial counted as a table that cannot be read, so the ledger gave up the write's verdict.

**Fix.** After a denial the verdict is kept, and the collector comes back, for up to a day.

**Test.** `tests/test_shared_files.py::test_lost_files_go_after_a_denial_that_outlasts_their_query`
