# A write to a warehouse that may only be read was committing for ever if one read of its log failed
Kind: hang. State: fixed.

**Found by** a tester of the core.

**Showed.** Its offer was denied, and the next look at the log failed. It then waited until somebody was allowed to write.

**Cause.** Any error after an offer put the commit in doubt, and only a record settles that.

**Fix.** An offer that the store itself has denied leaves no doubt.

**Test.** `tests/faults/test_warehouse.py::test_a_look_that_fails_after_a_denial_leaves_no_doubt`
