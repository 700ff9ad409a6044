# An expiry can take minutes while its coordinators are lost every few seconds
Kind: hang. State: fixed.

**Found by** the hour-long check, with seed 81005.

**Showed.** Two expiries were taken over 11 and 16 times, and were `complete` only after 153 and 197 s. Their clients had given up. In the harsh check with seed 61733, one that met a failing store and one takeover took 37 s, where 30 are allowed. That may have the same cause.

**Cause.** Inferred from the logs: each owner [checks all other tables](../../deletion-gate.md) before it commits and again before it deletes. An owner that is lost, or whose store fails meanwhile, leaves nothing of that work to the next.

**Fix.** Most of a new coordinator's check is reading every list and manifest of every table, and what those lead to never changes. A check that has lasted a second now merges what it knows with a checkpoint in the store,
and does so each second, so a successor reads only the rest. It still loads each table itself, since a successor that skipped the first check [expired what it could not delete](writes-successor-expires-unchecked.md).
An automatic expiry leaves the whole check to the collector. The two seeds have not been run again.

**Test.** `tests/faults/test_deletion_faults.py::test_a_successor_goes_on_with_an_expirys_check_where_its_predecessor_was_lost`
