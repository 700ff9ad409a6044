# After `--tombstone-days` was raised, a new write under a freed id was `complete` and wrote nothing
Kind: outcome. State: fixed.

**Found by** an independent test of the operator's settings.

**Showed.** A job used its id again, with the same SQL, after the id had been freed and the setting raised. The `INSERT` got 201 and was `complete` with a count of 1, and the table had no new row (W2, A18).

**Cause.** [Its fingerprint](../../fingerprints-of-requests.md) was found in the table, and whether that id was still taken was judged by today's setting.

**Fix.** A fingerprint also does not count if it is from before the time up to which the archive has freed ids. That time is read from the ledger, since a coordinator that has just started does not know it.

**Cost.** One more read of the ledger for each write.

**Test.** `tests/faults/test_restores.py::test_an_id_that_was_freed_stays_free_for_a_write_when_ids_are_then_kept_for_longer`
