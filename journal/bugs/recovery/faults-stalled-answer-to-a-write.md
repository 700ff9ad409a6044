# One answer of S3 that stopped after its headers held up a table's writes for ever
Kind: hang. State: fixed.

**Found by** an independent check of clients' requests against the promises.

**Showed.** An `INSERT` stayed `committing`, and later ones waited behind it.

**Cause.** The time-out of a write ended with the answer's headers.

**Fix.** The answer's body may pause for 30 s. After that the request has timed out like any other.

**Test.** `tests/faults/test_stalled_commits.py::test_an_answer_that_stops_after_its_headers_is_given_up`.
