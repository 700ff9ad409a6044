# A comment on a view's column erased another engine's replacement that it raced
Kind: loss. State: fixed.

**Found by** an independent test of views. No release had it.

**Showed.** Both succeeded. Every engine then read the old query, and the new one was gone from the history (W2). It needed no fault, only a history that was full.

**Cause.** The comment relies on the server to renumber its version if the id is taken. Apache's server does not if the version's schema is "the last added", and overwrites the other.

**Fix.** The comment's version names the id that its schema will get.

**Test.** `tests/faults/test_late_requests.py::test_a_comment_on_a_column_erases_no_replacement_that_it_races`
