# A query whose large record the store refuses to give never ends, and cannot be cancelled
Kind: hang. State: open.

**Showed.** The store answered 403 for one object under `records/`, and the owner died. Status and cancel then gave 503 for good, no
successor failed the query, and its time limit passed unheeded. With 404 it fails with `OUTPUT_LOST`, as promised.

**Cause.** `ledger/stored.rs` `unpack` falls back on the outline only for a missing object or wrong bytes. Neither `coordinator/orphan.rs`
`settle` nor `service/cancel.rs` can go on without the value.

**Fix.** Not tried yet. Fall back on the outline for status and cancel. Fail the query once its record has been unreadable for
`--stall-seconds`.

**Test.** `tests/known_issues/test_faults.py::test_a_query_whose_large_record_cannot_be_read_keeps_its_status_and_can_be_cancelled`
