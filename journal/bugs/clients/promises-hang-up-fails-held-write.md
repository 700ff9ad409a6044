# A write by Trino's protocol failed at its catalog's first error if one request for its link was hung up
Kind: promise. State: fixed.

**Showed.** A client timed out and asked a sound coordinator. The first had meanwhile withdrawn the write with `CATALOG_UNAVAILABLE`, well
before the promised 20 s. Nothing was written twice.

**Found by** the recorded check.

**Cause.** A hang-up ends the wait early, and `trino/statement.rs` took that for the end of the 20 s.

**Fix.** After a hang-up the statement stays as it is, for the next request.

**Test.** `tests/faults/test_unsettled_writes.py::test_a_hang_up_does_not_cut_short_the_wait_for_a_catalog`
