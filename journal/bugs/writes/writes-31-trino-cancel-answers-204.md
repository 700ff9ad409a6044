# Trino's cancel answered 204, and the `DROP` took effect
Kind: outcome. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** `DELETE /v1/query/ID` came just before the acceptance.

**Cause.** Whether the query writes was taken from a read before the cancel, and was false if that found nothing.

**Fix.** It is taken from the cancel's own answer. Siblings: a write that had ended with `COMMIT_UNKNOWN` got 204 too, and now gets 409; a
cancel by id of a statement that was still held got 404 and left it to start, and now withdraws it.

**Test.** `tests/faults/test_unsettled_writes.py::test_trinos_cancel_by_id_answers_204_exactly_if_the_write_never_takes_effect`
