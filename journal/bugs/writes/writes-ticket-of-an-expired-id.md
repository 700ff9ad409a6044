# A write that was refused for its expired id left an empty `_pending-` file for good
Kind: promise. State: fixed.

**Found by** reading the collector, after such files had been seen 80 s after a test's last write.

**Showed.** A write through REST was sent under an id that had expired. It got 410, and [its ticket](../../tickets-of-writes.md) stayed in the table's `metadata/`.

**Cause.** The ticket is stored before the acceptance. The collector took the note of any write with an expired id for that of one which it had collected, and removed only the note.

**Fix.** It removes the ticket with the note. The other way to see one after 80 s is as designed: if a coordinator dies between the ticket and the acceptance, and the client does not ask again,
the ticket stays for an hour, since the acceptance may still be on its way.

**Test.** `tests/test_delayed_deletion.py::test_a_write_under_an_expired_id_leaves_no_ticket`
