# While a coordinator of 0.2 was left, the new fleet's statements got no row in the history
Kind: loss. State: fixed.

**Found by** an independent test of upgrades.

**Showed.** Ten statements had no row, for good once they had expired, and their audit lines lacked `tags`.

**Cause.** Until the archive begins, ended queries wait for their audit line in a queue. Version 0.2 emptied that too, and writes no history.

**Fix.** They wait in a queue that 0.2 does not see, which the archive's duty empties.

**Test.** [No coordinator of 0.2 runs beside a later one any more](../../floor-for-upgrades.md): `tests/test_earlier_builds.py::test_what_an_earlier_build_has_stored_opens_whole`
