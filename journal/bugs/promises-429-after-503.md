# A read that got 503 while its catalog was down can get 429 when it is sent again
Kind: promise. State: open.

**Found by** an independent check of clients' requests against the promises.

**Showed.** The 429 came 0.1 s later. It is true: the query never runs.

**Cause.** `submit_read` remembers only the 503s after which an acceptance may land.

**Fix.** Not tried yet.

**Test.** `tests/known_issues/test_submissions.py::test_a_read_that_got_503_does_not_get_429_next`.
