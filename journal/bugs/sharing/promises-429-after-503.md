# A read that got 503 while its catalog was down can get 429 when it is sent again
Kind: promise. State: fixed.

**Found by** an independent check of clients' requests against the promises.

**Showed.** The 429 came 0.1 s later. It is true: the query never runs.

**Cause.** `submit_read` remembers only the 503s after which an acceptance may land.

**Fix.** It remembers every retryable answer but 429, in the one place that all of them pass.

**Test.** `tests/test_floods.py::test_a_read_that_got_503_does_not_get_429_next`.
