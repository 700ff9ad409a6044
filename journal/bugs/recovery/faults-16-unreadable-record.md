# A query whose large record the store refuses to give never ends, and cannot be cancelled
Kind: hang. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** The store answered 403 for one object under `records/`, and the owner died. Status and cancel then gave 503 for good, no
successor failed the query, and its time limit passed unheeded. With 404 it fails with `OUTPUT_LOST`, as promised.

**Cause.** `ledger/stored.rs` `unpack` falls back on the outline only for a missing object or wrong bytes. Neither `coordinator/recovery/orphan.rs`
`settle` nor `service/cancel.rs` can go on without the value.

**Fix.** If a record cannot be read, though the store gives its marker, and then fails again, it is *unreadable*. Status and cancel then do
with the outline. After `--stall-seconds` of that, a successor takes it for lost. A store that is down for everything still ends nothing.
Python refuses to read pages with the columns of an outline, which has none.

**Test.** `tests/faults/test_lost_records.py::test_a_record_that_the_store_will_not_give_leaves_a_status_and_an_end`
