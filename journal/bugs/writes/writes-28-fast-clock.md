# One `INSERT` by a coordinator whose clock was a day fast spoiled the table for a day
Kind: wrong. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** Time travel lacked complete writes, and other engines could not commit.

**Cause.** A snapshot had the coordinator's time, and later ones must not go back.

**Fix.** It has the time that the storage gave its manifest list. The coordinator's clock adds the fraction of a second only if it agrees.
After another engine's fast clock our snapshots must still be late, or that engine's library would refuse the table.

**Cost.** One more request for each commit.

**Test.** `tests/faults/test_clocks.py::test_a_snapshot_has_the_time_of_the_store_and_not_of_its_coordinator`
