# A page that was collected while it was read got `OUTPUT_LOST`, and not its query's own error
Kind: promise. State: fixed.

**Found by** the recorded check.

**Showed.** The query passed its result limit just then. The next request for that page got the right error.

**Cause.** The pages of a failed query are collected at once, and the reader had looked at its log before that.

**Fix.** If a read fails and the query has ended otherwise meanwhile, that end is the answer.

**Test.** `tests/faults/test_store.py::test_a_page_that_is_collected_while_it_is_read_gives_its_querys_own_error`
