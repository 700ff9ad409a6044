# Python's recipe for resuming raised if the last page had been acknowledged
Kind: promise. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** `query.pages(acknowledged + 1)` raised `PAGE_OUT_OF_RANGE` on every start.

**Cause.** It took the first page past the end for an error.

**Fix.** That one gives no pages. Any later one is still an error.

**Test.** `tests/clients/test_own_python.py::test_a_reader_that_resumes_after_the_last_page_gets_none`
