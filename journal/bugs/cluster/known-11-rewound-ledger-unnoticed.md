# A ledger that had lost its last second was accepted, and an `INSERT` was made twice
Kind: loss. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** The ledger was restored from a copy made just before a complete `INSERT`. Its id was 404, and its repeat inserted again.

**Cause.** The sequence number reached the store only in the background, after the commit.

**Fix.** It is raised, and put in the store, before each try to commit. A store that has not taken it within 3 s does not hold the commit
up: it has nothing left to tell by, as the documents say.

**Cost.** Each commit waits for a read and a write of the ledger, and for a GET and a PUT of the store. Commits on one coordinator share
them.

**Test.** `tests/faults/test_mistakes.py::test_a_ledger_that_lacks_only_the_last_write_is_refused`
