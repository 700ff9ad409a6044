# An expiry was complete without having deleted its files, if its table was renamed and could not be loaded
Kind: promise. State: fixed.

**Found by** an independent test of [the deletion gate](../../deletion-gate.md).

**Showed.** Erased rows stayed in the storage (U2, U7).

**Cause.** A table that the search did not find counted as dropped.

**Fix.** While the expired manifest lists are there, it looks again for 20 s, and then ends with `COMMIT_UNKNOWN`.

**Test.** `tests/test_erasure.py::test_an_expiry_that_loses_sight_of_its_table_looks_again`
